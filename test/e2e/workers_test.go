package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/api"
)

func TestWorkersListsSlotsLatencyFailuresAndRelease(t *testing.T) {
	t.Parallel()
	const latency = 20 * time.Millisecond
	cluster := startCluster(t, localcluster.Config{WorkerCount: 2, SlotCount: 3})
	var callCount atomic.Int32
	model := startModel(t, func(call *call) {
		switch callCount.Add(1) {
		case 2:
			call.sendResponse(http.StatusTooManyRequests, "later")
		case 4:
			call.sendResponse(http.StatusInternalServerError, "broken")
		case 6:
			call.waitForRelease(nil)
		default:
			time.Sleep(latency)
			call.sendResponse(http.StatusOK, "{}")
		}
	})
	cluster.submitRun(t, model.writeScenario(t, 9, buildAgentLines(1)...), "--set", "model.timeout=1h")
	model.waitForCalls(t, 6)
	var workers []api.Worker
	waitUntil(t, "both workers have a session", func() bool {
		workers = parseJSON[api.WorkerList](t, cluster.startCommand(t, "workers", "--json").requireExit(0)).Workers
		return len(workers) == 2
	})
	var sum api.Worker
	for _, worker := range workers {
		require.EqualValues(t, 3, worker.SlotCount)
		require.Contains(t, runOutstep(t, "version"), " "+worker.Release+" ")
		require.Equal(t, worker.SuccessCount > 0, worker.MeanLatencySeconds >= latency.Seconds())
		sum.BusySlotCount += worker.BusySlotCount
		sum.SuccessCount += worker.SuccessCount
		sum.FailureCount += worker.FailureCount
		sum.RejectionCount += worker.RejectionCount
	}
	require.Equal(t, api.Worker{BusySlotCount: 1, SuccessCount: 3, FailureCount: 1, RejectionCount: 1}, sum)
	table := cluster.startCommand(t, "workers").requireExit(0)
	require.Regexp(t, `(?m)^\S+ +active +[01] +3 .*HTTP 500 .*broken$`, table)
}
