package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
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

// readBackupModel returns the model settings in the backup of run "town".
func (site *slurmSite) readBackupModel() *pb.Model {
	file, err := os.Open(filepath.Join(site.submitDirectory, "town.backup"))
	require.NoError(site.t, err)
	defer file.Close()
	header, err := backupfile.CheckFile(file)
	require.NoError(site.t, err)
	settings := header.GetRun().GetSpec().GetModel()
	require.NotNil(site.t, settings)
	return settings
}

func (site *slurmSite) killJob(job *process) {
	job.signalGroup(syscall.SIGKILL)
	<-job.exited
	site.waitForFreePorts()
}

func TestTheSlurmScriptKeepsTheSavedStepsOfAKilledJob(t *testing.T) {
	site := newSlurmSite(t)
	site.variables = []string{"BACKUP_SECONDS=3600"}
	model, release := startHoldingModel(t, 2)
	scenarioPath := model.writeScenario(t, 2, buildAgentLines(1)...)
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	site.killJob(job)
	close(release)
	site.startJob(scenarioPath, "town").requireExit(0)
	require.Equal(t, 2, model.getCalls()[2].Step, "the step of the second job's first call")
}

func TestTheSlurmScriptKeepsStepsAndBudgetOnOtherNodesByDefault(t *testing.T) {
	const stepCount, killCount = 6, 2
	site := newSlurmSite(t)
	var callCount atomic.Int64
	model := startModel(t, func(call *call) {
		if count := callCount.Add(1); count%3 == 0 {
			call.waitForRelease(nil)
		}
		respondWithChecksum(call)
	})
	scenarioPath := editScenario(t, model.writeScenario(t, stepCount, buildAgentLines(1)...),
		"kind: http", "kind: http\n  budget: {calls: 100}")
	startJob := func() *process { // Each job has other addresses.
		site.basePort = reserveBasePort(t)
		site.variables = []string{"LOCAL_DIRECTORY=", "BACKUP_SECONDS=3600", fmt.Sprint("SLURM_JOB_ID=", site.basePort)}
		return site.startJob(scenarioPath, "town")
	}
	for index := range killCount {
		job := startJob()
		model.waitForCalls(t, 3*(index+1))
		site.killJob(job)
	}
	startJob().requireExit(0)
	require.EqualValues(t, stepCount+killCount, callCount.Load(), "only the calls in flight are repeated")
	require.NoDirExists(t, filepath.Join(site.submitDirectory, "town.data"))
	require.NoFileExists(t, filepath.Join(site.submitDirectory, "town.cluster"))
}

func TestTheSlurmScriptStartsAServerOnceAKilledJobHasReleasedItsPort(t *testing.T) {
	site := newSlurmSite(t)
	model, release := startHoldingModel(t, 2)
	scenarioPath := model.writeScenario(t, 2, buildAgentLines(1)...)
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	site.killJob(job)
	listener, err := listenOnPort(site.basePort + slurmServerCount)
	require.NoError(t, err)
	defer listener.Close()
	job = site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 3)
	require.NoError(t, listener.Close())
	waitUntil(t, "the server listens", func() bool {
		connection, err := net.Dial("tcp", listener.Addr().String())
		return err == nil && connection.Close() == nil
	})
	close(release)
	job.requireExit(0)
}

func TestASlurmJobWhoseScenarioIsRefusedSpendsNoBudgetAndLeavesNoData(t *testing.T) {
	site, model := newSlurmSite(t), startModel(t, respondWithChecksum)
	site.variables = []string{"LOCAL_DIRECTORY="}
	startJob := func(stepCount int, version string) *process {
		return site.startJob(editScenario(t, model.writeScenario(t, stepCount, buildAgentLines(1)...),
			"kind: http", "kind: http\n  budget: {calls: 2}\n  version: "+version), "town")
	}
	startJob(1, "first").requireExit(0)
	startJob(2, "second").requireExit(2, "model.version")
	startJob(2, "first").requireExit(0)
	require.NoDirExists(t, filepath.Join(site.submitDirectory, "town.data"))
}

func TestTheSlurmScriptKeepsEachServerOnItsNode(t *testing.T) {
	t.Parallel()
	script := `set -euo pipefail
		source <(sed -n '/^assign_hosts()/,/^}/p' ../../deploy/slurm/outstep.sbatch)
		hosts=(n2 n3 n4 n11)
		echo $(assign_hosts n1 n2 n3 n4), $(assign_hosts n5 n6 n7 n8 n9)`
	output := startProcess(t, exec.Command("bash", "-c", script)).requireExit(0)
	require.Equal(t, "n11 n2 n3 n4, n2 n3 n4 n11 n2\n", output)
}

