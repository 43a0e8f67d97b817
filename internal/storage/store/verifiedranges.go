package store

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const maxVerifiedRangeCount = 32 << 10

// verifiedRanges remembers the digests of large ranges, each of which is named by the common start of its keys. Files
// are immutable, and Apply adds only correct keys. So an entry holds until a flush, a compaction or a repair rewrites
// its keys.
type verifiedRanges struct {
	mutex  sync.Mutex
	ranges map[string]*verifiedRange
}

type verifiedRange struct {
	rewindGeneration uint64
	sum              atomic.Pointer[digest]
}

// findSum returns nil unless the range has an entry.
func (set *verifiedRanges) findSum(name []byte, rewindGeneration uint64) *digest {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if entry := set.ranges[string(name)]; entry != nil && entry.rewindGeneration == rewindGeneration {
		return entry.sum.Load()
	}
	return nil
}

// addRange returns where to store the sum. A store has no effect if the keys have been rewritten since this call.
func (set *verifiedRanges) addRange(name []byte, rewindGeneration uint64) *atomic.Pointer[digest] {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.ranges == nil || len(set.ranges) >= maxVerifiedRangeCount {
		set.ranges = map[string]*verifiedRange{}
	}
	entry := &verifiedRange{rewindGeneration: rewindGeneration}
	set.ranges[string(name)] = entry
	return &entry.sum
}

func (set *verifiedRanges) removeWithin(tables []pebble.TableInfo) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, table := range tables {
		first, last := table.Smallest.UserKey, table.Largest.UserKey
		maps.DeleteFunc(set.ranges, func(name string, _ *verifiedRange) bool {
			return string(first[:min(len(first), len(name))]) <= name && name <= string(last)
		})
	}
}

func (set *verifiedRanges) removeRange(name []byte) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.ranges, string(name))
}

func (set *verifiedRanges) removeAll() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.ranges = nil
}
