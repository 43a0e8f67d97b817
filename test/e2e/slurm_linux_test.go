package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

const (
	slurmServerCount = 4
	// Outgoing connections take their ports from 32,768 on by default, but from 16,000 on some systems.
	minBasePort, maxBasePort = 10_000, 16_000
)

func listenOnPort(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
}

// reserveBasePort returns a port whose next slurmServerCount ports are free. It listens on that port until the test
// ends. Base ports are aligned, so that keeps other tests from the whole block, also while no server runs.
func reserveBasePort(t *testing.T) int {
	const blockSize = 1 + slurmServerCount
	basePort := minBasePort + blockSize*rand.IntN((maxBasePort-minBasePort)/blockSize)
	for offset := range blockSize {
		switch listener, err := listenOnPort(basePort + offset); {
		case errors.Is(err, syscall.EADDRINUSE):
			return reserveBasePort(t)
		case err != nil:
			t.Fatal(err)
		case offset == 0:
			t.Cleanup(func() { listener.Close() })
		default:
			listener.Close()
		}
	}
	return basePort
}

// slurmSite runs the script unchanged. Substitutes for Slurm's commands put all four nodes on this machine.
type slurmSite struct {
	t                                              *testing.T
	toolDirectory, submitDirectory, localDirectory string
	basePort                                       int
	// variables override the environment of each job.
	variables []string
}

func newSlurmSite(t *testing.T) *slurmSite {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipWithoutOpenSSL(t)
	site := &slurmSite{t, t.TempDir(), t.TempDir(), t.TempDir(), reserveBasePort(t), nil}
	t.Cleanup(site.printLogsAfterFailure)
	for name, script := range map[string]string{
		"srun":     `while [ "${1#--}" != "$1" ]; do shift; done; exec "$@"`,
		"scontrol": `for node in 1 2 3 4; do echo localhost; done`,
		"squeue":   `echo "2 1:00 0:01"; cat job-times`,
	} {
		require.NoError(t, os.Chmod(writeFile(t, site.toolDirectory, name, "#!/bin/sh\n"+script), 0o700))
	}
	require.NoError(t, os.Symlink(newOutstepCommand(t).Path, filepath.Join(site.toolDirectory, "outstep")))
	site.setJobTimes("30:00", "29:59")
	return site
}

func (site *slurmSite) printLogsAfterFailure() {
	if site.t.Failed() {
		command := exec.Command("sh", "-c", "tail -n 20 outstep-*/*.log")
		command.Dir = site.submitDirectory
		logs, _ := command.CombinedOutput() // A job may have ended before its first step.
		site.t.Logf("%s", logs)
	}
}

// waitForFreePorts follows a killed job, whose servers outlive its shell while they are in a sync.
func (site *slurmSite) waitForFreePorts() {
	for id := 1; id <= slurmServerCount; id++ {
		waitUntil(site.t, "a killed server has closed its port", func() bool {
			listener, err := listenOnPort(site.basePort + id)
			return err == nil && listener.Close() == nil
		})
	}
}

func (site *slurmSite) setJobTimes(limit, remaining string) {
	writeFile(site.t, site.submitDirectory, "job-times", "1 "+limit+" "+remaining+"\n")
}

func (site *slurmSite) startShell(arguments ...string) *process {
	command := exec.Command("bash", arguments...)
	command.Dir = site.submitDirectory
	command.Env = append(os.Environ(), "PATH="+site.toolDirectory+":"+os.Getenv("PATH"),
		"SLURM_JOB_ID=1", "SLURM_JOB_NODELIST=node[1-4]", "SLURM_CPUS_PER_TASK=1", "LISTEN_HOST=127.0.0.1",
		"LOCAL_DIRECTORY="+site.localDirectory, fmt.Sprint("BASE_PORT=", site.basePort), "BACKUP_SECONDS=1")
	command.Env = append(command.Env, site.variables...)
	shell := startProcess(site.t, command)
	site.t.Cleanup(func() {
		if !shell.hasExited() {
			shell.signalGroup(syscall.SIGKILL)
		}
	})
	return shell
}

func (site *slurmSite) startJob(scenarioPath, runID string) *process {
	scriptPath, err := filepath.Abs("../../deploy/slurm/outstep.sbatch")
	require.NoError(site.t, err)
	return site.startShell(scriptPath, scenarioPath, runID)
}

