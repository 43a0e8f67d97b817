package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// openRewound returns a store whose run was rewound from step 9 to 2, and the entries that this has deleted for good.
// Agent 0 was then idle up to step 6, agent 1 has reached step 4, and agent 2 has sent other messages up to step 6.
func openRewound(t *testing.T) (store *Store, discarded []pageEntry) {
	store = openStore(t, makeConfig(vfs.NewMem()))
	records := makeSteps(3, 0, 9, 2000)
	for index := 3; index < len(records); index++ {
		records[index].Send = records[index].Send.AppendMessage(0, fmt.Append(nil, index))
	}
	applyCommands(t, store, makeCreate(testUID, 3, 0, 99), makeSave(testUID, records...))
	previous, generation := listRunEntries(t, store), &pb.Generation{Id: 1, MinStep: 2}
	records = []world.Record{{
		AgentStep: world.AgentStep{Step: 3}, IdleStepCount: 4, Idle: world.IdlePeriod{SourceStep: 2, LastStep: 6},
		Public: world.Value{Step: 2}, Private: world.Value{Step: 2},
	}, makeRecord(1, 3, 1), makeRecord(1, 4, 1)}
	for step := world.Step(3); step <= 6; step++ {
		record := makeRecord(2, step, 1)
		record.Send = record.Send.AppendMessage(1, []byte("0"))
		records = append(records, record)
	}
	applyCommands(t, store, makeRewind(testUID, 0, generation), makeOpen(testUID, 1, generation, 0),
		makeFencedSave(testUID, 1, records...))
	current := listRunEntries(t, store)
	require.True(t, slices.ContainsFunc(current, func(entry pageEntry) bool {
		return entry.key[0] == prefixRecord && decodeSpanLength(entry.key) == 4
	}))
	return store, slices.DeleteFunc(previous, func(old pageEntry) bool {
		return slices.ContainsFunc(current, func(entry pageEntry) bool { return slices.Equal(entry.key, old.key) })
	})
}

// listRunEntries returns the records, summaries and messages, as stored.
func listRunEntries(t *testing.T, store *Store) (entries []pageEntry) {
	page, err := store.ReadPage(&pb.PageRequest{Start: []byte{prefixRecord}, End: []byte{prefixMessage + 1}})
	require.NoError(t, err)
	for index, key := range page.GetKeys() {
		entries = append(entries, pageEntry{key, page.GetValues()[index]})
	}
	return entries
}

func setEntry(t *testing.T, store *Store, entry pageEntry) {
	require.NoError(t, store.database.Set(entry.key, entry.value, pebble.NoSync))
}

func TestRepair_RemovesEachKeyThatARewindHasDeleted(t *testing.T) {
	intact, discarded := openRewound(t)
	faulty, _ := openRewound(t)
	expected := readAllKeys(t, intact)
	for _, entry := range sampleCases(discarded) {
		setEntry(t, faulty, entry)
		require.ErrorIs(t, verifyContent(faulty), datadir.ErrCorrupt, "key %x", entry.key)
		require.NotErrorIs(t, faulty.GetDamage(), statemachine.ErrHalted)
		requireRepair(t, faulty, intact)
		require.Equal(t, expected, readAllKeys(t, faulty))
	}
}

func TestRepair_RestoresEachKeyOfARewoundRun(t *testing.T) {
	intact, _ := openRewound(t)
	incomplete, _ := openRewound(t)
	expected := readAllKeys(t, intact)
	for _, entry := range sampleCases(listRunEntries(t, intact)) {
		require.NoError(t, incomplete.database.Delete(entry.key, pebble.NoSync))
		require.ErrorIs(t, verifyContent(incomplete), datadir.ErrCorrupt, "key %x", entry.key)
		requireRepair(t, incomplete, intact)
		require.Equal(t, expected, readAllKeys(t, incomplete))
	}
}

func TestRepair_ReplacesADiscardedRecordByTheSpanOfItsStep(t *testing.T) {
	intact, discarded := openRewound(t)
	faulty, _ := openRewound(t)
	spanKey := appendSpanLength(appendRecordKey(nil, prefixRecord, testUID, world.AgentStep{Step: 3}), 4)
	require.NoError(t, faulty.database.Delete(spanKey, pebble.NoSync))
	setEntry(t, faulty, discarded[0]) // It is the call of agent 0 at step 3, so the step has the right count.
	_, err := faulty.GetRecord(testUID, world.AgentStep{Step: 3})
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	requireRepair(t, faulty, intact)
	require.Equal(t, readAllKeys(t, intact), readAllKeys(t, faulty))
}

