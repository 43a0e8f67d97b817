package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/world"
)

// formatVersion covers the keys below, their values and the encoding of world.Record.
const formatVersion = 5

// The first byte of a key. Integers in keys are big endian, so keys sort numerically.
const (
	prefixHeader     = 'a' // pb.StoreHeader
	prefixRoster     = 'b' // pb.Roster
	prefixCatalog    = 'c' // + run UID: pb.Run
	prefixRun        = 'd' // + run UID: pb.StoredRun
	prefixDropped    = 'e' // + run UID: empty
	prefixLineage    = 'f' // + run UID: pb.Lineage
	prefixName       = 'g' // + run name, 0, run UID: empty
	prefixGarbage    = 'h' // + log index, run UID: empty; each replica deletes it by itself
	prefixIDs        = 'i' // + run UID, first agent: pb.AgentIDs
	prefixCarried    = 'j' // as prefixMessage, with period 0: pb.Message without its key
	prefixLife       = 'k' // + run UID, step, world.GetMailbox of the id, agent: a birth or a removal (registry.go)
	prefixLedger     = 'l' // + run UID: pb.Ledger
	prefixMap        = 'm' // pb.ClusterMap
	prefixDigest     = 'n' // + any key that is in no bucket of several: its digest
	prefixInputIndex = 'o' // + run UID, and a kind of index of the inputs (inputs.go)
	prefixInput      = 'p' // + run UID, index: pb.ExternalInput
	prefixAccess     = 'q' // + accessToken, id: pb.Token; + accessRevocation, id: empty
	prefixRecord     = 'r' // + run UID, step, agent, and for a span its length in one byte: world.Record
	prefixSummary    = 's' // + run UID, step, agent: world.Record, as appendSummary reduces it
	prefixRangeTotal = 't' // + level, start of a key: occurs only after prefixDigest, with a sum (rangetotal.go)
	prefixMessage    = 'u' // + run UID, first step of the period, recipient, step, sender, send index: the body

	prefixRecordDigest  = 'v' // + run UID, step: the digest of the records and spans that begin at the step
	prefixSummaryDigest = 'w' // + run UID, step: the digest of the summaries
	prefixMessageDigest = 'x' // + run UID, first step of the period, recipient, step: the digest of the messages
	prefixLifeDigest    = 'y' // + run UID, step: the digest of the births and removals
	prefixTotal         = 'z' // + run UID: occurs only after prefixDigest, with the sum of the four kinds above
)

const (
	runKeyBytes    = 1 + 8
	stepKeyBytes   = runKeyBytes + 4
	recordKeyBytes = stepKeyBytes + 4
)

func appendRunKey(key []byte, prefix byte, uid world.RunUID) []byte {
	return binary.BigEndian.AppendUint64(append(key, prefix), uint64(uid))
}

func decodeTrailingUID(key []byte) world.RunUID {
	return world.RunUID(binary.BigEndian.Uint64(key[len(key)-8:]))
}

func makeNameRange(name string) pebble.KeyRange {
	key := string(prefixName) + name
	return pebble.KeyRange{Start: []byte(key + "\x00"), End: []byte(key + "\x01")}
}

func makeNameKey(name string, uid world.RunUID) []byte {
	return binary.BigEndian.AppendUint64(makeNameRange(name).Start, uint64(uid))
}

func makeGarbageKey(logIndex uint64, uid world.RunUID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{prefixGarbage}, logIndex), uint64(uid))
}

// makeRunLimit returns a key above all of the run's keys with this prefix.
// Steps and agent indexes are below 2^31, so none begins with 0xff.
func makeRunLimit(prefix byte, uid world.RunUID) []byte {
	return append(appendRunKey(nil, prefix, uid), 0xff)
}

func makeRunRange(prefix byte, uid world.RunUID) pebble.KeyRange {
	return pebble.KeyRange{Start: appendRunKey(nil, prefix, uid), End: makeRunLimit(prefix, uid)}
}

// isStagedPrefix reports whether only StageAgents writes the keys with prefix.
func isStagedPrefix(prefix byte) bool { return prefix == prefixIDs || prefix == prefixCarried }

// makeFinalLimit returns the key below which a run gets no further key with prefix once its lowest clock is minStep.
func makeFinalLimit(prefix byte, uid world.RunUID, minStep world.Step) []byte {
	if prefix == prefixMessage || prefix == prefixMessageDigest {
		minStep = getPeriodStart(minStep+1) - 1
	}
	return makeRangeAbove(prefix, uid, minStep).Start
}