func TestTheSlurmScriptCarriesARunOverATimeLimitWithoutRepeatingACall(t *testing.T) {
	site := newSlurmSite(t)
	const stepCount = 4
	releases := make(chan struct{})
	model := startModel(t, func(call *call) {
		call.waitForRelease(releases)
		respondWithChecksum(call)
	})
	scenarioPath := model.writeScenario(t, stepCount, buildAgentLines(1)...)
	requirePause := func(job *process) {
		job.waitForOutput("Waiting for the calls in flight")
		releases <- struct{}{}
		job.requireExit(1, "is paused")
	}

	job := site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 1)
	waitUntil(t, "a periodic backup exists", func() bool {
		_, err := os.Stat(filepath.Join(site.submitDirectory, "town.backup"))
		return err == nil
	})
	status := site.startShell("-c",
		". outstep-1-*/environment && outstep status town --json --tls-ca outstep-1-*/server.pem").requireExit(0)
	require.Contains(t, status, `"state": "running"`, "a job of 30 minutes is not near its limit")
	require.NoError(t, job.command.Process.Signal(syscall.SIGUSR1))
	requirePause(job)

	site.setJobTimes("1-08:00:00", "30:08")
	job = site.startJob(scenarioPath, "town")
	model.waitForCalls(t, 2)
	site.setJobTimes("1-08:00:00", "29:09")
	requirePause(job)

	close(releases)
	site.setJobTimes("UNLIMITED", "UNLIMITED")
	site.startJob(scenarioPath, "town").requireExit(0)
	require.Len(t, model.getCalls(), stepCount)
	exported := site.startShell("-c", "outstep restore town.backup --data-dir results >&2 && "+
		"outstep export town --data-dir results").requireExit(0)
	require.Len(t, parseJSONLines[any](t, exported), stepCount+1)
	remaining, err := os.ReadDir(site.localDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestTheSlurmScriptContinuesWithinTheBudgetAfterAJobDies(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const stepCount, lostCallCount = 12, 5
	for name, budget := range map[string]string{
		"calls":   "{calls: 12}",
		"dollars": "{'US dollars': 0.000012}\n  max_usage_per_call: {'US dollars': 0.000001}",
	} {
		t.Run(name, func(t *testing.T) {
			site, release := newSlurmSite(t), make(chan struct{})
			site.variables = []string{"BUDGET_PARTS=4", "BACKUP_SECONDS=3600"}
			var callCount atomic.Int64
			model := startModel(t, func(call *call) {
				if callCount.Add(1) == lostCallCount {
					call.waitForRelease(release)
				}
				call.sendResponse(http.StatusOK, `{"usage":{"US dollars":0.000001}}`)
			})
			scenarioPath := editScenario(t, model.writeScenario(t, stepCount, buildAgentLines(1)...),
				"kind: http", "kind: http\n  budget: "+budget)
			job := site.startJob(scenarioPath, "town")
			model.waitForCalls(t, lostCallCount)
			job.signalGroup(syscall.SIGKILL)
			<-job.exited
			site.waitForFreePorts()
			close(release)
			require.NoError(t, os.RemoveAll(site.localDirectory), "the nodes' disks are lost")
			require.NoError(t, os.Remove(filepath.Join(site.submitDirectory, "town.cluster")))

			site.startJob(scenarioPath, "town").requireExit(1, "is reached")
			require.LessOrEqual(t, callCount.Load(), int64(stepCount))
			require.GreaterOrEqual(t, callCount.Load(), int64(stepCount*3/4), "a job forfeits at most one part")

			scenarioPath = editScenario(t, scenarioPath, "12}", "21}")
			site.startJob(scenarioPath, "town").requireExit(0)
			require.EqualValues(t, lostCallCount+stepCount, callCount.Load())
		})
	}
}

func TestTheSlurmScriptRestoresTheOriginOfAFork(t *testing.T) {
	site, model := newSlurmSite(t), startModel(t, respondWithChecksum)
	scenarioPath := model.writeScenario(t, 3, buildAgentLines(1)...)
	forkPath := editScenario(t, scenarioPath, "agents: {file: agents.jsonl}",
		"from: {run: Town-1.a, step: 1, reuse: true}")
	site.startJob(forkPath, "fork").requireExit(2, "Town-1.a.backup")
	site.startJob(scenarioPath, "Town-1.a").requireExit(0)
	site.startJob(forkPath, "fork").requireExit(0)
	require.Len(t, model.getCalls(), 3)
	require.FileExists(t, filepath.Join(site.submitDirectory, "fork.backup"))
}

func TestTheSlurmScriptEndsIfAServerCannotStart(t *testing.T) {
	site, model := newSlurmSite(t), startModel(t, respondWithChecksum)
	listener, err := listenOnPort(site.basePort + 3)
	require.NoError(t, err)
	defer listener.Close()
	job := site.startJob(model.writeScenario(t, 1, buildAgentLines(1)...), "town")
	job.requireExit(1, "Server 3 exited", "address already in use")
	require.ErrorIs(t, syscall.Kill(-job.command.Process.Pid, 0), syscall.ESRCH, "a step has outlived the job")
}

func TestTheSlurmScriptStopsAStepThatMissesTheFirstSignal(t *testing.T) {
	site, model := newSlurmSite(t), startModel(t, respondWithChecksum)
	writeFile(t, site.toolDirectory, "srun", `#!/bin/sh
case "$*" in
*"--id 2 "*) trap 'trap - TERM' TERM; touch started; while true; do sleep 0.1; done ;;
*) until [ -e started ]; do sleep 0.1; done ;;
esac`)
	site.startJob(model.writeScenario(t, 1, buildAgentLines(1)...), "town").requireExit(1, "exited")
}
