package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestExportFormatsAndFilters(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		run := cluster.submitRun(t, startModel(t, respondWithChecksum).writeScenario(t, 5, buildAgentLines(10)...))
		lines := strings.SplitAfter(run.waitAndExport(), "\n")
		for steps, expected := range map[string][]string{
			"2": lines[20:30], "2:3": lines[20:40], ":1": lines[:20], "4:": lines[40:], "last": lines[50:],
		} {
			require.Equal(t, strings.Join(expected, ""), run.runCommand("export", "--steps", steps), steps)
		}
		require.Equal(t, `{"output":"step 5","id":"a03"}`+"\n",
			run.runCommand("export", "--steps", "5", "--agent", "a03", "--fields", "output,id"))

		path := filepath.Join(t.TempDir(), "run.parquet")
		require.Empty(t, run.runCommand("export", "--format", "parquet", "--output", path))
		run.startCommand("export", "--output", path, "--agent", "nobody").requireExit(1, `"nobody"`)
		run.startCommand("export", "--output", path, "--steps", "6").requireExit(2, "0 to 5")
		rows, err := parquet.ReadFile[any](path)
		require.NoError(t, err, "a failed export leaves the previous file intact")
		require.Len(t, rows, 60)
		for index, row := range rows {
			columns := row.(map[string]any)
			require.Equal(t, lines[index],
				fmt.Sprintf(`{"id":%q,"step":%d,"x":%d,"y":%d,"public":%s,"private":%s,"output":%s}`+"\n",
					columns["id"], columns["step"], columns["x"], columns["y"], columns["public"], columns["private"],
					columns["output"]))
		}
		entries, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.Equal(t, strings.Join(lines, ""), run.runCommand("export", "--output", "/dev/stdout"))
	})
}

func TestResultsDoNotDependOnSkewOrShards(t *testing.T) {
	t.Parallel()
	path := startModel(t, respondWithChecksum).writeScenario(t, 20, buildAgentLines(40)...)
	expected := getSharedCluster(t, 1).submitRun(t, path, "--set", "max_skew=1").waitAndExport()
	require.Equal(t, 21*40, strings.Count(expected, "\n"))
	require.Equal(t, expected, getSharedCluster(t, 3).submitRun(t, path).waitAndExport())
}

func TestFromContinuesARunWithItsStepNumbers(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		path := startModel(t, respondWithChecksum).writeScenario(t, 8, buildAgentLines(10)...)
		lines := strings.SplitAfter(cluster.submitRun(t, path).waitAndExport(), "\n")
		origin := cluster.submitRun(t, path, "--set", "steps=5")
		origin.runCommand("wait")

		path = editScenario(t, path, "agents: {file: agents.jsonl}", "from: {run: "+origin.id+", step: 4}")
		fork := cluster.submitRun(t, path)
		fork.startSubmit(path, "--set", "from.step=6").requireExit(2, "from.step", "0 to 5")
		origin.runCommand("delete")
		fork.startSubmit(path).requireExit(0, "already exists")
		origin.startSubmit(path).requireExit(2, "from.run")

		// The initial records of every run have no output.
		require.Equal(t, strings.ReplaceAll(strings.Join(lines[40:], ""), `"step 4"`, "null"), fork.waitAndExport())
		require.Equal(t, 40, fork.getStatus().SavedSteps)
		fork.requireHTTPError("/snapshots/3", http.StatusNotFound, "not_found")
	})
}

func TestVerifyCallsTheModelOnlyWithRerun(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, func(call *call) {
		if call.Agent.ID >= "a02" && call.Step >= 3 {
			call.sendResponse(http.StatusOK, fmt.Sprintf(`{"output":%d}`, call.attemptIndex))
		} else if call.attemptIndex == 1 {
			call.sendResponse(http.StatusTooManyRequests, "")
		} else {
			respondWithChecksum(call)
		}
	})
	run := getSharedCluster(t, 3).submitRun(t, model.writeScenario(t, 4, buildAgentLines(4)...))
	run.waitAndExport()
	require.Len(t, model.getCalls(), 16)
	run.startCommand("verify", "--rerun").requireExit(1, `"a02"`, "step 3", "output")
	calls := model.getCalls()
	for _, original := range calls[:16] {
		require.NotEqual(t, original.getIdempotencyKey(), calls[16].getIdempotencyKey(),
			"a cache must not answer a rerun")
	}
}
