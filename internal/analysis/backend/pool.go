package backend

// blockTokenCount is the default block size of vLLM. It divides sharedTokenCount.
const blockTokenCount = 16

// blockPool is the KV memory of one GPU, which running sequences and cached prefixes share.
//
// A block that no sequence uses is free, and keeps its content until it is allocated again, in LRU order. A sequence
// releases its blocks from the last to the first, so a prefix is evicted from its end and its remainder still hits.
// The shared tokens are always cached. A sequence allocates its output's blocks when it starts, so none is preempted.
type blockPool struct {
	prefixes map[uint64]*cachedPrefix // by Call.PrefixKey
	// releases holds all freeBlockCount free blocks, the least recently used first.
	releases       []release
	freeBlockCount int
}

// cachedPrefix describes the complete blocks of one agent's stable prefix.
type cachedPrefix struct {
	key uint64
	// The first computedBlockCount of blockCount blocks hit. All are allocated while referenceCount > 0.
	blockCount, computedBlockCount, referenceCount int
	// version counts the allocations.
	version int
}

// release holds the blocks that one sequence freed: staleBlockCount that no
// later prompt contains, and then those of prefix, unless its version has changed.
type release struct {
	staleBlockCount int
	prefix          *cachedPrefix
	version         int
}

func countPoolBlocks(tokenCount int) int { return (tokenCount - sharedTokenCount) / blockTokenCount }

func newBlockPool(tokenCount int) blockPool {
	blockCount := countPoolBlocks(tokenCount)
	return blockPool{
		prefixes: map[uint64]*cachedPrefix{}, releases: []release{{staleBlockCount: blockCount}},
		freeBlockCount: blockCount,
	}
}

// countBlocks excludes the shared tokens.
func (call *Call) countBlocks() int {
	return (call.promptTokenCount + call.OutputTokenCount - sharedTokenCount + blockTokenCount - 1) / blockTokenCount
}

// markComputed records that the first tokenCount tokens of a prompt with this prefix are computed.
func (prefix *cachedPrefix) markComputed(tokenCount int) {
	blockCount := min(prefix.blockCount, (tokenCount-sharedTokenCount)/blockTokenCount)
	prefix.computedBlockCount = max(prefix.computedBlockCount, blockCount)
}

func (pool *blockPool) canAllocate(call *Call) bool {
	missingCount := call.countBlocks() - pool.freeBlockCount
	if missingCount <= 0 {
		return true
	}
	prefix := pool.prefixes[call.PrefixKey]
	return prefix != nil && prefix.referenceCount > 0 && missingCount <= prefix.blockCount
}

// allocateBlocks requires canAllocate. It records in call how much of the prompt is cached.
func (pool *blockPool) allocateBlocks(call *Call) {
	prefix := pool.prefixes[call.PrefixKey]
	if prefix == nil {
		prefix = &cachedPrefix{key: call.PrefixKey, blockCount: call.CountPrefixTokens() / blockTokenCount}
		pool.prefixes[call.PrefixKey] = prefix
	}
	reusedCount := prefix.blockCount
	if prefix.referenceCount == 0 {
		reusedCount = prefix.computedBlockCount
		pool.freeBlockCount -= reusedCount
	}
	prefix.referenceCount++
	prefix.version++
	pool.evictBlocks(call.countBlocks() - reusedCount)

	call.prefix, call.isHit = prefix, prefix.computedBlockCount == prefix.blockCount
	call.cachedTokenCount = sharedTokenCount + prefix.computedBlockCount*blockTokenCount
	call.computedTokenCount = call.cachedTokenCount
}

func (pool *blockPool) evictBlocks(blockCount int) {
	pool.freeBlockCount -= blockCount
	takeBlocks := func(availableCount *int) {
		takenCount := min(blockCount, *availableCount)
		*availableCount -= takenCount
		blockCount -= takenCount
	}
	for {
		oldest := &pool.releases[0]
		takeBlocks(&oldest.staleBlockCount)
		if prefix := oldest.prefix; prefix != nil && prefix.version == oldest.version {
			takeBlocks(&prefix.computedBlockCount)
			if prefix.computedBlockCount == 0 {
				delete(pool.prefixes, prefix.key)
				oldest.prefix = nil
			}
		}
		if blockCount == 0 {
			return
		}
		pool.releases = pool.releases[1:]
	}
}

func (pool *blockPool) releaseBlocks(call *Call) {
	prefix := call.prefix
	prefix.referenceCount--
	freedCount := call.countBlocks() - prefix.blockCount
	freed := release{staleBlockCount: freedCount}
	if prefix.referenceCount == 0 {
		freedCount += prefix.blockCount
		freed = release{freedCount - prefix.computedBlockCount, prefix, prefix.version}
	}
	pool.freeBlockCount += freedCount
	pool.releases = append(pool.releases, freed)
}
