package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

// listPathKeys returns key, its digest's key, and the keys of the totals above it.
func listPathKeys(key []byte) [][]byte {
	keys := [][]byte{key}
	for name := key; name != nil; name = makeParentName(name) {
		keys = append(keys, makeDigestKey(name))
	}
	return keys
}

func listLeafKeys(t *testing.T, store *Store) [][]byte {
	page, err := store.ReadPage(&pb.PageRequest{Start: []byte{prefixHeader}, End: []byte{prefixRecord}})
	require.NoError(t, err)
	return slices.DeleteFunc(page.GetKeys(), func(key []byte) bool { return !hasRangeTotal(key[0]) })
}

// reopenWithout has the effect of a flush that drops keys, and of a restart.
func reopenWithout(t *testing.T, store *Store, keys ...[]byte) *Store {
	for _, key := range keys {
		require.NoError(t, store.database.Delete(key, pebble.NoSync))
	}
	require.NoError(t, store.Close())
	return openStore(t, store.config)
}

func describeReadsWithInputs(t *testing.T, store *Store) []string {
	results := describeReads(t, store)
	for _, read := range inputReads {
		text, err := describeInputs(store, read.request)
		if results = append(results, fmt.Sprint(text, err)); errors.Is(err, datadir.ErrCorrupt) {
			results[len(results)-1] = ""
		}
	}
	return results
}

func TestEveryKeyThatIsLostWithItsDigestAndTotalsIsFoundAndRepaired(t *testing.T) {
	intact, store := openWithInputs(t), openWithInputs(t)
	expectedReads := describeReadsWithInputs(t, intact)
	var prefixes []byte
	for index, key := range listLeafKeys(t, intact) {
		prefixes = append(prefixes, key[0])
		lostKeys := listPathKeys(key)[:2+index%4]
		store = reopenWithout(t, store, lostKeys...)
		for read, result := range describeReadsWithInputs(t, store) {
			require.Contains(t, []string{"", expectedReads[read]}, result, "read %d without keys %q", read, lostKeys)
		}
		require.ErrorIs(t, verifyContent(store), datadir.ErrCorrupt, "without keys %q", lostKeys)
		requireRepair(t, store, intact)
		require.Equal(t, expectedReads, describeReadsWithInputs(t, store))
	}
	require.Equal(t, "bcdefgijlmopq", string(slices.Compact(prefixes)))
}

func makePutRoster(workerID uint64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_PutRoster{PutRoster: &pb.Roster{WorkerIds: []uint64{workerID}}}}
}

func TestGetRoster_RefusesAnEarlierValueThatReturnsWithItsDigest(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	key := []byte{prefixRoster}
	earlier := store.database.NewBatch()
	for _, key := range [][]byte{key, makeDigestKey(key)} {
		require.NoError(t, readKey(store.database, key, func(iterator *pebble.Iterator) error {
			return earlier.Set(key, iterator.Value(), nil)
		}))
	}
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makePutRoster(6))
		_, err := replica.GetRoster()
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(earlier.Commit(pebble.NoSync), store.database.Flush()))
	store = reopenWithout(t, store)
	_, err := store.GetRoster()
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	requireRepair(t, store, peer)
}

func TestRepair_CorrectsTheTotalsAfterALostKeyWasOverwritten(t *testing.T) {
	peer := openWithEveryPrefix(t)
	store := reopenWithout(t, openWithEveryPrefix(t), listPathKeys([]byte{prefixRoster})[:2]...)
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makePutRoster(6))
	}
	require.ErrorIs(t, verifyContent(store), datadir.ErrCorrupt)
	requireRepair(t, store, peer)
}

func TestRepair_RestoresALostDigestOrTotalWithoutAPeer(t *testing.T) {
	store := openWithEveryPrefix(t)
	expected := readAllKeys(t, store)
	for _, key := range listPathKeys(makeNameKey("town", testUID))[1:] {
		store = reopenWithout(t, store, key)
		_, err := store.GetRun("town")
		require.ErrorIs(t, err, datadir.ErrCorrupt)
		for cursor := "0"; cursor != ""; {
			cursor, _, _ = store.VerifyContent(cursor, 1<<20) // It records the damage.
		}
		require.NoError(t, store.Repair(t.Context(), nil), "without key %q", key)
		require.Equal(t, expected, readAllKeys(t, store))
	}
}

func TestRepair_TakesNoAbsenceFromAPeerThatLostAKeyWithItsDigest(t *testing.T) {
	keys := listPathKeys(makeNameKey("town", testUID))
	store := reopenWithout(t, openWithEveryPrefix(t), keys[1])
	peer := reopenWithout(t, openWithEveryPrefix(t), keys[:2]...)
	require.ErrorIs(t, verifyContent(store), datadir.ErrCorrupt)
	_ = store.Repair(t.Context(), listPeers(peer))
	exists, err := hasKey(store.database, keys[0])
	require.NoError(t, err)
	require.True(t, exists)
}

func TestApply_OverwritesACorruptDigestAndLeavesTotalsThatNeedNoPeer(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	require.NoError(t, store.database.Set(makeDigestKey([]byte{prefixRoster}), []byte("corrupt"), pebble.NoSync))
	store = reopenWithout(t, store)
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makePutRoster(6))
	}
	require.ErrorIs(t, store.GetDamage(), datadir.ErrCorrupt)
	require.NoError(t, store.Repair(t.Context(), nil))
	require.Equal(t, readAllKeys(t, peer), readAllKeys(t, store))
}

// BenchmarkInputs has 100,000 inputs with request ids, for 20,000 agents and 2,000 to a step.
func BenchmarkInputs(b *testing.B) {
	config := makeConfig(vfs.NewMem())
	config.Resources = NewResources(8, 1000)
	store, count := openStore(b, config), int32(0)
	applyCommands(b, store, makeCreate(testUID, 2, 0, world.MaxStep), makeSave(testUID, makeSteps(2, 0, 0, 1)...))
	putInputs := func(addedCount int32) {
		inputs := make([]*pb.ExternalInput, addedCount)
		for index := range inputs {
			number := count + int32(index)
			id := hashEntry(nil, binary.BigEndian.AppendUint32(nil, uint32(number))).hashSum
			inputs[index] = &pb.ExternalInput{Agent: fmt.Sprint(id % 20_000), Step: 1 + number/2000, RequestId: &id}
		}
		applyCommands(b, store, makePutInputs(count, inputs...))
		count += addedCount
	}
	for count < 100_000 {
		putInputs(1000)
	}
	require.NoError(b, store.Flush())
	readDue := func(b *testing.B) {
		selection := &pb.DueInputSelection{Agent: "7", Step: 50, Cursor: &pb.InputCursor{Step: 40}}
		_, err := store.ReadInputs(pb.NewDueInputsRequest(testUID, 0, 0, selection))
		require.NoError(b, err)
	}
	for name, operation := range map[string]func(*testing.B){
		"put":                func(*testing.B) { putInputs(1) },
		"read":               readDue,
		"read after a flush": func(b *testing.B) { store.verified.removeAll(); readDue(b) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation(b)
			}
		})
	}
}
