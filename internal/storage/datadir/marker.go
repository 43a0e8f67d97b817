package datadir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The marker tells the directory that a server last used from a copy, which may be older.
// Its identity must differ in every copy, but survive chown, chmod, rename and a new hard
// link, all of which alter the change time. A copy can come about in four ways:
//
//   - The marker is created anew (cp, tar, rsync). No program can set its inode and birth time.
//   - It is a hard link (cp -al). A directory cannot be one, so each marker has an empty
//     companion directory, whose inode and birth time are part of the identity.
//   - It is skipped as unchanged (rsync). Each start has its own marker, so that of an
//     earlier start is missing and has to be created.
//   - It is overwritten in place (cp -a). That truncates it, which frees the blocks that
//     are allocated beyond its end.
//
// Where a file system has no birth times or no such blocks, the identity is the inode and
// change time, which errs toward reporting a copy. Neither form reveals a block-level
// snapshot, which only others can detect. Each Raft log detects a restore that leaves the
// current marker alone.

const (
	markerPrefix    = "marker-"
	companionPrefix = "identity-"
	// markerReserveBytes exceeds what any file system allocates for an empty file by itself.
	markerReserveBytes = 256 << 10
)

func getCompanionName(markerName string) string {
	return companionPrefix + strings.TrimPrefix(markerName, markerPrefix)
}

// CreateMarker creates a durable marker.
func (d *Directory) CreateMarker() (name, identity string, err error) {
	name = markerPrefix + rand.Text()
	if err := d.fs.MkdirAll(d.fs.PathJoin(d.path, getCompanionName(name)), 0o700); err != nil {
		return "", "", err
	}
	file, err := CreateIdentifiableFile(d.fs, d.fs.PathJoin(d.path, name))
	if err != nil {
		return "", "", err
	}
	if err := errors.Join(file.Sync(), file.Close(), SyncDirectory(d.fs, d.path)); err != nil {
		return "", "", err
	}
	identity, err = d.ReadMarkerIdentity(name)
	return name, identity, err
}

// ReadMarkerIdentity returns a value that no copy of the marker shares.
func (d *Directory) ReadMarkerIdentity(name string) (string, error) {
	path := d.fs.PathJoin(d.path, name)
	status, err := readFileStatus(d.fs, path)
	if err != nil {
		return "", err
	}
	if status == nil { // An in-memory file has only its name.
		return name, nil
	}
	fileBirth, directoryBirth := describeBirth(path), describeBirth(d.fs.PathJoin(d.path, getCompanionName(name)))
	if fileBirth != "" && directoryBirth != "" && status.Blocks*512 >= markerReserveBytes {
		return fileBirth + ", " + directoryBirth, nil
	}
	return fmt.Sprintf("%d/%d", status.Ino, status.Ctim.Nano()), nil
}

// CreateIdentifiableFile creates an empty file with blocks beyond its end, if the file system can allocate those.
func CreateIdentifiableFile(fileSystem vfs.FS, path string) (vfs.File, error) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = file.Preallocate(0, markerReserveBytes)
	}
	return file, err
}

// ReadFileIdentity is ReadMarkerIdentity for a short file that is written in place, so it never uses the change time.
func ReadFileIdentity(fileSystem vfs.FS, path, companionPath string) (uint64, error) {
	status, err := readFileStatus(fileSystem, path)
	if status == nil {
		return 0, err
	}
	hasReserve := status.Blocks*512 >= markerReserveBytes/2
	identity := fmt.Sprint(status.Ino, describeBirth(path), describeBirth(companionPath), hasReserve)
	return xxhash.Sum64String(identity), nil
}

// readFileStatus returns nil for an in-memory file.
func readFileStatus(fileSystem vfs.FS, path string) (*unix.Stat_t, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return nil, nil
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, err
	}
	return &status, nil
}

// RemoveOtherMarkers deletes every marker but the named one.
func (d *Directory) RemoveOtherMarkers(keptName string) error {
	return RemoveMatching(d.fs, d.path, func(name string) bool {
		return strings.HasPrefix(name, markerPrefix) && name != keptName ||
			strings.HasPrefix(name, companionPrefix) && name != getCompanionName(keptName)
	})
}
