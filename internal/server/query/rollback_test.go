package query

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/test/fixtures/fakeshards"
)

func TestScanFailsIfEveryShardChangesItsHistoryMeanwhile(t *testing.T) {
	var scanError error
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		var messageCount atomic.Int64
		for _, node := range []*fakeshards.Node{&f.local, &f.follower, &f.leader} {
			node.Intercept = func(_ context.Context, shard int32) error {
				if shard != 0 || messageCount.Add(1) != 15 { // The scan has passed fakeshards.BranchStep by then.
					return nil
				}
				for index := range f.state.Generations {
					f.state.Generations[index].Add(1)
				}
				return errNoQuorum
			}
		}
		_, scanError = scanInOrder(t, f.Cluster, f.run, testClock)
		require.NotZero(t, f.state.Generations[0].Load(), "the scan ended before the rollback")
	})
	require.ErrorIs(t, scanError, errRewound)
}

func TestARefusedRecordStaysRefusedWhileTheOtherBranchIsDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		readRecord := func() error {
			_, err := f.GetRecord(t.Context(), f.run, world.AgentStep{Agent: 4, Step: testClock}, 0)
			return err
		}
		f.state.Generations[2].Store(9)
		require.ErrorContains(t, readRecord(), rewindAdvice)
		f.setLeader(2, 0)
		for _, node := range []*fakeshards.Node{&f.local, &f.follower, &f.leader} {
			node.Intercept = func(_ context.Context, shard int32) error {
				if f.state.Generations[shard].Load() != 0 {
					return errNoQuorum
				}
				return nil
			}
		}
		require.Equal(t, codes.Unavailable, status.Code(readRecord()))
		f.state.Generations[2].Store(0)
		require.NoError(t, readRecord())
	})
}

// lineageNode reports one lineage for every shard.
type lineageNode struct {
	*fakeshards.Node
	lineage *pb.Lineage
}

func (node lineageNode) GetProgress(context.Context, *pb.GetProgressRequest) (*pb.Progress, error) {
	return &pb.Progress{Lineage: node.lineage}, nil
}

func TestTheHistoryIDChangesOnAnotherBranchButNotWithTheAgeOfItsWriter(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		for _, allowsUnsaved := range []bool{false, true} {
			getID := func(generation *pb.Generation, isTruncated bool) string {
				lineage := &pb.Lineage{Generations: []*pb.Generation{generation}, Truncated: isTruncated}
				f.readers.Store(uint64(1), lineageNode{&f.local, lineage})
				id, err := f.GetHistoryID(t.Context(), f.run, api.Selection{LastStep: 5, AllowUnsaved: allowsUnsaved})
				require.NoError(t, err)
				return id.Header
			}
			first := getID(&pb.Generation{Id: 1}, false)
			require.True(t, api.IsSameHistory(first, getID(&pb.Generation{Id: 2, MinStep: 5}, true)))
			require.False(t, api.IsSameHistory(first, getID(&pb.Generation{Id: 2, MinStep: 4}, true)))
			f.run.RewindGeneration++
			require.False(t, api.IsSameHistory(first, getID(&pb.Generation{Id: 2, MinStep: 5}, true)))
		}
	})
}
