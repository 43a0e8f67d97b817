//go:build linux

package faults

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

// reuseDuringCrashes needs a nondeterministic model, with which a fork equals its origin only if it makes no call.
func reuseDuringCrashes(h *harness) {
	const forkStepCount = 60
	runCommand := func(arguments ...string) {
		require.NoError(h.t, h.observer.RunCommand(h.t.Context(), arguments...))
	}
	submitFork := func(id, originID string) *history.Recorder {
		town := h.buildTown()
		town.StepCount = forkStepCount
		path, recorder := writeSecondScenario(h, town)
		// In lockstep, each step waits for a commit, so the fork is still running at the next fault.
		runCommand("submit", path, "--run-id", id, "--set", "agents=null", "--set", "max_skew=1",
			"--set", fmt.Sprintf("from={run: %s, step: 0, reuse: true}", originID))
		h.waitForSnapshot(id, 2)
		return recorder
	}
	h.waitForSnapshot(runID, forkStepCount)
	originID := runID
	for index, crash := range []func(){
		func() { restartProcess(h, h.findLeader()) },
		func() { crashAllServers(h, cluster.CutPower) },
	} {
		forkID := fmt.Sprint("fork-", index)
		recorder := submitFork(forkID, originID)
		crash()
		h.WaitUntilReady()
		for step := range forkStepCount + 1 {
			isEqual := slices.Equal(h.waitForSnapshot(runID, step), h.waitForSnapshot(forkID, step))
			require.True(h.t, isEqual, "step %d of %s differs from its origin", step, forkID)
		}
		require.Empty(h.t, recorder.GetCalls(0))
		runCommand("verify", forkID)
		originID = forkID
	}
	recorder := submitFork("orphan", originID)
	runCommand("delete", originID)
	runCommand("wait", "orphan")
	runCommand("verify", "orphan")
	h.t.Logf("the fork made %d calls after its origin was deleted", len(recorder.GetCalls(0)))
}
