package shardserver

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

const (
	// A FetchValuesResponse takes no further value once it has valueChunkBytes.
	valueChunkBytes = 256 << 10
	// A follower that lacks a value refuses it after maxFollowerLag, so that the worker turns to the leader.
	maxFollowerLag = 100 * time.Millisecond
)

// FetchValues works on any replica, since the steps that a generation has saved are immutable.
func (server *server) FetchValues(request *pb.FetchValuesRequest, stream rpc.ShardService_FetchValuesServer) error {
	run, barrierCtx := request.GetRun(), stream.Context()
	shard, err := server.getShard(run.GetShard())
	if err != nil {
		return err
	}
	_, _, notLeaderErr := shard.getLeadership()
	if notLeaderErr != nil {
		var cancel context.CancelFunc
		barrierCtx, cancel = context.WithTimeout(barrierCtx, maxFollowerLag)
		defer cancel()
	}
	err = server.readImmutable(barrierCtx, run, func(local *store.Store) error {
		if err := server.valueReads.Acquire(stream.Context(), 1); err != nil {
			return err
		}
		defer server.valueReads.Release(1)
		return sendValues(local, request, func(response *pb.FetchValuesResponse) error {
			server.valueReads.Release(1)
			return cmp.Or(stream.Send(response), server.valueReads.Acquire(context.Background(), 1))
		})
	})
	if status.Code(err) == codes.DeadlineExceeded {
		return cmp.Or(notLeaderErr, err)
	}
	return err
}

func sendValues(local *store.Store, request *pb.FetchValuesRequest, send func(*pb.FetchValuesResponse) error) error {
	values := make([]store.ValueRequest, len(request.GetKeys()))
	for index, key := range request.GetKeys() {
		step := world.AgentStep{Agent: world.AgentIndex(key.GetAgent()), Step: world.Step(key.GetStep())}
		values[index] = store.ValueRequest{AgentStep: step, IsPrivate: key.GetPrivate(), KnownStep: -1}
		if key.KnownStep != nil {
			values[index].KnownStep = world.Step(key.GetKnownStep())
		}
	}
	chunk, size, remainingCount := new(pb.FetchValuesResponse), 0, len(values)
	addChain := func(chain store.ValueChain) (err error) {
		if len(chain.Deltas) > 0 {
			if chunk.Chains == nil {
				chunk.Chains = map[uint32]*pb.DeltaChain{}
			}
			chunk.Chains[uint32(len(chunk.Values))] = &pb.DeltaChain{Deltas: chain.Deltas}
		}
		chunk.Values, size = append(chunk.Values, chain.Base), size+len(chain.Base)
		for _, delta := range chain.Deltas {
			size += len(delta)
		}
		remainingCount--
		if size >= valueChunkBytes || remainingCount == 0 {
			err = send(chunk)
			chunk, size = new(pb.FetchValuesResponse), 0
		}
		return err
	}
	return local.FetchValueChains(getUID(request.GetRun()), request.GetGeneration(), values, addChain)
}
