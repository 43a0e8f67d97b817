package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASlurmJobOnOtherNodesKeepsTheStepsAndBudgetInLocalDirectory(t *testing.T) {
	site := newSlurmSite(t)
	site.variables = []string{"BACKUP_SECONDS=3600", "BUDGET_PARTS=1"}
	model, release := startHoldingModel(t, 2)
	scenarioPath := editScenario(t, model.writeScenario(t, 2, buildAgentLines(1)...),
		"kind: http", "kind: http\n  budget: {calls: 100}")
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	site.killJob(job)
	close(release)
	readRecords := func() string {
		return site.startShell("-c", "cat town.cluster town.spent; ls town.*").requireExit(0)
	}
	expected, otherNodes := readRecords(), filepath.Join(t.TempDir(), "local")

	require.NoError(t, os.Rename(site.localDirectory, otherNodes))
	site.startJob(scenarioPath, "town").requireExit(2, "--nodelist=localhost,localhost,localhost,localhost")
	require.Len(t, model.getCalls(), 2)
	require.Equal(t, expected, readRecords())

	require.NoError(t, os.Rename(otherNodes, site.localDirectory))
	site.startJob(scenarioPath, "town").requireExit(0)
	require.Len(t, model.getCalls(), 3)
	require.Equal(t, 2, model.getCalls()[2].Step, "the step of the last job's first call")
}

// A job that dies at its start can leave an empty directory on a new node, which the next job takes for a replica.
func TestASlurmJobKeepsThePreviousNodesOnRecordUntilItsOwnServeTheRun(t *testing.T) {
	site := newSlurmSite(t)
	model, release := startHoldingModel(t, 2)
	scenarioPath := model.writeScenario(t, 2, buildAgentLines(1)...)
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	site.killJob(job)
	close(release)
	site.startShell("-c", `echo previous_hosts='"a b c d"' >>town.cluster && source town.cluster &&
		rm -r "${previous_data_prefix:?}"-*/* outstep-*`).requireExit(0)

	job = site.startJob(scenarioPath, "town")
	site.startShell("-c", "until grep -qs 'is empty' outstep-*/server-1.log; do sleep 0.1; done").requireExit(0)
	site.killJob(job)
	require.Equal(t, "a b c d\n", site.startShell("-c", "source town.cluster; echo $previous_hosts").requireExit(0))
}
