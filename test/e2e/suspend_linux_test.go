package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// countWorkers omits workers that have exited, whose command lines are empty.
func countWorkers(t *testing.T, parentPID int) (count int) {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		if stat, _ := process.Stat(); stat.PPID != parentPID {
			continue
		}
		if arguments, _ := process.CmdLine(); slices.Contains(arguments, "worker") {
			count++
		}
	}
	return count
}

func TestCtrlZStartsNoCallAndRepeatsNone(t *testing.T) {
	t.Parallel()
	const agentCount, stepCount = 4, 5
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		call.waitForRelease(release)
		respondWithChecksum(call)
	})
	directory := t.TempDir()
	command := startOutstep(t, "run", model.writeScenario(t, stepCount, buildAgentLines(agentCount)...),
		"--workers", "1", "--data-dir", directory)
	parent, err := procfs.NewProc(command.command.Process.Pid)
	require.NoError(t, err)
	model.waitForCalls(t, agentCount)
	waitForState := func(isStopped bool) {
		waitUntil(t, "the command stops or continues", func() bool {
			stat, _ := parent.Stat()
			return (stat.State == "T") == isStopped
		})
	}
	// The second suspension finds the worker still draining, and must not make it abandon its calls.
	for _, signal := range []syscall.Signal{syscall.SIGTSTP, syscall.SIGCONT, syscall.SIGTSTP} {
		command.signalGroup(signal)
		waitForState(signal == syscall.SIGTSTP)
	}
	// The kernel discards a SIGCONT that is still pending when SIGTSTP is sent.
	for range 20 {
		command.signalGroup(syscall.SIGCONT)
		command.signalGroup(syscall.SIGTSTP)
		waitForState(true)
	}
	close(release)
	waitUntil(t, "the worker has saved its calls and exited", func() bool {
		hasExited := countWorkers(t, parent.PID) == 0
		require.Len(t, model.getCalls(), agentCount)
		return hasExited
	})

	command.signalGroup(syscall.SIGCONT)
	command.requireExit(0, "No new call starts")
	require.Len(t, model.getCalls(), agentCount*stepCount)
	require.NotContains(t, command.stderr.String(), "restarting")
}

func TestSIGSTOPStartsNoCallAndRepeatsNone(t *testing.T) {
	t.Parallel()
	const stepCount = 3
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		call.waitForRelease(release)
		respondWithChecksum(call)
	})
	directory := t.TempDir()
	path := model.writeScenario(t, stepCount, buildAgentLines(1)...)
	command := startOutstep(t, "run", path, "--workers=1", "--data-dir", directory)
	waitForWorkerLog := func(text string) {
		waitUntil(t, "the worker logs "+text, func() bool {
			require.Len(t, model.getCalls(), 1)
			log, err := os.ReadFile(filepath.Join(directory, "logs", "worker-1.log"))
			require.NoError(t, err)
			return strings.Contains(string(log), text)
		})
	}
	model.waitForCalls(t, 1)
	func() {
		command.signalGroup(syscall.SIGSTOP)
		defer command.signalGroup(syscall.SIGCONT)
		waitForWorkerLog("draining")
		close(release)
		waitForWorkerLog("waiting for the parent process to continue")
	}()
	command.requireExit(0)
	require.Len(t, model.getCalls(), stepCount)
	require.NotContains(t, command.stderr.String(), "restarting")
}
