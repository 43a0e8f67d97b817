package e2e

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

// listChildren returns the process ids of the children of `outstep run`, by subcommand.
func (process *process) listChildren() map[string][]int {
	if _, err := exec.LookPath("ps"); err != nil {
		process.t.Skip("ps is not installed")
	}
	table, err := exec.Command("ps", "-A", "-ww", "-o", "ppid=,pid=,args=").Output()
	require.NoError(process.t, err)
	children := map[string][]int{}
	for line := range strings.Lines(string(table)) {
		var parentID, processID int
		var subcommand string
		_, _ = fmt.Sscan(strings.Replace(line, process.command.Path, "", 1), &parentID, &processID, &subcommand)
		if parentID == process.command.Process.Pid {
			children[subcommand] = append(children[subcommand], processID)
		}
	}
	return children
}

// countLiveProcesses ignores zombies, which remain until their new parent reaps them.
func countLiveProcesses(children map[string][]int) (liveCount int) {
	for _, processIDs := range children {
		for _, processID := range processIDs {
			state, err := exec.Command("ps", "-o", "stat=", "-p", fmt.Sprint(processID)).Output()
			if err == nil && !strings.Contains(string(state), "Z") {
				liveCount++
			}
		}
	}
	return liveCount
}

// localRun is `outstep run` for 4 agents and 3 steps, with the calls of step 2 held until release is closed.
type localRun struct {
	*process
	model     *mockModel
	release   chan struct{}
	directory string
}

func startLocalRun(t *testing.T) *localRun {
	t.Parallel()
	local := &localRun{release: make(chan struct{}), directory: filepath.Join(t.TempDir(), "data")}
	local.model = startBlockingModel(t, 2, local.release)
	local.process = startOutstep(t, "run", local.model.writeScenario(t, 3, buildAgentLines(4)...), "--workers", "2",
		"--data-dir", local.directory)
	local.model.waitForCalls(t, 8)
	return local
}

func (local *localRun) repeatCommand(arguments ...string) *process {
	return startOutstep(local.t, append(local.command.Args[1:], arguments...)...)
}

func (local *localRun) waitUntilDraining() {
	for _, name := range []string{"worker-1.log", "worker-2.log"} {
		waitUntil(local.t, "the worker is draining", func() bool {
			log, _ := os.ReadFile(filepath.Join(local.directory, "logs", name))
			return strings.Contains(string(log), "draining")
		})
	}
}

func TestRunDrainsOnInterruptAndResumes(t *testing.T) {
	local := startLocalRun(t)
	children := local.listChildren()
	require.Len(t, children["server"], 3)
	require.Equal(t, 5, countLiveProcesses(children))
	status, _ := fetchURL(t, http.DefaultTransport, local.waitForOutput(`Dashboard: (http://\S+)`), nil)
	require.Equal(t, http.StatusOK, status)
	require.Contains(t, runOutstep(t, "status", "town", "--data-dir", local.directory), "running")

	local.signalGroup(syscall.SIGINT)
	local.waitUntilDraining()
	close(local.release)
	local.requireExit(1, "interrupted", "same command")
	require.Zero(t, countLiveProcesses(children))
	startOutstep(t, "wait", "town", "--data-dir", local.directory).requireExit(1, "outstep run")

	require.Contains(t, local.repeatCommand().requireExit(0, "resuming", "afresh"), "completed")
	require.Len(t, local.model.getCalls(), 12, "no call is repeated")
	local.repeatCommand().requireExit(0, "already complete", "afresh")
	local.repeatCommand("--set", "seed=1").requireExit(2, "seed")
	local.repeatCommand("--shards", "2").requireExit(1, "--shards 1")

	require.NoError(t, filepath.Walk(local.directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "permissions of %s", path)
		return nil
	}))
}

func TestRunDrainsWhenEachOfItsProcessesGetsSIGTERM(t *testing.T) {
	local := startLocalRun(t)
	children := local.listChildren()
	for _, processID := range children["worker"] {
		require.NoError(t, syscall.Kill(processID, syscall.SIGTERM))
	}
	local.waitUntilDraining()
	for _, processID := range append(children["server"], local.command.Process.Pid) {
		require.NoError(t, syscall.Kill(processID, syscall.SIGTERM))
	}
	local.waitForOutput("Ctrl-C again")
	time.Sleep(500 * time.Millisecond) // The workers get their parent's SIGTERM meanwhile.
	close(local.release)
	local.requireExit(1, "interrupted")
	local.repeatCommand().requireExit(0, "resuming")
	require.Len(t, local.model.getCalls(), 12, "no call is repeated")
}

