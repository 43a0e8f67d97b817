package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/world"
)

const (
	// A task is abandoned when its next value takes longer than fetchTimeout,
	// so that an unavailable shard blocks neither a slot nor a pause.
	fetchTimeout = 10 * time.Second
	// refusalDelay limits the rate at which a task with a refused value is abandoned and dispatched again.
	refusalDelay       = 100 * time.Millisecond
	maxKeysPerFetch    = 1024
	cacheEntryOverhead = 160
)

// getValueCacheBytes grows with the slot count, because a machine runs either many small workers or a few large ones.
func getValueCacheBytes(slotCount int) int { return min(8<<20+slotCount<<18, 256<<20) }

// valueKey names a saved value, which is immutable.
type valueKey struct {
	uid     world.RunUID
	agent   world.AgentIndex
	step    world.Step
	private bool
}

// valueReference is a value that a task lacks.
type valueReference struct {
	key         valueKey
	destination *[]byte
	cacheable   bool
}

// pendingValue is one fetch, shared by every task that needs the value.
type pendingValue struct {
	key       valueKey
	cacheable bool
	done      chan struct{} // closed once bytes or err is set
	bytes     []byte
	err       error
}

// fetcher reads values from the shard leaders through an LRU cache. Each shard
// has one request in flight, and the keys that arrive meanwhile form the next.
type fetcher struct {
	maxCacheBytes int
	queues        shardMap[*fetchQueue]

	mutex      sync.Mutex
	pending    map[valueKey]*pendingValue
	cache      *simplelru.LRU[valueKey, []byte]
	cacheBytes int
}

type fetchQueue struct {
	shard    int
	enqueued signal
	values   []*pendingValue // not in flight; guarded by fetcher.mutex
}

// newFetcher calls startLeaderLoop for a shard when it first needs one of its values.
func newFetcher(maxCacheBytes int, startLeaderLoop func(shard int, serve func(*link) error)) *fetcher {
	fetcher := &fetcher{maxCacheBytes: maxCacheBytes, pending: map[valueKey]*pendingValue{}}
	// NewLRU fails only on a size that is not positive.
	fetcher.cache, _ = simplelru.NewLRU(math.MaxInt, func(_ valueKey, value []byte) {
		fetcher.cacheBytes -= len(value) + cacheEntryOverhead
	})
	fetcher.queues.create = func(shard int) *fetchQueue {
		queue := &fetchQueue{shard: shard, enqueued: newSignal()}
		startLeaderLoop(shard, func(link *link) error { return fetcher.serveLink(link, queue) })
		return queue
	}
	return fetcher
}

func (fetcher *fetcher) clearCache() {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	fetcher.cache.Purge()
}

// resolveReferences stores each value in its destination.
func (fetcher *fetcher) resolveReferences(ctx context.Context, shardCount int, references []valueReference) error {
	if len(references) == 0 {
		return nil
	}
	timeout := time.NewTimer(fetchTimeout)
	defer timeout.Stop()
	for index, value := range fetcher.requestValues(shardCount, references) {
		if value == nil {
			continue
		}
		timeout.Reset(fetchTimeout)
		select {
		case <-value.done:
		case <-timeout.C:
			return fmt.Errorf("shard %d returned no value within %v", value.key.agent.GetShard(shardCount), fetchTimeout)
		case <-ctx.Done():
			return ctx.Err()
		}
		if value.err != nil {
			contexts.Sleep(ctx, refusalDelay)
			return value.err
		}
		*references[index].destination = value.bytes
	}
	return nil
}

// requestValues returns the fetch of each reference, or nil where the cache has resolved it.
func (fetcher *fetcher) requestValues(shardCount int, references []valueReference) []*pendingValue {
	values := make([]*pendingValue, len(references))
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	for index, reference := range references {
		if cached, ok := fetcher.cache.Get(reference.key); ok {
			*reference.destination = cached
			continue
		}
		value := fetcher.pending[reference.key]
		if value == nil {
			value = &pendingValue{key: reference.key, cacheable: reference.cacheable, done: make(chan struct{})}
			fetcher.pending[reference.key] = value
			queue := fetcher.queues.get(reference.key.agent.GetShard(shardCount))
			queue.values = append(queue.values, value)
			queue.enqueued.notify()
		}
		values[index] = value
	}
	return values
}

func (fetcher *fetcher) serveLink(link *link, queue *fetchQueue) error {
	watchdog := newWatchdog(link)
	for link.ctx.Err() == nil {
		batch := fetcher.takeBatch(queue)
		if len(batch) == 0 {
			select {
			case <-queue.enqueued:
			case <-link.ctx.Done():
			}
			continue
		}
		watchdog.reset(true)
		remaining, err := fetcher.fetchBatch(link, queue.shard, batch)
		watchdog.reset(false)
		switch status.Code(err) {
		case codes.OK:
		case codes.NotFound, codes.FailedPrecondition, codes.InvalidArgument:
			slog.Warn("shard refused to return values", "shard", queue.shard, "error", err)
			for _, value := range remaining {
				fetcher.completeValue(value, nil, err)
			}
		default:
			fetcher.mutex.Lock()
			queue.values = append(remaining, queue.values...)
			fetcher.mutex.Unlock()
			return err
		}
	}
	return link.ctx.Err()
}

// takeBatch removes the oldest queued value and further ones of the same run.
func (fetcher *fetcher) takeBatch(queue *fetchQueue) (batch []*pendingValue) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	queue.values = slices.DeleteFunc(queue.values, func(value *pendingValue) bool {
		isTaken := len(batch) == 0 || (len(batch) < maxKeysPerFetch && value.key.uid == batch[0].key.uid)
		if isTaken {
			batch = append(batch, value)
		}
		return isTaken
	})
	return batch
}

// fetchBatch completes a prefix of batch and returns the remainder, which is empty unless it fails.
func (fetcher *fetcher) fetchBatch(link *link, shard int, batch []*pendingValue) ([]*pendingValue, error) {
	request := &pb.FetchValuesRequest{Run: &pb.ShardRun{Shard: int32(shard), RunUid: uint64(batch[0].key.uid)}}
	for _, value := range batch {
		request.Keys = append(request.Keys, &pb.ValueKey{Agent: int32(value.key.agent), Step: int32(value.key.step), Private: value.key.private})
	}
	stream, err := rpc.NewShardServiceClient(link.server.connection).FetchValues(link.addTarget(link.ctx), request)
	for err == nil {
		var response *pb.FetchValuesResponse
		response, err = stream.Recv()
		if len(response.GetValues()) > len(batch) {
			return batch, fmt.Errorf("received more than the %d requested values", len(request.Keys))
		}
		for _, bytes := range response.GetValues() {
			if len(bytes) == 0 {
				bytes = []byte("null")
			}
			fetcher.completeValue(batch[0], bytes, nil)
			batch = batch[1:]
		}
	}
	if errors.Is(err, io.EOF) && len(batch) == 0 {
		return nil, nil
	}
	return batch, err
}

func (fetcher *fetcher) completeValue(value *pendingValue, bytes []byte, err error) {
	value.bytes, value.err = bytes, err
	close(value.done)
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	delete(fetcher.pending, value.key)
	if err == nil && value.cacheable {
		// A key is never both pending and cached, so Add replaces nothing.
		fetcher.cache.Add(value.key, bytes)
		for fetcher.cacheBytes += len(bytes) + cacheEntryOverhead; fetcher.cacheBytes > fetcher.maxCacheBytes; {
			fetcher.cache.RemoveOldest()
		}
	}
}
