package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func respondWithTokens(call *call) { call.sendResponse(http.StatusOK, `{"usage":{"tokens":10}}`) }

func TestRunningAgainWithoutALimitDoesNotRemoveIt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, respondIdle)
	path, directory := model.writeScenario(t, 5, buildAgentLines(4)...), t.TempDir()
	startRun := func(arguments ...string) *process {
		return startOutstep(t, append([]string{"run", path, "--data-dir", directory, "--workers=1"}, arguments...)...)
	}
	startRun("--set", "model.budget.calls=5", "--set", "model.max_concurrent_calls=1").requireExit(1, "budget")
	startRun().requireExit(2, "to keep it, pass --set model.budget.calls=5 --set model.max_concurrent_calls=1")
	startOutstep(t, "submit", path, "--data-dir", directory, "--set", "model.budget={tokens: 9}").
		requireExit(2, "to remove it, pass --set model.budget.calls=null --set model.max_concurrent_calls=0")
	require.Len(t, model.getCalls(), 5)

	startRun("--set", "model.budget={calls: null}", "--set", "model.max_concurrent_calls=2").
		requireExit(0, "model.budget.calls is removed; it was 5", "model.max_concurrent_calls is raised from 1 to 2")
	require.Len(t, model.getCalls(), 20)
}

func TestRerunsAndTheRunShareItsBudget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, zeros := range map[string]string{"calls": "", "tokens": "0"} {
		t.Run(name, func(t *testing.T) {
			model := startModel(t, respondWithTokens)
			path := model.writeScenario(t, 100, buildAgentLines(1)...)
			run := getSharedCluster(t, 3).submitRun(t, path, "--set", "model.budget."+name+"=10"+zeros)
			run.startCommand("wait").requireExit(1, "budget")
			waitUntil(t, "the last call is saved", func() bool { return run.getStatus().SavedSteps == 10 })
			run.startCommand("verify", "--rerun").requireExit(1, "needs 10 calls", "budget for "+name+" covers 0")
			require.Len(t, model.getCalls(), 10)

			run.startSubmit(path, "--set", "model.budget."+name+"=28"+zeros).requireExit(0)
			require.Contains(t, run.runCommand("verify", "--rerun"), "repeated every result")
			run.startCommand("verify", "--rerun").requireExit(1, "covers 8", "--sample")
			require.Contains(t, run.runCommand("verify", "--rerun", "--sample", "3"), "a sample of 3 results")
			require.Contains(t, run.runCommand("verify", "--rerun", "--steps", "4:5"), "2 records of steps 4 to 5")
			calls := model.getCalls()
			require.Len(t, calls, 25)
			require.Equal(t, []int{4, 5}, []int{calls[23].Step, calls[24].Step})
			require.Regexp(t, "Rerun usage +"+name+" 15"+zeros+"\n", run.runCommand("status"))

			run.runCommand("resume")
			run.startCommand("wait").requireExit(1, "for verify --rerun")
			require.Len(t, model.getCalls(), 28)
		})
	}
}

func TestTheRetriesOfARerunStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	for _, budget := range []string{"calls=7", "tokens=70"} {
		t.Run(budget, func(t *testing.T) {
			t.Parallel()
			var isBroken atomic.Bool
			model := startModel(t, func(call *call) {
				if isBroken.Load() {
					call.sendResponse(http.StatusInternalServerError, "")
				} else {
					respondWithTokens(call)
				}
			})
			path := model.writeScenario(t, 1, buildAgentLines(3)...)
			run := getSharedCluster(t, 1).submitRun(t, path, "--set", "model.budget."+budget)
			run.runCommand("wait")
			isBroken.Store(true)
			run.startCommand("verify", "--rerun").requireExit(1, "budget")
			require.Len(t, model.getCalls(), 7)
		})
	}
}
