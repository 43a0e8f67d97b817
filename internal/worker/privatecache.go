package worker

import (
	"sync"

	"outstep/internal/pb"
	"outstep/internal/worker/outline"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// maxAnnouncedValueCount bounds what an announcement adds to a failover, to about 1 ms.
const maxAnnouncedValueCount = 20_000

// getPrivateCacheBytes allows for 25 agents of 200 KB for each slot.
func getPrivateCacheBytes(slotCount int) int {
	// Garbage collection can double the cache's memory.
	return int(min(8<<20+int64(slotCount)*(5<<20), 2<<30-1, configuredMemoryLimit/3))
}

// privateValue is a version of an agent's private value that this process has fetched or produced.
type privateValue struct {
	delta.Version
	// generation is the one in which a shard has sent the version, or 0.
	generation uint64
	// If isOwnDelta, this process has encoded the version as a delta from the value of baseStep.
	isOwnDelta bool
	baseStep   world.Step
	// outline describes this version, an earlier one, or none.
	outline outline.Outline
}

// isSaved reports whether the value is provably the one that a task of generation refers to.
//
// An equal step is not sufficient: the shard may have saved a hedge or a retry instead of this process's result, or
// have been rolled back. The reference's digest comes from the record that the shard has accepted.
func (value *privateValue) isSaved(generation uint64, reference world.Value) bool {
	if value.Bytes == nil || value.Step != reference.Step {
		return false
	}
	return value.generation != 0 && value.generation == generation ||
		value.Digest != 0 && value.Digest == reference.Digest
}

func (value *privateValue) countBytes() int {
	return cap(value.Bytes) + value.outline.CountBytes() + cacheEntryOverheadBytes
}

type runAgent struct {
	uid   world.RunUID
	agent world.AgentIndex
}

// privateCache holds the latest known private value of agents. It outlives sessions, and is safe for concurrent use.
type privateCache struct {
	maxBytes int

	mutex    sync.Mutex
	entries  map[runAgent]*privateEntry
	bytes    int
	useCount int64
}

type privateEntry struct {
	privateValue
	lastUse int64
}

func newPrivateCache(maxBytes int) *privateCache {
	return &privateCache{maxBytes: maxBytes, entries: map[runAgent]*privateEntry{}}
}

// getValue returns the zero value if the agent has none.
func (cache *privateCache) getValue(key runAgent) (value privateValue) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if entry := cache.entries[key]; entry != nil {
		cache.useCount++
		value, entry.lastUse = entry.privateValue, cache.useCount
	}
	return value
}

func (cache *privateCache) setValue(key runAgent, value privateValue) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.removeEntry(key)
	for cache.bytes += value.countBytes(); cache.bytes > cache.maxBytes && len(cache.entries) > 0; {
		cache.removeEntry(cache.selectVictim())
	}
	cache.useCount++
	cache.entries[key] = &privateEntry{value, cache.useCount}
}

// selectVictim returns the less recently used of two random entries. Agents are accessed cyclically, so exact LRU
// would never hit once they exceed the cache.
func (cache *privateCache) selectVictim() (victim runAgent) {
	var first *privateEntry
	for key, entry := range cache.entries {
		if first == nil || entry.lastUse < first.lastUse {
			victim = key
		}
		if first != nil {
			break
		}
		first = entry
	}
	return victim
}

func (cache *privateCache) removeEntry(key runAgent) {
	if entry := cache.entries[key]; entry != nil {
		cache.bytes -= entry.countBytes()
		delete(cache.entries, key)
	}
}

// listValues returns at most maxAnnouncedValueCount values.
func (cache *privateCache) listValues() (lists []*pb.CachedValues) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	byRun, count := map[world.RunUID]*pb.CachedValues{}, 0
	for key, entry := range cache.entries {
		list := byRun[key.uid]
		if list == nil {
			list = &pb.CachedValues{RunUid: uint64(key.uid)}
			byRun[key.uid], lists = list, append(lists, list)
		}
		list.Agents, list.Steps = append(list.Agents, int32(key.agent)), append(list.Steps, int32(entry.Step))
		count++
		if count == maxAnnouncedValueCount {
			break
		}
	}
	return lists
}

func (cache *privateCache) evictRun(uid world.RunUID) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for key := range cache.entries {
		if key.uid == uid {
			cache.removeEntry(key)
		}
	}
}