func TestTheSlurmScriptAdoptsNoClusterThatStillRunsOrWhoseBackupWasReplaced(t *testing.T) {
	site := newSlurmSite(t)
	model, release := startHoldingModel(t, 2)
	scenarioPath := model.writeScenario(t, 2, buildAgentLines(1)...)
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	backupPath := filepath.Join(site.submitDirectory, "town.backup")
	waitUntil(t, "a periodic backup exists", func() bool {
		_, err := os.Stat(backupPath)
		return err == nil
	})
	writeFile(t, site.submitDirectory, "job-times", "1\n")
	site.variables = []string{"SLURM_JOB_ID=3"}
	site.startJob(scenarioPath, "town").requireExit(2, "Job 1 still runs")

	site.killJob(job)
	close(release)
	site.variables = nil
	require.NoError(t, os.Rename(backupPath, backupPath+".original"))
	writeFile(t, site.submitDirectory, "town.backup", "a backup from another cluster")
	site.startJob(scenarioPath, "town").requireExit(2, "town.backup has changed")
	require.NoError(t, os.Rename(backupPath+".original", backupPath))
	site.startJob(scenarioPath, "town").requireExit(0)
	require.Len(t, model.getCalls(), 3)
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
	require.Contains(t, site.readBackupModel().GetTimeout().String(), timeoutSeconds)
}

func TestTheSlurmScriptKeepsABudgetThatWasChangedDuringTheJob(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, budget := range map[string]int{"lowered": 4, "raised": 9} {
		t.Run(name, func(t *testing.T) {
			site := newSlurmSite(t)
			site.variables = []string{"BUDGET_PARTS=2", "BACKUP_SECONDS=3600"}
			model, release := startHoldingModel(t, 1)
			scenarioPath := editScenario(t, model.writeScenario(t, 12, buildAgentLines(1)...),
				"kind: http", "kind: http\n  budget: {calls: 6}")
			job := site.startJob(scenarioPath, "town")
			model.waitForCalls(t, 1)
			site.runInJob(fmt.Sprint("submit ", scenarioPath, " --run-id town --set model.budget.calls=", budget))
			waitUntil(t, "the job grants a part of the new budget", func() bool {
				return !strings.Contains(site.runInJob("status town --json"), `"calls": 9`)
			})
			close(release)
			job.requireExit(1, "is reached")
			require.Len(t, model.getCalls(), budget)
		})
	}
}

func TestTheSlurmScriptKeepsTheRemovalOfOneOfTwoBudgets(t *testing.T) {
	site := newSlurmSite(t)
	site.variables = []string{"BUDGET_PARTS=2"}
	model, release := startHoldingModel(t, 1)
	scenarioPath := editScenario(t, model.writeScenario(t, 1, buildAgentLines(1)...),
		"kind: http", "kind: http\n  budget: {calls: 200000, tokens: 4000}")
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 1)
	site.runInJob("submit " + scenarioPath + " --run-id town --set model.budget.tokens=null")
	close(release)
	job.requireExit(0)
	require.Equal(t, map[string]float64{"calls": 200000}, site.readBackupModel().GetBudget())
}

func TestTheSlurmScriptGrantsAfterTheRemovalOfABudgetAndItsMaximum(t *testing.T) {
	site := newSlurmSite(t)
	site.variables = []string{"BUDGET_PARTS=2"}
	model, release := startHoldingModel(t, 1)
	scenarioPath := editScenario(t, model.writeScenario(t, 1, buildAgentLines(1)...),
		"kind: http", "kind: http\n  budget: {usd: 200000, tokens: 4000}\n  max_usage_per_call: {tokens: 10}")
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 1)
	site.runInJob("submit " + scenarioPath +
		" --run-id town --set model.budget.tokens=null --set model.max_usage_per_call=null")
	close(release)
	job.requireExit(0)
	require.Equal(t, map[string]float64{"usd": 200000}, site.readBackupModel().GetBudget())
}

func TestAGrantOfTheSlurmScriptKeepsTheMaximumOfACall(t *testing.T) {
	site := newSlurmSite(t)
	site.variables = []string{"BUDGET_PARTS=2"}
	model, release := startHoldingModel(t, 1)
	close(release)
	scenarioPath := editScenario(t, model.writeScenario(t, 1, buildAgentLines(1)...),
		"kind: http", "kind: http\n  budget: {tokens: 4000}\n  max_usage_per_call: {tokens: 10}")
	site.startJob(scenarioPath, "town").requireExit(0)
	saved := site.readBackupModel()
	require.Equal(t, map[string]float64{"tokens": 4000}, saved.GetBudget())
	require.Equal(t, map[string]float64{"tokens": 10}, saved.GetMaxUsagePerCall())
}

func TestTheSlurmScriptKeepsABudgetThatWasLoweredToItsGrant(t *testing.T) {
	site := newSlurmSite(t)
	site.variables = []string{"BUDGET_PARTS=2"}
	model, release := startHoldingModel(t, 1)
	scenarioPath := editScenario(t, model.writeScenario(t, 1, buildAgentLines(1)...),
		"kind: http", "kind: http\n  budget: {calls: 200000}")
	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 1)
	site.runInJob("submit " + scenarioPath + " --run-id town --set model.budget.calls=100000")
	close(release)
	job.requireExit(0)
	require.Equal(knownbug.ExpectFailure(t), map[string]float64{"calls": 100000}, site.readBackupModel().GetBudget())
}
