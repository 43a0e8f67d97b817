package relay

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/internal/schedule/coordinator"
)

func (f *fixture) requireTimeout(session *testSession, expected time.Duration) {
	f.Helper()
	session.worker.isBlocked.Store(true)
	startTime := time.Now()
	<-session.ctx.Done()
	require.ErrorIs(f, context.Cause(session.ctx), ErrSilent)
	require.InDelta(f, expected, time.Since(startTime), float64(heartbeatDelay+minBatchInterval))
}

func TestSessionTimeout_IsLongerAfterALateHeartbeat(t *testing.T) {
	for _, nodeID := range []uint64{localNodeID, remoteNodeID} {
		for age, expected := range map[time.Duration]time.Duration{
			time.Second: slowSessionTimeout, slowWorkerRetention + time.Second: coordinator.SessionTimeout,
		} {
			runFixture(t, func(f *fixture) {
				session := f.startSession(nodeID)
				session.worker.isBlocked.Store(true)
				time.Sleep(time.Second)
				session.worker.isBlocked.Store(false)
				time.Sleep(age)
				f.requireTimeout(session, expected)
			})
		}
	}
}

func TestSessionTimeout_IsLongerForAWorkerThatReturnsAfterAnExpiry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requireTimeout(f.startSession(localNodeID), coordinator.SessionTimeout)
		f.requireTimeout(f.startSession(localNodeID), slowSessionTimeout)

		crashed := f.startSession(localNodeID)
		crashed.crash()
		time.Sleep(time.Millisecond)
		require.Error(f, crashed.ctx.Err(), "a crash ends the session at once")
	})
}

func TestSessionTimeout_IsNotLongerForAMachineThatAcknowledgesNothing(t *testing.T) {
	getAcknowledgmentGap = func(context.Context) time.Duration { return coordinator.SessionTimeout }
	t.Cleanup(func() { getAcknowledgmentGap = transport.GetAcknowledgmentGap })
	runFixture(t, func(f *fixture) {
		for range 2 { // The first expiry marks the worker as slow.
			f.requireTimeout(f.startSession(localNodeID), coordinator.SessionTimeout)
		}
	})
}
