package store

import (
	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// cursor looks up keys among a run's records or summaries. A lookup costs
// a seek only if it goes backward or passes more than one stored key.
type cursor struct {
	iterator *pebble.Iterator
	// runKey is the prefix of every key in the iterator's bounds.
	runKey []byte
	// isPositioned is set once the iterator is at the first key from target on.
	isPositioned bool
	target       world.AgentStep
	// current is the iterator's key, while it is valid.
	current world.AgentStep
}

// useCursor calls use with a cursor over the run's keys with prefix that are below limit.
func useCursor(
	database *pebble.DB, prefix byte, uid world.RunUID, limit world.AgentStep, use func(*cursor) error,
) error {
	keys := pebble.KeyRange{Start: appendRunKey(nil, prefix, uid), End: appendRecordKey(nil, prefix, uid, limit)}
	return useIterator(database, keys, func(iterator *pebble.Iterator) error {
		return use(&cursor{iterator: iterator, runKey: appendRunKey(make([]byte, 0, recordKeyBytes), prefix, uid)})
	})
}

// findStep reports whether step is stored. If so, the iterator is at its key.
func (cursor *cursor) findStep(step world.AgentStep) bool {
	if step.Compare(cursor.target) < 0 {
		cursor.isPositioned = false
	}
	if cursor.isPositioned && cursor.isBelow(step) && cursor.iterator.Next() {
		cursor.current = decodeRecordKey(cursor.iterator.Key())
	}
	// A seek would clear the error, which useIterator must report.
	if (!cursor.isPositioned || cursor.isBelow(step)) && cursor.iterator.Error() == nil &&
		cursor.iterator.SeekGE(appendStep(cursor.runKey, step)) {
		cursor.current = decodeRecordKey(cursor.iterator.Key())
	}
	cursor.isPositioned, cursor.target = true, step
	return cursor.iterator.Valid() && cursor.current == step
}

// getSpanLength returns 0 unless the iterator is at a span that begins with step.
func (cursor *cursor) getSpanLength(step world.AgentStep) world.Step {
	if cursor.current != step || !cursor.iterator.Valid() {
		return 0
	}
	return decodeSpanLength(cursor.iterator.Key())
}

func (cursor *cursor) isBelow(step world.AgentStep) bool {
	return cursor.iterator.Valid() && cursor.current.Compare(step) < 0
}
