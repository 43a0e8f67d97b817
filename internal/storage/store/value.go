package store

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/storage/datadir"
	"outstep/internal/world"
)

// Each flush and compaction computes the checksums of its blocks from memory, so they do not show a value that changed
// there, or that lies under another key. Since format 4 a value therefore begins with valueMagic and the CRC-32C of its
// key and payload. Older values stay as they are. Digests cover only the payloads.

const (
	// valueMagic begins with an overlong varint that is not UTF-8 either, unlike any record, protobuf or JSON value.
	valueMagic       = "\xfe\x00\xfd\xfc"
	valueHeaderBytes = len(valueMagic) + crc32.Size
)

func computeValueChecksum(key, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoliTable), castagnoliTable, payload)
}

func appendValue(buffer, key, payload []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, valueMagic...), computeValueChecksum(key, payload))
	return append(buffer, payload...)
}

func writeValue(batch *pebble.Batch, key, payload []byte) error {
	operation := batch.SetDeferred(len(key), valueHeaderBytes+len(payload))
	copy(operation.Key, key)
	appendValue(operation.Value[:0], operation.Key, payload)
	return operation.Finish()
}

// readValue returns the payload at the iterator. It is valid until the iterator moves or a value is read from it again.
func readValue(iterator *pebble.Iterator) ([]byte, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return decodeValue(iterator.Key(), value)
}

// decodeValue also recognizes a magic with one wrong byte, by the checksum that follows it.
func decodeValue(key, value []byte) (payload []byte, err error) {
	equalCount := 0
	for index := range min(len(value), len(valueMagic)) {
		if value[index] == valueMagic[index] {
			equalCount++
		}
	}
	switch {
	case equalCount >= len(valueMagic)-1 && len(value) >= valueHeaderBytes &&
		binary.LittleEndian.Uint32(value[len(valueMagic):]) == computeValueChecksum(key, value[valueHeaderBytes:]):
		return value[valueHeaderBytes:], nil
	case equalCount == len(valueMagic) || !isLegacyValue(key, value):
		return nil, newContentError(key, "the value of key %x: %v", key, errChecksum)
	}
	return value, nil
}

// isLegacyValue reports whether an earlier format may have written value, which a damaged header almost never allows.
func isLegacyValue(key, value []byte) bool {
	switch key[0] {
	case prefixRecord, prefixSummary:
		var record world.Record
		remaining, err := world.DecodeRecord(value, &record)
		return err == nil && len(remaining) == 0 && isRecordKey(key) && record.AgentStep == decodeRecordKey(key)
	case prefixDigest, prefixRecordDigest, prefixSummaryDigest, prefixMessageDigest, prefixLife, prefixLifeDigest:
		return false
	case prefixMessage:
		return len(value) == 0 || json.Valid(value)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(value, new(emptypb.Empty)) == nil
}

// contentError reports a wrong, missing or additional key in intact files. handleError records it.
type contentError struct {
	key   []byte
	cause string
	// isGap is set if the records themselves show that one is missing. key then begins with a prefix and a run UID.
	isGap bool
}

func newContentError(key []byte, format string, arguments ...any) error {
	return contentError{key: slices.Clone(key), cause: fmt.Sprintf(format, arguments...)}
}

func newGapError(key []byte, format string, arguments ...any) error {
	return contentError{key: key, cause: fmt.Sprintf(format, arguments...), isGap: true}
}

func newMissingRecordError(uid world.RunUID, step world.AgentStep) error {
	return newGapError(appendRecordKey(nil, prefixRecord, uid, step),
		"step %d of agent %d in run %s is missing", step.Step, step.Agent, uid)
}

func (err contentError) Error() string {
	return fmt.Sprintf("the record store %v: %s", datadir.ErrCorrupt, err.cause)
}

func (contentError) Unwrap() error { return datadir.ErrCorrupt }
