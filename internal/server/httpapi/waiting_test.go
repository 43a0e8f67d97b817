package httpapi

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

func TestWaitingReadsShareOnlyEqualSpecs(t *testing.T) {
	server, _ := newReadingHandler(4)
	getHeldSpec := func(params string) *pb.RunSpec {
		run := &pb.Run{Uid: 7, Spec: &pb.RunSpec{Params: params}}
		require.NoError(t, server.(*handler).waitForStep(newGetRequest("/?wait=1m"), run, 5))
		return run.GetSpec()
	}
	first, second := getHeldSpec("1"), getHeldSpec("1")
	require.Same(t, first, second)
	require.Equal(t, "2", getHeldSpec("2").GetParams())
}

func TestAWaitingSnapshotPollsOneShardAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(4)
		var otherReadCount atomic.Int64
		node.Intercept = func(_ context.Context, shard int32) error {
			if shard != 0 {
				otherReadCount.Add(1)
			}
			return nil
		}
		const path = runPath + "/snapshots/6?wait=10s"
		require.Equal(t, api.CodeNotSavedYet, getOutcome(t, handler, newGetRequest(path)))
		require.Zero(t, otherReadCount.Load())

		startTime := time.Now()
		time.AfterFunc(7*time.Second, func() { node.State.Clocks[0].Store(6) })
		require.Equal(t, api.CodeNotSavedYet, getOutcome(t, handler, newGetRequest(path)))
		require.Equal(t, 10*time.Second, time.Since(startTime))

		time.AfterFunc(time.Second, func() { node.State.SetClocks(6) })
		require.Equal(t, formatSnapshot(4, 6), getOutcome(t, handler, newGetRequest(path)))
		time.Sleep(time.Minute) // The shared poll ends.
	})
}

func TestWaitingSnapshotsShareTheirPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 100
		handler, node := newReadingHandler(4)
		// Concurrent first reads can load the ids more than once.
		require.Equal(t, http.StatusOK, sendRequest(handler, "GET", runPath+"/agents", nil))
		node.MessageCount.Store(0)
		for range readCount {
			go func() {
				assert.Equal(t, http.StatusConflict, sendRequest(handler, "GET", runPath+"/snapshots/6?wait=9s", nil))
			}()
		}
		time.Sleep(time.Minute)
		// Each read looks up the run once. All share five polls and the final one.
		require.LessOrEqual(t, node.MessageCount.Load(), int64(readCount+6))
	})
}

func TestAWaitingSnapshotIsNotRefusedWithoutAQuorumAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(4)
		startTime := time.Now()
		node.Intercept = func(ctx context.Context, _ int32) error {
			if time.Since(startTime) >= 6*time.Second {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		require.Equal(t, api.CodeUnavailable, getOutcome(t, handler, newGetRequest(runPath+"/snapshots/6?wait=8s")))
		time.Sleep(time.Minute) // The shared poll ends.
	})
}
