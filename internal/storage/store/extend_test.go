package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func makeExtension(generation uint64, lastStep int32) *pb.Command {
	command := makeOpen(testUID, generation-1, &pb.Generation{Id: generation}, 0)
	command.GetOpenRun().LastStep = lastStep
	return command
}

func TestOpenRunRaisesTheLastStepAndNeverLowersIt(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 2, 0, 2), makeSave(testUID, makeSteps(2, 0, 1, 1)...))
	_, err := scanRecords(store, testUID, 0, 4)
	require.ErrorIs(t, err, ErrNotSaved, "the catalog is extended before the shard")

	applyCommands(t, store, makeSave(testUID, makeSteps(2, 2, 3, 1)...), makeExtension(1, 4))
	store.evictIdleRuns()
	store.evictIdleRuns()
	applyCommands(t, store, makeExtension(2, 3), makeFencedSave(testUID, 2, makeSteps(2, 3, 5, 1)...))
	actual, err := scanRequest(store, testUID, ScanRequest{LastStep: 5, AllowUnsaved: true})
	require.NoError(t, err)
	require.Equal(t, encodeRecords(makeSteps(2, 0, 4, 1)...), actual)
}

func TestShardWithoutAgentsDoesNotHoldBackAnExtendedRun(t *testing.T) {
	config := makeConfig(vfs.NewMem())
	config.Shard, config.ShardCount = 1, 2
	store := openStore(t, config)
	applyCommands(t, store, makeCreate(testUID, 1, 0, 2))
	applyCommands(t, store, makeExtension(1, world.MaxStep))
	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	require.EqualValues(t, world.MaxStep, progress.GetMinStep())
}

func TestCompleteShardDoesNotAcknowledgeRecordsOfAnExtensionThatItLost(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 0, 1), makeExtension(1, 1),
		makeFencedSave(testUID, 1, makeSteps(1, 0, 1, 1)...), newTerm)
	require.NoError(t, store.CheckSave(testUID, 1))
	require.ErrorIs(t, store.CheckSave(testUID, 2), ErrWrongGeneration)
}
