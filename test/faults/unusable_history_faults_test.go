//go:build linux

package faults

import (
	"fmt"
	"net/http"
	"path/filepath"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

const rollbackReason = "saved steps were lost or rolled back"

// unusableHistoryCases damage further runs. The observed run completes before the first backup, and must stay readable.
var unusableHistoryCases = []targetedFault{
	{fault{"mixed_ended_runs", mixEndedRuns, options{stepCount: 10}}, listPlazas(varyingModel, sixOnSix)},
	{fault{"restored_before_submission", restoreBeforeSubmission, options{stepCount: 10}},
		listPlazas(varyingModel, fiveOnFive)},
	{fault{"reads_without_a_majority", readWithoutMajority, options{stepCount: 10}},
		listPlazas(varyingModel, fiveOnFive)},
}

// otherRuns submits and inspects runs that the observer does not check.
type otherRuns struct {
	*harness
	scenarioPath string
}

func prepareOtherRuns(h *harness) otherRuns {
	h.controlRun("wait")
	path, _ := writeSecondScenario(h, h.buildTown())
	return otherRuns{h, path}
}

func (runs otherRuns) requireSuccess(arguments ...string) {
	runs.t.Helper()
	require.NoError(runs.t, runs.observer.RunCommand(runs.t.Context(), arguments...))
}

func (runs otherRuns) assertFailure(expectedText string, arguments ...string) {
	runs.t.Helper()
	assert.ErrorContains(runs.t, runs.observer.RunCommand(runs.t.Context(), arguments...), expectedText, arguments)
}

// advanceRun submits or extends a run to lastStep, and returns once every agent has saved awaitedStep.
func (runs otherRuns) advanceRun(id string, lastStep, awaitedStep int) {
	runs.requireSuccess("submit", runs.scenarioPath, "--run-id", id, "--set", fmt.Sprint("steps=", lastStep))
	runs.waitForSnapshot(id, awaitedStep)
}

// endRuns leaves a completed and a canceled run, named after their states, in which every agent has saved step.
func (runs otherRuns) endRuns(step int) {
	runs.advanceRun("completed", step, step)
	runs.requireSuccess("wait", "completed")
	runs.advanceRun("canceled", 1_000_000, step)
	runs.requireSuccess("cancel", "canceled")
}

func (runs otherRuns) listForkArguments(originID string, step int) []string {
	return []string{
		"submit", runs.scenarioPath, "--run-id", fmt.Sprint(originID, "-", step), "--set", "agents=null",
		"--set", fmt.Sprintf("from={run: %s, step: %d}", originID, step),
	}
}

// assertRefusedReads expects the reason from every way to read step. No status request precedes them.
func (runs otherRuns) assertRefusedReads(id string, step int) {
	for _, server := range runs.Servers {
		for _, format := range []string{
			"/snapshots/%d", "/snapshots/%d?wait=1s", "/records?first_step=0&last_step=%d", "/map?step=%d",
			"/agents/0/outputs?by=index&first_step=0&last_step=%d", "/agents/4/steps/%d?by=index",
		} {
			runs.assertRefusedPath(server, "/v1/runs/"+id+fmt.Sprintf(format, step))
		}
	}
	for _, arguments := range [][]string{
		{"export", id}, {"verify", id}, {"diff", id, runID}, runs.listForkArguments(id, step),
		{"backup", id, "--output", filepath.Join(runs.directory, "refused.backup")},
	} {
		runs.assertFailure(rollbackReason, arguments...)
	}
}

func (runs otherRuns) assertRefusedPath(server *cluster.Process, path string) {
	statusCode, body := server.FetchPath(path)
	if assert.Equal(runs.t, http.StatusConflict, statusCode, "%s on %s", path, server.Name) {
		assert.Contains(runs.t, string(body), rollbackReason, "%s on %s", path, server.Name)
	}
}

func (runs otherRuns) assertStatus(id, expectedState string) {
	for _, server := range runs.Servers {
		var status history.Status
		_, body := server.FetchPath("/v1/runs/" + id)
		require.NoError(runs.t, history.DecodeJSON(body, &status))
		assert.Equal(runs.t, expectedState, status.State, "%s", body)
		assert.Contains(runs.t, status.Reason, rollbackReason)
		_, body = server.FetchPath("/v1/runs")
		assert.Contains(runs.t, string(body), fmt.Sprintf(`"id":%q`, id))
	}
}

// mixEndedRuns takes half of the shards from each of two branches, while the coordinator keeps running.
func mixEndedRuns(h *harness) {
	const commonStep, lastStep = 3, 8
	runs, ids := prepareOtherRuns(h), []string{"completed", "canceled"}
	for _, id := range ids {
		runs.advanceRun(id, commonStep, commonStep)
		runs.requireSuccess("wait", id)
	}
	crashAndBackUpServers(h)
	runs.endRuns(lastStep)
	rollBackDisks(h, h.stepCount, h.Servers, h.Servers, (*cluster.Process).SwapDisk)
	runs.endRuns(lastStep)
	getRecordPath := func(id string) string {
		return fmt.Sprintf("/v1/runs/%s/agents/1/steps/%d?by=index", id, lastStep)
	}
	for _, id := range ids {
		statusCode, _ := h.Servers[0].FetchPath(getRecordPath(id)) // The server caches that the shards agree.
		require.Equal(h.t, http.StatusOK, statusCode)
	}
	rollBackDisks(h, h.stepCount, h.Servers[3:], h.Servers[3:], (*cluster.Process).SwapDisk)

	for _, id := range ids {
		runs.assertRefusedPath(h.Servers[0], getRecordPath(id))
		runs.assertRefusedReads(id, commonStep+1)
		runs.requireSuccess("export", id, "--steps", fmt.Sprint(":", commonStep))
		runs.requireSuccess(runs.listForkArguments(id, commonStep)...)
	}
	runs.assertStatus("canceled", "canceled")
	runs.assertStatus("completed", "paused")
	runs.requireSuccess("rewind", "completed", "--yes")
	for _, command := range []string{"resume", "wait", "verify"} {
		runs.requireSuccess(command, "completed")
	}
}

// restoreBeforeSubmission leaves shard 0 with runs of which the last shard has no trace.
func restoreBeforeSubmission(h *harness) {
	runs := prepareOtherRuns(h)
	crashAndBackUpServers(h)
	runs.endRuns(2)
	runs.advanceRun("running", 1_000_000, 2)
	backupPath := filepath.Join(h.directory, "running.backup")
	runs.requireSuccess("backup", "running", "--output", backupPath)
	rollBackDisks(h, h.stepCount, h.Servers[2:], h.Servers[2:], (*cluster.Process).RestoreDisk)

	expectedStates := map[string]string{"running": "paused", "completed": "paused", "canceled": "canceled"}
	for id, expectedState := range expectedStates {
		runs.assertRefusedReads(id, 0)
		runs.assertStatus(id, expectedState)
		runs.assertRefusedPath(h.Servers[0], "/v1/runs/"+id+"/map")
		runs.assertRefusedPath(h.Servers[0], "/v1/runs/"+id+"/agents/0/blockers?by=index")
		runs.assertFailure(rollbackReason, "wait", id)
	}
	runs.assertFailure(rollbackReason, "resume", "running")
	runs.assertFailure(rollbackReason, "rewind", "running", "--yes")
	runs.assertFailure("already exists", "restore", backupPath)
	runs.requireSuccess("submit", runs.scenarioPath, "--run-id", "running", "--set", "steps=1000000")
	runs.assertStatus("running", "paused")
	runs.requireSuccess("delete", "running")
	runs.requireSuccess("restore", backupPath)
	runs.requireSuccess("verify", "running")
}

// readWithoutMajority requires that the comparison of histories needs no quorum. Servers 1 and 2 keep that of shard 0.
func readWithoutMajority(h *harness) {
	prepareOtherRuns(h).advanceRun("other", 2, 2)
	assertStatusCode := func(expected int, path string) {
		for _, server := range h.Servers[:2] {
			statusCode, body := server.FetchPath("/v1/runs/other" + path)
			assert.Equal(h.t, expected, statusCode, "%s on %s: %.200s", path, server.Name, body)
		}
	}
	h.recorder.RecordOutage(func() {
		sleepThroughTimeouts() // The followers apply the last steps.
		cluster.Kill(h.Servers[3:]...)
		sleepThroughTimeouts()
		assertStatusCode(http.StatusOK, "/snapshots/2")
		assertStatusCode(http.StatusOK, "/agents/4/steps/2?by=index")

		cluster.Kill(h.Servers[2]) // Shard 4 has no replica left, so nothing shows that it has the same history.
		sleepThroughTimeouts()
		assertStatusCode(http.StatusServiceUnavailable, "/agents/0/steps/2?by=index")
		startProcesses(h.Servers[2:]...)
		h.WaitUntilReady()
		assertStatusCode(http.StatusOK, "/agents/0/steps/2?by=index")
	})
}
