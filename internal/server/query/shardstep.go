package query

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"unsafe"

	"outstep/internal/world"
)

// A chunk is full at payloadChunkBytes. Its capacity leaves room for a last payload of the usual size.
const payloadChunkBytes, payloadChunkCapacity = 120 << 10, 128 << 10

// heldRecordBytes includes the record's key in its shard and in two merges.
const heldRecordBytes = int(unsafe.Sizeof(heldRecord{}) + 3*unsafe.Sizeof(sortKey{}))

// shardStep holds one shard's records of the step that a stepSorter is at.
type shardStep struct {
	sorter *stepSorter
	index  int32
	cursor *scanCursor
	// head is the next record of cursor, unless encodedHead is nil.
	head        world.Record
	encodedHead []byte

	records []heldRecord
	// keys has one for each of records. collectStep leaves them in id order.
	keys []sortKey
	ids  []byte
	// chunks has the payloads, which no growth of a buffer then copies. Only its last is not full.
	chunks [][]byte
	// fullChunkBytes is the capacity of those that are. heldBytes is what the sorter has counted.
	fullChunkBytes, heldBytes int
}

type heldRecord struct {
	agent                               world.AgentIndex
	idStart, idEnd, chunk, offset, size int32
}

type sortKey struct {
	// idPrefix has the id's first bytes in big-endian order, so that most comparisons read no other memory.
	idPrefix     uint64
	shard, index int32
}

func (shard *shardStep) readHead(ctx context.Context) (err error) {
	shard.encodedHead, err = shard.cursor.readRecord(ctx, &shard.head)
	return err
}

// collectStep replaces the records by those of step.
func (shard *shardStep) collectStep(ctx context.Context, step world.Step) error {
	shard.records, shard.keys, shard.ids = shard.records[:0], shard.keys[:0], shard.ids[:0]
	shard.clearPayloads()
	for record := &shard.head; shard.encodedHead != nil && record.Step == step; {
		var prefix [8]byte
		copy(prefix[:], record.ID)
		key := sortKey{binary.BigEndian.Uint64(prefix[:]), shard.index, int32(len(shard.records))}
		held := heldRecord{agent: record.Agent, idStart: int32(len(shard.ids))}
		shard.keys, shard.ids = appendDoubling(shard.keys, key), appendDoubling(shard.ids, record.ID...)
		held.idEnd = int32(len(shard.ids))
		shard.addPayload(&held, record, shard.encodedHead, !shard.sorter.isTooLarge())
		shard.records = appendDoubling(shard.records, held)
		if err := shard.reserveBuffers(ctx); err != nil {
			return err
		}
		if err := shard.readHead(ctx); err != nil {
			return err
		}
	}
	slices.SortFunc(shard.keys, func(a, b sortKey) int {
		if a.idPrefix != b.idPrefix {
			return cmp.Compare(a.idPrefix, b.idPrefix)
		}
		return bytes.Compare(shard.sorter.getID(a), shard.sorter.getID(b))
	})
	return nil
}

// clearPayloads keeps one chunk, which suffices for the steps of a small town.
func (shard *shardStep) clearPayloads() {
	var kept []byte
	if len(shard.chunks) > 0 {
		kept = shard.chunks[0][:0]
	}
	shard.chunks, shard.fullChunkBytes = [][]byte{kept}, 0
}

// addPayload sets only held.size unless isKept.
func (shard *shardStep) addPayload(held *heldRecord, record *world.Record, encoded []byte, isKept bool) {
	last := len(shard.chunks) - 1
	offset := len(shard.chunks[last])
	chunk := shard.sorter.appendPayload(shard.chunks[last], record, encoded)
	held.chunk, held.offset, held.size = int32(last), int32(offset), int32(len(chunk)-offset)
	if !isKept {
		chunk = chunk[:offset]
	}
	if shard.chunks[last] = chunk; len(chunk) >= payloadChunkBytes {
		shard.sorter.payloadBytes.Add(int64(len(chunk)))
		shard.fullChunkBytes += cap(chunk)
		shard.chunks = append(shard.chunks, make([]byte, 0, payloadChunkCapacity))
	}
}

// reserveBuffers follows each addition.
func (shard *shardStep) reserveBuffers(ctx context.Context) error {
	previousBytes := shard.heldBytes
	shard.heldBytes = shard.fullChunkBytes + cap(shard.chunks[len(shard.chunks)-1]) + cap(shard.ids) +
		heldRecordBytes*cap(shard.records)
	if shard.heldBytes == previousBytes {
		return nil
	}
	return shard.sorter.addHeldBytes(ctx, shard.heldBytes-previousBytes)
}

// appendDoubling is append, which would copy a large slice about four times as often.
func appendDoubling[Element any](elements []Element, added ...Element) []Element {
	if len(elements)+len(added) > cap(elements) {
		elements = append(make([]Element, 0, 2*len(elements)+len(added)), elements...)
	}
	return append(elements, added...)
}
