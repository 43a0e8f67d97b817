package worker

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
	"outstep/internal/worker/calltable"
)

// A SaveRequest takes no further record once it has this many bytes.
// That of paced runs is smaller, because the records of other runs wait behind it in the log.
const saveRequestTargetBytes, pacedRequestTargetBytes = 1 << 20, 128 << 10

// A larger SaveRequest waits for the server's grant, which costs a round trip.
const maxUnannouncedBytes = 256 << 10

// saver sends one session's records to one shard.
type saver struct {
	session      *session
	shard        int
	recordsReady contexts.Signal
	// isPaced is set if the saver has the records of the shard's paced runs. It then uses only its stream.
	isPaced bool

	// Guarded by worker.mutex.
	hasStream bool
	// isDue is set while the saver is in sessionSaves.dueSavers.
	isDue bool
	// Until streamEndTime, no record travels in the session's messages.
	streamEndTime time.Time
	// unansweredCount session saves have had no answer since answerTime.
	unansweredCount int
	answerTime      time.Time
	// returnCount counts the periods that began with a returned save, since a session save last succeeded.
	returnCount int
}

// notifyStream has the records sent in a Save stream, which is opened on first use. It requires worker.mutex.
func (saver *saver) notifyStream() {
	saver.recordsReady.Notify()
	if !saver.hasStream {
		saver.hasStream = true
		worker, ctx := saver.session.worker, saver.session.link.Context()
		worker.goroutines.Go(func() { worker.router.FollowLeader(ctx, saver.shard, "save", saver.serveLink) })
	}
}

func (saver *saver) buildRequest(records []calltable.Record) *pb.SaveRequest {
	request := &pb.SaveRequest{Shard: int32(saver.shard), Batches: calltable.BuildBatches(records)}
	if !saver.isPaced { // A delayed request would occupy the window.
		request.MaxDelayMicroseconds = saver.session.getRemainingSaveDelay(records)
	}
	return request
}

// saveStream is one Save stream.
type saveStream struct {
	*saver
	link    *routing.Link
	client  rpc.ShardService_SaveClient
	granted contexts.Signal

	mutex sync.Mutex
	// requests holds the records of each unacknowledged request, oldest first.
	requests            [][]calltable.Record
	appliedRequestCount uint64
}

// serveLink sends records until the link fails, and then returns the unacknowledged ones to the table.
func (saver *saver) serveLink(link *routing.Link) error {
	client, err := rpc.NewShardServiceClient(link).Save(link.Context())
	if err != nil {
		return err
	}
	if link.HasSocketTimeout(rpc.ShardService_Save_FullMethodName) {
		saver.session.worker.updateTable(func(*calltable.Table) {
			saver.session.warning = fmt.Sprintf("it cannot open a new connection to %v, and uses an old one", link)
		})
	}
	stream := &saveStream{saver: saver, link: link, client: client, granted: contexts.NewSignal()}
	var sender sync.WaitGroup
	sender.Go(stream.sendRequests)
	err = stream.receiveResponses()
	link.Fail(err)
	sender.Wait()
	unacknowledged := slices.Concat(stream.requests...)
	isBroken := len(unacknowledged) > 0 && stream.appliedRequestCount == 0 &&
		link.HasFailedSocketChecks(rpc.ShardService_Save_FullMethodName)
	saver.session.worker.updateTable(func(table *calltable.Table) {
		table.ResendRecords(unacknowledged)
		if isBroken {
			saver.session.cannotSendRecords = true
			saver.session.warning = fmt.Sprintf("its records do not reach %v, although small messages do", link)
		}
	})
	return err
}

// sendRequests leaves the reporting of a failed stream to receiveResponses, which gets its status.
func (stream *saveStream) sendRequests() {
	for stream.link.Context().Err() == nil {
		var records []calltable.Record
		stream.session.worker.updateTable(func(table *calltable.Table) {
			if stream.isPaced {
				records = table.TakePacedRecords(stream.shard, pacedRequestTargetBytes)
			} else {
				records = table.TakeRecords(stream.shard, saveRequestTargetBytes)
			}
		})
		if len(records) == 0 {
			select {
			case <-stream.recordsReady:
			case <-stream.link.Context().Done():
			}
			continue
		}
		stream.addRequest(records)
		request := stream.buildRequest(records)
		if !stream.waitForGrant(request) || !stream.session.isAlive() || stream.client.Send(request) != nil {
			return
		}
	}
}

// getRemainingSaveDelay returns the microseconds for which the shard may delay records: the coordinator's limit,
// minus the time for which they may already have waited for a report.
func (session *session) getRemainingSaveDelay(records []calltable.Record) uint32 {
	delay := session.maxSaveDelayMicroseconds.Load()
	if slices.ContainsFunc(records, func(record calltable.Record) bool { return record.WasHeld }) {
		delay -= min(delay, session.messageIntervalMicroseconds.Load())
	}
	return delay
}

// waitForGrant reports whether request may be sent.
func (stream *saveStream) waitForGrant(request *pb.SaveRequest) bool {
	size := proto.Size(request)
	if size <= maxUnannouncedBytes && !stream.isPaced {
		return true
	}
	announcement := &pb.SaveRequest{Shard: request.GetShard(), AnnouncedBytes: uint32(size), IsPaced: stream.isPaced}
	return stream.client.Send(announcement) == nil && contexts.Receive(stream.link.Context(), stream.granted)
}

func (stream *saveStream) receiveResponses() error {
	for {
		response, err := stream.client.Recv()
		if err != nil {
			return err
		}
		if response.GetGrant() {
			stream.granted.Notify()
			continue
		}
		saved, err := stream.removeAppliedRequests(response.GetAppliedRequestCount())
		if err != nil {
			return err
		}
		stream.session.worker.updateTable(func(table *calltable.Table) {
			table.SetPacedRuns(stream.shard, response.GetPacedRunUids())
			table.MarkSaved(saved)
		})
	}
}

func (stream *saveStream) addRequest(records []calltable.Record) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if len(stream.requests) == 0 {
		stream.link.SetResponsePending(true)
	}
	stream.requests = append(stream.requests, records)
}

// removeAppliedRequests returns the records that the stream's first appliedRequestCount requests add to those saved.
func (stream *saveStream) removeAppliedRequests(appliedRequestCount uint64) ([]calltable.Record, error) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	newCount := appliedRequestCount - stream.appliedRequestCount
	if newCount > uint64(len(stream.requests)) {
		return nil, fmt.Errorf("applied_request_count changed from %d to %d with %d requests outstanding",
			stream.appliedRequestCount, appliedRequestCount, len(stream.requests))
	}
	saved := slices.Concat(stream.requests[:newCount]...)
	stream.requests, stream.appliedRequestCount = slices.Delete(stream.requests, 0, int(newCount)), appliedRequestCount
	stream.link.SetResponsePending(len(stream.requests) > 0)
	return saved, nil
}
