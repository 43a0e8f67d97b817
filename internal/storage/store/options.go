package store

import (
	"math"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// memoryBudgetBytes covers the block cache and the memtables of all stores of
	// a server: Pebble shrinks the cache by the size of each memtable it allocates.
	memoryBudgetBytes = 384 << 20
	// memtableBudgetBytes is the part of memoryBudgetBytes at which writes wait for a flush.
	memtableBudgetBytes = 256 << 20
	memtablesPerStore   = 4
	minMemtableBytes    = 1 << 20
)

// Resources is the memory budget that the stores of one server share.
type Resources struct {
	cache         *pebble.Cache
	memtableBytes uint64
	privateValues privateCache
	lastStoreID   atomic.Uint64
}

// NewResources returns the budget for localShardCount stores. Memory is allocated on demand.
func NewResources(localShardCount int) *Resources {
	resources := &Resources{
		cache:         pebble.NewCache(memoryBudgetBytes),
		memtableBytes: uint64(max(memtableBudgetBytes/memtablesPerStore/max(localShardCount, 1), minMemtableBytes)),
	}
	// Each open store holds its own reference to the cache.
	runtime.AddCleanup(resources, (*pebble.Cache).Unref, resources.cache)
	return resources
}

// makeOptions returns the settings that journal/record-store.md measures.
func (resources *Resources) makeOptions() *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		Cache:                       resources.cache,
		MemTableSize:                resources.memtableBytes,
		MemTableStopWritesThreshold: memtablesPerStore,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               1 << 30,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	options.TargetFileSizes[0] = 64 << 20
	// Lower levels inherit these settings: Zstandard level 1 for every data and blob block.
	compression := *sstable.BalancedCompression
	compression.Name, compression.AdaptiveReductionCutoffPercent = "ZSTD1", 0
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return &compression }
	options.Levels[0].BlockSize = 32 << 10
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		// Records are immutable and are deleted by whole files, so no blob file is ever rewritten.
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: math.MaxInt32, TargetGarbageRatio: 1}
	}
	options.Experimental.SpanPolicyFunc = getFileBoundary
	return options
}

// getFileBoundary gives the ids, records and summaries of each run their own files,
// so dropping a run rewrites nothing. It also keeps the header, which every flush
// contains, from making a new file overlap all older records.
func getFileBoundary(firstKey []byte) (policy pebble.SpanPolicy, limit []byte, err error) {
	if firstKey[0] < prefixIDs {
		return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, []byte{prefixIDs}, nil
	}
	return policy, makeRunLimit(firstKey[0], decodeRunKey(firstKey)), nil
}
