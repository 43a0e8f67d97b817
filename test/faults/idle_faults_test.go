//go:build linux

package faults

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/modelservice"
)

const idlePrefix = "idle_"

// addIdlePeriods returns the fault in a town with idle periods and edited private values.
func addIdlePeriods(original fault) fault {
	original.name, original.options.hasIdlePeriods = idlePrefix+original.name, true
	return original
}

// listIdleCases has every fault once. The general ones rotate through topologies, workloads and speculation.
func listIdleCases() (cases []targetedFault) {
	for _, rows := range [][]targetedFault{manyWorkerCases, targetedFaults} {
		for index, row := range rows {
			selected := row.settings[index%len(row.settings)]
			cases = append(cases, targetedFault{addIdlePeriods(row.fault), []setting{selected}})
		}
	}
	layouts := slices.Concat(topologies, []topology{fiveOnFive})
	for index, injected := range generalFaults {
		selected := setting{layouts[index%len(layouts)], modelservice.Plaza, varyingModel, index%3 == 0}
		if index%5 < 2 {
			selected.workload = modelservice.Straggler
		}
		cases = append(cases, targetedFault{addIdlePeriods(injected), []setting{selected}})
	}
	fork := addIdlePeriods(fault{"forks_during_crashes", forkDuringCrashes, withFaultyDisks})
	reuse := addIdlePeriods(fault{"reuse_during_crashes", reuseDuringCrashes, withFaultyDisks})
	cases = append(cases, targetedFault{reuse, listPlazas(varyingModel, oneOnThree, threeOnThree)})
	return append(cases, targetedFault{fork, listPlazas(deterministicModel, oneOnThree, fiveOnFive)})
}

// forkDuringCrashes requires each fork to repeat the observed run, whose own steps the history checker proves right.
func forkDuringCrashes(h *harness) {
	const forkStepCount = 40
	for index, crash := range []func(){
		func() { restartProcess(h, h.findLeader()) },
		func() { crashAllServers(h, cluster.CutPower) },
	} {
		forkID, firstStep := fmt.Sprint("fork-", index), h.waitForStatus().MinStep
		town := h.buildTown()
		town.StepCount = firstStep + forkStepCount
		path, _ := writeSecondScenario(h, town)
		require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "submit", path, "--run-id", forkID,
			"--set", "agents=null", "--set", fmt.Sprintf("from={run: %s, step: %d}", runID, firstStep)))
		crash()
		h.WaitUntilReady()
		for step := firstStep + 1; step <= town.StepCount; step++ {
			isEqual := slices.Equal(h.waitForSnapshot(runID, step), h.waitForSnapshot(forkID, step))
			require.True(h.t, isEqual, "step %d of the fork at step %d differs from its origin", step, firstStep)
		}
		require.NoError(h.t, h.observer.RunCommand(h.t.Context(), "verify", forkID))
	}
}

func (h *harness) waitForSnapshot(id string, step int) (snapshot []byte) {
	h.WaitUntil(fmt.Sprintf("snapshot %d of run %s is served", step, id), func() bool {
		var statusCode int
		statusCode, snapshot = h.Servers[0].FetchPath(fmt.Sprintf("/v1/runs/%s/snapshots/%d", id, step))
		return statusCode == http.StatusOK
	})
	return snapshot
}
