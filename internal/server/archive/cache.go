package archive

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
)

const (
	cacheBytes = 128 << 20
	// maxLoadWait is below the timeout of a read, so that its error names the object. The download then continues for
	// the next read, until loadTimeout.
	maxLoadWait = 2 * time.Second
	loadTimeout = 2 * time.Minute
	// maxLoadCount bounds the concurrent downloads of one server.
	maxLoadCount = 32
)

var errSlow = errors.New("the archive has not sent it yet")

// cacheKey names a part of an object. Objects never change, so no entry is ever stale.
type cacheKey struct {
	object string
	// offset is that of a block, or one of the constants below.
	offset int32
}

const linkOffset, blockListOffset = -1, -2

// loadedValue is set once done is closed.
type loadedValue struct {
	key       cacheKey
	done      chan struct{}
	value     any
	byteCount int
	err       error
}

// objectCache shares downloads, and keeps the results that were used last.
type objectCache struct {
	loads *semaphore.Weighted

	mutex     sync.Mutex
	pending   map[cacheKey]*loadedValue
	loaded    *simplelru.LRU[cacheKey, *loadedValue]
	byteCount int
	// isStalled is set from a timeout until a download ends. Reads then hardly wait, since each holds a permit that
	// those of stored steps need too.
	isStalled bool
}

func newObjectCache() *objectCache {
	cache := &objectCache{loads: semaphore.NewWeighted(maxLoadCount), pending: map[cacheKey]*loadedValue{}}
	cache.loaded, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, evicted *loadedValue) { // The size is valid.
		cache.byteCount -= evicted.byteCount
	})
	return cache
}

// findValue returns nil unless key is loaded.
func (cache *objectCache) findValue(key cacheKey) any {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if entry, exists := cache.loaded.Get(key); exists {
		return entry.value
	}
	return nil
}

// startLoad calls load in the background, unless key is loaded or being loaded.
func (cache *objectCache) startLoad(
	key cacheKey, load func(context.Context) (value any, byteCount int, err error),
) *loadedValue {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	entry, _ := cache.loaded.Get(key)
	if entry == nil {
		entry = cache.pending[key]
	}
	if entry != nil {
		return entry
	}
	entry = &loadedValue{key: key, done: make(chan struct{})}
	cache.pending[key] = entry
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
		defer cancel()
		if entry.err = cache.loads.Acquire(ctx, 1); entry.err == nil {
			entry.value, entry.byteCount, entry.err = load(ctx)
			cache.loads.Release(1)
		}
		cache.finishLoad(entry)
	}()
	return entry
}

func (cache *objectCache) finishLoad(entry *loadedValue) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	defer close(entry.done)
	delete(cache.pending, entry.key)
	if cache.isStalled = false; entry.err != nil {
		return
	}
	cache.loaded.Add(entry.key, entry)
	for cache.byteCount += entry.byteCount; cache.byteCount > cacheBytes && cache.loaded.Len() > 1; {
		cache.loaded.RemoveOldest()
	}
}

// waitForValue returns the value of entry, which must be a Value.
func waitForValue[Value any](ctx context.Context, cache *objectCache, entry *loadedValue) (value Value, err error) {
	select {
	case <-entry.done:
	default:
		if err := cache.waitForLoad(ctx, entry); err != nil {
			return value, err
		}
	}
	value, _ = entry.value.(Value)
	return value, entry.err
}

func (cache *objectCache) waitForLoad(ctx context.Context, entry *loadedValue) error {
	cache.mutex.Lock()
	timeout := maxLoadWait
	if cache.isStalled {
		timeout /= 20
	}
	cache.mutex.Unlock()
	select {
	case <-entry.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(timeout):
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.isStalled = cache.isStalled || cache.pending[entry.key] == entry
	return bucketError{entry.key.object, errSlow}
}
