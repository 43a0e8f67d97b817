package datadir

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func openDirectory(t *testing.T, fs vfs.FS, path string) *Directory {
	directory, err := Open(fs, path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

func TestOpen_DurablyUpgradesThePreviousFormatAndRefusesOthers(t *testing.T) {
	for version := 1; version <= 7; version++ {
		disk := vfs.NewCrashableMem()
		require.NoError(t, CreateDirectory(disk, "/data"))
		expected := fmt.Sprintf("outstep data directory, format %d\n", version)
		require.NoError(t, ReplaceFile(disk, "/data/FORMAT", []byte(expected)))
		if directory, err := Open(disk, "/data"); version >= 2 && version <= 6 {
			require.NoError(t, err)
			require.NoError(t, directory.UpgradeFormat())
			expected = "outstep data directory, format 6\n"
		} else {
			require.ErrorContains(t, err, "opens only 2 to 6")
			require.NotErrorIs(t, err, ErrCorrupt, "that would advise discarding the directory")
		}
		content, err := (&Directory{fs: disk.CrashClone(vfs.CrashCloneCfg{}), path: "/data"}).readFile("FORMAT")
		require.NoError(t, err)
		require.Contains(t, string(content), expected)
	}
}

func TestSaveNodeRecord_SurvivesPowerLossInANewNestedDirectory(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openDirectory(t, disk, "/a/b/data").SaveNodeRecord(&pb.NodeRecord{NodeId: 7}))
	record, err := openDirectory(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/a/b/data").LoadNodeRecord()
	require.NoError(t, err)
	require.EqualValues(t, 7, record.NodeId)
}

func TestCleanShard_KeepsTheLogAndTwoStateDirectories(t *testing.T) {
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

func TestOpen_SurvivesAFlipOfAnyBitOfFormatOrNode(t *testing.T) {
	original := vfs.NewCrashableMem()
	require.NoError(t, openDirectory(t, original, "/data").SaveNodeRecord(&pb.NodeRecord{NodeId: 7}))
	for _, path := range []string{"/data/FORMAT", "/data/NODE", "/data/NODE.copy"} {
		expected, err := ReadUncached(original, path)
		require.NoError(t, err)
		for bit := range 8 * len(expected) {
			disk, content := original.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(expected)
			content[bit/8] ^= 1 << (bit % 8)
			require.NoError(t, ReplaceFile(disk, path, content))
			directory := openDirectory(t, disk, "/data")
			record, err := directory.LoadNodeRecord()
			require.NoError(t, errors.Join(err, directory.UpgradeFormat(), directory.SaveNodeRecord(record)))
			require.ErrorIs(t, directory.VerifyFiles(), ErrCorrupt)
			content, err = ReadUncached(disk, path)
			require.NoError(t, errors.Join(err, directory.VerifyFiles()))
			require.Equal(t, expected, content)
		}
	}
}

func TestOpen_SurvivesAnUnreadableFormatOrNode(t *testing.T) {
	for _, path := range []string{"/data/FORMAT", "/data/NODE", "/data/NODE.copy"} {
		disk, isUnreadable := vfs.NewCrashableMem(), true
		require.NoError(t, openDirectory(t, disk, "/data").SaveNodeRecord(&pb.NodeRecord{NodeId: 7}))
		failReads := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isUnreadable && operation.Kind == errorfs.OpFileRead && operation.Path == path {
				return syscall.EIO
			}
			return nil
		})
		directory := openDirectory(t, errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), failReads), "/data")
		record, err := directory.LoadNodeRecord()
		require.NoError(t, err)
		require.EqualValues(t, 7, record.NodeId)
		require.NoError(t, errors.Join(directory.UpgradeFormat(), directory.SaveNodeRecord(record)))
		isUnreadable = false
		require.ErrorIs(t, directory.VerifyFiles(), ErrCorrupt)
		require.NoError(t, directory.VerifyFiles())
	}
}
