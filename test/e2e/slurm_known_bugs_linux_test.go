package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/backupfile"
	"outstep/test/fixtures/knownbug"
)

// startHoldingModel holds the calls of heldStep until release is closed.
func startHoldingModel(t *testing.T, heldStep int) (_ *mockModel, release chan struct{}) {
	release = make(chan struct{})
	return startModel(t, func(call *call) {
		if call.Step == heldStep {
			call.waitForRelease(release)
		}
		respondWithChecksum(call)
	}), release
}

// runInJob runs an outstep command on the cluster of the only job, and returns its output.
func (site *slurmSite) runInJob(arguments string) string {
	return site.startShell("-c",
		". outstep-1-*/environment && outstep "+arguments+" --tls-ca outstep-1-*/server.pem").requireExit(0)
}

func TestTheSlurmScriptKeepsTheSavedStepsOfAKilledJob(t *testing.T) {
	site := newSlurmSite(t)
	site.variables = []string{"BACKUP_SECONDS=3600"}
	model, release := startHoldingModel(t, 2)
	scenarioPath := model.writeScenario(t, 2, buildAgentLines(1)...)
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	job.signalGroup(syscall.SIGKILL)
	<-job.exited
	site.waitForFreePorts()
	close(release)
	site.startJob(scenarioPath, "town").requireExit(0)
	require.Equal(knownbug.ExpectFailure(t), 2, model.getCalls()[2].Step, "the step of the second job's first call")
}

func TestABudgetGrantOfTheSlurmScriptKeepsAChangedSetting(t *testing.T) {
	const timeoutSeconds = "54321"
	site := newSlurmSite(t)
	site.variables = []string{"BUDGET_PARTS=2"}
	model, release := startHoldingModel(t, 1)
	scenarioPath := editScenario(t, model.writeScenario(t, 1, buildAgentLines(1)...),
		"kind: http", "kind: http\n  budget: {calls: 100}")
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 1)
	site.runInJob("submit " + scenarioPath + " --run-id town --set model.timeout=" + timeoutSeconds + "s")
	close(release)
	job.requireExit(0)
	file, err := os.Open(filepath.Join(site.submitDirectory, "town.backup"))
	require.NoError(t, err)
	defer file.Close()
	header, err := backupfile.CheckFile(file)
	require.NoError(t, err)
	settings := header.GetRun().GetSpec().GetModel()
	require.NotNil(t, settings)
	require.Contains(knownbug.ExpectFailure(t), settings.GetTimeout().String(), timeoutSeconds)
}
