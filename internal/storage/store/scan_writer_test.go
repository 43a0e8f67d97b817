package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestAScanNamesTheLastGenerationThatMayHaveSavedItsRecords(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, makeRecord(0, 0, 1)),
		makeOpen(testUID, 0, &pb.Generation{Id: 1}, 0), makeFencedSave(testUID, 1, makeRecord(0, 1, 1)),
		makeOpen(testUID, 1, &pb.Generation{Id: 2, MinStep: 1}, 0), makeFencedSave(testUID, 2, makeRecord(0, 2, 1)),
		makeOpen(testUID, 2, &pb.Generation{Id: 3, MinStep: 2}, 0))
	for lastStep, expected := range []uint64{0, 1, 2, 2} {
		request := ScanRequest{LastStep: world.Step(lastStep), AllowUnsaved: true}
		var lastBatch *pb.RecordBatch
		require.NoError(t, store.Scan(testUID, request, func(batch *pb.RecordBatch) error {
			lastBatch = batch
			return nil
		}))
		require.Equal(t, expected, lastBatch.GetLastWriter(), "last step %d", lastStep)
	}
}

func TestAShardStoresWhereASealedReopeningMayHaveBranched(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	reopen := func(number uint64) *pb.Command {
		command := makeOpen(testUID, 1, &pb.Generation{Id: 1, ReopeningNumber: number}, 0)
		command.GetOpenRun().StoresBranchPoint = number > 1
		return command
	}
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, makeRecord(0, 0, 1)),
		makeOpen(testUID, 0, &pb.Generation{Id: 1}, 0),
		newTerm, reopen(1), makeFencedSave(testUID, 1, makeRecord(0, 1, 1)), // an entry of an earlier release
		newTerm, reopen(2), newTerm, reopen(3), makeFencedSave(testUID, 1, makeRecord(0, 2, 1)),
		reopen(4), makeFencedSave(testUID, 1, makeRecord(0, 3, 1))) // without a seal
	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	generation := progress.FindGeneration(1)
	require.Len(t, generation.GetBranchPoints(), 1)
	requireEqualMessages(t, &pb.Reopening{Number: 3, FirstUnsavedStep: 2}, generation.GetBranchPoints()[0])
	require.EqualValues(t, 1, generation.ComputeBranchID(1))
	require.NotEqualValues(t, 1, generation.ComputeBranchID(2))

	applyCommands(t, store, makeRewind(testUID, 1, &pb.Generation{Id: 2, MinStep: 1}))
	rewound, err := store.GetProgress(testUID)
	require.NoError(t, err)
	require.False(t, rewound.ContinuesOpening(progress.GetOpening()))
	require.NoError(t, store.Scan(testUID, ScanRequest{LastStep: 1}, func(batch *pb.RecordBatch) error {
		require.Equal(t, pb.Opening{Generation: 2, RewindGeneration: 2}, batch.GetOpening())
		require.True(t, rewound.ContinuesOpening(batch.GetOpening()))
		return nil
	}))
}
