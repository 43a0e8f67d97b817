package e2e

import (
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func (call *call) getInput() string {
	_, input, _ := strings.Cut(call.body, `"seed"`)
	return input
}

// respondAndForget depends on the whole input, except at every sixth step, after which an agent's state again
// equals that in the origin. Values are large or small, and a large private one is stored as a delta.
func respondAndForget(call *call) {
	own := int(crc32.ChecksumIEEE(fmt.Append(nil, call.Agent.ID, call.Step)))
	checksum := int(crc32.ChecksumIEEE([]byte(call.getInput())))
	response := fmt.Sprintf(`{"usage":{"tokens":5},"output":%d,"x":%d`, checksum, call.Agent.X/7*7+own%3)
	isForgetting := call.Step%6 == 0
	if isForgetting {
		checksum = own
	} else if own%3 == 0 && call.Step%6 < 3 {
		response += fmt.Sprintf(`,"idle":{"steps":3,"path":[[%d,%d]]}`, call.Agent.X, call.Agent.Y)
	}
	if isForgetting || checksum%4 == 0 {
		response += fmt.Sprintf(`,"public":["%s",%d]`, strings.Repeat("speech ", own%7/6*200), checksum%3)
	}
	if isForgetting || checksum%3 > 0 {
		response += fmt.Sprintf(`,"private":["%s",%d]`, strings.Repeat("memory ", call.Agent.Y%2*300), checksum)
	}
	call.sendResponse(http.StatusOK, response+"}")
}

func listInputs(calls []*call) map[string]string {
	inputs := map[string]string{}
	for _, call := range calls {
		inputs[fmt.Sprint(call.Agent.ID, "/", call.Step)] = call.getInput()
	}
	return inputs
}

func (run *run) countReusedSteps() int {
	return parseJSON[struct {
		Count int `json:"reused_steps"`
	}](run.t, run.fetchBody("")).Count
}

// forkWithModel submits a run whose calls go to a model of its own.
func (cluster *cluster) forkWithModel(t *testing.T, path string, settings ...string) (*run, *mockModel) {
	model := startModel(t, respondAndForget)
	arguments := []string{"--set", "model.url=" + model.url}
	for _, setting := range settings {
		arguments = append(arguments, "--set", setting)
	}
	return cluster.submitRun(t, path, arguments...), model
}

// requireExactReuse compares a fork with reuse to one without, whose requests it also returns.
// originInputs has the requests of the origin's saved steps.
func requireExactReuse(
	origin *run, originInputs map[string]string, path string, settings ...string,
) (*run, map[string]string) {
	t := origin.t
	plain, plainModel := origin.cluster.forkWithModel(t, path, settings...)
	expectedExport, inputs := plain.waitAndExport(), listInputs(plainModel.getCalls())
	changed := maps.Clone(inputs)
	maps.DeleteFunc(changed, func(step, input string) bool { return originInputs[step] == input })
	require.NotEmpty(t, changed, settings)
	require.Less(t, len(changed), len(inputs), settings)

	settings = append(settings, "from.reuse=true", fmt.Sprint("model.budget.calls=", len(changed)))
	fork, model := origin.cluster.forkWithModel(t, path, settings...)
	require.True(t, expectedExport == fork.waitAndExport(), "the exports differ with %v", settings)
	require.Equal(t, slices.Sorted(maps.Keys(changed)), slices.Sorted(maps.Keys(listInputs(model.getCalls()))))
	callCount := float64(len(changed))
	require.Equal(t, map[string]float64{"calls": callCount, "tokens": 5 * callCount}, fork.getStatus().Usage)
	require.Equal(t, len(inputs)-len(changed), fork.countReusedSteps())
	return fork, inputs
}

func TestReuseCallsTheModelForExactlyTheRequestsThatDiffer(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	forEachShardCount(t, func(t *testing.T, cluster *cluster) {
		model := startModel(t, respondAndForget)
		path := model.writeScenario(t, 45, buildAgentLines(30)...)
		origin := cluster.submitRun(t, path, "--set", "max_neighbors=4")
		origin.runCommand("wait")
		originInputs := listInputs(model.getCalls())
		for _, setting := range []string{"max_neighbors=0", "max_neighbors=3", "radius=8", "steps=48"} {
			requireExactReuse(origin, originInputs, origin.writeEditedFork(path, 30), "max_neighbors=4", setting)
		}

		forkPath := origin.writeEditedFork(path, 2, `{"id":"a11","private":"rumor"}`)
		_, inputs := requireExactReuse(origin, originInputs, forkPath, "max_neighbors=4")
		require.NotEqual(t, originInputs["a11/3"], inputs["a11/3"])
		require.Equal(t, originInputs["a11/7"], inputs["a11/7"], "the edited agent's input must become equal again")

		forkPath = origin.writeEditedFork(path, 3, `{"id":"a03","remove":true}`, `{"id":"a19b","x":65,"y":9}`)
		fork, inputs := requireExactReuse(origin, originInputs, forkPath, "max_neighbors=4")
		origin.runCommand("delete")
		forkPath = fork.writeEditedFork(path, 9, `{"id":"a20","y":20}`)
		nested, _ := requireExactReuse(fork, inputs, forkPath, "max_neighbors=4")
		require.Contains(t, nested.runCommand("status"), "Reused steps")
	})
}

func TestReuseRepeatsANondeterministicOriginWithoutAnyCall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusOK, fmt.Sprintf(`{"private":%d,"output":%[1]d}`, rand.Int()))
	})
	cluster, path := getSharedCluster(t, 3), model.writeScenario(t, 80, buildAgentLines(5)...)
	origin := cluster.submitRun(t, path)
	expected := origin.waitAndExport()
	fork, forkModel := cluster.forkWithModel(t, origin.writeForkScenario(path, 0), "from.reuse=true",
		"model.max_calls_per_second=0.01", "model.hedging.budget=1",
		"model.prediction={budget: 1, no_side_effects: true}")
	require.Equal(t, expected, fork.waitAndExport())
	require.Empty(t, forkModel.getCalls())
	require.Equal(t, map[string]float64{"calls": 0}, fork.getStatus().Usage)
}

