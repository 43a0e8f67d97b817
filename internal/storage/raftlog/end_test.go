package raftlog

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/datadir"
)

const testRaftID = 7

func saveAsMember(t *testing.T, log *Log, raftID, lastIndex uint64) {
	for index := log.GetState().LastIndex + 1; index <= lastIndex; index++ {
		write := makeWrite(index, 0)
		write.State.RaftId = raftID
		require.NoError(t, log.Save(write))
	}
}

// editFile removes the file if edit returns nil.
func editFile(t *testing.T, fs vfs.FS, path string, edit func([]byte) []byte) {
	content, err := datadir.ReadUncached(fs, path)
	require.NoError(t, err)
	require.NoError(t, fs.Remove(path))
	if content = edit(content); content != nil {
		require.NoError(t, datadir.ReplaceFile(fs, path, content))
	}
}

func TestOpen_RetiresTheRaftIDAfterAnyDamageToTheLastFrame(t *testing.T) {
	disk, otherDisk := vfs.NewCrashableMem(), vfs.NewMem()
	log := openLog(t, disk)
	saveAsMember(t, log, testRaftID, 4)
	last := log.segments[1]
	frameOffset := last.size
	saveAsMember(t, log, testRaftID, 5)
	saveAsMember(t, openLog(t, otherDisk), testRaftID+1, 6)
	otherSegment, err := datadir.ReadUncached(otherDisk, last.path)
	require.NoError(t, err)

	for name, edit := range map[string]func([]byte) []byte{
		"missing file":       func([]byte) []byte { return nil },
		"empty file":         func(content []byte) []byte { return content[:0] },
		"cut before it":      func(content []byte) []byte { return content[:frameOffset] },
		"cut within it":      func(content []byte) []byte { return content[:2*pageSize] },
		"zeros":              func(content []byte) []byte { clear(content[frameOffset:]); return content },
		"flip in its header": func(content []byte) []byte { content[frameOffset] ^= 1; return content },
		"flip in its body":   func(content []byte) []byte { content[last.size-1] ^= 1; return content },
		"another log's file": func([]byte) []byte { return otherSegment },
	} {
		for _, isEndLost := range []bool{false, true} {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			editFile(t, damaged, last.path, edit)
			if isEndLost {
				require.NoError(t, damaged.Remove("/log/"+endName))
			}
			for range 2 {
				require.Zero(t, openLog(t, damaged).GetState().RaftId, "%s, isEndLost=%v", name, isEndLost)
			}
		}
	}
}

func TestOpen_KeepsTheRaftIDAfterAFlipInTheEndFile(t *testing.T) {
	disk := vfs.NewMem()
	saveAsMember(t, openLog(t, disk), testRaftID, 1)
	for offset := range int64(2 * endRecordSize) {
		flipBit(t, disk, "/log/"+endName, offset)
		require.EqualValues(t, testRaftID, openLog(t, disk).GetState().RaftId)
	}
}

func TestOpen_RetiresTheRaftIDOnlyOfARestoredLog(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs birth times, fallocate and GNU cp")
	}
	for _, test := range []struct {
		backUp, restore string
		expectedRaftID  uint64
	}{
		{"cp -a log copy", "rm -r log && mv copy log", 0},
		{"cp -a log copy", "cp -a copy/. log", 0},
		{"tar cf copy log", "tar xf copy", 0},
		{"cp -al log copy", "cp -alf copy/. log", 0},
		{"cp -al log copy", "chmod -R g+r log && touch log/* && mv log moved && mv moved log", testRaftID},
	} {
		// A hard link to the files of an open log advances with them.
		for _, isReopened := range []bool{true, test.backUp == "cp -al log copy"} {
			directory := t.TempDir()
			runScript := func(script string) {
				output, err := exec.Command("sh", "-c", `cd "$0" && `+script, directory).CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			reopenLog := func(previous *Log) *Log {
				require.NoError(t, previous.Close())
				log, err := Open(vfs.Default, filepath.Join(directory, "log"), testSegmentBytes)
				require.NoError(t, err)
				return log
			}
			log := reopenLog(&Log{})
			saveAsMember(t, log, testRaftID, 1)
			runScript(test.backUp)
			if isReopened {
				log = reopenLog(log)
			}
			saveAsMember(t, log, testRaftID, 2)
			runScript(test.restore)
			log = reopenLog(log)
			require.Equal(t, test.expectedRaftID, log.GetState().RaftId, "%s, isReopened=%v", test.restore, isReopened)
			require.NoError(t, log.Close())
		}
	}
}
