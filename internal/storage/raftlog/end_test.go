package raftlog

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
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

// forkLog returns two disks that share sharedCount frames of one entry each, as before and after a rollback. The
// abandoned one continues in term 1 up to abandonedCount frames, and the current one in term 2 up to currentCount.
func forkLog(t *testing.T, sharedCount, abandonedCount, currentCount uint64) (abandoned, current *vfs.MemFS) {
	saveInTerm := func(disk vfs.FS, term, lastIndex uint64) {
		log := openLog(t, disk)
		for index := log.GetState().LastIndex + 1; index <= lastIndex; index++ {
			write := makeWrite(index, 0)
			write.State.RaftId, write.State.Term, write.Entries[0].Term = testRaftID, term, &term
			if index == sharedCount+1 {
				write.History = &pb.LogHistory{Terms: []uint64{term}, FirstIndexes: []uint64{index}}
			}
			require.NoError(t, log.Save(write))
		}
	}
	abandoned = vfs.NewCrashableMem()
	saveInTerm(abandoned, 0, sharedCount)
	current = abandoned.CrashClone(vfs.CrashCloneCfg{})
	saveInTerm(abandoned, 1, abandonedCount)
	saveInTerm(current, 2, currentCount)
	return abandoned, current
}

func TestOpen_TrustsNoSegmentOfAnAbandonedHistory(t *testing.T) {
	const sharedCount, segmentCount = 1, 3 // A segment has 3 frames.
	for abandonedCount := uint64(sharedCount + 1); abandonedCount <= 3*segmentCount; abandonedCount++ {
		for currentCount := uint64(sharedCount + 1); currentCount <= 3*segmentCount; currentCount++ {
			for restoredMask := range 1 << segmentCount {
				abandoned, current := forkLog(t, sharedCount, abandonedCount, currentCount)
				for number := range segmentCount {
					path := fmt.Sprintf("/log/%04d%s", number, segmentSuffix)
					content, err := datadir.ReadUncached(abandoned, path)
					if err == nil && restoredMask>>number&1 == 1 {
						require.NoError(t, datadir.ReplaceFile(current, path, content))
					}
				}
				name := fmt.Sprintf("abandonedCount=%d currentCount=%d restoredMask=%b",
					abandonedCount, currentCount, restoredMask)
				for range 2 {
					log := openLog(t, current)
					contents := log.GetContents()
					if state := contents.State; state.RaftId != 0 || restoredMask == 0 {
						require.Equal(t, []uint64{testRaftID, 2, currentCount},
							[]uint64{state.RaftId, state.Term, state.LastIndex}, name)
					}
					for index := uint64(1); index <= contents.State.LastIndex; index++ {
						if entries, err := log.ReadEntries(index, index+1); !errors.Is(err, errCorrupt) {
							require.Equal(t, contents.History.FindTerm(index), entries[0].GetTerm(), name)
						}
					}
				}
			}
		}
	}
}

func TestOpen_KeepsTheRaftIDAfterAPowerLossDuringASalvage(t *testing.T) {
	errPowerLoss := errors.New("power loss")
	for operationLimit, err := 0, errPowerLoss; err != nil; operationLimit++ {
		disk, operationCount := vfs.NewCrashableMem(), 0
		saveAsMember(t, openLog(t, disk), testRaftID, 5)
		editFile(t, disk, "/log/0000"+segmentSuffix, func(content []byte) []byte {
			content[pageSize] ^= 1
			return content
		})
		_, err = Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount > operationLimit {
				return errPowerLoss
			}
			return nil
		})), "/log", testSegmentBytes)
		state := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{})).GetState()
		require.EqualValues(t, testRaftID, state.RaftId, "operationLimit=%d", operationLimit)
	}
}
