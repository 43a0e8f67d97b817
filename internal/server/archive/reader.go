package archive

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/storage/objectstore"
	"outstep/internal/world"
)

// readAheadBlockCount further blocks of an increment are downloaded once a reader has passed from one to the next.
const readAheadBlockCount = 4

// Reader finds single records for the stores of one server. It implements store.Archive.
type Reader struct {
	bucket objectstore.Bucket
	cache  *objectCache
	// openedBuckets has a bucket for each URL, if the server has no archive of its own.
	openedBuckets sync.Map
	// latestLinks has the cacheKey of the link that was loaded last, by the directory of its manifest.
	latestLinks sync.Map
}

// NewReader takes nil for a server without --archive. It then reads where the records were offloaded to.
func NewReader(bucket objectstore.Bucket) *Reader {
	return &Reader{bucket: bucket, cache: newObjectCache()}
}

func (reader *Reader) openLayout(url string) (layout, error) {
	if reader.bucket != nil {
		return layout{reader.bucket}, nil
	}
	if bucket, exists := reader.openedBuckets.Load(url); exists {
		return layout{bucket.(objectstore.Bucket)}, nil
	}
	bucket, err := objectstore.Open(url)
	if err == nil {
		reader.openedBuckets.Store(url, bucket)
	}
	return layout{bucket}, err
}

// startChainLoad reads only the manifests that the run's latest chain lacks.
func (reader *Reader) startChainLoad(layout layout, key string) *loadedValue {
	return reader.cache.startLoad(cacheKey{key, linkOffset}, func(ctx context.Context) (any, int, error) {
		var known *link
		if latest, exists := reader.latestLinks.Load(path.Dir(key)); exists {
			known, _ = reader.cache.findValue(latest.(cacheKey)).(*link)
		}
		head, err := layout.loadLinks(ctx, key, func(key string) *link {
			for known != nil && known.key < key { // An ancestor has a higher key.
				known = known.parent
			}
			if known != nil && known.key == key {
				return known
			}
			return nil
		})
		if err != nil {
			return nil, 0, err
		}
		reader.latestLinks.Store(path.Dir(key), cacheKey{key, linkOffset})
		return head, (head.depth + 1) * linkBytes, nil
	})
}

// blockLocation is a block of the object with key.
type blockLocation struct {
	*pb.ArchivedBlock
	key string
}

func (block blockLocation) compareKey(key world.AgentStep) int {
	first := world.AgentStep{Step: world.Step(block.FirstStep), Agent: world.AgentIndex(block.FirstAgent)}
	last := world.AgentStep{Step: world.Step(block.LastStep), Agent: world.AgentIndex(block.LastAgent)}
	return max(first.Compare(key), 0) + min(last.Compare(key), 0)
}

func (layout layout) loadBlockList(ctx context.Context, key string) (_ any, byteCount int, _ error) {
	const locationBytes = 128
	manifest, err := layout.getManifest(ctx, key)
	if err != nil {
		return nil, 0, err
	}
	var blocks []blockLocation
	for _, object := range manifest.GetRecords() {
		for _, block := range object.GetBlocks() {
			blocks = append(blocks, blockLocation{block, object.GetKey()})
		}
	}
	return blocks, (len(blocks) + 1) * locationBytes, nil
}

// indexedRecord is an element of a loaded block.
type indexedRecord struct {
	world.AgentStep
	lastStep world.Step
	encoded  []byte
}

func (layout layout) loadBlock(ctx context.Context, location blockLocation) (_ any, byteCount int, _ error) {
	const indexBytes = 40
	payload, err := layout.bucket.GetRange(ctx, location.key, int64(location.Offset), int64(location.Size))
	if err == nil && xxhash.Sum64(payload) != location.Checksum {
		err = errDamaged
	}
	var block *pb.BackupBlock
	if err == nil {
		block, err = backupfile.DecodeBlock(payload)
	}
	var records []indexedRecord
	for record, batch := new(world.Record), block.GetRecords(); len(batch) > 0 && err == nil; {
		var remaining []byte
		remaining, err = world.DecodeStoredRecord(batch, record)
		size := len(batch) - len(remaining)
		records = append(records, indexedRecord{record.AgentStep, record.GetLastStep(), batch[:size:size]})
		batch = remaining
	}
	return records, len(block.GetRecords()) + cap(records)*indexBytes, wrapBucketError(location.key, err)
}

