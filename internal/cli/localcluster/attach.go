package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// ErrNoCluster reports a directory that Start did not create.
var ErrNoCluster = errors.New("not the data directory of an outstep run")

// Attachment keeps the servers of a data directory running until Close.
type Attachment struct {
	ServerAddresses []string
	// GeneratedToken is empty unless the servers require a generated token.
	GeneratedToken string
	// Cluster is the servers that Attach started, or nil if another process runs them.
	Cluster *Cluster

	readersLock *os.File
}

// Attach returns the running servers of the existing config.Directory, or else starts them.
func Attach(ctx context.Context, config Config) (*Attachment, error) {
	_, statErr := os.Stat(filepath.Join(config.Directory, layoutName))
	if errors.Is(statErr, fs.ErrNotExist) || errors.Is(statErr, syscall.ENOTDIR) {
		return nil, fmt.Errorf("%s is %w: it has no %s", config.Directory, ErrNoCluster, layoutName)
	}
	return CreateOrAttach(ctx, config)
}

// CreateOrAttach is Attach for a directory that may be new.
func CreateOrAttach(ctx context.Context, config Config) (*Attachment, error) {
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	var attachment *Attachment
	var err error
	// Neither attempt succeeds while another owner is starting or stopping.
	pollErr := pollUntil(ctx, func() bool {
		attachment, err = attachAsOwner(ctx, config)
		if errors.Is(err, errLocked) {
			attachment, err = attachAsReader(config.Directory)
		}
		return !errors.Is(err, errLocked)
	})
	return attachment, cmp.Or(pollErr, err)
}

func attachAsOwner(ctx context.Context, config Config) (*Attachment, error) {
	lock, err := lockFile(filepath.Join(config.Directory, ownerLockName), syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	cluster, err := startInDirectory(ctx, config, &directory{path: config.Directory, ownerLock: lock})
	if err != nil {
		return nil, err
	}
	return &Attachment{
		ServerAddresses: cluster.GetServerAddresses(), GeneratedToken: cluster.GeneratedToken, Cluster: cluster,
	}, nil
}

// attachAsReader takes the readers lock before it reads the addresses, so the
// owner that published them is certain to wait for it.
func attachAsReader(path string) (*Attachment, error) {
	lock, err := lockFile(filepath.Join(path, readersLockName), syscall.LOCK_SH)
	if err != nil {
		return nil, err
	}
	addresses, ok := readLockedFile(filepath.Join(path, serversName))
	if !ok {
		lock.Close()
		return nil, errLocked
	}
	token, _ := readLockedFile(filepath.Join(path, tokenName))
	return &Attachment{
		ServerAddresses: strings.Split(addresses, ","), GeneratedToken: parseToken(token), readersLock: lock,
	}, nil
}

// readLockedFile returns the content of a file that the directory's owner has locked.
func readLockedFile(path string) (string, bool) {
	file, err := os.Open(path)
	if err != nil {
		return "", false
	}
	defer file.Close()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		return "", false // left by an earlier owner
	}
	content, err := io.ReadAll(file)
	return string(content), err == nil
}

// Close releases the servers, and stops them if Attach started them. See Cluster.Stop for ctx.
func (attachment *Attachment) Close(ctx context.Context) {
	if attachment.Cluster == nil {
		attachment.readersLock.Close()
	} else if !attachment.Cluster.handOverToReaders(ctx) {
		attachment.Cluster.Stop(ctx)
	}
}
