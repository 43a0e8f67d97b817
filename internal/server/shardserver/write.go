package shardserver

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// Applied requests are acknowledged after acknowledgmentDelay, or as soon as they total acknowledgmentBytes.
// A paced one is acknowledged at once, since that frees slots which the other runs wait for.
const (
	acknowledgmentDelay = 250 * time.Millisecond
	acknowledgmentBytes = 1 << 20
)

// reopenTimeout is how long a request waits for the coordinator to reopen a run that a new term has sealed.
const reopenTimeout = time.Second

// runGeneration identifies the run of a batch and the generation that it carries.
type runGeneration struct {
	uid        world.RunUID
	generation uint64
}

// saveStream is one Save call. It is bound to one term, in which proposals finish
// in order and none succeeds after a failure, so the applied requests are a prefix.
// Applying a request may discard it, so it is acknowledged only under the rule of store.CheckSave.
type saveStream struct {
	rpc.ShardService_SaveServer
	shard *localShard
	term  uint64
	// cancel ends the call: with io.EOF once the client has finished and every request is applied.
	cancel context.CancelCauseFunc
	// timer fires when an acknowledgment is due.
	timer    *time.Timer
	grantDue contexts.Signal

	// mutex guards the fields below.
	mutex                           sync.Mutex
	appliedCount, acknowledgedCount uint64
	unacknowledgedBytes             int
	// unacknowledgedRuns covers the requests between the two counts.
	unacknowledgedRuns map[runGeneration]struct{}
}

func (server *server) Save(call rpc.ShardService_SaveServer) error {
	first, err := call.Recv()
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	shard, err := server.getShard(first.GetShard())
	if err != nil {
		return err
	}
	term, leadershipEnded, err := shard.getLeadership()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(call.Context())
	defer cancel(nil)
	stream := &saveStream{
		ShardService_SaveServer: call, shard: shard, term: term, cancel: cancel, grantDue: contexts.NewSignal(),
		timer: time.NewTimer(acknowledgmentDelay), unacknowledgedRuns: map[runGeneration]struct{}{},
	}
	defer stream.timer.Stop()
	go func() { cancel(stream.receiveRequests(ctx, first)) }()

	for isOpen := true; isOpen; {
		select {
		case <-stream.grantDue:
			if err := stream.Send(&pb.SaveResponse{Grant: true}); err != nil {
				return err
			}
		case <-stream.timer.C:
		case <-leadershipEnded:
			cancel(replica.ErrNotLeader)
		case <-ctx.Done():
		}
		isOpen = ctx.Err() == nil
		if err := stream.sendAcknowledgment(); err != nil {
			return err
		}
	}
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return convertError(err)
	}
	return nil
}

func (stream *saveStream) receiveRequests(ctx context.Context, request *pb.SaveRequest) (err error) {
	var unapplied sync.WaitGroup
	for ; err == nil; request, err = stream.Recv() {
		err = stream.submitRequest(ctx, request, &unapplied)
		if err != nil {
			break
		}
	}
	unapplied.Wait() // The earlier requests are still acknowledged.
	return err
}

func (stream *saveStream) submitRequest(
	ctx context.Context, request *pb.SaveRequest, unapplied *sync.WaitGroup,
) (err error) {
	isPaced, releaseWindow := request.GetIsPaced(), func() {}
	if isPaced {
		if releaseWindow, err = stream.shard.waitForWindow(ctx, int64(request.GetAnnouncedBytes())); err != nil {
			return err
		}
		defer func() {
			if err != nil {
				releaseWindow()
			}
		}()
	}
	if request.GetAnnouncedBytes() > 0 {
		announced, release, err := stream.receiveAnnounced(ctx, request, releaseWindow)
		if err != nil {
			return err
		}
		defer release()
		request = announced
	}
	if int(request.GetShard()) != stream.shard.id {
		return status.Errorf(codes.InvalidArgument, "shard changed from %d to %d within a stream",
			stream.shard.id, request.GetShard())
	}
	runs, err := stream.admitRequest(ctx, request)
	if err != nil {
		return err
	}
	size, maxDelay := proto.Size(request), time.Duration(request.GetMaxDelayMicroseconds())*time.Microsecond
	stream.shard.committer.pacer.recordRequest(time.Now(), request.GetBatches())
	unapplied.Add(1)
	command := makeSaveCommand(request.GetBatches())
	err = stream.shard.submitCommand(ctx, stream.term, command, maxDelay, func(err error) {
		releaseWindow()
		stream.finishRequest(runs, size, isPaced, err)
		unapplied.Done()
	})
	if err != nil {
		unapplied.Done()
	}
	return err
}

// admitRequest returns the runs of the request once each of them is open for it.
func (stream *saveStream) admitRequest(ctx context.Context, request *pb.SaveRequest) ([]runGeneration, error) {
	runs := make([]runGeneration, len(request.GetBatches()))
	for index, batch := range request.GetBatches() {
		runs[index] = runGeneration{world.RunUID(batch.GetRunUid()), batch.GetGeneration()}
	}
	return runs, stream.checkRuns(runs, func(local *store.Store, uid world.RunUID, generation uint64) error {
		if err := local.CheckSave(uid, generation); !errors.Is(err, store.ErrSealed) {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, reopenTimeout)
		defer cancel()
		return local.WaitUntilUnsealed(ctx, uid, generation)
	})
}

func (stream *saveStream) checkRuns(runs []runGeneration, check func(*store.Store, world.RunUID, uint64) error) error {
	err := stream.shard.useStore(func(local *store.Store) error {
		for _, run := range runs {
			if err := check(local, run.uid, run.generation); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, store.ErrWrongGeneration) {
		return status.Error(codes.Aborted, err.Error())
	}
	return convertError(err)
}

func (stream *saveStream) finishRequest(runs []runGeneration, size int, isPaced bool, err error) {
	if err != nil {
		stream.cancel(err)
		return
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.appliedCount++
	for _, run := range runs {
		stream.unacknowledgedRuns[run] = struct{}{}
	}
	stream.unacknowledgedBytes += size
	if stream.unacknowledgedBytes >= acknowledgmentBytes || isPaced {
		stream.timer.Reset(0)
	} else if stream.appliedCount == stream.acknowledgedCount+1 {
		stream.timer.Reset(acknowledgmentDelay)
	}
}

func (stream *saveStream) sendAcknowledgment() error {
	stream.mutex.Lock()
	count, isNew := stream.appliedCount, stream.appliedCount > stream.acknowledgedCount
	stream.acknowledgedCount, stream.unacknowledgedBytes = count, 0
	runs := slices.Collect(maps.Keys(stream.unacknowledgedRuns))
	clear(stream.unacknowledgedRuns)
	stream.mutex.Unlock()
	if !isNew {
		return nil
	}
	if err := stream.checkRuns(runs, (*store.Store).CheckSave); err != nil {
		return err
	}
	pacedRunUIDs := stream.shard.committer.pacer.getPacedRunUIDs()
	return stream.Send(&pb.SaveResponse{AppliedRequestCount: count, PacedRunUids: pacedRunUIDs})
}
