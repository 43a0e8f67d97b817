package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/test/fixtures/virtualtime"
)

func TestReport_SaysWhetherTheResponseHasContent(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		_, session := startSession(t, calltable.Limits{})
		var callID uint64
		for response, expected := range map[string]bool{
			`{}`: false, `{"x":10,"public":"public","output":null}`: false, `{"x":11}`: true,
			`{"output":0}`: true, `{"public":1}`: true, `{"private":null}`: true,
		} {
			callID++
			session.startCall(&pb.Task{CallId: callID}).response <- response
			require.Equal(t, expected, session.requireReport(callID, pb.Outcome_OUTCOME_SUCCEEDED).HasContent, response)
		}
	})
}

func TestReport_WaitsForTheMessageInterval(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		_, session := startSession(t, calltable.Limits{})
		first, second := session.startCall(&pb.Task{CallId: 1}), session.startCall(&pb.Task{CallId: 2, Agent: 1})
		session.outgoing <- &pb.CoordinatorMessage{
			MessageIntervalMicroseconds: uint32(observationTime.Microseconds()), Barrier: 1,
		}
		receive(t, session.barriers)
		startTime := time.Now()
		first.response <- "{}"
		session.requireReport(1, pb.Outcome_OUTCOME_SUCCEEDED)
		second.response <- "{}"
		session.requireReport(2, pb.Outcome_OUTCOME_SUCCEEDED)
		require.GreaterOrEqual(t, time.Since(startTime), observationTime)
	})
}

// The coordinator gives the calls of a closed session to other workers after 200 ms, which an interval can equal.
func TestSession_ReconnectsDuringTheMessageInterval(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		session.outgoing <- &pb.CoordinatorMessage{MessageIntervalMicroseconds: uint32(2 * eventTimeout.Microseconds())}
		// The heartbeats stop once the interval has begun.
		for messageCount := int64(-1); messageCount != session.messageCount.Load(); time.Sleep(2 * heartbeatInterval) {
			messageCount = session.messageCount.Load()
		}
		session.end <- errUnavailable
		receive(t, cluster.sessions)
	})
}

func TestAReplayHasTheSeedOfItsRunUnlessItMustPassACache(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		_, session := startSession(t, calltable.Limits{})
		ordinary := session.startCall(&pb.Task{CallId: 1})
		require.Equal(t, ordinary.body, session.startCall(&pb.Task{CallId: 2, KeyVariant: 2, IsReplay: true}).body)
		changed := session.startCall(&pb.Task{CallId: 3, KeyVariant: 1<<60 + 12345, IsReplay: true, ChangesSeed: true})
		require.Contains(t, changed.body, `"seed":12345,`)
	})
}
