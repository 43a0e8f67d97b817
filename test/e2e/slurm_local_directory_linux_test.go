package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

// runJobAfterLosingLocalDisks kills a job in step 2 of 2, erases LOCAL_DIRECTORY, and waits for the next job to exit.
func runJobAfterLosingLocalDisks(t *testing.T, modelSettings string) *mockModel {
	site := newSlurmSite(t)
	site.variables = []string{"BACKUP_SECONDS=3600", "BUDGET_PARTS=1"}
	model, release := startHoldingModel(t, 2)
	scenarioPath := editScenario(t, model.writeScenario(t, 2, buildAgentLines(1)...), "kind: http", modelSettings)
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	site.killJob(job)
	close(release)
	require.NoError(t, os.RemoveAll(site.localDirectory))
	waitUntil(t, "the second job exits", site.startJob(scenarioPath, "town").hasExited)
	return model
}

func TestASlurmJobOnOtherNodesKeepsTheStepsInLocalDirectory(t *testing.T) {
	calls := runJobAfterLosingLocalDisks(t, "kind: http").getCalls()
	require.Greater(t, len(calls), 2)
	require.Equal(knownbug.ExpectFailure(t), 2, calls[2].Step, "the step of the second job's first call")
}

func TestASlurmJobOnOtherNodesKeepsTheUnspentPartOfABudget(t *testing.T) {
	model := runJobAfterLosingLocalDisks(t, "kind: http\n  budget: {calls: 100}")
	require.Greater(knownbug.ExpectFailure(t), len(model.getCalls()), 2, "calls of both jobs")
}
