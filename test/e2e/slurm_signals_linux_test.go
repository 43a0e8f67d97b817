package e2e

import (
	"fmt"
	"os/exec"
	"testing"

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
