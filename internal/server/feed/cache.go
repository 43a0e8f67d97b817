package feed

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/rpc/projection"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

const (
	maxCacheBytes = 128 << 20
	// One scan ends at a page's end after maxScanBytes, or at a step's end after minScanBytes or maxScanStepCount.
	minScanBytes, maxScanBytes = 1 << 20, 4 << 20
	// A run with births sorts a whole step for each scan, so it takes more of the step at once.
	maxSortedScanBytes = 32 << 20
	maxScanStepCount   = 256
	// maxReadCount bounds the concurrent reads of each of two kinds, and so their memory.
	maxReadCount = 4
	// maxLiveLag is the distance from the complete step up to which a read does not queue behind replays.
	maxLiveLag = 8
)

var errScanFull = errors.New("the scan has read enough pages")

// pageKey names the page that begins at a record. Each page is cut by the same rule, so all viewers have equal keys.
type pageKey struct {
	feedID uint64
	first  world.AgentStep
	// fieldNames is that of the Selection.
	fieldNames string
	// agent, unless zero, selects a page with only its record, which need not belong to a complete step.
	agent query.Life
}

func (key pageKey) isSingleAgent() bool { return key.agent.ID != "" }

// pageRead is one read, which all viewers of its first page await.
type pageRead struct {
	// done is closed once the other fields are final. Both are nil if a single agent has not saved the step.
	done chan struct{}
	page *Page
	err  error
}

// pageCache holds the most recently used pages of all feeds.
type pageCache struct {
	cluster                *query.Cluster
	liveReads, replayReads *semaphore.Weighted

	// mutex guards the fields below.
	mutex     sync.Mutex
	pages     *simplelru.LRU[pageKey, *Page]
	usedBytes int
	reads     map[pageKey]*pageRead
}

func newPageCache(cluster *query.Cluster) *pageCache {
	cache := &pageCache{
		cluster: cluster, reads: map[pageKey]*pageRead{},
		liveReads: semaphore.NewWeighted(maxReadCount), replayReads: semaphore.NewWeighted(maxReadCount),
	}
	// NewLRU fails only for a size below 1.
	cache.pages, _ = simplelru.NewLRU(math.MaxInt, func(_ pageKey, page *Page) { cache.usedBytes -= page.CountBytes() })
	return cache
}

// findPage returns the page if it is cached, and otherwise a read of it.
func (cache *pageCache) findPage(feed *feed, latest *progress, key pageKey, encoder recordEncoder) (*Page, *pageRead) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if page, isCached := cache.pages.Get(key); isCached {
		return page, nil
	}
	if cache.reads[key] == nil {
		cache.reads[key] = &pageRead{done: make(chan struct{})}
		go cache.readPages(feed.ctx, latest, key, encoder, cache.reads[key])
	}
	return nil, cache.reads[key]
}

func (cache *pageCache) readPages(
	ctx context.Context, latest *progress, key pageKey, encoder recordEncoder, read *pageRead,
) {
	permits := cache.replayReads
	if key.first.Step >= latest.completeStep-maxLiveLag {
		permits = cache.liveReads
	}
	var pages []*Page
	if key.isSingleAgent() {
		pages, read.err = cache.readRecord(ctx, latest, key, encoder, permits)
	} else if read.err = permits.Acquire(ctx, 1); read.err == nil {
		pages, read.err = cache.scanPages(ctx, latest, key, encoder)
		permits.Release(1)
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	defer close(read.done)
	delete(cache.reads, key)
	if len(pages) == 0 || ctx.Err() != nil {
		return
	}
	read.page = pages[0]
	for _, page := range pages {
		cache.pages.Remove(key)
		cache.pages.Add(key, page)
		cache.usedBytes += page.CountBytes()
		key = key.getSuccessor(page)
	}
	for cache.usedBytes > maxCacheBytes {
		cache.pages.RemoveOldest()
	}
}

// getSuccessor returns the key that follows page, whose key this is.
func (key pageKey) getSuccessor(page *Page) pageKey {
	if page.EndsStep {
		key.first.Step++
	}
	key.first.Agent = page.nextAgent
	return key
}

// readRecord waits for the record for a while, and takes a permit only to read a large one.
func (cache *pageCache) readRecord(
	ctx context.Context, latest *progress, key pageKey, encoder recordEncoder, permits *semaphore.Weighted,
) ([]*Page, error) {
	var permitCount int64
	defer func() { permits.Release(permitCount) }()
	acquirePermit := func(int) (err error) {
		if err = permits.Acquire(ctx, 1-permitCount); err == nil {
			permitCount = 1
		}
		return err
	}
	wait := maxPollInterval
	if latest.hasEnded {
		wait = 0
	}
	record, err := cache.cluster.GetRecordOfLife(query.WithReserveFunc(ctx, acquirePermit),
		latest.run, key.agent, key.first.Step, wait)
	switch isUnsaved := status.Code(err) == codes.FailedPrecondition; {
	case isUnsaved && latest.hasEnded:
		return nil, io.EOF
	case isUnsaved:
		return nil, nil
	case err != nil:
		return nil, err
	}
	page := &Page{Step: record.Step, BeginsStep: true, EndsStep: true, endsAgent: record.IsRemoved}
	page.addRecord(encoder, record)
	// Only the JSON of a record is promised to be equal on every replica, and after a restore.
	page.recordDigest = xxhash.Sum64(world.AppendRecordJSON(nil, key.agent.ID, record, encoder.ids)) | 1
	return []*Page{page}, nil
}

// scanPages returns the page of key and some of its successors. A step without agents has one empty page.
func (cache *pageCache) scanPages(
	ctx context.Context, latest *progress, key pageKey, encoder recordEncoder,
) (pages []*Page, err error) {
	page, scannedBytes := &Page{Step: key.first.Step, BeginsStep: key.first.Agent == 0}, 0
	maxBytes := maxScanBytes
	if latest.run.GetSpec().HasBirths() {
		maxBytes = maxSortedScanBytes
	}
	endStepsBefore := func(step world.Step) {
		for page.Step < step {
			page.EndsStep = true
			pages, page = append(pages, page), &Page{Step: page.Step + 1, BeginsStep: true}
		}
	}
	addRecord := func(record *world.Record, _ []byte) error {
		if record.Step > page.Step {
			if endStepsBefore(record.Step); scannedBytes >= minScanBytes {
				return errScanFull
			}
		} else if len(page.records) >= pageBytes {
			page.nextAgent = record.Agent
			pages, page = append(pages, page), &Page{Step: page.Step}
			if scannedBytes >= maxBytes {
				return errScanFull
			}
		}
		previousBytes := len(page.records)
		page.addRecord(encoder, record)
		scannedBytes += len(page.records) - previousBytes
		return nil
	}
	lastStep := min(latest.completeStep, key.first.Step+maxScanStepCount-1)
	omitted := projection.FindUnusedParts(encoder.fields)
	switch err := cache.cluster.ScanRecordsFrom(ctx, latest.run, key.first, lastStep, omitted, addRecord); {
	case err == nil:
		endStepsBefore(lastStep + 1)
	case !errors.Is(err, errScanFull):
		return nil, err
	}
	return pages, nil
}

func (cache *pageCache) removeAllPages() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.pages.Purge()
}
