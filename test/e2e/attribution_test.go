package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

func TestARunWithABrokenBackendLeavesTheSlotsToAnother(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const slotCount = 32
	cluster := startCluster(t, localcluster.Config{WorkerCount: 4, SlotCount: slotCount / 4})
	hanging := startModel(t, func(call *call) { call.waitForRelease(nil) })
	failing := startModel(t, func(call *call) { call.sendResponse(http.StatusInternalServerError, "") })
	healthy := startModel(t, func(call *call) {
		time.Sleep(100 * time.Millisecond)
		respondIdle(call)
	})
	closedURL := "http://" + reserveAddress(t)
	cluster.submitRun(t, healthy.writeScenario(t, 100_000, buildAgentLines(100)...))
	logRate := func(name string) {
		const callCount = 2000
		startTime := time.Now()
		healthy.waitForCalls(t, len(healthy.getCalls())+callCount)
		t.Logf("%s: %.0f calls/s", name, callCount/time.Since(startTime).Seconds())
	}
	healthy.waitForCalls(t, 500)
	logRate("alone")
	for name, broken := range map[string]*mockModel{"refusing": {url: closedURL}, "hanging": hanging, "500": failing} {
		brokenRun := cluster.submitRun(t, broken.writeScenario(t, 1, buildAgentLines(100)...),
			"--set", "model.timeout=1h")
		logRate(name)
		brokenRun.runCommand("cancel")
	}
	require.Len(t, hanging.getCalls(), 1)
}

func TestSlowAgentsOnOneWorkerAreNotRepeated(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, func(call *call) {
		if index := call.Agent.Y/7*10 + call.Agent.X/7; index%4 == 0 {
			time.Sleep(18 * time.Second)
		}
		time.Sleep(300 * time.Millisecond)
		respondIdle(call)
	})
	cluster := startCluster(t, localcluster.Config{WorkerCount: 4, SlotCount: 8})
	cluster.submitRun(t, model.writeScenario(t, 1, buildAgentLines(32)...)).runCommand("wait")
	require.Len(t, model.getCalls(), 32)
}

func TestOneAgentsRetryAfterDelaysNoOtherAndEndsAtResume(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "a00" && call.attemptIndex == 0 {
			call.Header().Set("Retry-After", "86400")
			call.sendResponse(http.StatusTooManyRequests, "")
			return
		}
		respondIdle(call)
	})
	run := getSharedCluster(t, 1).submitRun(t, model.writeScenario(t, 1, buildAgentLines(100)...))
	waitUntil(t, "the other agents are saved", func() bool { return run.getStatus().SavedSteps == 99 })
	run.runCommand("pause")
	run.runCommand("resume")
	run.runCommand("wait")
	require.Len(t, model.getCalls(), 101)
}

func TestLastingRejectionsPauseOnlyForOneStepOrAnExhaustedQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const quotaError = `{"error":{"code":"insufficient_quota","message":"Allocated quota exceeded"}}`
	cluster := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 64})
	submitRun := func(status int, body string, isRejected func(*call) bool) *run {
		model := startModel(t, func(call *call) {
			call.delayReplay()
			if isRejected(call) {
				call.sendResponse(status, body)
			} else {
				respondIdle(call)
			}
		})
		return cluster.submitRun(t, model.writeScenario(t, 3, buildAgentLines(8)...), "--set", "model.retry_timeout=1s")
	}
	isOneAgent := func(call *call) bool { return call.Agent.ID == "a03" }
	isLaterStep := func(call *call) bool { return call.Step > 1 }
	var callCount atomic.Int64
	limited := submitRun(http.StatusTooManyRequests, quotaError, func(*call) bool { return callCount.Add(1) <= 12 })
	exhausted := submitRun(http.StatusTooManyRequests, quotaError, isLaterStep)
	unavailable := submitRun(http.StatusServiceUnavailable, "", isLaterStep)
	rejected := submitRun(http.StatusServiceUnavailable, "", isOneAgent)
	oversized := submitRun(http.StatusTooManyRequests, "Request too large on tokens per min", isOneAgent)

	limited.runCommand("wait")
	oversized.startCommand("wait").requireExit(1, `"a03"`, "step 1", "the request is too large")
	exhausted.startCommand("wait").requireExit(1, "the quota seems exhausted")
	rejected.startCommand("wait").requireExit(1, `"a03"`, "step 1", "although the service answered other steps")
	require.Equal(t, "running", unavailable.getStatus().State)
}
