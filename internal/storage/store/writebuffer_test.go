package store

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func readCommittedIndex(t *testing.T, store *Store) uint64 {
	header := new(pb.StoreHeader)
	require.NoError(t, readMessage(store.database, []byte{prefixHeader}, header))
	return header.GetAppliedIndex()
}

func TestSmallRecordsAreBufferedUntilTheyAreReadOrTheBufferIsFull(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9999), makeSave(testUID, makeSteps(1, 0, 9, 1)...))
	require.NoError(t, store.Flush())
	applyCommands(t, store, makeSave(testUID, makeRecord(0, 10, 1)))
	for _, step := range []world.Step{5, 10} {
		require.EqualValues(t, 2, readCommittedIndex(t, store))
		encoded, err := store.GetRecord(testUID, world.AgentStep{Step: step})
		require.NoError(t, err)
		require.Equal(t, encodeRecords(makeRecord(0, step, 1)), encoded)
	}
	// A discarded duplicate counts too, because the buffer may retain its command.
	const outputBytes = 500
	maxEntryCount := store.buffer.maxBytes / outputBytes
	for range 3 * maxEntryCount {
		applyCommands(t, store, makeSave(testUID, makeRecord(0, 10, outputBytes)))
		require.Less(t, int(store.GetAppliedIndex()-readCommittedIndex(t, store)), maxEntryCount)
	}
}

// Pebble flushes a full memtable by itself, without the buffer.
func TestCrashAfterAFlushWithoutTheBufferLeavesAPrefixOfTheLog(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openStore(t, makeConfig(disk))
	applyCommands(t, store, makeCreate(1, 1, 0, 9), makeCreate(2, 1, 0, 9))
	applyCommands(t, store, makeSave(1, makeSteps(1, 0, 3, 1)...), makeSave(2, makeSteps(1, 0, 3, 1)...))
	applyCommands(t, store, makeDrop(2))
	applyCommands(t, store, makeSave(1, makeRecord(0, 4, 1)))
	applyCommands(t, store, makePut(1, "kept", pb.RunState_RUN_STATE_RUNNING))
	applyCommands(t, store, makeSave(1, makeRecord(0, 5, 1)))
	require.NoError(t, store.database.Flush())

	recovered := openStore(t, makeConfig(disk.CrashClone(vfs.CrashCloneCfg{})))
	require.Equal(t, store.GetAppliedIndex()-1, recovered.GetAppliedIndex())
	hasDroppedRecord, err := hasKey(recovered.database, appendRecordKey(nil, prefixRecord, 2, world.AgentStep{}))
	require.NoError(t, err)
	require.False(t, hasDroppedRecord)
	applyCommands(t, recovered, makeSave(1, makeRecord(0, 5, 1)))
	scanned, err := scanRecords(recovered, 1, 0, 5)
	require.NoError(t, err)
	require.Equal(t, encodeRecords(makeSteps(1, 0, 5, 1)...), scanned)
}

func TestConcurrentReadersFindEachStepOnceItIsPublished(t *testing.T) {
	const agentCount, lastStep = 3, world.Step(500)
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, agentCount, 0, lastStep))
	var readers sync.WaitGroup
	for agent := range agentCount {
		readers.Go(func() {
			for step := range lastStep + 1 {
				key := world.AgentStep{Agent: world.AgentIndex(agent), Step: step}
				assert.NoError(t, store.WaitForStep(t.Context(), testUID, key))
				encoded, err := store.GetRecord(testUID, key)
				if !assert.NoError(t, err) || !assert.Equal(t, encodeRecords(makeRecord(agent, step, 1)), encoded) {
					return
				}
			}
		})
	}
	for _, record := range makeSteps(agentCount, 0, lastStep, 1) {
		applyCommands(t, store, makeSave(testUID, record))
	}
	readers.Wait()
}

func TestRewindCutsABufferedSpan(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, makeRecord(0, 0, 0), makeSpan(0, 0, 1, 6)))
	applyCommands(t, store, makeRewind(testUID, 0, &pb.Generation{Id: 1, MinStep: 2}))
	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	require.EqualValues(t, 2, progress.GetIdleSteps())
}

func TestFetchOfValuesCommitsTheBufferOnlyForItsSteps(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 2, 0, 9), makeSave(testUID, makeSteps(2, 0, 1, 1)...))
	require.NoError(t, store.Flush())
	applyCommands(t, store, makeSave(testUID, makeRecord(1, 2, 1)))
	for _, step := range []world.Step{1, 2} {
		var values [][]byte
		requests := []ValueRequest{{AgentStep: world.AgentStep{Agent: 1, Step: step}}, {}}
		require.NoError(t, store.FetchValueChains(testUID, 0, requests, func(chain ValueChain) error {
			values = append(values, chain.Base)
			return nil
		}))
		require.Equal(t, [][]byte{makeRecord(1, step, 1).Public.Bytes, makeRecord(0, 0, 1).Public.Bytes}, values)
		require.Equal(t, step == 2, readCommittedIndex(t, store) == store.GetAppliedIndex())
	}
}
