package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/rpc/routing"
	"outstep/internal/world"
)

const (
	// A task fails when its next value takes longer than fetchTimeout, so
	// that an unavailable shard is reported and does not hold a slot.
	fetchTimeout    = 10 * time.Second
	maxKeysPerFetch = 1024
)

var errFetchTimeout = fmt.Errorf("no value within %v", fetchTimeout)

// valueReference is a value that a task lacks.
type valueReference struct {
	key         valueKey
	destination *[]byte
	// deltas is the destination of the deltas that follow a private value.
	deltas *[][]byte
}

// pendingValue is one fetch, shared by every task that needs the value.
type pendingValue struct {
	key valueKey
	// waiterCount is guarded by fetcher.mutex. At 0 the value is not requested again.
	waiterCount int
	// isIsolated, guarded by fetcher.mutex, makes the value the only one in its request.
	isIsolated bool

	done   chan struct{} // closed once the fields below are set
	bytes  []byte
	deltas [][]byte
	err    error
}

func (value *pendingValue) mayShareRequest(other *pendingValue) bool {
	return value.key.history == other.key.history && !value.isIsolated && !other.isIsolated
}

// fetcher reads one session's values from the shards, and caches the public ones. Each
// shard has one request in flight, and the keys that arrive meanwhile form the next.
type fetcher struct {
	shardCount int
	queues     shardMap[*fetchQueue]

	mutex sync.Mutex
	// A key is never both pending and cached.
	pending map[valueKey]*pendingValue
	cache   *publicCache
}

type fetchQueue struct {
	*fetcher
	shard    int
	enqueued contexts.Signal

	// Guarded by fetcher.mutex.
	values    []*pendingValue // not in flight
	lastError error           // of the latest request
}

// newFetcher calls startQueue for a shard when it first needs one of its values.
func newFetcher(shardCount, minCacheBytes int, startQueue func(*fetchQueue)) *fetcher {
	fetcher := &fetcher{
		shardCount: shardCount, pending: map[valueKey]*pendingValue{}, cache: newPublicCache(minCacheBytes),
	}
	fetcher.queues.create = func(shard int) *fetchQueue {
		queue := &fetchQueue{fetcher: fetcher, shard: shard, enqueued: contexts.NewSignal()}
		startQueue(queue)
		return queue
	}
	return fetcher
}

func (fetcher *fetcher) getQueue(key valueKey) *fetchQueue {
	return fetcher.queues.get(key.agent.GetShard(fetcher.shardCount))
}

func (fetcher *fetcher) evictRun(uid world.RunUID) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	fetcher.cache.evictRun(uid)
}

func (fetcher *fetcher) evictAll() {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	fetcher.cache = newPublicCache(fetcher.cache.minBytes)
}

// resolveReferences stores each value in its destination.
func (fetcher *fetcher) resolveReferences(ctx context.Context, references []valueReference) error {
	if len(references) == 0 {
		return nil
	}
	values := fetcher.requestValues(references)
	defer fetcher.releaseValues(references, values)
	timeout := time.NewTimer(fetchTimeout)
	defer timeout.Stop()
	for index, value := range values {
		if value == nil {
			continue
		}
		timeout.Reset(fetchTimeout)
		var err error
		select {
		case <-value.done:
			*references[index].destination, err = value.bytes, value.err
			if value.key.private {
				*references[index].deltas = value.deltas
			}
		case <-timeout.C:
			err = fetcher.getQueue(value.key).describeTimeout()
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("cannot fetch a value from shard %d: %w", fetcher.getQueue(value.key).shard, err)
		}
	}
	return nil
}

// requestValues returns the fetch of each reference, or nil where the cache has resolved it.
func (fetcher *fetcher) requestValues(references []valueReference) []*pendingValue {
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
			value = &pendingValue{key: reference.key, done: make(chan struct{})}
			fetcher.pending[reference.key] = value
			queue := fetcher.getQueue(reference.key)
			queue.values = append(queue.values, value)
			queue.enqueued.Notify()
		}
		value.waiterCount++
		values[index] = value
	}
	return values
}

