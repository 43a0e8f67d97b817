package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

// findBasePort returns a port whose next portCount ports are free, and below those that Linux assigns to other tests.
func findBasePort(portCount int) int {
	basePort := 10_000 + rand.IntN(20_000)
	for offset := range portCount {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+1+offset))
		if err != nil {
			return findBasePort(portCount)
		}
		listener.Close()
	}
	return basePort
}

// The script runs unchanged. Substitutes for srun and scontrol put all four nodes on this machine.
func TestTheSlurmScriptCarriesARunOverATimeLimitWithoutRepeatingACall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipWithoutOpenSSL(t)
	toolDirectory, submitDirectory, localDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	for name, script := range map[string]string{
		"srun":     `while [ "${1#--}" != "$1" ]; do shift; done; exec "$@"`,
		"scontrol": `for node in 1 2 3 4; do echo localhost; done`,
	} {
		require.NoError(t, os.Chmod(writeFile(t, toolDirectory, name, "#!/bin/sh\n"+script), 0o700))
	}
	require.NoError(t, os.Symlink(newOutstepCommand(t).Path, filepath.Join(toolDirectory, "outstep")))
	scriptPath, err := filepath.Abs("../../deploy/slurm/outstep.sbatch")
	require.NoError(t, err)

	const stepCount = 4
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		call.waitForRelease(release)
		respondWithChecksum(call)
	})
	scenarioPath := model.writeScenario(t, stepCount, buildAgentLines(1)...)
	startShell := func(arguments ...string) *process {
		command := exec.Command("bash", arguments...)
		command.Dir, command.Env = submitDirectory, append(os.Environ(), "PATH="+toolDirectory+":"+os.Getenv("PATH"),
			"SLURM_JOB_ID=1", "SLURM_JOB_NODELIST=node[1-4]", "SLURM_CPUS_PER_TASK=1", "LISTEN_HOST=127.0.0.1",
			"LOCAL_DIRECTORY="+localDirectory, fmt.Sprint("BASE_PORT=", findBasePort(4)), "BACKUP_SECONDS=1")
		shell := startProcess(t, command)
		t.Cleanup(func() {
			if !shell.hasExited() {
				shell.signalGroup(syscall.SIGKILL)
			}
		})
		return shell
	}

	job := startShell(scriptPath, scenarioPath, "town")
	model.waitForCalls(t, 1)
	waitUntil(t, "a periodic backup exists", func() bool {
		_, err := os.Stat(filepath.Join(submitDirectory, "town.backup"))
		return err == nil
	})
	require.NoError(t, job.command.Process.Signal(syscall.SIGUSR1))
	startShell("-c", ". outstep-1-*/environment && outstep wait town --tls-ca outstep-1-*/server.pem").
		requireExit(1, "is paused")
	close(release)
	job.requireExit(1, "is paused")

	startShell(scriptPath, scenarioPath, "town").requireExit(0)
	require.Len(t, model.getCalls(), stepCount)
	exported := startShell("-c", "outstep restore town.backup --data-dir results >&2 && "+
		"outstep export town --data-dir results").requireExit(0)
	require.Len(t, parseJSONLines[any](t, exported), stepCount+1)
	remaining, err := os.ReadDir(localDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
