package raftlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/test/disktest"
)

const testSegmentBytes = 3 * pageSize

// model is a log in memory. Its methods return copies.
type model struct {
	state   *pb.ReplicaState
	history *pb.LogHistory
	entries []*raftpb.Entry
}

var emptyModel = model{state: &pb.ReplicaState{}, history: &pb.LogHistory{}}

// drawWrite appends, replaces a suffix, truncates a prefix or resets the log.
func (m model) drawWrite(random *rand.Rand) (model, Write) {
	write := Write{State: proto.CloneOf(m.state)}
	write.State.Sequence++
	write.State.RaftId = testRaftID
	entries := slices.Clone(m.entries)
	switch count := random.IntN(len(entries) + 1); random.IntN(30) {
	case 0, 1:
		entries = entries[:count]
	case 2, 3:
		entries = entries[count:]
		write.State.TruncatedIndex += uint64(count)
	case 4:
		entries = nil
		write.State.TruncatedIndex += uint64(2 * count)
	case 5:
		write.History = &pb.LogHistory{Terms: []uint64{write.State.Sequence}}
		m.history = write.History
	}
	for range random.IntN(4) {
		entry := &raftpb.Entry{
			Index: new(write.State.TruncatedIndex + uint64(len(entries)) + 1), Term: &write.State.Sequence,
			Data: bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(2)*random.IntN(pageSize)),
		}
		entries, write.Entries = append(entries, entry), append(write.Entries, entry)
	}
	write.State.LastIndex = write.State.TruncatedIndex + uint64(len(entries))
	m.state, m.entries = write.State, entries
	return m, write
}

func (m model) matches(t *testing.T, log *Log) bool {
	contents := log.GetContents()
	entries, err := log.ReadEntries(contents.State.TruncatedIndex+1, contents.State.LastIndex+1)
	require.NoError(t, err)
	return proto.Equal(m.state, contents.State) && proto.Equal(m.history, contents.History) &&
		slices.EqualFunc(m.entries, entries, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) &&
		slices.EqualFunc(m.entries, contents.DataSizes, func(entry *raftpb.Entry, size int) bool {
			return len(entry.Data) == size
		})
}

func openLog(t *testing.T, fs vfs.FS) *Log {
	log, err := Open(fs, "/log", testSegmentBytes)
	require.NoError(t, err)
	return log
}

// Power fails at a random file operation, and keeps a random part of the unsynced pages.
func TestSave_IsAtomicAndDurableAcrossPowerLoss(t *testing.T) {
	t.Run("reused segments", func(t *testing.T) { checkPowerLosses(t, testSegmentBytes, 40) })
	// Only a segment that grows by several pages at a time is filled with zeros.
	t.Run("zero-filled segments", func(t *testing.T) { checkPowerLosses(t, 8*growthStepCount*pageSize, 8) })
}

func checkPowerLosses(t *testing.T, segmentBytes int64, seedCount uint64) {
	errPowerLoss := errors.New("power loss")
	for seed := range seedCount {
		random, disk, saved := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), emptyModel
		attempted := saved
		for range 30 {
			operationCount := -1
			log, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if operationCount == 0 {
					return errPowerLoss
				}
				operationCount--
				return nil
			})), "/log", segmentBytes)
			require.NoError(t, err)
			if !saved.matches(t, log) {
				require.True(t, attempted.matches(t, log), "seed %d", seed)
				saved = attempted
			}
			for operationCount = random.IntN(40); ; saved = attempted {
				attempted = saved
				writes := make([]Write, 1+random.IntN(3))
				for i := range writes {
					attempted, writes[i] = attempted.drawWrite(random)
				}
				if err := log.Save(writes...); err != nil {
					require.ErrorIs(t, err, errPowerLoss)
					break
				}
			}
			if random.IntN(3) > 0 { // Otherwise only the process dies.
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			}
		}
	}
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	value := make([]byte, 1)
	_, err = file.ReadAt(value, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 1}, offset)
	require.NoError(t, err)
}

func makeWrite(index, truncatedIndex uint64) Write {
	return Write{
		Entries: []*raftpb.Entry{{Index: &index, Data: make([]byte, pageSize)}},
		State:   &pb.ReplicaState{TruncatedIndex: truncatedIndex, LastIndex: index},
	}
}

