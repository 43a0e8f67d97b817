package query

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/test/fixtures/fakeshards"
)

const rewindAdvice = "`outstep rewind town` returns every agent to step 2"

func TestAPointReadAsksOtherShardsOnlyAfterItsOwnHasChanged(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.requireRead(t, testClock, 0, codes.OK, 0)
		f.local.MessageCount.Store(0)
		f.requireRead(t, testClock, 0, codes.OK, 0)
		require.EqualValues(t, 1, f.local.MessageCount.Load())

		f.state.Generations[1].Store(9)
		for _, agent := range []world.AgentIndex{1, 0} {
			_, err := f.GetRecord(t.Context(), f.run, world.AgentStep{Agent: agent, Step: fakeshards.BranchStep + 1}, 0)
			require.ErrorContains(t, err, rewindAdvice)
		}
		f.requireRead(t, fakeshards.BranchStep, 0, codes.OK, 0)
	})
}

func TestAScanDoesNotContinueOnAShardOfAnotherBranch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept = func(_ context.Context, shard int32) error {
			if f.state.Generations[shard].Load() != 0 {
				return errNoQuorum
			}
			return nil
		}
		err := f.ScanRecords(t.Context(), f.run, 0, testClock, api.Omission{}, func(*world.Record, []byte) error {
			f.state.Generations[1].Store(9)
			return nil
		})
		require.ErrorContains(t, err, rewindAdvice)
	})
}

func TestARunThatAShardLacksIsNotFoundOnlyAfterItsDeletion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.local.Intercept = func(_ context.Context, shard int32) error {
			if shard == 2 {
				return status.Error(codes.NotFound, "no such run")
			}
			return nil
		}
		_, inconsistency, err := f.GetCheckedProgress(t.Context(), f.run)
		require.NoError(t, err)
		require.Equal(t, "shard 2 lacks the initial states", inconsistency.Cause)

		f.state.SubmitRun(testUID+1, testAgentCount)
		_, err = f.GetProgress(t.Context(), f.run)
		require.Equal(t, codes.NotFound, status.Code(err))
	})
}

// setLeader publishes a new routing table.
func (f *fixture) setLeader(shard int, leader uint64) {
	table := proto.CloneOf(f.GetRouting())
	table.Shards[shard].Leader = leader
	f.config.GetRouting = func() *pb.Routing { return table }
}

func TestAPointReadNoticesTheRestoreOfAnotherShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.requireRead(t, testClock, 0, codes.OK, 0)
		f.setLeader(2, 0)
		f.state.Generations[2].Store(9)
		f.setLeader(2, 3)
		_, err := f.GetRecord(t.Context(), f.run, world.AgentStep{Agent: 4, Step: testClock}, 0)
		require.ErrorContains(t, err, rewindAdvice)
	})
}

func TestAPointReadNeedsOneReplicaOfEveryShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.setLeader(2, 0)
		for _, node := range []*fakeshards.Node{&f.local, &f.follower, &f.leader} {
			node.Intercept = func(_ context.Context, shard int32) error {
				if shard == 2 {
					return errNoQuorum
				}
				return nil
			}
		}
		f.requireRead(t, testClock, 0, codes.Unavailable, unavailableTimeout)

		f.readers.Store(uint64(2), &fakeshards.Node{State: &f.state})
		f.requireRead(t, testClock, 0, codes.OK, 0)
		f.readers.Store(uint64(2), &f.follower)
		f.requireRead(t, testClock, 0, codes.OK, 0)

		f.state.Generations[1].Store(9)
		_, err := f.GetRecord(t.Context(), f.run, world.AgentStep{Agent: 4, Step: testClock}, 0)
		require.Equal(t, codes.Unavailable, status.Code(err))
	})
}

// The local replica of shard 1 has yet to apply the branch, so it can supply a lineage but no later record.
func TestALaggingReplicaCannotValidateTheRecordsOfAnother(t *testing.T) {
	for name, read := range map[string]func(*testing.T, *fixture) error{
		"point read": func(t *testing.T, f *fixture) error {
			_, err := f.GetRecord(t.Context(), f.run, world.AgentStep{Agent: 4, Step: testClock}, time.Second)
			return err
		},
		"scan": func(t *testing.T, f *fixture) error {
			_, err := scanInOrder(t, f.Cluster, f.run, testClock)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fixture) {
				f.local.State = &fakeshards.State{}
				f.local.State.SubmitRun(testUID, testAgentCount)
				f.local.State.SetClocks(testClock)
				f.readers.Store(uint64(1), laggingNode{&f.local})
				f.state.Generations[1].Store(9)
				// Once shard 2 answers, the local replica of shard 1 is again the first to be asked.
				answerTime := time.Now().Add(fallbackDuration + time.Millisecond)
				for _, node := range []*fakeshards.Node{&f.local, &f.follower, &f.leader} {
					node.Intercept = func(_ context.Context, shard int32) error {
						if shard == 2 {
							time.Sleep(time.Until(answerTime))
						}
						return nil
					}
				}
				require.ErrorContains(t, read(t, f), rewindAdvice)
			})
		})
	}
}

// laggingNode answers only stale reads of progress for shard 1.
type laggingNode struct{ *fakeshards.Node }

func (node laggingNode) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	if request.Run.Shard == 1 && !request.AllowStale {
		return nil, errNoQuorum
	}
	return node.Node.GetProgress(ctx, request)
}

func (node laggingNode) GetRecord(ctx context.Context, request *pb.GetRecordRequest) (*pb.RecordBatch, error) {
	if request.Run.Shard == 1 {
		return nil, errNoQuorum
	}
	return node.Node.GetRecord(ctx, request)
}

func (node laggingNode) ScanRecords(request *pb.ScanRecordsRequest, stream rpc.ShardService_ScanRecordsServer) error {
	if request.Run.Shard == 1 {
		return errNoQuorum
	}
	return node.Node.ScanRecords(request, stream)
}
