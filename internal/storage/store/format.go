package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/world"
)

// formatVersion covers the keys below, their values and the encoding of world.Record.
const formatVersion = 1

// The first byte of a key. Integers in keys are big endian, so keys sort numerically.
const (
	prefixHeader  = 'a' // pb.StoreHeader
	prefixRoster  = 'b' // pb.Roster
	prefixCatalog = 'c' // + run UID: pb.Run
	prefixRun     = 'd' // + run UID: pb.StoredRun
	prefixDropped = 'e' // + run UID: empty
	prefixIDs     = 'i' // + run UID, first agent: pb.AgentIDs
	prefixRecord  = 'r' // + run UID, step, agent: world.Record
	prefixSummary = 's' // + run UID, step, agent: world.Record, as appendSummary reduces it
)

const (
	runKeyBytes    = 1 + 8
	recordKeyBytes = runKeyBytes + 4 + 4
)

func appendRunKey(key []byte, prefix byte, uid world.RunUID) []byte {
	return binary.BigEndian.AppendUint64(append(key, prefix), uint64(uid))
}

func decodeRunKey(key []byte) world.RunUID { return world.RunUID(binary.BigEndian.Uint64(key[1:])) }

// makeRunLimit returns a key above all of the run's keys with this prefix.
// Steps and agent indexes are below 2^31, so none begins with 0xff.
func makeRunLimit(prefix byte, uid world.RunUID) []byte {
	return append(appendRunKey(nil, prefix, uid), 0xff)
}

func makeIDsKey(uid world.RunUID, first world.AgentIndex) []byte {
	return binary.BigEndian.AppendUint32(appendRunKey(nil, prefixIDs, uid), uint32(first))
}

func decodeIDsKey(key []byte) world.AgentIndex {
	return world.AgentIndex(binary.BigEndian.Uint32(key[runKeyBytes:]))
}

func appendRecordKey(key []byte, prefix byte, uid world.RunUID, step world.AgentStep) []byte {
	return appendStep(appendRunKey(key, prefix, uid), step)
}

func appendStep(key []byte, step world.AgentStep) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, uint32(step.Step)), uint32(step.Agent))
}

func decodeRecordKey(key []byte) world.AgentStep {
	return world.AgentStep{
		Step:  world.Step(binary.BigEndian.Uint32(key[runKeyBytes:])),
		Agent: world.AgentIndex(binary.BigEndian.Uint32(key[runKeyBytes+4:])),
	}
}

func writeMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}

// readMessage leaves message unchanged if key is absent.
func readMessage(database *pebble.DB, key []byte, message proto.Message) error {
	return iterateRange(database, key, append(slices.Clip(key), 0), func(iterator *pebble.Iterator) (bool, error) {
		return false, decodeMessage(iterator, message)
	})
}

// iterateRange calls visit at each key in [lower, upper) until it returns false or an error.
func iterateRange(database *pebble.DB, lower, upper []byte, visit func(*pebble.Iterator) (bool, error)) error {
	return useIterator(database, lower, upper, func(iterator *pebble.Iterator) (err error) {
		for more := iterator.First(); more; more = more && err == nil && iterator.Next() {
			more, err = visit(iterator)
		}
		return err
	})
}

// useIterator serves every read. Unlike DB.Get, it releases its files if Pebble panics.
func useIterator(database *pebble.DB, lower, upper []byte, use func(*pebble.Iterator) error) (err error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	return use(iterator)
}

func decodeMessage(iterator *pebble.Iterator, message proto.Message) error {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	return proto.Unmarshal(value, message)
}
