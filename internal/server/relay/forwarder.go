package relay

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/routing"
)

const (
	// maxUnsentBytes bounds the records that wait for the streams to all shards. It covers seconds of a slow leader,
	// because thousands of workers whose saves are returned would then connect to that leader.
	maxUnsentBytes = 32 << 20
	// A request takes no further save once it has requestTargetBytes. It needs no grant, which protects
	// a leader from thousands of streams, because each server has only one.
	requestTargetBytes = 1 << 20
	// A stream that takes no request for streamOpenTimeout, as on a server that knows no leader, counts as unavailable.
	streamOpenTimeout = time.Second
)

// forwarder merges the saves of all sessions for one shard. It makes one attempt at each. If that fails or the queue
// is full, it returns the save to its worker, which has the records and sends them to the shard's leader itself.
type forwarder struct {
	shard            int
	unsent           *queue[unsentSave]
	budget           *semaphore.Weighted
	getBatchInterval func() time.Duration
	// isUnavailable is set from a streamOpenTimeout until that stream opens or ends. Saves are then returned at once.
	isUnavailable atomic.Bool
}

type unsentSave struct {
	origin  saveOrigin
	batches []*pb.RecordBatch
	// dueTime is the end of the delay that the worker has allowed.
	dueTime time.Time
}

func newForwarder(shard, shardCount int, getBatchInterval func() time.Duration) *forwarder {
	maxBytes := max(maxUnsentBytes/shardCount, requestTargetBytes)
	return &forwarder{
		shard: shard, unsent: newQueue[unsentSave](), budget: semaphore.NewWeighted(int64(maxBytes)),
		getBatchInterval: getBatchInterval,
	}
}

// addSave does not block, so a stalled shard delays no report.
func (forwarder *forwarder) addSave(origin saveOrigin, request *pb.SaveRequest) {
	size := proto.Size(request) + frameOverheadBytes
	if !forwarder.budget.TryAcquire(int64(size)) {
		origin.reportResult(false)
		return
	}
	dueTime := time.Now().Add(time.Duration(request.GetMaxDelayMicroseconds()) * time.Microsecond)
	forwarder.unsent.addItem(unsentSave{origin, request.GetBatches(), dueTime}, size)
	if forwarder.isUnavailable.Load() {
		forwarder.returnUnsentSaves()
	}
}

func (forwarder *forwarder) returnUnsentSaves() {
	for _, save := range forwarder.takeSaves(math.MaxInt) {
		save.origin.reportResult(false)
	}
}

func (forwarder *forwarder) takeSaves(targetBytes int) []unsentSave {
	saves, size := forwarder.unsent.takePrefix(targetBytes)
	forwarder.budget.Release(int64(size))
	return saves
}

func (forwarder *forwarder) forwardSaves(ctx context.Context, config *Config) {
	for backoff := routing.NewRequestBackoff(); backoff.Wait(ctx) && contexts.Receive(ctx, forwarder.unsent.ready); {
		stream := &saveStream{forwarder: forwarder}
		openTimer := time.AfterFunc(streamOpenTimeout, stream.handleOpenTimeout)
		_ = config.Save(ctx, forwarder.shard, stream) // A lasting error recurs on the workers, which log it.
		openTimer.Stop()
		stream.returnSaves()
	}
}

// SaveStream is the client of one Save call. One goroutine may call each method, also after the call has ended.
type SaveStream interface {
	// TakeRequest blocks until there is a request or ctx ends.
	TakeRequest(ctx context.Context) (*pb.SaveRequest, error)
	// WaitAfterRequest follows each request to another server, and lets the next one grow.
	WaitAfterRequest(*pb.SaveRequest)
	HandleResponse(*pb.SaveResponse) error
}

type saveStream struct {
	*forwarder

	mutex sync.Mutex
	// requests holds the origins of each unacknowledged request, oldest first.
	requests            [][]saveOrigin
	appliedRequestCount uint64
	hasOpened, hasEnded bool
}

func (stream *saveStream) handleOpenTimeout() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if !stream.hasOpened && !stream.hasEnded {
		stream.isUnavailable.Store(true)
		stream.returnUnsentSaves()
	}
}

func (stream *saveStream) TakeRequest(ctx context.Context) (*pb.SaveRequest, error) {
	for {
		if request, err := stream.buildRequest(); request != nil || err != nil {
			return request, err
		}
		if !contexts.Receive(ctx, stream.unsent.ready) {
			return nil, context.Cause(ctx)
		}
	}
}

func (stream *saveStream) WaitAfterRequest(request *pb.SaveRequest) {
	waitAfterBatch(proto.Size(request), stream.getBatchInterval())
}

// buildRequest returns nil if no save waits.
func (stream *saveStream) buildRequest() (*pb.SaveRequest, error) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.hasEnded {
		stream.unsent.ready.Notify() // The caller may have consumed the notification for the next stream.
		return nil, context.Canceled
	}
	stream.hasOpened = true
	stream.isUnavailable.Store(false)
	saves := stream.takeSaves(requestTargetBytes)
	if len(saves) == 0 {
		return nil, nil
	}
	request, dueTime := &pb.SaveRequest{Shard: int32(stream.shard)}, saves[0].dueTime
	origins := make([]saveOrigin, len(saves))
	for index, save := range saves {
		origins[index], request.Batches = save.origin, append(request.Batches, save.batches...)
		if save.dueTime.Before(dueTime) {
			dueTime = save.dueTime
		}
	}
	request.MaxDelayMicroseconds = uint32(max(time.Until(dueTime), 0).Microseconds())
	stream.requests = append(stream.requests, origins)
	return request, nil
}

func (stream *saveStream) HandleResponse(response *pb.SaveResponse) error {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	newCount := response.GetAppliedRequestCount() - stream.appliedRequestCount
	if newCount > uint64(len(stream.requests)) {
		return fmt.Errorf("applied_request_count changed from %d to %d with %d requests outstanding",
			stream.appliedRequestCount, response.GetAppliedRequestCount(), len(stream.requests))
	}
	paced := &pb.PacedRuns{Shard: int32(stream.shard), RunUids: response.GetPacedRunUids()}
	for _, origin := range slices.Concat(stream.requests[:newCount]...) {
		if len(paced.RunUids) > 0 { // A paced stream tells its worker when the pacing ends.
			origin.reportPacedRuns(paced)
		}
		origin.reportResult(true)
	}
	stream.requests = slices.Delete(stream.requests, 0, int(newCount))
	stream.appliedRequestCount += newCount
	return nil
}

// returnSaves includes the unsent ones, because the workers may have a path to the leader that this server lacks.
func (stream *saveStream) returnSaves() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for _, origin := range slices.Concat(stream.requests...) {
		origin.reportResult(false)
	}
	stream.returnUnsentSaves()
	stream.isUnavailable.Store(false)
	stream.requests, stream.hasEnded = nil, true
}
