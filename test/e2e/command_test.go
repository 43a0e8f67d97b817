package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hangTimeout only ends a test that hangs. No test asserts a speed.
const hangTimeout = 3 * time.Minute

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hangTimeout); !isDone(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func writeFile(t testing.TB, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

type synchronizedBuffer struct {
	mutex   sync.Mutex
	content strings.Builder
}

func (buffer *synchronizedBuffer) Write(data []byte) (int, error) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.content.Write(data)
}

func (buffer *synchronizedBuffer) String() string {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.content.String()
}

// process is a child in its own process group, like a shell's job. The test's end kills it.
type process struct {
	t              testing.TB
	command        *exec.Cmd
	stdout, stderr synchronizedBuffer
	exited         chan struct{}
}

func startProcess(t testing.TB, command *exec.Cmd) *process {
	t.Helper()
	started := &process{t: t, command: command, exited: make(chan struct{})}
	command.Stdout, command.Stderr = &started.stdout, &started.stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	go func() {
		_ = command.Wait()
		close(started.exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill()
		<-started.exited
		if t.Failed() {
			t.Logf("stderr of %q:\n%.4000s", command.Args[1:], &started.stderr)
		}
	})
	return started
}

func newOutstepCommand(t testing.TB, arguments ...string) *exec.Cmd {
	binary, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(binary, arguments...)
	command.Dir = t.TempDir()
	return command
}

func startOutstep(t testing.TB, arguments ...string) *process {
	t.Helper()
	return startProcess(t, newOutstepCommand(t, arguments...))
}

// runOutstep requires exit status 0 and returns stdout.
func runOutstep(t testing.TB, arguments ...string) string {
	t.Helper()
	return startOutstep(t, arguments...).requireExit(0)
}

// requireExit waits for the exit status, requires each text in stderr, and returns stdout.
func (process *process) requireExit(expectedStatus int, expectedTexts ...string) string {
	process.t.Helper()
	waitUntil(process.t, "the command exits", process.hasExited)
	require.Equal(process.t, expectedStatus, process.command.ProcessState.ExitCode(), "exit status of %q",
		process.command.Args[1:])
	for _, text := range expectedTexts {
		require.Contains(process.t, process.stderr.String(), text)
	}
	return process.stdout.String()
}

func (process *process) hasExited() bool {
	select {
	case <-process.exited:
		return true
	default:
		return false
	}
}

// waitForOutput returns the last group of the first match of pattern in stderr or stdout.
func (process *process) waitForOutput(pattern string) string {
	process.t.Helper()
	var match []string
	waitUntil(process.t, "the output matches "+pattern, func() bool {
		exited := process.hasExited()
		match = regexp.MustCompile(pattern).FindStringSubmatch(process.stderr.String() + process.stdout.String())
		require.False(process.t, match == nil && exited, "the command exited without output that matches %s", pattern)
		return match != nil
	})
	return match[len(match)-1]
}

// signalGroup signals the whole process group, as a terminal does.
func (process *process) signalGroup(signal syscall.Signal) {
	require.NoError(process.t, syscall.Kill(-process.command.Process.Pid, signal))
}
