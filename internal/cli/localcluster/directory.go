package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"

	"outstep/internal/atomicfile"
	"outstep/internal/contexts"
)

// The entries of a data directory, besides one subdirectory for each server.
// All locks are flock locks, which the kernel releases when their holder exits.
const (
	layoutName = "cluster.json"
	// The process that runs the servers holds an exclusive lock.
	ownerLockName = "owner.lock"
	// Lists the servers' addresses. It is valid only while the owner holds an exclusive lock on it.
	serversName = "servers"
	// Each attached command holds a shared lock, and the owner waits for them before it stops the servers.
	readersLockName  = "readers.lock"
	logDirectoryName = "logs"
	// The servers require this token only while the owner holds an exclusive lock on it.
	tokenName = "generated-token"
)

const (
	layoutFormat = 1
	pollInterval = 10 * time.Millisecond
	// lockTimeout is long enough for a short command to finish, or for the children of a killed owner to exit.
	lockTimeout = 3 * time.Second
)

var errLocked = errors.New("locked by another process")

// layout holds the settings that are fixed when a directory is created.
type layout struct {
	Format      int `json:"format"`
	ServerCount int `json:"servers"`
	ShardCount  int `json:"shards"`
	// NeedsInit holds from the creation of the directory until its cluster exists, which precedes any other use.
	NeedsInit bool `json:"needs_init,omitzero"`
}

// directory is a data directory that this process owns.
type directory struct {
	path        string
	ownerLock   *os.File
	serversFile *os.File // nil unless published
	tokenLock   *os.File // nil unless the generated token is in use
}

// lockFile creates path if necessary and locks it, or returns errLocked. Closing the file unlocks it.
func lockFile(path string, mode int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = errLocked
		}
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// waitForLock is lockFile, repeated while another process holds the lock.
func waitForLock(ctx context.Context, path string) (file *os.File, err error) {
	_ = pollUntil(ctx, func() bool { // err is errLocked if ctx ends
		file, err = lockFile(path, syscall.LOCK_EX)
		return !errors.Is(err, errLocked)
	})
	return file, err
}

func waitForDirectory(ctx context.Context, path string) (*directory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock, err := waitForLock(ctx, filepath.Join(path, ownerLockName))
	if errors.Is(err, errLocked) {
		err = fmt.Errorf("data directory %s is in use by another outstep command, such as run or dashboard; "+
			"stop that command or choose another --data-dir", path)
	}
	return &directory{path: path, ownerLock: lock}, err
}

// resolveLayout returns the saved layout, creating it if necessary. A count of 0 matches any.
func (directory *directory) resolveLayout(serverCount, shardCount int) (layout, error) {
	if err := os.MkdirAll(filepath.Join(directory.path, logDirectoryName), 0o700); err != nil {
		return layout{}, err
	}
	path := filepath.Join(directory.path, layoutName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		created := layout{layoutFormat, cmp.Or(serverCount, defaultServerCount), cmp.Or(shardCount, 1), true}
		return created, directory.saveLayout(created)
	}
	var saved layout
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	switch {
	case err != nil:
		return saved, fmt.Errorf("read %s: %w", path, err)
	case saved.Format != layoutFormat:
		return saved, fmt.Errorf("%s has format %d, but this version of outstep reads only format %d",
			path, saved.Format, layoutFormat)
	case saved.ServerCount < defaultServerCount || saved.ShardCount < 1:
		return saved, fmt.Errorf("%s is corrupt: it lists %d servers and %d shards",
			path, saved.ServerCount, saved.ShardCount)
	case cmp.Or(serverCount, saved.ServerCount) != saved.ServerCount ||
		cmp.Or(shardCount, saved.ShardCount) != saved.ShardCount:
		return saved, fmt.Errorf("data directory %s was created with %d servers and --shards %d, which cannot change",
			directory.path, saved.ServerCount, saved.ShardCount)
	}
	return saved, nil
}

func (directory *directory) saveLayout(saved layout) error {
	return atomicfile.Write(filepath.Join(directory.path, layoutName), 0o600, func(file *os.File) error {
		return json.MarshalWrite(file, saved)
	})
}

// publishServers lets other commands attach. The file is renamed into place
// while locked, so a locked file is always complete.
func (directory *directory) publishServers(addresses []string) (err error) {
	path := filepath.Join(directory.path, serversName)
	directory.serversFile, err = lockFile(path+".new", syscall.LOCK_EX)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", []byte(strings.Join(addresses, ",")), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// withdrawServers refuses new attachments and waits until the existing ones or
// ctx have ended. It calls onDelay if that takes more than a second.
func (directory *directory) withdrawServers(ctx context.Context, onDelay func()) {
	if directory.serversFile == nil {
		return
	}
	os.Remove(filepath.Join(directory.path, serversName))
	directory.serversFile.Close()
	directory.serversFile = nil
	defer time.AfterFunc(time.Second, onDelay).Stop()
	if lock, err := waitForLock(ctx, filepath.Join(directory.path, readersLockName)); err == nil {
		lock.Close()
	}
}

func pollUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if !contexts.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}
