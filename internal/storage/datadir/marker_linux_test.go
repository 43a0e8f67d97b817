package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func visitTree(t *testing.T, root string, visit func(path string, info fs.FileInfo) error) {
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		return visit(path, info)
	}))
}

func copyTree(t *testing.T, source, destination string, copyFile func(source, destination string) error) string {
	visitTree(t, source, func(path string, info fs.FileInfo) error {
		if info.IsDir() {
			return os.MkdirAll(destination+strings.TrimPrefix(path, source), 0o700)
		}
		return copyFile(path, destination+strings.TrimPrefix(path, source))
	})
	return destination
}

// copyWithTimes overwrites an existing file in place, as cp -a does.
func copyWithTimes(source, destination string) error {
	content, err := os.ReadFile(source)
	info, statErr := os.Stat(source)
	err = errors.Join(err, statErr, os.WriteFile(destination, content, 0o600))
	if err != nil {
		return err
	}
	return os.Chtimes(destination, info.ModTime(), info.ModTime())
}

// keepsIdentity reports whether the directory that change returns passes for the original.
func keepsIdentity(t *testing.T, change func(path string) string) bool {
	path := t.TempDir()
	directory, err := Open(vfs.Default, path)
	require.NoError(t, err)
	name, identity, err := directory.CreateMarker()
	require.NoError(t, errors.Join(err, directory.RemoveOtherMarkers(name), directory.Close()))
	time.Sleep(20 * time.Millisecond) // File times advance in steps of up to 10 ms.
	actual, err := openDirectory(t, vfs.Default, change(path)).ReadMarkerIdentity(name)
	require.NoError(t, err)
	return actual == identity
}

func skipWithoutBirthTimesOrPreallocation(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	defer file.Close()
	var status unix.Statx_t
	err = errors.Join(
		unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 1<<20),
		unix.Statx(unix.AT_FDCWD, file.Name(), 0, unix.STATX_BTIME|unix.STATX_BLOCKS, &status))
	if err != nil || status.Btime.Sec == 0 || status.Blocks*512 < 1<<20 {
		t.Skip("the temporary directory's file system lacks birth times or preallocation")
	}
}

func TestMarkerIdentity_SurvivesChangesOfMetadata(t *testing.T) {
	skipWithoutBirthTimesOrPreallocation(t)
	changeEach := func(change func(path string) error) func(string) string {
		return func(root string) string {
			visitTree(t, root, func(path string, _ fs.FileInfo) error { return change(path) })
			return root
		}
	}
	for name, change := range map[string]func(string) string{
		"chown -R": changeEach(func(path string) error { return os.Chown(path, os.Getuid(), os.Getgid()) }),
		"chmod -R": changeEach(func(path string) error { return os.Chmod(path, 0o770) }),
		"touch":    changeEach(func(path string) error { return os.Chtimes(path, time.Now(), time.Now()) }),
		"source of cp -al": func(path string) string {
			copyTree(t, path, t.TempDir(), os.Link)
			return path
		},
		"mv": func(path string) string {
			require.NoError(t, os.Rename(path, path+"-moved"))
			return path + "-moved"
		},
	} {
		t.Run(name, func(t *testing.T) { require.True(t, keepsIdentity(t, change)) })
	}
}

func TestMarkerIdentity_DiffersInEveryCopy(t *testing.T) {
	restoreWith := func(copyFile func(string, string) error, isEmptiedFirst bool) func(string) string {
		return func(path string) string {
			backup := copyTree(t, path, t.TempDir(), copyFile)
			require.NoError(t, RemoveMatching(vfs.Default, path, func(string) bool { return isEmptiedFirst }))
			return copyTree(t, backup, path, copyFile)
		}
	}
	for name, change := range map[string]func(string) string{
		"cp -a":                    func(path string) string { return copyTree(t, path, t.TempDir(), copyWithTimes) },
		"cp -al":                   func(path string) string { return copyTree(t, path, t.TempDir(), os.Link) },
		"restored":                 restoreWith(copyWithTimes, true),
		"restored from hard links": restoreWith(os.Link, true),
		"overwritten in place":     restoreWith(copyWithTimes, false),
	} {
		t.Run(name, func(t *testing.T) { require.False(t, keepsIdentity(t, change)) })
	}
}
