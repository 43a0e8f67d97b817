package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// writeQueue puts records into a batch in key order. Consecutive searches of the memtable then visit mostly the same
// nodes, which avoids most of their cache misses.
type writeQueue struct {
	order   []queuedRecord
	records [][]byte
	// messages has the index entries of records.
	messages []queuedMessage
	// lives has their entries of the registry.
	lives []pageEntry
	// digests has the latest digest of each bucket that the records change.
	digests digestTable
}

type queuedRecord struct {
	uid world.RunUID
	// key has the step in its upper half and the agent in its lower.
	key        uint64
	index      int32
	spanLength world.Step
}

// addRecord retains encoded until it is flushed.
func (queue *writeQueue) addRecord(uid world.RunUID, record *world.Record, encoded []byte) {
	key := uint64(record.Step)<<32 | uint64(record.Agent)
	queue.order = append(queue.order, queuedRecord{uid, key, int32(len(queue.records)), record.IdleStepCount})
	queue.records = append(queue.records, encoded)
	queue.addMessages(uid, record)
	if entry := buildLifeEntry(uid, record); entry.key != nil {
		queue.lives = append(queue.lives, entry)
	}
}

// takeRecords empties source.
func (queue *writeQueue) takeRecords(source *writeQueue) {
	for _, queued := range source.order {
		queued.index += int32(len(queue.records))
		queue.order = append(queue.order, queued)
	}
	queue.records = append(queue.records, source.records...)
	queue.messages, queue.lives = append(queue.messages, source.messages...), append(queue.lives, source.lives...)
	maps.Copy(queue.digests, source.digests)
	clear(source.digests)
	source.clearRecords()
}

// flushRecords must precede a deletion of records, and the commit.
func (queue *writeQueue) flushRecords(batch *pebble.Batch) error {
	slices.SortFunc(queue.order, func(a, b queuedRecord) int {
		if a.uid != b.uid {
			return cmp.Compare(a.uid, b.uid)
		}
		return cmp.Compare(a.key, b.key)
	})
	var buffer [recordKeyBytes + 1]byte
	for _, queued := range queue.order {
		step := world.AgentStep{Step: world.Step(queued.key >> 32), Agent: world.AgentIndex(queued.key)}
		key := appendSpanLength(appendRecordKey(buffer[:0], prefixRecord, queued.uid, step), queued.spanLength)
		if err := writeValue(batch, key, queue.records[queued.index]); err != nil {
			return err
		}
	}
	for _, entry := range queue.lives {
		if err := writeValue(batch, entry.key, entry.value); err != nil {
			return err
		}
	}
	defer queue.clearRecords()
	return queue.flushMessages(batch)
}

func (queue *writeQueue) clearRecords() {
	clear(queue.records)
	clear(queue.messages)
	queue.lives = nil
	queue.order, queue.records, queue.messages = queue.order[:0], queue.records[:0], queue.messages[:0]
}