func TestGetRecord_ReturnsNoDiscardedVersionOfAKey(t *testing.T) {
	store, _ := openRewound(t)
	record := makeRecord(1, 3, 2000)
	key := appendRecordKey(nil, prefixRecord, testUID, record.AgentStep)
	setEntry(t, store, pageEntry{key, appendValue(nil, key, encodeRecords(record))})
	_, err := store.GetRecord(testUID, record.AgentStep)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
}

func TestGetRecord_VerifiesALargeStepAgainAfterAFlush(t *testing.T) {
	store, generation := openStore(t, makeConfig(vfs.NewMem())), &pb.Generation{Id: 1}
	applyCommands(t, store, makeCreate(testUID, 50, 0, 9), makeSave(testUID, makeSteps(50, 0, 1, 900)...),
		makeRewind(testUID, 0, generation), makeOpen(testUID, 1, generation, 0),
		makeFencedSave(testUID, 1, makeSteps(50, 1, 1, 800)...))
	discarded := makeRecord(7, 1, 900)
	require.NoError(t, errors.Join(store.Flush(), store.ReclaimDisk()))
	_, err := store.GetRecord(testUID, discarded.AgentStep)
	require.NoError(t, err)
	key := appendRecordKey(nil, prefixRecord, testUID, discarded.AgentStep)
	require.NotNil(t, store.verified.findSum(getBucketName(key), 1))
	setEntry(t, store, pageEntry{key, appendValue(nil, key, encodeRecords(discarded))})
	require.NoError(t, store.Flush())
	_, err = store.GetRecord(testUID, discarded.AgentStep)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
}

func TestRepair_RemovesTheMetadataOfADroppedRun(t *testing.T) {
	intact, faulty := openRun(t, makeConfig(vfs.NewMem())), openRun(t, makeConfig(vfs.NewMem()))
	key := appendRunKey(nil, prefixRun, testUID)
	value := readStoredValue(t, faulty, key)
	for _, store := range []*Store{intact, faulty} {
		applyCommands(t, store, makeDrop(testUID))
		require.NoError(t, store.Flush())
	}
	require.NoError(t, faulty.database.Set(key, value, pebble.NoSync))
	_, err := faulty.GetProgress(testUID)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	requireRepair(t, faulty, intact)
	require.Equal(t, readAllKeys(t, intact), readAllKeys(t, faulty))
}

func TestRepair_CopiesNoDiscardedKeyOfItsSource(t *testing.T) {
	intact, discarded := openRewound(t)
	faulty, _ := openRewound(t)
	damaged, _ := openRewound(t)
	index := slices.IndexFunc(discarded, func(entry pageEntry) bool { return entry.key[0] == prefixMessage })
	setEntry(t, faulty, discarded[index])
	wrongValue := []byte(valueMagic + strings.Repeat("0", 9))
	require.NoError(t, damaged.database.Set(discarded[index+1].key, wrongValue, pebble.NoSync))
	require.Error(t, verifyContent(damaged))
	require.NoError(t, damaged.Repair(t.Context(), listPeers(faulty, intact)))
	require.Equal(t, readAllKeys(t, intact), readAllKeys(t, damaged))
}

func TestReadMessages_VerifiesThatNoRewindHasDiscardedThem(t *testing.T) {
	store, discarded := openRewound(t)
	request := &pb.ReadMessagesRequest{
		Run: &pb.ShardRun{RunUid: uint64(testUID)}, Cursors: []*pb.MailboxKey{{}, {Recipient: 1}}, LastStep: 4,
	}
	list, err := store.ReadMessages(request)
	require.NoError(t, err)
	require.Len(t, list.GetMessages(), 8)
	index := slices.IndexFunc(discarded, func(entry pageEntry) bool { return entry.key[0] == prefixMessage })
	setEntry(t, store, discarded[index])
	_, err = store.ReadMessages(request)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
}

func TestScan_ReturnsNoRecordThatARewindHasDeleted(t *testing.T) {
	store, discarded := openRewound(t)
	step := world.AgentStep{Step: 4} // It lies within the span of agent 0.
	expected, err := scanRecords(store, testUID, step.Step, step.Step)
	require.NoError(t, err)
	key := appendRecordKey(nil, prefixRecord, testUID, step)
	index := slices.IndexFunc(discarded, func(entry pageEntry) bool { return slices.Equal(entry.key, key) })
	setEntry(t, store, discarded[index])
	actual, err := scanRecords(store, testUID, step.Step, step.Step)
	require.True(t, err != nil || slices.Equal(expected, actual), "the scan has changed")
}
