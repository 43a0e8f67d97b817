package e2e

import (
	"net/http"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

func respondWith(status int, body string) func(*call) {
	return func(call *call) { call.sendResponse(status, body) }
}

func TestSpendingStopsAtTheBudgetWhateverTheModelAnswers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	reportTokens := respondWith(http.StatusOK, `{"usage":{"tokens":100}}`)
	for name, testCase := range map[string]struct {
		respond         func(*call)
		budget, timeout string
		maxCallCount    int
		reason          string
	}{
		"calls in flight": {reportTokens, "tokens=1200", "1m", 12, "reached: 1200 of 1200"},
		"another name":    {reportTokens, "total_tokens=500", "1m", 8, "cannot be enforced"},
		"no usage":        {respondIdle, "tokens=500", "1m", 8, "cannot be enforced"},
		"bad gateway":     {respondWith(http.StatusBadGateway, ""), "calls=10", "1m", 10, "reached: 10 of 10"},
		"server error":    {respondWith(http.StatusInternalServerError, ""), "tokens=500", "1m", 8, "unknown cost"},
		"timeout":         {func(call *call) { call.waitForRelease(nil) }, "tokens=500", "1s", 8, "unknown cost"},
	} {
		t.Run(name, func(t *testing.T) {
			model := startModel(t, testCase.respond)
			run := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 2, buildAgentLines(30)...),
				"--set", "model.budget."+testCase.budget, "--set", "model.timeout="+testCase.timeout)
			waitUntil(t, "the run stops or overspends", func() bool {
				return run.getStatus().State != "running" || len(model.getCalls()) > testCase.maxCallCount
			})
			require.LessOrEqual(t, len(model.getCalls()), testCase.maxCallCount)
			require.Contains(t, run.getStatus().Reason, testCase.reason)
			require.EqualValues(t, len(model.getCalls()), run.getStatus().Usage["calls"])
		})
	}
}

func TestCanceledRunCountsItsAbortedCalls(t *testing.T) {
	t.Parallel()
	model := startBlockingModel(t, 2, nil)
	run := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 3, buildAgentLines(6)...))
	model.waitForCalls(t, 12)
	run.runCommand("cancel")
	require.EqualValues(t, 12, run.getStatus().Usage["calls"])
}

// restartDuringStep2 kills and restarts the servers, and optionally the workers, while all 10
// calls of step 2 are in flight. The budget covers the 3 steps exactly.
func restartDuringStep2(t *testing.T, includesWorkers bool) (*run, *mockModel) {
	t.Parallel()
	cluster, release := startCluster(t, localcluster.Config{WorkerCount: 2, SlotCount: 5}), make(chan struct{})
	model := startBlockingModel(t, 2, release)
	run := cluster.submitRun(t, model.writeScenario(t, 3, buildAgentLines(10)...), "--set", "model.budget.calls=30")
	model.waitForCalls(t, 20)
	processes := cluster.Servers
	if includesWorkers {
		processes = slices.Concat(processes, cluster.Workers)
	}
	for _, process := range processes {
		process.Kill()
	}
	close(release)
	for _, process := range processes {
		require.NoError(t, process.Restart())
	}
	return run, model
}

func TestCallBudgetHoldsWhenEveryProcessIsKilled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	run, model := restartDuringStep2(t, true)
	run.startCommand("wait").requireExit(1, "reached: 30 of 30")
	require.LessOrEqual(t, len(model.getCalls()), 30)
}

func TestExactCallBudgetCompletesWhenEveryServerIsKilled(t *testing.T) {
	run, model := restartDuringStep2(t, false)
	run.runCommand("wait")
	require.Len(t, model.getCalls(), 30)
	require.EqualValues(t, 30, parseJSON[runStatus](t, run.runCommand("status", "--json")).Usage["calls"])
}

func TestExactCallBudgetCompletesAfterAnInterrupt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Step == 3 { // The run must not complete before the interrupt.
			call.waitForRelease(release)
		}
		time.Sleep(20 * time.Millisecond)
		respondIdle(call)
	})
	// With this many agents for each slot, the workers hold prefetched tasks when they drain.
	arguments := []string{
		"run", model.writeScenario(t, 3, buildAgentLines(50)...), "--workers", "2", "--slots", "1",
		"--set", "model.budget.calls=150", "--data-dir", filepath.Join(t.TempDir(), "data"),
	}
	interrupted := startOutstep(t, arguments...)
	model.waitForCalls(t, 10)
	interrupted.signalGroup(syscall.SIGINT)
	interrupted.waitForOutput("Ctrl-C again")
	close(release)
	interrupted.requireExit(1, "interrupted")
	require.Contains(t, runOutstep(t, arguments...), "completed")
	require.Len(t, model.getCalls(), 150)
}
