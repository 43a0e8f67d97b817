package store

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// compareSteps orders records as their keys are ordered.
func compareSteps(a, b world.AgentStep) int {
	return cmp.Compare(int64(a.Step)<<32|int64(a.Agent), int64(b.Step)<<32|int64(b.Agent))
}

// cursor looks up ascending keys among a run's records or summaries. A lookup
// costs a seek only if it passes more than one stored key.
type cursor struct {
	iterator *pebble.Iterator
	// runKey is the prefix of every key in the iterator's bounds.
	runKey []byte
	// isPositioned must be cleared before a lookup below the previous one.
	isPositioned bool
	// current is the iterator's key, while it is valid.
	current world.AgentStep
}

// useCursor calls use with a cursor over the run's keys with prefix that are below limit.
func useCursor(database *pebble.DB, prefix byte, uid world.RunUID, limit world.AgentStep, use func(*cursor) error) error {
	return useIterator(database, appendRunKey(nil, prefix, uid), appendRecordKey(nil, prefix, uid, limit), func(iterator *pebble.Iterator) error {
		return use(&cursor{iterator: iterator, runKey: appendRunKey(make([]byte, 0, recordKeyBytes), prefix, uid)})
	})
}

// findStep reports whether step is stored. If so, the iterator is at its key.
func (cursor *cursor) findStep(step world.AgentStep) bool {
	if cursor.isPositioned && cursor.isBelow(step) && cursor.iterator.Next() {
		cursor.current = decodeRecordKey(cursor.iterator.Key())
	}
	// A seek would clear the error, which useIterator must report.
	if (!cursor.isPositioned || cursor.isBelow(step)) && cursor.iterator.Error() == nil &&
		cursor.iterator.SeekGE(appendStep(cursor.runKey, step)) {
		cursor.current = decodeRecordKey(cursor.iterator.Key())
	}
	cursor.isPositioned = true
	return cursor.iterator.Valid() && cursor.current == step
}

func (cursor *cursor) isBelow(step world.AgentStep) bool {
	return cursor.iterator.Valid() && compareSteps(cursor.current, step) < 0
}
