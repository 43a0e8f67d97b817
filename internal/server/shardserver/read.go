package shardserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// catalogShard stores the catalog.
const catalogShard = 0

// maxStoreReadCount bounds the concurrent point reads of one server, and separately its value fetches,
// because each decompresses a whole record. Neither holds its permit while it waits for a client or a quorum.
const maxStoreReadCount = 16

func (shard *localShard) useStore(use func(*store.Store) error) error {
	local, isCaughtUp := shard.group.GetStateMachine()
	if !isCaughtUp {
		return fmt.Errorf("this replica of shard %d is catching up", shard.id)
	}
	return use(local)
}

// readLinearizable calls read on a store that reflects every earlier commit.
func (server *server) readLinearizable(ctx context.Context, id int32, read func(*store.Store) error) error {
	shard, err := server.getShard(id)
	if err == nil {
		err = shard.group.WaitReadBarrier(ctx)
	}
	if err == nil {
		err = shard.useStore(read)
	}
	return convertError(err)
}

// readImmutable serves saved data without a quorum check. Only a rewind changes it,
// so that is safe on a replica that has applied the rewind which the request names.
// A refusal may only mean that this replica lags, so a second, linearizable read decides it.
//
// A streaming read is refused after its first message only if the run was dropped.
// UIDs are never reused, so the second read is then refused before it sends anything.
func (server *server) readImmutable(ctx context.Context, run *pb.ShardRun, read func(*store.Store) error) error {
	return server.readAfterCheck(ctx, run, checkRewindApplied, read)
}

// readAfterCheck is readImmutable for a read that needs no quorum check only on a replica that passes checkApplied.
func (server *server) readAfterCheck(
	ctx context.Context, run *pb.ShardRun, checkApplied func(*store.Store, *pb.ShardRun) error,
	read func(*store.Store) error,
) error {
	shard, err := server.getShard(run.GetShard())
	if err != nil {
		return err
	}
	err = shard.useStore(func(local *store.Store) error {
		if err := checkApplied(local, run); err != nil {
			return err
		}
		return read(local)
	})
	if code := getCode(err); code == codes.NotFound || code == codes.FailedPrecondition {
		return server.readLinearizable(ctx, run.GetShard(), read)
	}
	return convertError(err)
}

func checkRewindApplied(local *store.Store, run *pb.ShardRun) error {
	if run.GetRewindGeneration() == 0 {
		return nil
	}
	applied, err := local.GetRewindGeneration(getUID(run))
	if err == nil && applied != run.GetRewindGeneration() {
		return store.ErrWrongGeneration
	}
	return err
}

func getUID(run *pb.ShardRun) world.RunUID { return world.RunUID(run.GetRunUid()) }

func (server *server) ListRuns(ctx context.Context, _ *emptypb.Empty) (*pb.ListRunsResponse, error) {
	response := new(pb.ListRunsResponse)
	return response, server.readLinearizable(ctx, catalogShard, func(local *store.Store) error {
		runs, err := local.ListRuns()
		response.Runs = slices.DeleteFunc(runs, func(run *pb.Run) bool { return !run.IsVisible() })
		pb.RemoveWorkerAccounts(response.GetRuns()...)
		return err
	})
}

func (server *server) GetRun(ctx context.Context, request *pb.GetRunRequest) (run *pb.Run, err error) {
	err = server.readLinearizable(ctx, catalogShard, func(local *store.Store) error {
		if request.GetIsDeleted() {
			run, err = local.GetDeletedRun(request.GetName())
		} else {
			run, err = local.GetRun(request.GetName())
		}
		return err
	})
	pb.RemoveWorkerAccounts(run)
	return run, err
}

func (server *server) ListAgentIDs(run *pb.ShardRun, stream rpc.ShardService_ListAgentIDsServer) error {
	return server.readImmutable(stream.Context(), run, func(local *store.Store) error {
		return local.ListIDs(getUID(run), int(run.GetInheritedIdCount()), stream.Send)
	})
}

func (server *server) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	run := request.GetRun()
	step := world.AgentStep{Agent: store.AllAgents, Step: world.Step(request.GetWaitForStep())}
	if err := server.waitForStep(ctx, run, step, request.GetWait().AsDuration()); err != nil {
		return nil, err
	}
	var progress *pb.Progress
	read := func(local *store.Store) (err error) {
		if highestStep := world.Step(request.GetHighestStep()); highestStep > 0 {
			progress, err = local.GetProgressUpTo(getUID(run), highestStep)
		} else {
			progress, err = local.GetProgress(getUID(run))
		}
		if err == nil && !request.GetIncludeLineage() {
			progress.Lineage = nil
		}
		return err
	}
	var err error
	if request.GetAllowStale() {
		err = server.readImmutable(ctx, run, read)
	} else {
		err = server.readLinearizable(ctx, run.GetShard(), read)
	}
	return progress, err
}

func (server *server) FindChildren(
	ctx context.Context, request *pb.FindChildrenRequest,
) (response *pb.FindChildrenResponse, err error) {
	err = server.readLinearizable(ctx, request.GetRun().GetShard(), func(local *store.Store) (err error) {
		response, err = local.FindChildren(getUID(request.GetRun()), request.GetIds())
		return err
	})
	return response, err
}

func (server *server) GetRecord(ctx context.Context, request *pb.GetRecordRequest) (*pb.RecordBatch, error) {
	run := request.GetRun()
	step := world.AgentStep{Agent: world.AgentIndex(request.GetAgent()), Step: world.Step(request.GetStep())}
	if err := server.waitForStep(ctx, run, step, request.GetWait().AsDuration()); err != nil {
		return nil, err
	}
	response := &pb.RecordBatch{RunUid: run.GetRunUid()}
	err := server.readImmutable(ctx, run, func(local *store.Store) (err error) {
		if err := server.recordReads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer server.recordReads.Release(1)
		opening, err := readUnderOpening(local, run, func() (err error) {
			response.Records, err = local.GetRecordOfLife(getUID(run), step, world.Step(request.GetFirstStep()))
			return err
		})
		response.Generation, response.ReopeningNumber = opening.Generation, opening.ReopeningNumber
		response.RewindGeneration = opening.RewindGeneration
		return err
	})
	if size, limit := len(response.GetRecords()), int(request.GetMaxBytes()); err == nil && limit > 0 && size > limit {
		return nil, status.Errorf(codes.OutOfRange, "the record has %d bytes, but max_bytes is %d", size, limit)
	}
	return response, err
}

func (server *server) Follow(request *pb.FollowRequest, stream rpc.ShardService_FollowServer) error {
	run := request.GetRun()
	shard, err := server.getShard(run.GetShard())
	if err != nil {
		return err
	}
	server.feedPacer.feedCount.Add(1)
	defer server.feedPacer.feedCount.Add(-1)
	send := func(response *pb.FollowResponse) error {
		// Heartbeats would otherwise keep the stream of a suspended replica open.
		if _, isServing := shard.group.GetStateMachine(); !isServing {
			return replica.ErrUnavailable
		}
		err := stream.Send(response)
		interval := max(request.GetMinInterval().AsDuration(), server.feedPacer.getInterval(time.Now(), response))
		if interval > 0 && response.GetProgress() != nil {
			contexts.Sleep(stream.Context(), interval)
		}
		return err
	}
	// Without the barrier, the coordinator could not tell a lagging replica from a rolled-back shard.
	return server.readLinearizable(stream.Context(), run.GetShard(), func(local *store.Store) error {
		return local.FollowRun(
			stream.Context(), getUID(run), world.Step(request.GetFirstStep()), request.GetKnownClocks(), send)
	})
}
