package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

func attachStateMachine(t *testing.T, log *Log, applied Applied) Alignment {
	alignment, err := log.AttachStateMachine(applied)
	require.NoError(t, err)
	return alignment
}

func TestAttachStateMachine_RebuildsALostLogFromTheInstalledStateMachine(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk)
	attachStateMachine(t, log, Applied{})
	history := &pb.LogHistory{
		Terms: []uint64{1, 3, 4}, FirstIndexes: []uint64{1, 5, 9}, Epochs: []*pb.ShardEpoch{{Id: 77, Index: 1}},
		Configurations: []*pb.ShardConfiguration{{Index: 1}, {Index: 6}, {Index: 8}},
	}
	state := &pb.ReplicaState{RaftId: testRaftID, StateNumber: 2, TruncatedIndex: 9, LastIndex: 9}
	require.NoError(t, log.Save(Write{State: state}))
	require.NoError(t, log.Save(Write{State: state, History: history}))
	require.NoError(t, disk.MkdirAll("/state-3", 0o700)) // A checkpoint is being fetched.
	require.NoError(t, disk.RemoveAll("/log"))

	require.Equal(t, Aligned, attachStateMachine(t, openLog(t, disk), Applied{Index: 7, Term: 3}))
	contents := openLog(t, disk).GetContents()
	expected := &pb.ReplicaState{Term: 3, StateNumber: 2, Commit: 7, TruncatedIndex: 7, LastIndex: 7}
	require.True(t, proto.Equal(expected, contents.State), "%v", contents.State)
	require.True(t, proto.Equal(history.CopyUpTo(7), contents.History), "%v", contents.History)
}

func TestOpen_FindsTheStateMachineBesideTheLogOfAnEarlierReplica(t *testing.T) {
	disk := vfs.NewMem()
	attachStateMachine(t, openLog(t, disk), Applied{})
	require.NoError(t, openLog(t, disk).Save(Write{State: &pb.ReplicaState{StateNumber: 2}}))
	require.Zero(t, openLog(t, disk).GetState().StateNumber)
}

// The log has entries 3 and 4, of term 2. The state machine has no copy of the history.
func TestAttachStateMachine_ComparesTermsAsWellAsIndexes(t *testing.T) {
	for _, test := range []struct {
		applied                           Applied
		expected                          Alignment
		expectedLastIndex, expectedRaftID uint64
	}{
		{Applied{Index: 3, Term: 2}, Aligned, 4, testRaftID},
		{Applied{Index: 3}, Aligned, 4, testRaftID},
		{Applied{Index: 1, Term: 2}, Unusable, 4, testRaftID},
		{Applied{Index: 3, Term: 1}, Unusable, 4, testRaftID},
		{Applied{Index: 6, Term: 2}, Aligned, 6, 0},
		{Applied{Index: 6, Term: 2, IsDamaged: true}, Unlogged, 4, 0},
		{Applied{Index: 6}, Unlogged, 4, 0},
		{Applied{Index: 3, Term: 3}, Unlogged, 4, 0},
	} {
		log, write := openLog(t, vfs.NewMem()), makeWrite(4, 2)
		write.State.RaftId, write.History = testRaftID, &pb.LogHistory{Terms: []uint64{2}, FirstIndexes: []uint64{1}}
		require.NoError(t, log.Save(makeWrite(3, 2), write))
		require.Equal(t, test.expected, attachStateMachine(t, log, test.applied), "%+v", test)
		require.Equal(t, test.expectedLastIndex, log.GetState().LastIndex, "%+v", test)
		require.Equal(t, test.expectedRaftID, log.GetState().RaftId, "%+v", test)
	}
}

func TestOpen_TakesALostHistoryFromTheStateMachine(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk)
	attachStateMachine(t, log, Applied{})
	history := &pb.LogHistory{Terms: []uint64{2}, FirstIndexes: []uint64{1}}
	for index := uint64(1); index <= 3; index++ {
		write := makeWrite(index, 0)
		write.Entries[0].Term, write.State.RaftId = new(uint64(2)), testRaftID
		if index == 1 {
			write.History = history
		}
		require.NoError(t, log.Save(write))
	}
	flipBit(t, disk, log.segments[0].path, 0)
	for range 2 {
		log = openLog(t, disk)
		entries, err := log.ReadEntries(2, 4)
		require.NoError(t, err)
		require.Len(t, entries, 2)
		require.EqualValues(t, testRaftID, log.GetState().RaftId)
	}
}

func TestAttachStateMachine_KeepsTheHistoryOfAStateMachineThatDoesNotOpen(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk)
	attachStateMachine(t, log, Applied{})
	require.NoError(t, log.Save(Write{
		State:   &pb.ReplicaState{TruncatedIndex: 9, LastIndex: 9},
		History: &pb.LogHistory{Terms: []uint64{1, 3}, FirstIndexes: []uint64{1, 5}},
	}))
	require.NoError(t, disk.RemoveAll("/log"))

	log = openLog(t, disk)
	attachStateMachine(t, log, Applied{IsDamaged: true})
	require.NoError(t, log.Save(Write{State: log.GetState(), History: &pb.LogHistory{}}))
	require.NoError(t, log.VerifyMetadata())
	require.Equal(t, Aligned, attachStateMachine(t, openLog(t, disk), Applied{Index: 7, Term: 3}))
}
