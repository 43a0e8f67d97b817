package relay

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"outstep/internal/contexts"
)

const (
	// These bound the least time between two messages to another server, unless the first one is large.
	// A message after a longer pause is sent at once.
	minBatchInterval, maxBatchInterval = time.Millisecond, 10 * time.Millisecond
	// maxBatchBytes bounds the frames that wait for one stream, apart from a single larger one.
	maxBatchBytes = 1 << 20
	// frameOverheadBytes is charged for each frame, so that empty ones are bounded too.
	frameOverheadBytes = 16
	// streamHeartbeatInterval is the longest pause between the messages of a Relay stream.
	streamHeartbeatInterval = 100 * time.Millisecond
)

// queue passes batches of items to one goroutine.
type queue[Item any] struct {
	ready contexts.Signal

	mutex sync.Mutex
	items []Item
	// sizes has that of each item.
	sizes []int
}

func newQueue[Item any]() *queue[Item] { return &queue[Item]{ready: contexts.NewSignal()} }

func (queue *queue[Item]) addItem(item Item, size int) {
	queue.mutex.Lock()
	queue.items, queue.sizes = append(queue.items, item), append(queue.sizes, size)
	queue.mutex.Unlock()
	queue.ready.Notify()
}

func (queue *queue[Item]) isEmpty() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.items) == 0
}

// takeItems may return none, even after a notification.
func (queue *queue[Item]) takeItems() (items []Item, size int) { return queue.takePrefix(math.MaxInt) }

// takePrefix takes the oldest items, until their size reaches targetSize.
func (queue *queue[Item]) takePrefix(targetSize int) (items []Item, size int) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	count := 0
	for ; count < len(queue.items) && size < targetSize; count++ {
		size += queue.sizes[count]
	}
	items, queue.items = queue.items[:count], append([]Item(nil), queue.items[count:]...)
	queue.sizes = slices.Delete(queue.sizes, 0, count)
	if len(queue.items) > 0 {
		queue.ready.Notify()
	}
	return items, size
}

// frameSender batches the frames of all sessions for one direction of a Relay stream.
type frameSender[Frame any] struct {
	queue  *queue[Frame]
	budget *semaphore.Weighted
}

func newFrameSender[Frame any]() frameSender[Frame] {
	return frameSender[Frame]{newQueue[Frame](), semaphore.NewWeighted(maxBatchBytes)}
}

// addFrame blocks while the batch is full. It drops the frame if ctx ends.
func (sender frameSender[Frame]) addFrame(ctx context.Context, frame Frame, size int) {
	size = min(size+frameOverheadBytes, maxBatchBytes)
	if sender.budget.Acquire(ctx, int64(size)) == nil {
		sender.queue.addItem(frame, size)
	}
}

// sendBatches sends a first batch at once, and continues until send fails or ctx ends.
func (sender frameSender[Frame]) sendBatches(
	ctx context.Context, getInterval func() time.Duration, send func([]Frame) error,
) error {
	heartbeat := time.NewTicker(streamHeartbeatInterval)
	defer heartbeat.Stop()
	for isHeartbeatDue := true; ctx.Err() == nil; {
		frames, size := sender.queue.takeItems()
		sender.budget.Release(int64(size))
		if isHeartbeatDue || len(frames) > 0 {
			if err := send(frames); err != nil {
				return err
			}
			waitAfterBatch(size, getInterval())
		}
		select {
		case <-sender.queue.ready:
			isHeartbeatDue = false
		case <-heartbeat.C:
			isHeartbeatDue = true
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// waitAfterBatch lets the next batch grow, unless that could limit the bandwidth.
func waitAfterBatch(size int, interval time.Duration) {
	if size < maxBatchBytes/8 {
		time.Sleep(min(max(interval, minBatchInterval), maxBatchInterval))
	}
}
