package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

func requireLines(t *testing.T, expected []string, text string) {
	t.Helper()
	actual := strings.Split(strings.TrimSpace(text), "\n")
	for index := range min(len(expected), len(actual)) {
		require.Equal(t, expected[index], actual[index])
	}
	require.Len(t, actual, len(expected))
}

func TestIdleTownEqualsLockstepWithExactlyItsCalls(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		for setting, rules := range map[string]diaryRules{
			"max_skew=1": {}, "max_neighbors=2": {maxNeighborCount: 2}, "metric=chebyshev": {isChebyshev: true},
		} {
			expected, callCount := rules.runLockstep()
			require.Less(t, callCount, diaryAgentCount*diaryStepCount/2)
			model := startModel(t, respondWithDiary)
			run := cluster.submitRun(t, model.writeDiaryScenario(t, diaryStepCount),
				"--set", setting, "--set", fmt.Sprint("model.budget.calls=", callCount))
			requireLines(t, expected, run.waitAndExport())
			require.Len(t, model.getCalls(), callCount, setting)
		}
	})
}

func TestIdleTownWithSpeculationServesLockstepThroughEveryRead(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	expected, callCount := diaryRules{}.runLockstep()
	model := startModel(t, respondWithDiary)
	run := getSharedCluster(t, 3).submitRun(t, model.writeDiaryScenario(t, diaryStepCount),
		"--set", "model.hedging={budget: 0.5}", "--set", "model.prediction={budget: 0.5, no_side_effects: true}")
	for index := range expected {
		path := fmt.Sprintf("/agents/a%02d/steps/%d?wait=60s", index%diaryAgentCount, index/diaryAgentCount)
		requireLines(t, expected[index:index+1], run.fetchBody(path))
	}
	for step := range diaryStepCount + 1 {
		snapshot := run.fetchBody(fmt.Sprint("/snapshots/", step))
		requireLines(t, expected[step*diaryAgentCount:][:diaryAgentCount], snapshot)
	}
	requireLines(t, expected, run.waitAndExport())
	requireLines(t, expected[45*diaryAgentCount:], run.runCommand("export", "--steps", "45:"))

	firstIndex := len(model.getCalls())
	run.runCommand("verify", "--rerun")
	rerunCalls := model.getCalls()[firstIndex:]
	require.Len(t, rerunCalls, callCount)
	last := rerunCalls[callCount-1]
	requireLines(t, []string{last.body}, run.runCommand("input", last.Agent.ID, fmt.Sprint(last.Step)))
}

func TestIdleTownContinuesInForksOfForks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	expected, _ := diaryRules{}.runLockstep()
	cluster, path := getSharedCluster(t, 3), startModel(t, respondWithDiary).writeDiaryScenario(t, diaryStepCount)
	run := cluster.submitRun(t, path)
	run.runCommand("wait")
	for _, step := range []int{1, 17, 31, 32, 32, 33, 70, 99} {
		run = requireFork(run, path, step, expected)
	}
}

// requireFork requires that a fork of origin at step has the expected records from step+1 to diaryStepCount.
func requireFork(origin *run, scenarioPath string, step int, expected []string) *run {
	t, from := origin.t, fmt.Sprintf("from: {run: %s, step: %d}", origin.id, step)
	fork := origin.cluster.submitRun(t, editScenario(t, scenarioPath, "agents: {file: agents.jsonl}", from),
		"--set", fmt.Sprint("steps=", diaryStepCount))
	fork.waitAndExport()
	requireLines(t, expected[(step+1)*diaryAgentCount:], fork.runCommand("export", "--steps", fmt.Sprint(step+1, ":")))
	return fork
}

func TestIdleTownContinuesAfterARestoreAndPastItsLastStep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	expected, callCount := diaryRules{}.runLockstep()
	model, backupPath := startModel(t, respondWithDiary), filepath.Join(t.TempDir(), "town.backup")
	path := model.writeDiaryScenario(t, 50)
	run := getSharedCluster(t, 3).submitRun(t, path, "--set", "model.budget.calls=120")
	run.startCommand("wait").requireExit(1, "budget")
	run.runCommand("backup", "--output", backupPath)

	run.cluster = getSharedCluster(t, 1)
	run.cluster.startCommand(t, "restore", backupPath).requireExit(0)
	run.startSubmit(path, "--set", "model.budget.calls=null").requireExit(0)
	run.runCommand("resume")
	requireLines(t, expected[:51*diaryAgentCount], run.waitAndExport())
	requireFork(run, path, 50, expected)
	require.Len(t, model.getCalls(), callCount)
}

func TestOpenAIExampleWalksAndWaitsInIdleSteps(t *testing.T) {
	t.Parallel()
	var completionCount atomic.Int64
	mock := loopback.NewServer(openaitest.NewHandler(func(writer http.ResponseWriter, _ *openaitest.Request) {
		completionCount.Add(1)
		openaitest.WriteCompletion(writer, `{"say":"","destination":{"x":30,"y":20},"remember":"","wait":15}`, "stop")
	}))
	defer mock.Close()
	path, err := filepath.Abs("../../examples/openai/scenario.yaml")
	require.NoError(t, err)
	run := getSharedCluster(t, 3).submitRun(t, path, "--set", "model.url="+mock.URL+"/v1")
	export := run.waitAndExport()
	require.Equal(t, 6, strings.Count(run.fetchBody("/snapshots/20"), `"step":20,"x":30,"y":20,`))
	require.EqualValues(t, strings.Count(export, `"output":{`), completionCount.Load())
	require.Less(t, completionCount.Load(), int64(6*20/3))
}
