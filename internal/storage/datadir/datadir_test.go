package datadir

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func openDirectory(t *testing.T, fs vfs.FS, path string) *Directory {
	directory, err := Open(fs, path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

func TestMarkerIdentity_SurvivesRenameButNotOverwrite(t *testing.T) {
	path, movedPath := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "moved")
	name, identity, err := openDirectory(t, vfs.Default, path).CreateMarker()
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, movedPath))
	moved := openDirectory(t, vfs.Default, movedPath)
	actual, err := moved.ReadMarkerIdentity(name)
	require.NoError(t, err)
	require.Equal(t, identity, actual)

	time.Sleep(20 * time.Millisecond) // File times advance in steps of up to 10 ms.
	require.NoError(t, os.WriteFile(filepath.Join(movedPath, name), nil, 0o600))
	actual, err = moved.ReadMarkerIdentity(name)
	require.NoError(t, err)
	require.NotEqual(t, identity, actual)
}

func TestSaveNodeRecord_SurvivesPowerLossInANewNestedDirectory(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openDirectory(t, disk, "/a/b/data").SaveNodeRecord(&pb.NodeRecord{NodeId: 7}))
	record, err := openDirectory(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/a/b/data").LoadNodeRecord()
	require.NoError(t, err)
	require.EqualValues(t, 7, record.NodeId)
}

func TestCleanShard_KeepsTheLogAndTwoGenerations(t *testing.T) {
	disk := vfs.NewMem()
	directory := openDirectory(t, disk, "/data")
	for _, path := range []string{
		directory.GetLogPath(0), directory.ChooseOutgoingPath(0),
		directory.GetStatePath(0, 1), directory.GetStatePath(0, 2), directory.GetStatePath(0, 3),
	} {
		require.NoError(t, CreateDirectory(disk, path))
	}
	require.NoError(t, directory.CleanShard(0, 2))
	names, err := disk.List("/data/shard-0")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"log", "state-2", "state-3"}, names)
}
