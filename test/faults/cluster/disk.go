//go:build linux

package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"outstep/test/faults/faultyfs"
)

// SetDiskFault takes effect within milliseconds and lasts across restarts. It requires Config.FaultyServerBinary.
func (process *Process) SetDiskFault(fault faultyfs.Fault) {
	t := process.cluster.t
	require.NotEmpty(t, process.cluster.config.FaultyServerBinary)
	process.cluster.config.LogEvent("disk fault %q on %s", fault, process.Name)
	require.NoError(t, os.WriteFile(process.getPath(".fault"), []byte(fault), 0o600))
}

// EraseDisk removes the data directory of a stopped server.
func (process *Process) EraseDisk() {
	process.cluster.config.LogEvent("erase the disk of %s", process.Name)
	require.NoError(process.cluster.t, os.RemoveAll(process.getPath("")))
}

// HasReplica reports whether a server's data directory has a subdirectory for shard.
func (process *Process) HasReplica(shard int) bool {
	_, err := os.Stat(filepath.Join(process.getPath(""), fmt.Sprint("shard-", shard)))
	return err == nil
}

// BackUpDisk copies the data directory of a stopped server.
func (process *Process) BackUpDisk() {
	require.NoError(process.cluster.t, os.RemoveAll(process.getPath(".backup")))
	require.NoError(process.cluster.t, os.CopyFS(process.getPath(".backup"), os.DirFS(process.getPath(""))))
}

// RestoreDisk replaces the data directory of a stopped server with its backup, so every file has a new inode.
func (process *Process) RestoreDisk() {
	process.EraseDisk()
	process.cluster.config.LogEvent("restore the disk of %s", process.Name)
	require.NoError(process.cluster.t, os.Rename(process.getPath(".backup"), process.getPath("")))
}

// SwapDisk exchanges the data directory of a stopped server with its backup. No file changes.
func (process *Process) SwapDisk() {
	process.cluster.config.LogEvent("swap the disk of %s with its backup", process.Name)
	require.NoError(process.cluster.t, unix.Renameat2(
		unix.AT_FDCWD, process.getPath(""), unix.AT_FDCWD, process.getPath(".backup"), unix.RENAME_EXCHANGE))
}

// RunScriptOnDisk runs a shell script whose $0 is the data directory of a stopped server.
func (process *Process) RunScriptOnDisk(script string) {
	process.cluster.config.LogEvent("run %s on the disk of %s", script, process.Name)
	output, err := exec.Command("sh", "-c", script, process.getPath("")).CombinedOutput()
	require.NoError(process.cluster.t, err, "%s", output)
}

// RollBackDisk restores the backup's contents in place. Files that still exist
// keep their inodes, and unchanged files their timestamps too, as after the
// rollback of a block device.
func (process *Process) RollBackDisk() {
	t, data, backup := process.cluster.t, process.getPath(""), process.getPath(".backup")
	process.cluster.config.LogEvent("roll back the disk of %s", process.Name)
	for _, name := range process.listFiles(data) {
		if _, err := os.Stat(filepath.Join(backup, name)); err != nil {
			require.NoError(t, os.Remove(filepath.Join(data, name)))
		}
	}
	for _, name := range process.listFiles(backup) {
		contents, err := os.ReadFile(filepath.Join(backup, name))
		require.NoError(t, err)
		path := filepath.Join(data, name)
		switch current, err := os.ReadFile(path); {
		case err == nil && string(current) == string(contents):
		case err == nil && len(current) == len(contents): // A truncation would free the blocks beyond the end.
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.Write(contents)
			require.NoError(t, errors.Join(err, file.Close()))
		default:
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, contents, 0o600))
		}
	}
}

// CorruptFiles inverts one byte in every 4 KiB of each file of a stopped server for which isSelected is true.
func (process *Process) CorruptFiles(isSelected func(name string) bool) {
	t, corruptedCount := process.cluster.t, 0
	for _, name := range process.listFiles(process.getPath("")) {
		path := filepath.Join(process.getPath(""), name)
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		if !isSelected(name) || len(contents) == 0 {
			continue
		}
		for offset := len(contents) / 2 % 4096; offset < len(contents); offset += 4096 {
			contents[offset] ^= 0xff
		}
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		process.cluster.config.LogEvent("corrupt %s of %s", name, process.Name)
		corruptedCount++
	}
	require.NotZero(t, corruptedCount, "%s has no file to corrupt", process.Name)
}

// listFiles returns the paths of all files under root, relative to it.
func (process *Process) listFiles(root string) []string {
	var names []string
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	})
	require.NoError(process.cluster.t, err)
	return names
}
