package worker

import (
	"context"
	"fmt"
	"sync"

	"outstep/internal/pb"
	"outstep/internal/rpc"
)

// A SaveRequest takes no further record once it has this many bytes.
const saveRequestTargetBytes = 1 << 20

// saver holds the records of one shard until its leader has applied them.
// Resending is safe, because the first write of a record wins.
type saver struct {
	shard    int
	epoch    uint64
	maxBytes int
	onSaved  func([]*call)
	enqueued signal

	mutex       sync.Mutex
	queue       []*call // unacknowledged, oldest first
	queuedBytes int
	released    chan struct{} // unless nil, closed when queuedBytes decreases
}

func newSaver(shard int, epoch uint64, maxBytes int, onSaved func([]*call)) *saver {
	return &saver{shard: shard, epoch: epoch, maxBytes: maxBytes, onSaved: onSaved, enqueued: newSignal()}
}

func (saver *saver) enqueueRecord(call *call) {
	saver.mutex.Lock()
	defer saver.mutex.Unlock()
	saver.queue = append(saver.queue, call)
	saver.queuedBytes += len(call.record)
	saver.enqueued.notify()
}

// waitForCapacity returns once at most maxBytes are unacknowledged, or ctx has ended.
func (saver *saver) waitForCapacity(ctx context.Context) {
	saver.mutex.Lock()
	defer saver.mutex.Unlock()
	for saver.queuedBytes > saver.maxBytes && ctx.Err() == nil {
		if saver.released == nil {
			saver.released = make(chan struct{})
		}
		released := saver.released
		saver.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
		saver.mutex.Lock()
	}
}

// saveStream is the progress of one Save stream through the saver's queue.
type saveStream struct {
	*saver
	watchdog *watchdog

	// Guarded by saver.mutex.
	sentCount           int   // length of the prefix of queue that has been sent
	requestRecordCounts []int // of the unacknowledged requests; the sum is sentCount
	appliedRequestCount uint64
}

// serveLink sends the whole queue, and then each new record, until the link fails.
func (saver *saver) serveLink(link *link) error {
	client, err := rpc.NewShardServiceClient(link.server.connection).Save(link.addTarget(link.ctx))
	if err != nil {
		return err
	}
	stream := &saveStream{saver: saver, watchdog: newWatchdog(link)}
	defer stream.watchdog.reset(false)
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { stream.sendRequests(link.ctx, client) })
	for err == nil {
		var response *pb.SaveResponse
		if response, err = client.Recv(); err == nil {
			var saved []*call
			saved, err = stream.removeApplied(response.GetAppliedRequestCount())
			saver.onSaved(saved)
			clear(saved) // the queue's backing array must not retain the records
		}
	}
	link.fail(err)
	return err
}

func (stream *saveStream) sendRequests(ctx context.Context, client rpc.ShardService_SaveClient) {
	for ctx.Err() == nil {
		if request := stream.takeRequest(); request != nil {
			if client.Send(request) != nil {
				return // Recv returns the stream's status
			}
			continue
		}
		select {
		case <-stream.enqueued:
		case <-ctx.Done():
		}
	}
}

// takeRequest returns the next unsent records, or nil if there are none.
func (stream *saveStream) takeRequest() *pb.SaveRequest {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	unsent := stream.queue[stream.sentCount:]
	if len(unsent) == 0 {
		return nil
	}
	recordCount, size := 0, 0
	for ; recordCount < len(unsent) && size < saveRequestTargetBytes; recordCount++ {
		size += len(unsent[recordCount].record)
	}
	request := &pb.SaveRequest{Shard: int32(stream.shard), Epoch: stream.epoch}
	// Each batch continues in the spare capacity of the previous one.
	batch := &pb.RecordBatch{Records: make([]byte, 0, size)}
	for _, call := range unsent[:recordCount] {
		if batch.RunUid != uint64(call.uid) {
			batch = &pb.RecordBatch{RunUid: uint64(call.uid), Records: batch.Records[len(batch.Records):]}
			request.Batches = append(request.Batches, batch)
		}
		batch.Records = append(batch.Records, call.record...)
	}
	if stream.sentCount == 0 {
		stream.watchdog.reset(true)
	}
	stream.sentCount += recordCount
	stream.requestRecordCounts = append(stream.requestRecordCounts, recordCount)
	return request
}

// removeApplied removes and returns the calls of the stream's first appliedRequestCount requests.
func (stream *saveStream) removeApplied(appliedRequestCount uint64) ([]*call, error) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	newCount := appliedRequestCount - stream.appliedRequestCount
	if newCount > uint64(len(stream.requestRecordCounts)) {
		return nil, fmt.Errorf("applied_request_count changed from %d to %d with %d requests outstanding",
			stream.appliedRequestCount, appliedRequestCount, len(stream.requestRecordCounts))
	}
	recordCount := 0
	for _, count := range stream.requestRecordCounts[:newCount] {
		recordCount += count
	}
	saved := stream.queue[:recordCount]
	for _, call := range saved {
		stream.queuedBytes -= len(call.record)
	}
	stream.queue, stream.sentCount = stream.queue[recordCount:], stream.sentCount-recordCount
	stream.requestRecordCounts, stream.appliedRequestCount = stream.requestRecordCounts[newCount:], appliedRequestCount
	stream.watchdog.reset(stream.sentCount > 0)
	if stream.released != nil {
		close(stream.released)
		stream.released = nil
	}
	return saved, nil
}
