package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

// budgetedRun is `outstep run` for 3 neighboring agents and 20 steps, with one shard for each agent.
type budgetedRun struct {
	t               *testing.T
	model           *mockModel
	path, directory string
}

func newBudgetedRun(t *testing.T) budgetedRun {
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"public":%d}`, call.attemptIndex))
	})
	return budgetedRun{t, model, model.writeScenario(t, 20, buildAgentLines(3)...), t.TempDir()}
}

func (local budgetedRun) startWithBudget(callCount int) *process {
	return startOutstep(local.t, "run", local.path, "--data-dir", local.directory, "--shards", "3", "--workers", "1",
		"--set", "max_skew=1", "--set", fmt.Sprint("model.budget.calls=", callCount))
}

func (local budgetedRun) startCommand(arguments ...string) *process {
	return startOutstep(local.t, append(arguments, "town", "--data-dir", local.directory)...)
}

// rollBackOneShard leaves every replica of shard 1 at step 2, and the other shards at step 10.
func (local budgetedRun) rollBackOneShard() {
	t, backup := local.t, local.t.TempDir()
	local.startWithBudget(3*2).requireExit(1, "paused")
	require.NoError(t, os.CopyFS(backup, os.DirFS(local.directory)))
	local.startWithBudget(3*10).requireExit(1, "paused")
	for _, server := range []string{"server-1", "server-2", "server-3"} {
		path := filepath.Join(local.directory, server, "shard-1")
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(filepath.Join(backup, server, "shard-1"), path))
	}
}

func TestResumeAndRunFailWithASpentBudget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local := newBudgetedRun(t)
	local.startWithBudget(6).requireExit(1, "paused", "budget")
	local.startCommand("resume").requireExit(1, "budget")
	repeated := local.startWithBudget(6)
	repeated.requireExit(1, "budget")
	require.NotContains(t, repeated.stderr.String(), "resuming")
	require.Len(t, local.model.getCalls(), 6)
}

func TestRewindRepairsADataDirectoryThatCannotResume(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local := newBudgetedRun(t)
	local.rollBackOneShard()
	const forecast = "returns every agent to step 2 and discards 16 saved steps"
	require.Contains(t, local.startCommand("rewind", "--dry-run").requireExit(0), forecast)
	local.startWithBudget(1000).requireExit(1, "outstep rewind town")
	local.startCommand("resume").requireExit(1, "outstep rewind town")
	require.Len(t, local.model.getCalls(), 3*10)

	require.Contains(t, local.startCommand("rewind").requireExit(0, "repeat its outstep run"), forecast)
	local.startWithBudget(1000).requireExit(0, "resuming")
	require.Len(t, local.model.getCalls(), 3*10+3*18)
	require.Contains(t, local.startCommand("rewind").requireExit(0), "Nothing was changed")
	local.startCommand("verify").requireExit(0)
	require.Equal(t, 3*21, strings.Count(local.startCommand("export").requireExit(0), "\n"))
}

func TestRewindAsksForConfirmationOnATerminal(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local := newBudgetedRun(t)
	local.rollBackOneShard()
	servers, err := localcluster.Start(t.Context(), localcluster.Config{Directory: local.directory})
	require.NoError(t, err)
	defer servers.Kill()
	run := &run{t, &cluster{Cluster: servers}, "town"}

	require.Contains(t, run.startOnTerminal("n\n", "rewind").requireExit(1, "nothing was changed"), "disagree: shard")
	response, err := http.Post("http://"+servers.Servers[0].Address+"/v1/runs/town/rewind?dryrun=true", "", nil)
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Equal(t, 22, run.getStatus().SavedSteps)

	run.startOnTerminal("y\n", "rewind").requireExit(0, "outstep resume town")
	status := run.getStatus()
	require.Equal(t, []any{"paused", 6}, []any{status.State, status.SavedSteps})
}
