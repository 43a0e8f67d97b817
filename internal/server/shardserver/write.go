package shardserver

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
)

// Applied requests are acknowledged after acknowledgmentDelay, or as soon as they total acknowledgmentBytes.
const (
	acknowledgmentDelay = 250 * time.Millisecond
	acknowledgmentBytes = 1 << 20
)

func (shard *localShard) submitCommand(ctx context.Context, term uint64, command *pb.Command, done func(error)) error {
	if err := store.ValidateCommand(command, shard.id, shard.shardCount); err != nil {
		return err
	}
	return shard.committer.submitCommand(ctx, term, command, done)
}

func (server *server) Propose(ctx context.Context, request *pb.ProposeRequest) (*emptypb.Empty, error) {
	shard, err := server.getShard(request.GetShard())
	if err != nil {
		return nil, err
	}
	term, _, err := shard.getLeadership()
	if err != nil {
		return nil, err
	}
	result := make(chan error, 1)
	if err := shard.submitCommand(ctx, term, request.GetCommand(), func(err error) { result <- err }); err != nil {
		return nil, convertError(err)
	}
	select {
	case err := <-result:
		return new(emptypb.Empty), convertError(err)
	case <-ctx.Done():
		return nil, convertError(ctx.Err())
	}
}

// saveStream is one Save call. It is bound to one term, in which proposals finish
// in order and none succeeds after a failure, so the applied requests are a prefix.
type saveStream struct {
	rpc.ShardService_SaveServer
	shard *localShard
	term  uint64
	// cancel ends the call: with io.EOF once the client has finished and every request is applied.
	cancel context.CancelCauseFunc
	// timer fires when an acknowledgment is due.
	timer *time.Timer

	// mutex guards the fields below.
	mutex                           sync.Mutex
	appliedCount, acknowledgedCount uint64
	unacknowledgedBytes             int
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
	if epoch := first.GetEpoch(); epoch != 0 {
		routing, _ := server.host.GetRouting()
		if err := rpc.CheckEpoch(epoch, routing.GetEpoch()); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(call.Context())
	defer cancel(nil)
	stream := &saveStream{ShardService_SaveServer: call, shard: shard, term: term, cancel: cancel, timer: time.NewTimer(acknowledgmentDelay)}
	defer stream.timer.Stop()
	go func() { cancel(stream.receiveRequests(ctx, first)) }()

	for isOpen := true; isOpen; {
		select {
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
		if int(request.GetShard()) != stream.shard.id {
			return status.Errorf(codes.InvalidArgument, "shard changed from %d to %d within a stream", stream.shard.id, request.GetShard())
		}
		size := proto.Size(request)
		unapplied.Add(1)
		err := stream.shard.submitCommand(ctx, stream.term, makeSaveCommand(request.GetBatches()), func(err error) {
			stream.finishRequest(size, err)
			unapplied.Done()
		})
		if err != nil {
			return err
		}
	}
	unapplied.Wait()
	return err
}

func (stream *saveStream) finishRequest(size int, err error) {
	if err != nil {
		stream.cancel(err)
		return
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.appliedCount++
	if stream.unacknowledgedBytes += size; stream.unacknowledgedBytes >= acknowledgmentBytes {
		stream.timer.Reset(0)
	} else if stream.appliedCount == stream.acknowledgedCount+1 {
		stream.timer.Reset(acknowledgmentDelay)
	}
}

func (stream *saveStream) sendAcknowledgment() error {
	stream.mutex.Lock()
	count, isNew := stream.appliedCount, stream.appliedCount > stream.acknowledgedCount
	stream.acknowledgedCount, stream.unacknowledgedBytes = count, 0
	stream.mutex.Unlock()
	if !isNew {
		return nil
	}
	return stream.Send(&pb.SaveResponse{AppliedRequestCount: count})
}
