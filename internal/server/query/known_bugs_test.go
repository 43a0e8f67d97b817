package query

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/test/fixtures/fakeshards"
	"outstep/test/fixtures/knownbug"
)

// lineageNode reports lineage for every shard.
type lineageNode struct {
	*fakeshards.Node
	lineage *pb.Lineage
}

func (node lineageNode) GetProgress(context.Context, *pb.GetProgressRequest) (*pb.Progress, error) {
	return &pb.Progress{Lineage: node.lineage}, nil
}

// A client takes a change of the id for a rewind.
func TestHistoryIDOutlastsTheTruncationOfTheLineage(t *testing.T) {
	var historyIDs []string
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		generations := []*pb.Generation{{Id: 1}, {Id: 2, MinStep: testClock}, {Id: 3, MinStep: testClock}}
		lineages := []*pb.Lineage{{Generations: generations[:2]}, {Generations: generations[1:], Truncated: true}}
		for _, lineage := range lineages {
			for nodeID := range uint64(3) {
				f.readers.Store(nodeID+1, lineageNode{&f.local, lineage})
			}
			historyID, err := f.GetHistoryID(t.Context(), f.run, api.Selection{LastStep: testClock})
			require.NoError(t, err)
			historyIDs = append(historyIDs, historyID)
		}
	})
	require.Equal(knownbug.ExpectFailure(t), historyIDs[0], historyIDs[1])
}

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
	require.Error(knownbug.ExpectFailure(t), scanError)
}
