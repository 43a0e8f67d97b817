package e2e

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAForkReusesTheLeadingStepsOfACanceledOrigin(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	defer close(release)
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "bo" && call.Step == 2 {
			call.waitForRelease(release)
		}
		respondIdle(call)
	})
	path := model.writeScenario(t, 6, `{"id":"ada","x":0,"y":0}`, `{"id":"bo","x":99,"y":99}`)
	origin := getSharedCluster(t, 3).submitRun(t, path)
	origin.fetchBody("/snapshots/1?wait=1m")
	origin.fetchBody("/agents/ada/steps/6?wait=1m")
	origin.runCommand("cancel", "--yes")
	forkPath := origin.writeEditedFork(path, 1, `{"id":"bo","remove":true}`)
	fork := origin.cluster.submitRun(t, forkPath, "--set=from.reuse=true")
	fork.runCommand("wait")
	fork.runCommand("verify")
	require.Equal(t, []int{1, 2, 3, 4, 5, 6}, listCalledSteps(model.getCalls(), "ada"))
}

func TestAForkReusesTheLeadingStepsOfAnInterruptedOrigin(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		if call.Agent.ID == "bo" {
			call.waitForRelease(release)
			call.sendResponse(http.StatusServiceUnavailable, "")
			return
		}
		respondIdle(call)
	})
	path := model.writeScenario(t, 6, `{"id":"ada","x":0,"y":0}`, `{"id":"bo","x":99,"y":99}`)
	flags := []string{"run", "--data-dir", t.TempDir(), "--workers=1"}
	origin := startOutstep(t, slices.Concat(flags, []string{path})...)
	waitUntil(t, "ada is at step 6", func() bool {
		return slices.Contains(listCalledSteps(model.getCalls(), "ada"), 6)
	})
	origin.signalGroup(syscall.SIGINT)
	close(release)
	waitUntil(t, "the command has exited", origin.hasExited)
	callCount := len(listCalledSteps(model.getCalls(), "ada"))

	forkPath := (&run{t: t, id: "town"}).writeEditedFork(path, 0, `{"id":"bo","remove":true}`)
	runOutstep(t, slices.Concat(flags, []string{forkPath, "--set=from.reuse=true"})...)
	require.Len(t, listCalledSteps(model.getCalls(), "ada"), callCount)
}

func TestAResubmissionReportsThatTheOriginsModelChangeHasEndedReuse(t *testing.T) {
	t.Parallel()
	path := startModel(t, respondIdle).writeScenario(t, 2, buildAgentLines(1)...)
	origin := getSharedCluster(t, 1).submitRun(t, path)
	origin.runCommand("wait")
	forkPath := origin.writeEditedFork(path, 0)
	fork := origin.cluster.submitRun(t, forkPath, "--set=from.reuse=true", "--set=steps=1")
	origin.startSubmit(path, "--set=steps=3", "--set=model.version=2", "--allow-model-change").requireExit(0)
	fork.startSubmit(forkPath, "--set=from.reuse=true").requireExit(0, "Reuse ends at", "model.version")
}
