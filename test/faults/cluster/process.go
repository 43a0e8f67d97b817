//go:build linux

package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Process is a server, worker or stub service. It keeps its identity across restarts.
type Process struct {
	Name string
	// ID is a server's node id.
	ID int

	cluster   *Cluster
	address   string
	isRetired bool
	// serverLinks holds the link on which this process dials each other server of its command line.
	serverLinks map[*Process]*link
	// inboundLinks holds the link on which each other process dials this one.
	inboundLinks map[*Process]*link
	modelLink    *link
	modelServer  *modelServer
	buildCommand func() *exec.Cmd

	command *exec.Cmd
	// exited is closed when command has exited.
	exited chan struct{}
}

func (process *Process) getPath(suffix string) string {
	return filepath.Join(process.cluster.config.Directory, process.Name+suffix)
}

// GetAddress returns the address on which the process listens.
func (process *Process) GetAddress() string { return process.address }

// Start starts the process, which must not be running.
func (process *Process) Start() {
	t := process.cluster.t
	log, err := os.OpenFile(process.getPath(".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	command, exited := process.buildCommand(), make(chan struct{})
	command.Env = append(command.Env, process.cluster.config.Environment...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	for _, link := range process.cluster.getInboundLinks(process) {
		require.NoError(t, link.open(process.GetAddress()))
	}
	process.cluster.config.LogEvent("start %s", process.Name)
	require.NoError(t, command.Start())
	process.command, process.exited = command, exited
	go func() {
		_ = command.Wait()
		for _, link := range process.cluster.getInboundLinks(process) {
			link.refuseConnections()
		}
		close(exited)
	}()
}

// IsRunning reports whether the process has not exited. A paused process is running.
func (process *Process) IsRunning() bool {
	select {
	case <-process.exited:
		return false
	default:
		return process.command != nil
	}
}

// SendSignal fails the test if the process has exited.
func (process *Process) SendSignal(signal syscall.Signal) {
	process.cluster.config.LogEvent("signal %s: %v", process.Name, signal)
	require.NoError(process.cluster.t, process.command.Process.Signal(signal), "%s exited unexpectedly", process.Name)
}

// WaitUntilPaused returns once SIGSTOP has stopped every thread. Until then, the process can still change its files.
func (process *Process) WaitUntilPaused() {
	err := unix.Waitid(unix.P_PID, process.command.Process.Pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	require.NoError(process.cluster.t, err, "%s exited unexpectedly", process.Name)
}

// WaitForExit returns the exit code, or -1 if a signal ended the process.
func (process *Process) WaitForExit() int {
	select {
	case <-process.exited:
	case <-time.After(WaitTimeout):
		process.cluster.t.Fatalf("%s did not exit within %v", process.Name, WaitTimeout)
	}
	return process.command.ProcessState.ExitCode()
}

// Terminate sends SIGTERM and requires exit code 0.
func (process *Process) Terminate() {
	process.SendSignal(syscall.SIGTERM)
	require.Zero(process.cluster.t, process.WaitForExit(), "exit code of %s after SIGTERM", process.Name)
}

// Kill ends the processes at the same time with SIGKILL.
func Kill(processes ...*Process) { endProcesses(syscall.SIGKILL, processes) }

// CutPower ends the servers at the same time and discards their unsynced writes. It requires Config.FaultyServerBinary.
func CutPower(servers ...*Process) { endProcesses(syscall.SIGHUP, servers) }

func endProcesses(signal syscall.Signal, processes []*Process) {
	for _, process := range processes {
		process.SendSignal(signal)
	}
	for _, process := range processes {
		process.WaitForExit()
	}
}

// ReadLog returns the output of every execution of the process.
func (process *Process) ReadLog() string {
	text, _ := os.ReadFile(process.getPath(".log"))
	return string(text)
}

// GetResidentMiB returns the resident set size.
func (process *Process) GetResidentMiB() float64 { return process.readStatusMiB("VmRSS") }

// GetPeakResidentMiB returns the greatest resident set size since the process last started.
func (process *Process) GetPeakResidentMiB() float64 { return process.readStatusMiB("VmHWM") }

func (process *Process) readStatusMiB(field string) float64 {
	pattern := regexp.MustCompile(field + `:\s*(\d+) kB`)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.command.Process.Pid))
	require.NoError(process.cluster.t, err)
	kibibytes, err := strconv.ParseFloat(string(pattern.FindSubmatch(status)[1]), 64)
	require.NoError(process.cluster.t, err)
	return kibibytes / 1024
}
