package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/contexts"
)

const (
	// maxSublevelCount bounds the overlapping tables of level 0, all of which a read may have to search.
	maxSublevelCount  = 100
	stallPollInterval = 10 * time.Millisecond
)

// waitForCompactions blocks while level 0 has maxSublevelCount sublevels, unless damage prevents compactions.
// Pebble's own limit has no such exception, so a block that no replica can read would stop all writes, even the
// deletion of its run.
func (store *Store) waitForCompactions() {
	if !store.needsWriteStall() {
		return
	}
	writeStalls.Inc()
	for store.needsWriteStall() {
		contexts.Sleep(store.lifetime, stallPollInterval)
	}
}

// needsWriteStall is false once the store has halted or stopped.
func (store *Store) needsWriteStall() (isNeeded bool) {
	estimate := store.sublevelEstimate.Load()
	if estimate < maxSublevelCount || store.damage.mayBlockCompactions() {
		return false
	}
	_ = store.useDatabase(func(database *pebble.DB) error {
		count := database.Metrics().Levels[0].Sublevels
		store.sublevelEstimate.Add(count - estimate)
		isNeeded = count >= maxSublevelCount
		return nil
	})
	return isNeeded
}

// flushBacklog caches the result of IsFlushBehind for stallPollInterval.
type flushBacklog struct {
	mutex           sync.Mutex
	measurementTime time.Time
	isBehind        bool
}

// IsFlushBehind reports whether a full memtable waits for the flush of another. Two memtables later, Apply blocks.
func (store *Store) IsFlushBehind() bool {
	backlog := &store.flushBacklog
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	if time.Since(backlog.measurementTime) >= stallPollInterval {
		_ = store.useDatabase(func(database *pebble.DB) error {
			backlog.isBehind = database.Metrics().MemTable.Count >= memtablesPerStore-1
			return nil
		})
		backlog.measurementTime = time.Now()
	}
	return backlog.isBehind
}
