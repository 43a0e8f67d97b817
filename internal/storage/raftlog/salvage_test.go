package raftlog

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// fillLog saves random writes whose history describes their entries. Replacing an entry begins a new term.
func fillLog(t *testing.T, log *Log, random *rand.Rand) model {
	saved, highestIndex := emptyModel, uint64(0)
	for range 1 + random.IntN(60) {
		history := saved.history
		next, write := saved.drawWrite(random)
		saved, write.History = next, nil
		firstIndex := write.State.LastIndex + 1 - uint64(len(write.Entries))
		if firstIndex <= highestIndex || len(history.Terms) == 0 {
			count := history.CountTerms(firstIndex - 1)
			history = &pb.LogHistory{
				Terms:        append(slices.Clone(history.Terms[:count]), write.State.Sequence),
				FirstIndexes: append(slices.Clone(history.FirstIndexes[:count]), firstIndex),
			}
			write.History = history
		}
		for _, entry := range write.Entries {
			entry.Term = new(history.FindTerm(entry.GetIndex()))
		}
		saved.history, highestIndex, write.State.RaftId = history, write.State.LastIndex, 7
		require.NoError(t, log.Save(write))
	}
	return saved
}

func verifyLog(log *Log) (damage error) {
	for cursor := ""; ; {
		cursor, _, damage = log.VerifySegment(cursor)
		if cursor == "" || damage != nil {
			return damage
		}
	}
}

func requireRepairByTruncation(t *testing.T, log *Log) {
	state := proto.CloneOf(log.GetState())
	index, _ := log.GetDamage()
	state.TruncatedIndex = max(state.TruncatedIndex, index)
	require.NoError(t, log.Save(Write{State: state}))
	for _, log := range []*Log{log, openLog(t, log.fs)} {
		_, damage := log.GetDamage()
		require.NoError(t, damage)
		require.NoError(t, verifyLog(log))
		require.True(t, proto.Equal(state, log.GetState()))
	}
}

func TestOpen_KeepsEveryPromiseOrRetiresTheRaftID(t *testing.T) {
	retiredCount, lostEntryCount := 0, 0
	for seed := range uint64(400) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		log := openLog(t, disk)
		saved, maxLostCount := fillLog(t, log, random), 3
		if index := random.IntN(len(log.segments)); index < len(log.segments)-1 && random.IntN(4) == 0 {
			require.NoError(t, disk.Remove(log.segments[index].path))
			maxLostCount = len(saved.entries)
		} else {
			flipBit(t, disk, log.segments[index].path, random.Int64N(log.segments[index].size))
		}
		for range 1 + random.IntN(2) {
			log = openLog(t, disk)
		}
		if log.GetState().RaftId == 0 {
			retiredCount++
			saved.entries = nil
		} else {
			require.True(t, proto.Equal(saved.state, log.state) && proto.Equal(saved.history, log.history), seed)
		}
		for _, expected := range saved.entries {
			entries, err := log.ReadEntries(expected.GetIndex(), expected.GetIndex()+1)
			if err == nil {
				require.True(t, proto.Equal(expected, entries[0]), seed)
				continue
			}
			require.ErrorIs(t, err, errCorrupt)
			require.Positive(t, maxLostCount, "seed %d has lost more than one write", seed)
			maxLostCount--
			lostEntryCount++
		}
		requireRepairByTruncation(t, log)
	}
	require.Positive(t, lostEntryCount)
	require.Positive(t, retiredCount)
	require.Less(t, retiredCount, 100)
}

func TestRecoverState_JoinsNoStateWithTheHistoryOfAnotherLog(t *testing.T) {
	state, _ := recoverState([]frame{
		{serial: 5, historyChecksum: 1, state: &pb.ReplicaState{LastIndex: 5}, history: &pb.LogHistory{}},
		{serial: 9, historySerial: 2, historyChecksum: 2, state: &pb.ReplicaState{LastIndex: 90}},
	}, 9)
	require.EqualValues(t, 5, state.LastIndex)
}

func TestVerifySegment_FindsAnyFlipInAnOpenLog(t *testing.T) {
	for seed := range uint64(200) {
		random, log := rand.New(rand.NewPCG(seed, 0)), openLog(t, vfs.NewMem())
		fillLog(t, log, random)
		require.NoError(t, verifyLog(log))
		segment := log.segments[random.IntN(len(log.segments))]
		flipBit(t, log.fs, segment.path, random.Int64N(segment.size))
		require.ErrorIs(t, verifyLog(log), errCorrupt)
		requireRepairByTruncation(t, log)
	}
}

// badSectorFS fails the reads that include one offset of one file, until that file is renamed.
type badSectorFS struct {
	vfs.FS
	path   string
	offset int64
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (fs *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err == nil && path == fs.path {
		file = badSectorFile{file, fs.offset}
	}
	return file, err
}

func (fs *badSectorFS) Rename(path, newPath string) error {
	if path == fs.path {
		fs.path = newPath
	}
	return fs.FS.Rename(path, newPath)
}

func (badSectorFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (file badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= file.offset && file.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return file.File.ReadAt(buffer, offset)
}

func TestOpen_KeepsTheEntriesAroundAnUnreadableSectorAndRetiresTheRaftID(t *testing.T) {
	// A page overlaps few frames, of up to 3 entries each.
	const maxLostCount = 15
	keptCount := 0
	for seed := range uint64(200) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), &badSectorFS{FS: vfs.NewMem()}
		log := openLog(t, disk)
		saved := fillLog(t, log, random)
		segment := log.segments[random.IntN(len(log.segments))]
		disk.path, disk.offset = segment.path, random.Int64N(segment.size)
		log = openLog(t, disk)
		if seed%2 == 0 { // The error was transient.
			disk.path = ""
			log = openLog(t, disk)
		}
		require.Zero(t, log.GetState().RaftId, seed)
		if log.GetState().Sequence == saved.state.Sequence {
			lostCount := 0
			for _, expected := range saved.entries {
				if entries, err := log.ReadEntries(expected.GetIndex(), expected.GetIndex()+1); err == nil {
					require.True(t, proto.Equal(expected, entries[0]), seed)
					keptCount++
				} else {
					require.ErrorIs(t, err, errCorrupt)
					lostCount++
				}
			}
			require.LessOrEqual(t, lostCount, maxLostCount, seed)
		}
		requireRepairByTruncation(t, log)
	}
	require.Greater(t, keptCount, 1000)
}

// faultyReadFS flips a bit in each read that does not begin at the start of its file.
type faultyReadFS struct{ vfs.FS }

type faultyReadFile struct{ vfs.File }

func (fs faultyReadFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return faultyReadFile{file}, err
}

func (file faultyReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := file.File.ReadAt(buffer, offset)
	if count > 0 && offset > 0 {
		buffer[count-1] ^= 1
	}
	return count, err
}

func TestOpen_WritesNoFaultyReadOverTheLastFrame(t *testing.T) {
	disk := vfs.NewMem()
	saveAsMember(t, openLog(t, disk), 7, 2)
	openLog(t, faultyReadFS{disk})
	state := openLog(t, disk).GetState()
	require.EqualValues(t, 2, state.LastIndex)
	require.EqualValues(t, 7, state.RaftId)
}
