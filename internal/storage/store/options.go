package store

import (
	"math"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/semaphore"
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

// Resources is the budget of memory and file descriptors that the stores of one server share.
type Resources struct {
	cache         *pebble.Cache
	fileCache     *pebble.FileCache
	memtableBytes atomic.Uint64
	privateValues privateCache
	lastStoreID   atomic.Uint64
	// readAhead has readAheadBudgetBytes.
	readAhead *semaphore.Weighted
}

// NewResources returns the budget for localShardCount stores. Memory is allocated on demand.
// Together the stores keep at most cachedFileCount files open that no operation is using.
func NewResources(localShardCount, cachedFileCount int) *Resources {
	resources := &Resources{
		cache:     pebble.NewCache(memoryBudgetBytes),
		fileCache: pebble.NewFileCache(1, cachedFileCount),
		readAhead: semaphore.NewWeighted(readAheadBudgetBytes),
	}
	resources.SetStoreCount(localShardCount)
	// Each open store holds its own references to the caches.
	runtime.AddCleanup(resources, (*pebble.Cache).Unref, resources.cache)
	runtime.AddCleanup(resources, (*pebble.FileCache).Unref, resources.fileCache)
	return resources
}

// SetStoreCount sizes the memtables of the stores that open from now on. Pebble cannot resize those of an open one.
func (resources *Resources) SetStoreCount(count int) {
	resources.memtableBytes.Store(uint64(max(memtableBudgetBytes/memtablesPerStore/max(count, 1), minMemtableBytes)))
}

// makeOptions returns the settings that journal/record-store.md measures.
func (store *Store) makeOptions() *pebble.Options {
	resources := store.config.Resources
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		Cache:                       resources.cache,
		FileCache:                   resources.fileCache,
		MemTableSize:                resources.memtableBytes.Load(),
		MemTableStopWritesThreshold: memtablesPerStore,
		MaxManifestFileSize:         4 << 20, // Store.manifestContents has two manifests.
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	options.L0StopWritesThreshold = math.MaxInt32 // See waitForCompactions.
	// A flush of many runs overlaps the whole next level, which is therefore small. Its size includes the records in
	// blob files, and a lower one adds compactions for a single run.
	options.LBaseMaxBytes = 128 << 20
	options.TargetFileSizes[0] = 64 << 20
	// Each flush of a growing run overlaps its last file in the next level, which a compaction then rewrites whole.
	// At this size that file holds few flushes, and there are at most about as many such files as blob files.
	options.TargetFileSizes[1] = max(int64(options.MemTableSize/2), 8<<20)
	// Lower levels inherit these settings: Zstandard level 1 for every data and blob block.
	compression := *sstable.BalancedCompression
	compression.Name, compression.AdaptiveReductionCutoffPercent = "ZSTD1", 0
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return &compression }
	options.Levels[0].BlockSize = 32 << 10
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		// This ratio disables Pebble's blob file rewrites, which panic at any failed read. See rewriteSparseFiles.
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: math.MaxInt32, TargetGarbageRatio: 1,
		}
	}
	options.Experimental.DisableIngestAsFlushable = func() bool { return true } // That needs the write-ahead log.
	options.Experimental.SpanPolicyFunc = store.getFileBoundary
	return options
}
