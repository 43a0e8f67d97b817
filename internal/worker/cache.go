package worker

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"outstep/internal/world"
)

const (
	cacheEntryOverheadBytes = 160
	// An LRU cache smaller than one input never hits in a crowd, whose tasks are at two steps at a time.
	cachedInputCount = 2
)

// getMinCacheBytes grows with the slot count, because a machine runs either many small workers or a few large ones.
func getMinCacheBytes(slotCount int) int { return min(8<<20+slotCount<<18, 256<<20) }

// history names the saved steps of a run. A restore can put other values at the same steps, but in another generation.
type history struct {
	uid        world.RunUID
	generation uint64
}

// valueKey names a saved value, which is immutable.
type valueKey struct {
	history
	agent   world.AgentIndex
	step    world.Step
	private bool
}

// valueCache is an LRU cache with a limit in bytes. It is not safe for concurrent use.
type valueCache struct {
	*simplelru.LRU[valueKey, []byte]
	// bytes <= max(minBytes, cachedInputCount * maxInputBytes) after each addValue.
	bytes, minBytes, maxInputBytes int
}

func newValueCache(minBytes int) *valueCache {
	cache := &valueCache{minBytes: minBytes}
	// NewLRU fails only on a size that is not positive.
	cache.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ valueKey, value []byte) { cache.bytes -= getEntryBytes(value) })
	return cache
}

func getEntryBytes(value []byte) int { return len(value) + cacheEntryOverheadBytes }

// addValue requires that key is not cached.
func (cache *valueCache) addValue(key valueKey, value []byte) {
	cache.Add(key, value)
	for cache.bytes += getEntryBytes(value); cache.bytes > max(cache.minBytes, cachedInputCount*cache.maxInputBytes); {
		cache.RemoveOldest()
	}
}

func (cache *valueCache) evictRun(uid world.RunUID) {
	cache.maxInputBytes = 0
	for _, key := range cache.Keys() {
		if key.uid == uid {
			cache.Remove(key)
		}
	}
}
