package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlurmScriptSignalsNoProcessThatHasReusedTheIDOfAStep(t *testing.T) {
	t.Parallel()
	other := startProcess(t, exec.Command("sleep", "600"))
	script := `set -euo pipefail
		source <(sed -n '/^stop_processes()/,/^}/p' ../../deploy/slurm/outstep.sbatch)
		sleep 600 &
		step_pid=$!
		stop_processes "$1" "$step_pid"
		! kill -0 "$step_pid" && kill -0 "$1"`
	startProcess(t, exec.Command("bash", "-c", script, "bash", fmt.Sprint(other.command.Process.Pid))).requireExit(0)
	require.False(t, other.hasExited())
}

func TestTheSlurmScriptWritesItsBackupUnderAFloodOfStopSignals(t *testing.T) {
	site := newSlurmSite(t)
	model, release := startHoldingModel(t, 1)
	job := site.startJob(model.writeScenario(t, 2, buildAgentLines(1)...), "town")
	model.waitForCalls(t, 1)
	hasCluster := func() bool {
		_, err := os.Stat(filepath.Join(site.submitDirectory, "town.cluster"))
		return err == nil
	}
	go func() {
		for hasCluster() && job.command.Process.Signal(syscall.SIGUSR1) == nil {
			time.Sleep(200 * time.Microsecond)
		}
	}()
	job.waitForOutput("Waiting for the calls in flight")
	close(release)
	job.requireExit(1, "is paused")
	require.NoFileExists(t, filepath.Join(site.submitDirectory, "town.cluster"), "it follows the last backup")
}
