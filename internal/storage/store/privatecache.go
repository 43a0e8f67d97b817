package store

import (
	"sync/atomic"

	"outstep/internal/world"
)

const (
	privateCacheSlots = 1 << 18
	privateCacheBytes = 32 << 20
	// cacheEntryOverheadBytes is the size of a cachedValue.
	cacheEntryOverheadBytes = 64
)

// privateCache holds each agent's last resolved private value, if it is small, so
// that scanning consecutive steps reads it once. Within a history saved values never
// change, so nothing is invalidated. It is lock-free, and its zero value is empty.
type privateCache struct {
	table atomic.Pointer[cacheTable]
}

// cacheTable is direct-mapped by agent index, and is discarded when it is full.
type cacheTable struct {
	slots     [privateCacheSlots]atomic.Pointer[cachedValue]
	usedBytes atomic.Int64
}

// historyID identifies the records of a run in one open store, between two rewinds.
type historyID struct {
	storeID, rewindGeneration uint64
	uid                       world.RunUID
}

type cachedValue struct {
	history historyID
	source  world.AgentStep
	bytes   []byte
}

// getValue returns the private value that the record at source stores, or nil.
func (cache *privateCache) getValue(history historyID, source world.AgentStep) []byte {
	if table := cache.table.Load(); table != nil {
		cached := table.slots[source.Agent%privateCacheSlots].Load()
		if cached != nil && cached.history == history && cached.source == source {
			return cached.bytes
		}
	}
	return nil
}

// putValue retains value.
func (cache *privateCache) putValue(history historyID, source world.AgentStep, value []byte) {
	if value == nil || len(value) > world.MaxInlineBytes {
		return
	}
	table := cache.table.Load()
	if table == nil || table.usedBytes.Load() > privateCacheBytes {
		table = new(cacheTable)
		cache.table.Store(table)
	}
	growth := len(value) + cacheEntryOverheadBytes
	slot := &table.slots[source.Agent%privateCacheSlots]
	if evicted := slot.Swap(&cachedValue{history, source, value}); evicted != nil {
		growth = len(value) - len(evicted.bytes)
	}
	table.usedBytes.Add(int64(growth))
}
