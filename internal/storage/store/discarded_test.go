package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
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

// listRunEntries returns the records, summaries and messages.
func listRunEntries(t *testing.T, store *Store) (entries []pageEntry) {
	page, err := store.ReadPage(&pb.PageRequest{Start: []byte{prefixRecord}, End: []byte{0xff}})
	require.NoError(t, err)
	for index, key := range page.GetKeys() {
		entries = append(entries, pageEntry{key, page.GetValues()[index]})
	}
	return entries
}

func setEntry(t *testing.T, store *Store, entry pageEntry) {
	require.NoError(t, store.database.Set(entry.key, appendValue(nil, entry.key, entry.value), pebble.NoSync))
}

func compareStores(t *testing.T, store, peer *Store, copiesPeerValues bool) error {
	return store.CompareContent(t.Context(), &statemachine.Comparison{
		Peers: listPeers(peer), CopiesPeerValues: copiesPeerValues, BeforeRestore: func(int) error { return nil },
	})
}

func TestCompareContent_CopiesNoKeyThatARewindHasDeleted(t *testing.T) {
	intact, discarded := openRewound(t)
	faulty, _ := openRewound(t)
	expected := listRunEntries(t, intact)
	for _, entry := range discarded {
		setEntry(t, faulty, entry)
		for _, copiesPeerValues := range []bool{false, true} {
			require.NoError(t, compareStores(t, intact, faulty, copiesPeerValues), "key %x", entry.key)
			require.Len(t, listRunEntries(t, intact), len(expected), "key %x", entry.key)
		}
	}
}

func TestCompareContent_HaltsAStoreWithAKeyThatARewindHasDeleted(t *testing.T) {
	intact, discarded := openRewound(t)
	for _, entry := range sampleCases(discarded) {
		faulty, _ := openRewound(t)
		setEntry(t, faulty, entry)
		require.ErrorAs(t, compareStores(t, faulty, intact, true), new(statemachine.MismatchError), "key %x", entry.key)
		require.ErrorIs(t, compareStores(t, faulty, intact, false), statemachine.ErrWrongContent, "key %x", entry.key)
		require.ErrorIs(t, faulty.GetDamage(), statemachine.ErrHalted)
	}
}

func TestCompareContent_RestoresEachKeyOfARewoundRun(t *testing.T) {
	intact, _ := openRewound(t)
	incomplete, _ := openRewound(t)
	expected := listRunEntries(t, intact)
	for _, entry := range expected {
		require.NoError(t, incomplete.database.Delete(entry.key, pebble.NoSync))
		require.NoError(t, compareStores(t, intact, incomplete, false), "key %x", entry.key)
		require.NoError(t, compareStores(t, incomplete, intact, false), "key %x", entry.key)
		require.Equal(t, expected, listRunEntries(t, incomplete))
	}
}

func TestCompareContent_KeepsBothOfTwoRecordsForOneStep(t *testing.T) {
	intact, discarded := openRewound(t)
	faulty, _ := openRewound(t)
	spanKey := appendSpanLength(appendRecordKey(nil, prefixRecord, testUID, world.AgentStep{Step: 3}), 4)
	require.NoError(t, faulty.database.Delete(spanKey, pebble.NoSync))
	setEntry(t, faulty, discarded[0]) // It is the call of agent 0 at step 3.
	for _, stores := range [][]*Store{{intact, faulty}, {faulty, intact}} {
		expected := listRunEntries(t, stores[0])
		require.ErrorAs(t, compareStores(t, stores[0], stores[1], false), new(statemachine.MismatchError))
		require.Equal(t, expected, listRunEntries(t, stores[0]))
	}
}

func TestCompareContent_ReportsTheMetadataOfADroppedRun(t *testing.T) {
	intact, faulty := openRun(t, makeConfig(vfs.NewMem())), openRun(t, makeConfig(vfs.NewMem()))
	require.NoError(t, faulty.Flush())
	key := appendRunKey(nil, prefixRun, testUID)
	value := readStoredValue(t, faulty, key)
	for _, store := range []*Store{intact, faulty} {
		applyCommands(t, store, makeDrop(testUID))
		require.NoError(t, store.Flush())
	}
	require.NoError(t, faulty.database.Set(key, value, pebble.NoSync))
	require.ErrorAs(t, compareStores(t, intact, faulty, false), new(statemachine.MismatchError))
	require.ErrorAs(t, compareStores(t, faulty, intact, false), new(statemachine.MismatchError))
}

func TestRepair_ServesNoDiscardedKeyOfItsSource(t *testing.T) {
	intact, discarded := openRewound(t)
	faulty, _ := openRewound(t)
	damaged, _ := openRewound(t)
	// The damaged key and the discarded one lie between the same two correct keys.
	index := slices.IndexFunc(discarded, func(entry pageEntry) bool { return entry.key[0] == prefixMessage })
	setEntry(t, faulty, discarded[index])
	wrongValue := []byte(valueMagic + strings.Repeat("0", 9))
	require.NoError(t, damaged.database.Set(discarded[index+1].key, wrongValue, pebble.NoSync))
	require.Error(t, compareStores(t, damaged, intact, false))
	require.ErrorIs(t, damaged.Repair(t.Context(), listPeers(faulty, intact)), statemachine.ErrWrongContent)
}

func TestReadMessages_VerifiesThatNoRewindHasDiscardedThem(t *testing.T) {
	store, discarded := openRewound(t)
	request := &pb.ReadMessagesRequest{
		Run: &pb.ShardRun{RunUid: uint64(testUID)}, Cursors: []*pb.MailboxKey{{}, {Recipient: 1}}, LastStep: 4,
		OmitsBodies: true, VerifiesMessages: true,
	}
	list, err := store.ReadMessages(request)
	require.NoError(t, err)
	require.Len(t, list.GetMessages(), 8)
	index := slices.IndexFunc(discarded, func(entry pageEntry) bool { return entry.key[0] == prefixMessage })
	setEntry(t, store, discarded[index])
	_, err = store.ReadMessages(request)
	require.ErrorIs(t, err, statemachine.ErrWrongContent)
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
	require.True(knownbug.ExpectFailure(t), err != nil || slices.Equal(expected, actual), "the scan has changed")
}

func TestCompareContent_FindsNoDifferenceBetweenIntactStoresAtAnyIndexes(t *testing.T) {
	random := rand.New(rand.NewPCG(48, 1))
	log := drawLog(random)
	require.True(t, slices.ContainsFunc(log, func(command *pb.Command) bool { return command.GetRewindRun() != nil }))
	stores := []*Store{openStore(t, makeConfig(vfs.NewMem())), openStore(t, makeConfig(vfs.NewMem()))}
	for turn := 0; int(stores[turn].GetAppliedIndex()) < len(log); turn = 1 - turn {
		remaining := log[stores[turn].GetAppliedIndex():]
		applyCommands(t, stores[turn], remaining[:min(len(remaining), 10+random.IntN(20))]...)
		for index, store := range stores {
			require.NoError(t, store.CompareContent(t.Context(), &statemachine.Comparison{
				Peers: listPeers(stores[1-index]), BeforeRestore: func(int) error { return assert.AnError },
			}))
		}
	}
}