func makeKeyRange(key []byte) pebble.KeyRange {
	return pebble.KeyRange{Start: key, End: makeNextKey(key)}
}

func makePrefixRange(prefix byte) pebble.KeyRange {
	return pebble.KeyRange{Start: []byte{prefix}, End: []byte{prefix + 1}}
}

// listMetadataRanges returns the ranges of all keys but ids, lives, messages, records and summaries.
func listMetadataRanges() []pebble.KeyRange {
	return []pebble.KeyRange{
		{Start: []byte{prefixHeader}, End: []byte{prefixIDs}},
		{Start: []byte{prefixLife + 1}, End: []byte{prefixRecord}},
	}
}

// makeRangeAbove returns the range of the run's records, summaries or periods of messages that begin above step.
func makeRangeAbove(prefix byte, uid world.RunUID, step world.Step) pebble.KeyRange {
	start := appendRecordKey(nil, prefix, uid, world.AgentStep{Step: step + 1})
	return pebble.KeyRange{Start: start, End: makeRunLimit(prefix, uid)}
}

// makeStepRange returns the range of the run's records, summaries or periods of messages that begin from first to last.
func makeStepRange(prefix byte, uid world.RunUID, first, last world.Step) pebble.KeyRange {
	return pebble.KeyRange{
		Start: makeRangeAbove(prefix, uid, first-1).Start, End: makeRangeAbove(prefix, uid, last).Start,
	}
}

// isLocalPrefix reports whether the keys with prefix differ between correct replicas. They have no digests.
func isLocalPrefix(prefix byte) bool { return prefix == prefixHeader || prefix == prefixGarbage }

// isRecordKey reports whether key has a run, a step and an agent.
func isRecordKey(key []byte) bool {
	return getBucketNameBytes(key[0]) > 0 && len(key) >= recordKeyBytes && decodeRecordKey(key).Step >= 0
}

func makeIDsKey(uid world.RunUID, first world.AgentIndex) []byte {
	return binary.BigEndian.AppendUint32(appendRunKey(nil, prefixIDs, uid), uint32(first))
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

// decodeStep returns the step or period in a key of at least stepKeyBytes.
func decodeStep(key []byte) world.Step { return world.Step(binary.BigEndian.Uint32(key[runKeyBytes:])) }

// appendSpanLength puts the length of a span into its key, so that clocks can be recovered without any value.
func appendSpanLength(key []byte, length world.Step) []byte {
	if length == 0 {
		return key
	}
	return append(key, byte(length))
}

// decodeSpanLength returns 0 unless key is that of a span.
func decodeSpanLength(key []byte) world.Step {
	if len(key) == recordKeyBytes {
		return 0
	}
	return world.Step(key[recordKeyBytes])
}

func writeMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return err
	}
	return writeValue(batch, key, value)
}

// readMessage leaves message unchanged if key is absent.
func readMessage(database *pebble.DB, key []byte, message proto.Message) error {
	return readKey(database, key, func(iterator *pebble.Iterator) error { return decodeMessage(iterator, message) })
}

func hasKey(database *pebble.DB, key []byte) (exists bool, err error) {
	err = readKey(database, key, func(*pebble.Iterator) error {
		exists = true
		return nil
	})
	return exists, err
}

// readKey calls visit if key exists.
func readKey(database *pebble.DB, key []byte, visit func(*pebble.Iterator) error) error {
	return useIterator(database, makeKeyRange(key), func(iterator *pebble.Iterator) error {
		if !iterator.First() {
			return nil
		}
		return visit(iterator)
	})
}

// iterateRange calls visit at each stored key until it fails.
func iterateRange(database *pebble.DB, keys pebble.KeyRange, visit func(*pebble.Iterator) error) error {
	return useIterator(database, keys, func(iterator *pebble.Iterator) (err error) {
		for isValid := iterator.First(); isValid; isValid = err == nil && iterator.Next() {
			err = visit(iterator)
		}
		return err
	})
}

// useIterator serves every read. Unlike DB.Get, it releases its files if Pebble panics.
func useIterator(database *pebble.DB, keys pebble.KeyRange, use func(*pebble.Iterator) error) (err error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	return use(iterator)
}

func decodeMessage(iterator *pebble.Iterator, message proto.Message) error {
	value, err := readValue(iterator)
	if err != nil {
		return err
	}
	return proto.Unmarshal(value, message)
}