func TestReuseNeedsTheOriginsModelRequestFieldsAndALegalMove(t *testing.T) {
	t.Parallel()
	model := startModel(t, script{"a00/2": `{"x":2}`, "a01/2": `{"idle":{"steps":1,"path":[[9,0]]}}`}.respond)
	cluster, path := getSharedCluster(t, 1), model.writeScenario(t, 2, buildAgentLines(2)...)
	origin := cluster.submitRun(t, path)
	origin.runCommand("wait")
	forkPath := origin.writeForkScenario(path, 0)
	cluster.startCommand(t, "submit", forkPath, "--set", "from.reuse=true", "--set", "model.version=2").
		requireExit(2, "from.reuse", "model.version")
	for setting, expectedCount := range map[string]int{"seed=1": 0, "params=1": 0, "max_speed=1": 2, "max_speed=3": 4} {
		fork := cluster.submitRun(t, forkPath, "--set", "from.reuse=true", "--set", setting,
			"--set", "model.url="+startModel(t, respondIdle).url)
		fork.waitAndExport()
		require.Equal(t, expectedCount, fork.countReusedSteps(), setting)
	}
}

func TestReuseTakesEveryStepOfAPausedOriginUnlessItsModelChanged(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "a00" && call.Step > 3 {
			call.sendResponse(http.StatusServiceUnavailable, "overloaded")
		} else {
			respondAndForget(call)
		}
	})
	cluster, path := getSharedCluster(t, 3), model.writeScenario(t, 30, buildAgentLines(10)...)
	origin := cluster.submitRun(t, path)
	waitUntil(t, "the clocks differ", func() bool { status := origin.getStatus(); return status.MaxStep > 10 })
	origin.runCommand("pause")
	var originInputs map[string]string
	waitUntil(t, "the calls in flight are saved", func() bool {
		originInputs = listInputs(slices.DeleteFunc(model.getCalls(), func(call *call) bool {
			return call.Agent.ID == "a00" && call.Step > 3
		}))
		status := parseJSON[map[string]any](t, origin.fetchBody(""))
		savedCallCount := status["saved_steps"].(float64) - status["idle_steps"].(float64)
		return int(savedCallCount) == len(originInputs) && savedCallCount == origin.getStatus().Usage["calls"]
	})
	forkPath := origin.writeForkScenario(path, 0)
	requireExactReuse(origin, originInputs, forkPath)

	origin.startSubmit(path, "--set", "model.version=2", "--allow-model-change").requireExit(0)
	fork, _ := cluster.forkWithModel(t, forkPath, "from.reuse=true", "model.version=2")
	fork.waitAndExport()
	require.Zero(t, fork.countReusedSteps())
}

