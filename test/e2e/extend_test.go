package e2e

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

// startHeldModel returns a diary model whose calls from heldStep on wait until release is closed.
func startHeldModel(t *testing.T, heldStep int) (model *mockModel, release chan struct{}, waitUntilHeld func()) {
	release = make(chan struct{})
	held := make(chan struct{}, diaryAgentCount*diaryStepCount)
	model = startModel(t, func(call *call) {
		if call.Step >= heldStep {
			held <- struct{}{}
			call.waitForRelease(release)
		}
		respondWithDiary(call)
	})
	return model, release, func() { waitUntil(t, "a call is held", func() bool { return len(held) > 0 }) }
}

func TestExtendedRunEqualsLockstepWithExactlyItsCalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	expected, callCount := diaryRules{}.runLockstep()
	model, release, waitUntilHeld := startHeldModel(t, 10)
	path := model.writeDiaryScenario(t, 1)
	run := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 2, SlotCount: 32}).submitRun(t, path)
	extendRun := func(stepCount int, expectedState string) {
		run.startSubmit(path, "--set", fmt.Sprint("steps=", stepCount)).requireExit(0, "is "+expectedState)
	}
	run.runCommand("wait")
	extendRun(31, "running")
	run.requireHTTPError("/snapshots/31", 409, "not_saved_yet")
	waitUntilHeld()
	extendRun(33, "running")
	run.runCommand("pause")
	extendRun(50, "paused")
	close(release)
	run.runCommand("resume")
	requireLines(t, expected[:51*diaryAgentCount], run.waitAndExport())
	extendRun(diaryStepCount, "running")
	requireLines(t, expected, run.waitAndExport())
	require.Len(t, model.getCalls(), callCount)
	require.EqualValues(t, callCount, run.getStatus().Usage["calls"])
	run.startSubmit(path).requireExit(2, fmt.Sprintf("steps changed from %d to 1", diaryStepCount))
}

func TestReleasedCompletedRunIsExtended(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := extractArchive(t, "format-2.zip")
	runAndExport := func(dataDirectory string) string {
		runOutstep(t, "run", filepath.Join(directory, "released.yaml"), "--data-dir", dataDirectory, "--set", "steps=9")
		return runOutstep(t, "export", "released", "--data-dir", dataDirectory)
	}
	require.Equal(t, runAndExport(t.TempDir()), runAndExport(directory))
}

func TestPauseAtStepStopsEveryAgentThereDespiteACrash(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const pauseStep = 80
	expected, _ := diaryRules{}.runLockstep()
	model, release, waitUntilHeld := startHeldModel(t, 3)
	path := model.writeDiaryScenario(t, diaryStepCount)
	settings := []string{
		"--set", "model.hedging={budget: 0.5}", "--set", "model.prediction={budget: 0.5, no_side_effects: true}",
	}
	cluster := startCluster(t, localcluster.Config{ShardCount: 2, WorkerCount: 2, SlotCount: 32})
	run := cluster.submitRun(t, path, settings...)
	waitUntilHeld()
	run.startCommand("pause", "--at-step", "0").requireExit(2, "--at-step must be")
	run.startCommand("pause", "--at-step", "2").requireExit(1, "cannot pause at step 2", "lowest possible step")
	run.startCommand("pause", "--at-step", "1000").requireExit(1, "its last step is")
	for _, step := range []string{"75", "none", fmt.Sprint(pauseStep)} {
		run.runCommand("pause", "--at-step", step)
	}
	for _, server := range cluster.Servers {
		require.NoError(t, syscall.Kill(server.GetPID(), syscall.SIGKILL))
	}
	close(release)
	run.startCommand("wait").requireExit(1, fmt.Sprint("paused at step ", pauseStep))
	status := parseJSON[runStatus](t, run.runCommand("status", "--json"))
	require.Equal(t, []int{pauseStep, pauseStep}, []int{status.MinStep, status.MaxStep})
	for _, call := range model.getCalls() {
		require.LessOrEqual(t, call.Step, pauseStep)
	}

	run.startSubmit(path, append(settings, "--set", "model.version=v2", "--allow-model-change")...).requireExit(0)
	require.Contains(t, run.runCommand("status"), fmt.Sprintf("at clocks %d-%d", pauseStep, pauseStep))
	run.runCommand("resume")
	requireLines(t, expected, run.waitAndExport())
}

// The agents form a crowd, so that their inputs use the table of the session's codec in every generation.
func TestExtensionsRepeatNoCallAndInterruptNoOtherRun(t *testing.T) {
	t.Parallel()
	const agentCount, extensionCount = 70, 5
	cluster := startCluster(t, localcluster.Config{ShardCount: 3, WorkerCount: 2, SlotCount: 40})
	release := make(chan struct{})
	otherModel := startModel(t, func(call *call) {
		if call.Step == 2 {
			call.waitForRelease(release)
		}
		respondIdle(call)
	})
	other := cluster.submitRun(t, otherModel.writeScenario(t, 2, buildAgentLines(1)...))
	otherModel.waitForCalls(t, 2)

	model := startModel(t, func(call *call) {
		time.Sleep(time.Duration(call.Agent.X) * time.Millisecond)
		respondWithChecksum(call)
	})
	path := model.writeScenario(t, 10, buildAgentLines(agentCount)...)
	extended := cluster.submitRun(t, path, "--set=radius=200")
	for index := range extensionCount {
		extended.startSubmit(path, "--set=radius=200", fmt.Sprint("--set=steps=", 11+index)).requireExit(0)
	}
	extended.runCommand("wait")
	extended.runCommand("verify")
	require.Len(t, model.getCalls(), agentCount*(10+extensionCount))
	require.Contains(t, other.fetchBody(""), `"started_call_count":2,`, "a new coordinator would count from 0")
	close(release)
	other.runCommand("wait")
	require.Len(t, otherModel.getCalls(), 2)
}