// releaseValues removes a task from the waiters of values, and lets the cache grow to hold inputs of its size.
func (fetcher *fetcher) releaseValues(references []valueReference, values []*pendingValue) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	inputBytes := 0
	for index, reference := range references {
		if values[index] != nil {
			values[index].waiterCount--
		}
		if !reference.key.private {
			inputBytes += getEntryBytes(*reference.destination)
		}
	}
	fetcher.cache.finishInput(inputBytes)
}

func (queue *fetchQueue) describeTimeout() error {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.lastError == nil {
		return errFetchTimeout
	}
	return fmt.Errorf("%w: %w", errFetchTimeout, queue.lastError)
}

func (queue *fetchQueue) serveLink(link *routing.Link, timer *inactivity.Timer) error {
	for link.Context().Err() == nil {
		batch := queue.takeBatch()
		if len(batch) == 0 {
			select {
			case <-queue.enqueued:
			case <-link.Context().Done():
			}
			continue
		}
		link.SetResponsePending(true)
		remaining, err := queue.fetchBatch(link, timer, batch)
		link.SetResponsePending(false)
		if queue.finishBatch(remaining, err) {
			return err
		}
	}
	return link.Context().Err()
}

// takeBatch removes the oldest awaited value and further ones of the same history.
func (queue *fetchQueue) takeBatch() (batch []*pendingValue) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.values = slices.DeleteFunc(queue.values, func(value *pendingValue) bool {
		switch {
		case value.waiterCount == 0:
			delete(queue.pending, value.key)
		case len(batch) == 0 || len(batch) < maxKeysPerFetch && value.mayShareRequest(batch[0]):
			batch = append(batch, value)
		default:
			return false
		}
		return true
	})
	return batch
}

// fetchBatch completes a prefix of batch and returns the remainder, which is empty unless it fails.
func (queue *fetchQueue) fetchBatch(
	link *routing.Link, timer *inactivity.Timer, batch []*pendingValue,
) ([]*pendingValue, error) {
	request := &pb.FetchValuesRequest{
		Run:        &pb.ShardRun{Shard: int32(queue.shard), RunUid: uint64(batch[0].key.uid)},
		Generation: batch[0].key.generation,
	}
	for _, value := range batch {
		key := &pb.ValueKey{Agent: int32(value.key.agent), Step: int32(value.key.step), Private: value.key.private}
		if value.key.hasKnownStep {
			key.KnownStep = new(int32(value.key.knownStep))
		}
		request.Keys = append(request.Keys, key)
	}
	timer.Reset()
	defer timer.Stop()
	stream, err := rpc.NewShardServiceClient(link).FetchValues(link.Context(), request)
	for err == nil {
		var response *pb.FetchValuesResponse
		response, err = stream.Recv()
		if len(response.GetValues()) > len(batch) {
			err = fmt.Errorf("received more than the %d requested values", len(request.Keys))
			link.Fail(err)
			break
		}
		timer.Reset()
		for index, bytes := range response.GetValues() {
			batch[0].bytes, batch[0].deltas = bytes, response.GetChains()[uint32(index)].GetDeltas()
			if len(bytes) == 0 && len(batch[0].deltas) == 0 && !batch[0].key.hasKnownStep {
				batch[0].bytes = []byte("null")
			}
			queue.completeValue(batch[0], nil)
			batch = batch[1:]
		}
	}
	if errors.Is(err, io.EOF) && len(batch) == 0 {
		return nil, nil
	}
	return batch, err
}

// finishBatch reports whether the link has failed, and then queues the remaining values again, behind those of other
// runs. Any other error means that the shard refused the request. It does not say which value is at fault, so each is
// then requested alone: failing them all would discard unrelated rechecks.
func (queue *fetchQueue) finishBatch(remaining []*pendingValue, err error) (linkFailed bool) {
	code := status.Code(err)
	linkFailed = code == codes.Unavailable || code == codes.Canceled || code == codes.ResourceExhausted
	if !linkFailed && len(remaining) == 1 {
		queue.completeValue(remaining[0], err)
		remaining = nil
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, value := range remaining {
		value.isIsolated = value.isIsolated || !linkFailed
	}
	queue.values, queue.lastError = append(queue.values, remaining...), err
	return linkFailed
}

func (fetcher *fetcher) completeValue(value *pendingValue, err error) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	delete(fetcher.pending, value.key)
	value.err = err
	if err == nil && !value.key.private {
		fetcher.cache.addValue(value.key, value.bytes)
	}
	close(value.done)
}