func saveEntry(t *testing.T, log *Log, index, truncatedIndex uint64) {
	require.NoError(t, log.Save(makeWrite(index, truncatedIndex)))
}

func TestReadEntries_DetectsDamageAfterOpen(t *testing.T) {
	log := openLog(t, vfs.NewMem())
	saveEntry(t, log, 1, 0)
	flipBit(t, log.fs, log.segments[0].path, 1000)
	_, err := log.ReadEntries(1, 2)
	require.ErrorIs(t, err, errCorrupt)
}

func TestSave_ReleasesTruncatedSegments(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk)
	for index := uint64(1); index <= 200; index++ {
		saveEntry(t, log, index, 0)
	}
	for index := uint64(201); index <= 500; index++ {
		saveEntry(t, log, index, index-1)
	}
	names, err := disk.List("/log")
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	require.Len(t, names, maxSpareCount+1)
}

func TestOpen_MakesAFrameDurableWhoseSyncHadFailed(t *testing.T) {
	for lastIndex := uint64(1); lastIndex <= 12; lastIndex++ { // The frame is in a new, continued or reused segment.
		disk := disktest.New()
		log := openLog(t, disk)
		for index := uint64(1); index < lastIndex; index++ {
			saveEntry(t, log, index, index-1)
		}
		disk.FailNextSync(segmentSuffix)
		require.ErrorIs(t, log.Save(makeWrite(lastIndex, lastIndex-1)), syscall.EIO)

		loadedIndex := openLog(t, disk).GetContents().State.LastIndex
		require.Equal(t, loadedIndex, openLog(t, disk.LosePower(t)).GetContents().State.LastIndex)
	}
}

func TestLog_KeepsOnlyOneSegmentOpen(t *testing.T) {
	disk := disktest.New()
	log := openLog(t, disk)
	for index := uint64(1); index <= 100; index++ {
		saveEntry(t, log, index, 0)
	}
	require.NoError(t, log.Close())
	entries, err := openLog(t, disk).ReadEntries(1, 101)
	require.NoError(t, err)
	require.Len(t, entries, 100)
	require.Equal(t, 2, disk.GetOpenCount(), "one segment and the END file")
}

func TestReadEntries_ReportsNoCorruptionIfItsSegmentIsReusedMeanwhile(t *testing.T) {
	var log *Log
	log = openLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		for index := uint64(2); op.Kind == errorfs.OpFileReadAt && index <= 12; index++ {
			write := makeWrite(index, index-1)
			write.Entries[0].Data[0] = 1
			require.NoError(t, log.Save(write))
		}
		return nil
	})))
	saveEntry(t, log, 1, 0)
	entries, err := log.ReadEntries(1, 2)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestSave_LeavesAHardLinkedCopyUnchanged(t *testing.T) {
	source, copied := t.TempDir(), t.TempDir()
	appendEntries := func(directory string, first, last uint64) {
		log, err := Open(vfs.Default, directory, testSegmentBytes)
		require.NoError(t, err)
		require.Equal(t, first-1, log.GetContents().State.LastIndex)
		for index := first; index <= last; index++ {
			saveEntry(t, log, index, index-min(index, 2))
		}
		require.NoError(t, log.Close())
	}
	appendEntries(source, 1, 10)
	_, err := vfs.Clone(vfs.Default, vfs.Default, source, copied, vfs.CloneTryLink)
	require.NoError(t, err)
	appendEntries(source, 11, 11) // Continues a shared segment.
	appendEntries(source, 12, 30) // Reuses the others.
	appendEntries(copied, 11, 20)
	appendEntries(source, 31, 31)
}

func TestSave_RarelyExtendsTheFile(t *testing.T) {
	disk, fileSizes := vfs.NewMem(), map[int64]bool{}
	for sequence := range uint64(1000) {
		log, err := Open(disk, "/log", 2<<20)
		require.NoError(t, err)
		require.Equal(t, sequence, log.GetContents().State.Sequence)
		require.NoError(t, log.Save(Write{State: &pb.ReplicaState{Sequence: sequence + 1}}))
		info, err := disk.Stat(log.segments[0].path)
		require.NoError(t, errors.Join(err, log.Close()))
		fileSizes[info.Size()] = true
	}
	require.Len(t, fileSizes, 2, "the frames fill 10 pages")
}
