package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

func TestMaxConcurrentCallsHoldsAcrossWorkers(t *testing.T) {
	t.Parallel()
	var openCallCount atomic.Int64
	model := startModel(t, func(call *call) {
		assert.LessOrEqual(t, openCallCount.Add(1), int64(3))
		time.Sleep(10 * time.Millisecond)
		openCallCount.Add(-1)
		respondIdle(call)
	})
	getSharedCluster(t, 3).
		submitRun(t, model.writeScenario(t, 3, buildAgentLines(30)...), "--set", "model.max_concurrent_calls=3").
		runCommand("wait")
	require.Len(t, model.getCalls(), 90)
}

func TestMaxCallsPerSecondHoldsAcrossWorkers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, respondIdle)
	getSharedCluster(t, 3).
		submitRun(t, model.writeScenario(t, 1, buildAgentLines(50)...), "--set", "model.max_calls_per_second=20").
		runCommand("wait")
	calls := model.getCalls()
	require.Greater(t, calls[49].arrivalTime.Sub(calls[0].arrivalTime), 1400*time.Millisecond,
		"at most one second's calls may form a burst")
}

func TestBudgetPausesTheRunUntilItIsRaised(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		for name, limit := range map[string]string{"calls": "20", "tokens": "200"} {
			model := startModel(t, func(call *call) { call.sendResponse(http.StatusOK, `{"usage":{"tokens":10}}`) })
			path := model.writeScenario(t, 10, buildAgentLines(4)...)
			run := cluster.submitRun(t, path, "--set", "model.budget."+name+"="+limit)
			run.startCommand("wait").requireExit(1, "paused", "budget", name)
			require.InDelta(t, 22, len(model.getCalls()), 2, "only calls in flight may exceed the budget")

			run.startSubmit(path, "--set", "model.budget."+name+"=1000").requireExit(0)
			run.runCommand("resume")
			run.runCommand("wait")
			require.Equal(t, map[string]float64{"calls": 40, "tokens": 400}, run.getStatus().Usage)
		}
	})
}

func TestCallsAreBalancedAcrossURLs(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	respond := func(call *call) {
		call.waitForRelease(release)
		respondIdle(call)
	}
	first, second := startModel(t, respond), startModel(t, respond)
	run := getSharedCluster(t, 1).submitRun(t, editScenario(t, first.writeScenario(t, 1, buildAgentLines(20)...),
		"url: "+first.url, `urls: ["`+first.url+`", "`+second.url+`"]`))
	waitUntil(t, "all calls are open", func() bool { return len(first.getCalls())+len(second.getCalls()) == 20 })
	require.InDelta(t, 10, len(first.getCalls()), 1)
	close(release)
	run.runCommand("wait")
}

func TestConcurrentRunsShareSlotsFairly(t *testing.T) {
	t.Parallel()
	const slotCount = 8
	cluster := startCluster(t, localcluster.Config{WorkerCount: 2, SlotCount: slotCount / 2})
	// Each value sent on release ends one call of the first run. No call of the second ever ends.
	release := make(chan struct{})
	first := startModel(t, func(call *call) {
		call.waitForRelease(release)
		respondIdle(call)
	})
	second := startModel(t, func(call *call) { call.waitForRelease(nil) })
	cluster.submitRun(t, first.writeScenario(t, 1, buildAgentLines(100)...))
	first.waitForCalls(t, slotCount)
	secondRun := cluster.submitRun(t, second.writeScenario(t, 1, buildAgentLines(100)...))
	secondRun.waitForPhase("a00", "ready")

	for endedCount := 1; endedCount <= 3*slotCount; endedCount++ {
		release <- struct{}{}
		waitUntil(t, "the slot is refilled", func() bool {
			return len(first.getCalls())+len(second.getCalls()) == slotCount+endedCount
		})
	}
	require.Len(t, second.getCalls(), slotCount/2)
}
