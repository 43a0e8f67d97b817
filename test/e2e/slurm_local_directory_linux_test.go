package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

// runJobAfterLosingLocalDisks kills a job in step 2 of 2, erases LOCAL_DIRECTORY, and returns the next job at its exit.
func runJobAfterLosingLocalDisks(t *testing.T, modelSettings string) (*mockModel, *process) {
	site := newSlurmSite(t)
	site.variables = []string{"BACKUP_SECONDS=3600", "BUDGET_PARTS=1"}
	model, release := startHoldingModel(t, 2)
	scenarioPath := editScenario(t, model.writeScenario(t, 2, buildAgentLines(1)...), "kind: http", modelSettings)
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	site.killJob(job)
	close(release)
	require.NoError(t, os.RemoveAll(site.localDirectory))
	job = site.startJob(scenarioPath, "town")
	waitUntil(t, "the second job exits", job.hasExited)
	return model, job
}

func TestASlurmJobOnOtherNodesKeepsTheStepsInLocalDirectory(t *testing.T) {
	model, job := runJobAfterLosingLocalDisks(t, "kind: http")
	job.requireExit(0)
	require.Equal(knownbug.ExpectFailure(t), 2, model.getCalls()[2].Step, "the step of the second job's first call")
}

func TestASlurmJobOnOtherNodesKeepsTheUnspentPartOfABudget(t *testing.T) {
	_, job := runJobAfterLosingLocalDisks(t, "kind: http\n  budget: {calls: 100}")
	require.NotContains(knownbug.ExpectFailure(t), job.stderr.String(), "may have spent a whole budget")
	job.requireExit(0)
}
