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
