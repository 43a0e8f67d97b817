package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

func TestDecodeValue_NeverReturnsAnotherPayloadAfterABitFlip(t *testing.T) {
	key, payload := []byte("key"), []byte(`{"coins":1}`)
	entry := appendValue(slices.Clone(key), key, payload)
	for bit := range 8 * len(entry) {
		flipped := slices.Clone(entry)
		flipped[bit/8] ^= 1 << (bit % 8)
		actual, err := decodeValue(flipped[:len(key)], flipped[len(key):])
		if offset := bit/8 - len(key); 0 <= offset && offset < len(valueMagic) {
			require.Equal(t, payload, actual)
		} else {
			require.ErrorIs(t, err, datadir.ErrCorrupt)
		}
	}
}

func TestDecodeValue_TakesNoDamagedHeaderForAValueOfAnEarlierFormat(t *testing.T) {
	store, step := openWithMessages(t), world.AgentStep{Step: 1}
	for _, key := range [][]byte{
		appendRecordKey(nil, prefixRecord, 1, step), appendRecordKey(nil, prefixSummary, 1, step),
		makeMailboxStart(prefixMessage, 1, 0, 1), appendRunKey(nil, prefixRun, 1),
	} {
		value := readStoredValue(t, store, key)
		_, err := decodeValue(key, value[valueHeaderBytes:])
		require.NoError(t, err)
		for _, damage := range []string{"\xff\x01", "\x00\x00\x00\x00", "\xff\xff\xff\xff\xff\xff\xff\xff"} {
			_, err := decodeValue(key, append([]byte(damage), value[len(damage):]...))
			require.ErrorIs(t, err, datadir.ErrCorrupt, "key %x, header %x", key, damage)
		}
	}
}

func TestGetRecord_RefusesAChangedValueOfAnEarlierFormat(t *testing.T) {
	store, peer, step := openWithMessages(t), openWithMessages(t), world.AgentStep{Step: 1}
	key := appendRecordKey(nil, prefixRecord, 1, step)
	value := readStoredValue(t, store, key)[valueHeaderBytes:]
	require.NoError(t, store.database.Set(key, value, pebble.NoSync))
	_, err := store.GetRecord(1, step)
	require.NoError(t, err)
	value[len(value)/2] ^= 1
	require.NoError(t, store.database.Set(key, value, pebble.NoSync))
	_, err = store.GetRecord(1, step)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	requireRepair(t, store, peer)
}

// readStoredValue returns a value with its checksum.
func readStoredValue(t *testing.T, store *Store, key []byte) (value []byte) {
	require.NoError(t, errors.Join(store.Flush(), readKey(store.database, key, func(iterator *pebble.Iterator) error {
		value = slices.Clone(iterator.Value())
		return nil
	})))
	require.NotEmpty(t, value)
	return value
}

func TestRepair_ReplacesAWrongValueThatNoReadReturns(t *testing.T) {
	step := world.AgentStep{Step: 1}
	for name, test := range map[string]struct {
		key  []byte
		read func(*Store) error
	}{
		"record": {appendRecordKey(nil, prefixRecord, 1, step), func(store *Store) error {
			_, err := store.GetRecord(1, step)
			return err
		}},
		"summary": {appendRecordKey(nil, prefixSummary, 1, step), func(store *Store) error {
			_, err := followStored(store, 1, 0, func([]byte) {})
			return err
		}},
		"message": {makeMailboxStart(prefixMessage, 1, 0, 1), func(store *Store) error {
			_, err := store.ReadMessages(&pb.ReadMessagesRequest{
				Run: &pb.ShardRun{RunUid: 1}, LastStep: 1, Cursors: []*pb.MailboxKey{{}},
			})
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			store, peer := openWithMessages(t), openWithMessages(t)
			value := readStoredValue(t, store, test.key)
			value[len(value)-1] ^= 1
			require.NoError(t, store.database.Set(test.key, value, pebble.NoSync))
			require.ErrorIs(t, test.read(store), datadir.ErrCorrupt)
			require.NoError(t, store.Close())
			store = openStore(t, store.config)
			require.ErrorIs(t, store.GetDamage(), datadir.ErrCorrupt)
			requireRepair(t, store, peer)
			require.NoError(t, errors.Join(test.read(store), store.Close(), openStore(t, store.config).GetDamage()))
		})
	}
}

func TestRepair_MovesAValueBackToItsKey(t *testing.T) {
	store, peer := openWithMessages(t), openWithMessages(t)
	key := appendRecordKey(nil, prefixRecord, 1, world.AgentStep{Agent: 2, Step: 7})
	value, wrongKey := readStoredValue(t, store, key), slices.Clone(key)
	wrongKey[len(key)-1] ^= 1
	require.NoError(t,
		errors.Join(store.database.Delete(key, pebble.NoSync), store.database.Set(wrongKey, value, pebble.NoSync)))
	require.ErrorIs(t, verifyContent(store), datadir.ErrCorrupt)
	require.ErrorContains(t, store.Repair(t.Context(), nil), "no reachable replica can supply step 7")
	requireRepair(t, store, peer)
}
