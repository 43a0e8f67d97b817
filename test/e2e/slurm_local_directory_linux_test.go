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
