package faultyfs

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCutPowerKeepsExactlyTheSyncedWrites(t *testing.T) {
	fs, path := New(), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path+".old", []byte("old contents"), 0o600))
	file, err := fs.ReuseForWrite(path+".old", path+".temporary", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writeText := func(text string) error {
		_, err := file.Write([]byte(text))
		return err
	}

	require.NoError(t, writeText("new"))
	require.NoError(t, file.SyncData())
	require.NoError(t, writeText(" bytes that are never synced"))
	fs.SetFault(FailingSync)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	fs.SetFault(Full)
	require.ErrorIs(t, writeText("refused"), syscall.ENOSPC)
	require.NoError(t, file.Close())
	require.NoError(t, fs.Rename(path+".temporary", path))

	require.NoError(t, fs.CutPower())
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "new contents", string(contents))
}

func TestAFileThatIsRemovedDuringItsCreationCanBeWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	inner, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, os.Remove(path))
	file, err := New().wrapFile(path, inner, err)
	require.NoError(t, err)
	_, err = file.Write([]byte("content"))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}
