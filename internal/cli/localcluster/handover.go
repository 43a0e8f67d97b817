package localcluster

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// A command that has started the servers must not wait for the other readers to end, since their consumer may be
// waiting for this command. After handoverDelay it passes its locks and its parentPipe to a detached process.
const (
	handoverDelay = time.Second
	// holderVariable gives that process the path of the readers lock.
	holderVariable = "OUTSTEP_HOLD_UNTIL_UNLOCKED"
)

// HoldServersForReaders returns false at once, except in the detached process, which must exit when it returns.
func HoldServersForReaders() (isHolder bool) {
	path := os.Getenv(holderVariable)
	if path != "" {
		_, _ = waitForLock(context.Background(), path) // An error means that the directory is gone.
	}
	return path != ""
}

// handOverToReaders reports whether a detached process has taken over the servers, because commands still read them.
func (cluster *Cluster) handOverToReaders(ctx context.Context) bool {
	directory := cluster.directory
	path := filepath.Join(directory.path, readersLockName)
	waitCtx, cancel := context.WithTimeout(ctx, handoverDelay)
	defer cancel()
	if lock, err := waitForLock(waitCtx, path); err == nil || ctx.Err() != nil {
		lock.Close() // does nothing if nil
		return false
	}
	holder := exec.Command(cluster.config.Binary)
	holder.Env, holder.SysProcAttr = append(os.Environ(), holderVariable+"="+path), &syscall.SysProcAttr{Setsid: true}
	holder.ExtraFiles = []*os.File{
		cluster.pipe.readEnd, cluster.pipe.writeEnd, directory.ownerLock, directory.serversFile, directory.tokenLock,
	}
	if holder.Start() != nil {
		return false
	}
	for _, file := range holder.ExtraFiles {
		file.Close()
	}
	return true
}