func TestReuseSurvivesAPauseStepABackupAndTheReplacementOfTheOrigin(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster, model, release := getSharedCluster(t, 3), startModel(t, respondAndForget), make(chan struct{})
	path := model.writeScenario(t, 100, buildAgentLines(20)...)
	origin := cluster.submitRun(t, path)
	origin.runCommand("wait")
	forkPath := origin.writeEditedFork(path, 1, `{"id":"a00","remove":true}`)
	reference, _ := requireExactReuse(origin, listInputs(model.getCalls()), forkPath)
	expected := reference.runCommand("export")

	heldModel := startModel(t, func(call *call) {
		call.waitForRelease(release)
		respondAndForget(call)
	})
	fork := cluster.submitRun(t, forkPath,
		"--set", "from.reuse=true", "--set", "max_skew=8", "--set", "model.url="+heldModel.url)
	pause := fork.startCommand("pause", "--at-step", "20")
	waitUntil(t, "pause_step is set", func() bool { return strings.Contains(fork.fetchBody(""), `"pause_step":20`) })
	close(release)
	pause.requireExit(0)
	fork.startCommand("wait").requireExit(1, "step 20")
	require.Equal(t, 20, fork.getStatus().MaxStep)

	target := getSharedCluster(t, 1)
	restored := fork.restoreInto(target, fork.writeBackup(), "paused")
	origin.restoreInto(target, origin.writeBackup(), "completed")
	restored.runCommand("resume")
	require.True(t, expected == restored.waitAndExport(), "the restored fork differs")
	require.Equal(t, reference.countReusedSteps(), restored.countReusedSteps())
	require.Equal(t, reference.getStatus().Usage, restored.getStatus().Usage)

	reusedCount := fork.countReusedSteps()
	origin.runCommand("delete")
	origin.startSubmit(path).requireExit(0)
	origin.runCommand("wait")
	fork.runCommand("resume")
	require.True(t, expected == fork.waitAndExport(), "the fork differs without its origin")
	require.Equal(t, reusedCount, fork.countReusedSteps())
	fork.runCommand("verify", "--rerun")
}

func TestReuseContinuesWhenBothRunsAreExtended(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startModel(t, respondWithChecksum)
	cluster, path := getSharedCluster(t, 3), model.writeScenario(t, 5, buildAgentLines(3)...)
	origin := cluster.submitRun(t, path)
	origin.runCommand("wait")
	forkPath := origin.writeForkScenario(path, 0)
	fork := cluster.submitRun(t, forkPath, "--set", "from.reuse=true")
	fork.runCommand("wait")
	origin.startSubmit(path, "--set", "steps=10").requireExit(0)
	expected := origin.waitAndExport()
	fork.startSubmit(forkPath, "--set", "from.reuse=true", "--set", "steps=10").requireExit(0)
	require.Equal(t, expected, fork.waitAndExport())
	require.Len(t, model.getCalls(), 30)
	cluster.startCommand(t, "plan", path, "--run-id", fork.id).requireExit(2, "reused steps have no latency")
}
