package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"outstep/internal/rpc/routing"
)

const (
	// A process has failed after maxCrashCount consecutive exits, each within
	// stableUptime of its start. It is still restarted, and recovers by staying up.
	maxCrashCount = 4
	stableUptime  = 10 * time.Second

	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = time.Minute

	logTailBytes = 1 << 10
)

// processGroup counts the failed processes of one role.
type processGroup struct {
	maxFailedCount int
	failedCount    atomic.Int64
	fail           func(error) // called when failedCount exceeds maxFailedCount
}

// Process is one supervised child. Its methods are safe for concurrent use.
type Process struct {
	Name    string
	Address string // empty for a worker
	LogPath string

	binary         string
	arguments      []string
	inheritedFiles []*os.File
	pipe           *parentPipe
	group          *processGroup
	failed         atomic.Bool

	mutex sync.Mutex // guards the fields below
	// current is the latest instance, or nil before the first start.
	current               *instance
	consecutiveCrashCount int
	restartBackoff        *routing.Backoff
}

// instance is one operating system process.
type instance struct {
	process *os.Process
	exited  chan struct{}

	// Process.mutex guards these fields. stopRequested suppresses the restart.
	stopRequested bool
	// resumed, unless nil, marks the exit as expected, and delays the restart until it is closed.
	resumed <-chan struct{}
}

func (instance *instance) terminate() {
	// Signal fails only if the process has already exited.
	_ = instance.process.Signal(syscall.SIGTERM)
	_ = instance.process.Signal(syscall.SIGCONT)
}

func (instance *instance) kill() { _ = instance.process.Kill() } // fails only if the process has already exited

// GetPID returns the process id of the latest start.
func (process *Process) GetPID() int {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return process.current.process.Pid
}

// Kill sends SIGKILL and waits for the exit. The process stays down until Restart.
func (process *Process) Kill() {
	if stopped := process.requestStop((*instance).kill); stopped != nil {
		<-stopped.exited
	}
}

// Restart kills the process if it is running and starts it with the same command line.
func (process *Process) Restart() error {
	process.Kill()
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return process.startInstance()
}

func (process *Process) requestStop(sendSignal func(*instance)) *instance {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.current != nil {
		process.current.stopRequested = true
		sendSignal(process.current)
	}
	return process.current
}

// startInstance requires process.mutex.
func (process *Process) startInstance() error {
	logFile, err := os.OpenFile(process.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(process.binary, process.arguments...)
	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, process.inheritedFiles
	// In its own process group the child does not receive the terminal's SIGINT,
	// so the servers stay up while the workers drain.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	process.pipe.connect(command)
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", process.Name, err)
	}
	process.current = &instance{process: command.Process, exited: make(chan struct{})}
	go process.superviseInstance(process.current, command)
	return nil
}

func (process *Process) superviseInstance(started *instance, command *exec.Cmd) {
	stableTimer := time.AfterFunc(stableUptime, process.markStable)
	_ = command.Wait() // ProcessState has the outcome
	stableTimer.Stop()
	close(started.exited)

	process.mutex.Lock()
	defer process.mutex.Unlock()
	if started.stopRequested {
		return
	}
	cause := fmt.Errorf("%s ended with %v; the last line of %s is: %s",
		process.Name, command.ProcessState, process.LogPath, readLastLine(process.LogPath))
	for isCrash := started.resumed == nil; cause != nil; isCrash = true {
		if isCrash {
			delay := process.recordCrash(cause)
			process.mutex.Unlock()
			time.Sleep(delay)
			process.mutex.Lock()
		}
		for started.resumed != nil { // another suspension may begin while the mutex is released
			resumed := started.resumed
			started.resumed = nil
			process.mutex.Unlock()
			<-resumed
			process.mutex.Lock()
		}
		if started.stopRequested {
			return
		}
		cause = process.startInstance()
	}
}

// recordCrash returns the delay before the next start. It requires process.mutex.
func (process *Process) recordCrash(cause error) time.Duration {
	process.consecutiveCrashCount++
	switch process.consecutiveCrashCount {
	case 1:
		slog.Warn("restarting a process", "cause", cause)
	case maxCrashCount:
		slog.Warn("a process keeps crashing", "cause", cause)
		if int(process.group.failedCount.Add(1)) > process.group.maxFailedCount {
			process.group.fail(fmt.Errorf("too many processes keep crashing: %w", cause))
		}
		process.failed.Store(true)
	}
	return process.restartBackoff.TakeDelay()
}

func (process *Process) markStable() {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.consecutiveCrashCount = 0
	process.restartBackoff.Reset()
	if process.failed.Swap(false) {
		process.group.failedCount.Add(-1)
	}
}

func (process *Process) isListening() bool {
	connection, err := net.DialTimeout("tcp", process.Address, time.Second)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

// stopProcesses sends SIGTERM, and SIGKILL once ctx ends. It returns when all have exited.
func stopProcesses(ctx context.Context, processes []*Process) {
	var group sync.WaitGroup
	for _, process := range processes {
		if stopped := process.requestStop((*instance).terminate); stopped != nil {
			group.Go(func() {
				select {
				case <-stopped.exited:
				case <-ctx.Done():
					process.Kill()
				}
			})
		}
	}
	group.Wait()
}

func readLastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // a shorter file is read from its start
	tail, _ := io.ReadAll(file)
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}