func TestRunStopsAtOnceOnASecondInterrupt(t *testing.T) {
	local := startLocalRun(t)
	children := local.listChildren()
	local.signalGroup(syscall.SIGINT)
	local.waitForOutput("Ctrl-C again")
	local.signalGroup(syscall.SIGINT)
	local.requireExit(1)
	waitUntil(t, "every child has exited", func() bool { return countLiveProcesses(children) == 0 })
}

func TestKilledRunLeavesNoProcessAndItsCopyResumes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local := startLocalRun(t)
	children := local.listChildren()
	require.NoError(t, local.command.Process.Kill())
	waitUntil(t, "every child has exited", func() bool { return countLiveProcesses(children) == 0 })

	close(local.release)
	copiedDirectory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copiedDirectory, os.DirFS(local.directory)))
	local.repeatCommand("--data-dir", copiedDirectory).requireExit(0, "resuming")
	require.Len(t, local.model.getCalls(), 12+4, "only the calls in flight are repeated")
	runOutstep(t, "verify", "town", "--rerun", "--data-dir", copiedDirectory)
}

func TestAnInterruptedDirectoryIsNotReportedAsRunning(t *testing.T) {
	local := startLocalRun(t)
	require.Regexp(t, `State +running`, runOutstep(t, "status", "town", "--data-dir", local.directory))
	children := local.listChildren()
	require.NoError(t, local.command.Process.Kill())
	waitUntil(t, "every child has exited", func() bool { return countLiveProcesses(children) == 0 })
	require.Regexp(t, `State +interrupted`, runOutstep(t, "status", "town", "--data-dir", local.directory))
	require.Regexp(t, `town +interrupted`, runOutstep(t, "runs", "--data-dir", local.directory))
}

func TestRunRestartsCrashedChildrenAndLocksItsDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local := startLocalRun(t)
	waiter := startOutstep(t, "wait", "town", "--data-dir", local.directory)
	for _, processIDs := range local.listChildren() {
		for _, processID := range processIDs {
			require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
		}
	}
	local.repeatCommand().requireExit(1, "in use")
	close(local.release)
	local.requireExit(0, "restarting", "server-3", "worker-2")
	waiter.requireExit(0)
}

func TestRunDoesNotExecuteAnotherRunOfItsDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local := startLocalRun(t)
	require.NoError(t, local.command.Process.Kill())
	<-local.exited
	local.repeatCommand("--run-id", "second", "--set", "steps=1").requireExit(0, `Paused run "town"`)
	require.Len(t, local.model.getCalls(), 8+4)
	require.Regexp(t, `(?s)second +completed.*town +paused`, runOutstep(t, "runs", "--data-dir", local.directory))
}

func TestRunExitsWhenPausedAndTheSameCommandResumes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var isFixed atomic.Bool
	model := startModel(t, func(call *call) {
		if isFixed.Load() {
			respondIdle(call)
		} else {
			call.sendResponse(http.StatusOK, "\x1b[2JSorry")
		}
	})
	arguments := []string{"run", model.writeScenario(t, 1, buildAgentLines(1)...), "--data-dir", t.TempDir()}
	paused := startOutstep(t, arguments...)
	require.Contains(t, paused.requireExit(1, "paused", `"a00"`, "step 1"), `\x1b[2JSorry`)
	require.NotContains(t, paused.stderr.String(), "\x1b")
	isFixed.Store(true)
	startOutstep(t, arguments...).requireExit(0, "resuming")
}

func TestRunRefusesAnAddressInUse(t *testing.T) {
	t.Parallel()
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	path := startModel(t, respondIdle).writeScenario(t, 1, buildAgentLines(1)...)
	startOutstep(t, "run", path, "--listen", listener.Addr().String()).requireExit(1, "address already in use")
}

func TestRunRestartsCrashedWorkersWhileItsStderrIsBlocked(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	local := startLocalRun(t)
	local.stderr.mutex.Lock() // Nothing reads the pipe any more.
	defer local.stderr.mutex.Unlock()
	pipe, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/2", local.command.Process.Pid), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer pipe.Close()
	require.NoError(t, pipe.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = pipe.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	for _, processID := range local.listChildren()["worker"] {
		require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
	}
	local.model.waitForCalls(t, 12)
	close(local.release)
}
