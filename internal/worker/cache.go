package worker

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"outstep/internal/world"
)

const (
	cacheEntryOverheadBytes = 160
	// The tasks of a crowd read the same values in the same order, so an LRU cache smaller than one task's input
	// never hits. Those tasks belong to two consecutive steps, so the cache holds at least two inputs.
	minCachedInputCount = 2
	// Where each agent sees only a part of its crowd, the cache grows to hold the values of the whole crowd, up to
	// these limits.
	maxCachedInputCount = 64
	maxGrownCacheBytes  = 128 << 20
	evictedKeyCount     = 8192
)

// getMinCacheBytes grows with the slot count, because a machine runs either many small workers or a few large ones.
func getMinCacheBytes(slotCount int) int { return min(8<<20+slotCount<<18, 256<<20) }

// history identifies one generation of a run, within which saved values never change. A restore can put other values
// at the same steps, but it also starts another generation.
type history struct {
	uid        world.RunUID
	generation uint64
}

// valueKey names a saved value, which is immutable.
type valueKey struct {
	history
	agent world.AgentIndex
	step  world.Step
	// If hasKnownStep, the deltas since the private value of knownStep suffice.
	knownStep             world.Step
	private, hasKnownStep bool
}

// publicCache is an LRU cache of public values with a limit in bytes. It is not safe for concurrent use.
type publicCache struct {
	*simplelru.LRU[valueKey, []byte]
	evictedKeys *simplelru.LRU[valueKey, struct{}]

	bytes, minBytes, maxInputBytes int
	// refetchedBytes counts the values that were needed again after their eviction.
	refetchedBytes int
}

func newPublicCache(minBytes int) *publicCache {
	cache := &publicCache{minBytes: minBytes}
	// NewLRU fails only on a size that is not positive.
	cache.evictedKeys, _ = simplelru.NewLRU[valueKey, struct{}](evictedKeyCount, nil)
	cache.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ valueKey, value []byte) { cache.bytes -= getEntryBytes(value) })
	return cache
}

func getEntryBytes(value []byte) int { return len(value) + cacheEntryOverheadBytes }

// addValue requires that key is not cached. It evicts nothing, because the size of the input is not yet known.
func (cache *publicCache) addValue(key valueKey, value []byte) {
	cache.Add(key, value)
	cache.bytes += getEntryBytes(value)
	if cache.evictedKeys.Remove(key) {
		cache.refetchedBytes += getEntryBytes(value)
	}
}

// finishInput evicts down to the limit, after a task has used values of inputBytes.
func (cache *publicCache) finishInput(inputBytes int) {
	cache.maxInputBytes = max(cache.maxInputBytes, inputBytes)
	minLimit := max(cache.minBytes, minCachedInputCount*cache.maxInputBytes)
	maxLimit := max(minLimit, min(maxCachedInputCount*cache.maxInputBytes, maxGrownCacheBytes))
	for cache.bytes > min(minLimit+cache.refetchedBytes, maxLimit) {
		key, _, _ := cache.RemoveOldest()
		if maxLimit > minLimit {
			cache.evictedKeys.Add(key, struct{}{})
		}
	}
}

func (cache *publicCache) evictRun(uid world.RunUID) {
	cache.maxInputBytes, cache.refetchedBytes = 0, 0
	cache.evictedKeys.Purge()
	for _, key := range cache.Keys() {
		if key.uid == uid {
			cache.Remove(key)
		}
	}
}
