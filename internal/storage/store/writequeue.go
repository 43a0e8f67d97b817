package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// writeQueue puts the records of one run into a batch in key order. Pebble begins each insertion into the memtable
// where the last one ended, so that avoids most of the cache misses of a search from the top.
type writeQueue struct {
	uid     world.RunUID
	order   []queuedRecord
	records [][]byte
}

type queuedRecord struct {
	// key has the step in its upper half and the agent in its lower.
	key        uint64
	index      int32
	spanLength world.Step
}

// addRecord retains encoded until the next flushRecords.
func (queue *writeQueue) addRecord(batch *pebble.Batch, uid world.RunUID, record *world.Record, encoded []byte) error {
	if uid != queue.uid {
		if err := queue.flushRecords(batch); err != nil {
			return err
		}
		queue.uid = uid
	}
	key := uint64(record.Step)<<32 | uint64(record.Agent)
	queue.order = append(queue.order, queuedRecord{key, int32(len(queue.records)), record.IdleStepCount})
	queue.records = append(queue.records, encoded)
	return nil
}

// flushRecords must precede a deletion of records, and the commit.
func (queue *writeQueue) flushRecords(batch *pebble.Batch) error {
	slices.SortFunc(queue.order, func(a, b queuedRecord) int { return cmp.Compare(a.key, b.key) })
	var buffer [recordKeyBytes + 1]byte
	for _, queued := range queue.order {
		step := world.AgentStep{Step: world.Step(queued.key >> 32), Agent: world.AgentIndex(queued.key)}
		key := appendSpanLength(appendRecordKey(buffer[:0], prefixRecord, queue.uid, step), queued.spanLength)
		if err := batch.Set(key, queue.records[queued.index], nil); err != nil {
			return err
		}
	}
	clear(queue.records)
	queue.order, queue.records = queue.order[:0], queue.records[:0]
	return nil
}
