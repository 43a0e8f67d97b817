package localcluster

import (
	"io"
	"log/slog"
	"os"
	"os/exec"
)

// childVariable tells a process that its standard input is a parentPipe.
const childVariable = "OUTSTEP_EXIT_WITH_PARENT"

// parentPipe is the standard input of every child. Only the parent holds the
// write end, so the children read EOF when it exits, even by SIGKILL.
type parentPipe struct{ readEnd, writeEnd *os.File }

func newParentPipe() (*parentPipe, error) {
	readEnd, writeEnd, err := os.Pipe()
	return &parentPipe{readEnd, writeEnd}, err
}

func (pipe *parentPipe) connect(command *exec.Cmd) {
	command.Stdin = pipe.readEnd
	command.Env = append(command.Environ(), childVariable+"=1")
}

func (pipe *parentPipe) close() {
	pipe.readEnd.Close()
	pipe.writeEnd.Close()
}

// IsChild reports whether a Cluster has started this process.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// ExitWithParent makes a child of a Cluster exit when its parent does. It has no effect in other processes.
func ExitWithParent() {
	if !IsChild() {
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		slog.Error("exiting because the parent process has exited")
		os.Exit(1)
	}()
}