// OpenRecords implements store.Archive.
func (reader *Reader) OpenRecords(ctx context.Context, offload *pb.Offload) func(world.AgentStep) ([]byte, error) {
	return (&recordFinder{Reader: reader, ctx: ctx, offload: offload, blockStart: -1}).findRecord
}

// recordFinder keeps the increments that overlap one block of steps. A record can be in any of them.
type recordFinder struct {
	*Reader
	ctx        context.Context
	offload    *pb.Offload
	layout     layout
	blockStart world.Step
	increments []openIncrement
}

type openIncrement struct {
	keptStep world.Step
	blocks   []blockLocation
	// current is nil, or the block with blockIndex.
	current    *loadedValue
	blockIndex int
}

func (finder *recordFinder) openIncrements(blockStart world.Step) (err error) {
	if finder.layout, err = finder.openLayout(finder.offload.GetArchiveUrl()); err != nil {
		return err
	}
	layout, chain := finder.layout, finder.startChainLoad(finder.layout, finder.offload.GetManifestKey())
	head, err := waitForValue[*link](finder.ctx, finder.cache, chain)
	var lists []*loadedValue
	finder.increments, finder.blockStart = nil, -1
	head.visitLinks(blockStart, blockStart+world.SpanBlockSteps-1, func(link *link, keptStep world.Step) {
		keptStep = min(keptStep, world.Step(finder.offload.GetEndStep()-1))
		finder.increments = append(finder.increments, openIncrement{keptStep: keptStep})
		lists = append(lists, finder.cache.startLoad(cacheKey{link.key, blockListOffset},
			func(ctx context.Context) (any, int, error) { return layout.loadBlockList(ctx, link.key) }))
	})
	for index := 0; index < len(lists) && err == nil; index++ {
		finder.increments[index].blocks, err = waitForValue[[]blockLocation](finder.ctx, finder.cache, lists[index])
	}
	if err == nil {
		finder.blockStart = blockStart
	}
	return err
}

func (finder *recordFinder) startBlockLoad(location blockLocation) *loadedValue {
	layout := finder.layout
	return finder.cache.startLoad(cacheKey{location.key, location.Offset},
		func(ctx context.Context) (any, int, error) { return layout.loadBlock(ctx, location) })
}

// selectBlock returns nil if no block of increment can have key.
func (finder *recordFinder) selectBlock(increment *openIncrement, key world.AgentStep) *loadedValue {
	index, exists := slices.BinarySearchFunc(increment.blocks, key, blockLocation.compareKey)
	if !exists || key.Step > increment.keptStep {
		return nil
	}
	if increment.current != nil && index == increment.blockIndex {
		return increment.current
	}
	isSequential := increment.current != nil && index == increment.blockIndex+1
	increment.current, increment.blockIndex = finder.startBlockLoad(increment.blocks[index]), index
	for _, next := range increment.blocks[index+1 : min(index+1+readAheadBlockCount, len(increment.blocks))] {
		if isSequential {
			finder.startBlockLoad(next)
		}
	}
	return increment.current
}

// findRecord downloads all blocks that may have key at once. It needs only the one that has it.
func (finder *recordFinder) findRecord(key world.AgentStep) (_ []byte, err error) {
	if start := key.Step.GetBlockStart(); start != finder.blockStart {
		if err := finder.openIncrements(start); err != nil {
			return nil, err
		}
	}
	for index := range finder.increments {
		finder.selectBlock(&finder.increments[index], key)
	}
	for index := range finder.increments {
		increment := &finder.increments[index]
		block := finder.selectBlock(increment, key)
		if block == nil {
			continue
		}
		records, loadErr := waitForValue[[]indexedRecord](finder.ctx, finder.cache, block)
		err = cmp.Or(err, loadErr)
		if position, exists := slices.BinarySearchFunc(records, key, indexedRecord.Compare); exists {
			return records[position].clipSpan(increment.keptStep)
		}
	}
	return nil, err
}

func (record indexedRecord) clipSpan(lastStep world.Step) ([]byte, error) {
	if record.lastStep <= lastStep {
		return record.encoded, nil
	}
	var span world.Record
	if _, err := world.DecodeStoredRecord(record.encoded, &span); err != nil {
		return nil, err
	}
	span.ClipSpan(span.Step, lastStep)
	return world.AppendRecord(nil, &span), nil
}
