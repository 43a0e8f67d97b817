package query

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/test/fixtures/fakeshards"
	"outstep/test/fixtures/knownbug"
)

func TestAReadOmitsNoMessageWhileTheOtherReplicasAreSilent(t *testing.T) {
	var isIncomplete bool
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		silent := mailboxNode{messageCount: 2, isSilent: true}
		for index, node := range []mailboxNode{{messageCount: 1}, silent, silent} {
			node.Node = &fakeshards.Node{State: &f.state}
			f.readers.Store(uint64(index+1), node)
		}
		for _, route := range f.GetRouting().GetShards() {
			route.Voters = route.GetReplicas()
		}
		list, err := f.ReadMessages(t.Context(), f.run, testClock, &pb.MailboxKey{})
		isIncomplete = err == nil && len(list.GetMessages()) < 2*fakeshards.ShardCount
	})
	require.False(knownbug.ExpectFailure(t), isIncomplete)
}

// reopenedNode has reopened shard 1 at step 5, which shard 0 does not list yet.
type reopenedNode struct{ *fakeshards.Node }

func (reopenedNode) GetProgress(_ context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	generation := &pb.Generation{Id: 1}
	if request.GetRun().GetShard() == 1 {
		generation.ReopeningNumber = 1
		generation.Reopenings = []*pb.Reopening{{Number: 1, MinStep: 4, FirstUnsavedStep: 5}}
	}
	return &pb.Progress{Lineage: &pb.Lineage{Generations: []*pb.Generation{generation}}}, nil
}

func TestTheHistoryIDChangesBeforeShardZeroListsAReopening(t *testing.T) {
	var ids []string
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		original := lineageNode{&f.local, &pb.Lineage{Generations: []*pb.Generation{{Id: 1}}}}
		for _, node := range []shardReader{original, reopenedNode{&f.local}} {
			f.readers.Store(uint64(1), node)
			id, err := f.GetHistoryID(t.Context(), f.run, api.Selection{LastStep: 5})
			require.NoError(t, err)
			ids = append(ids, id)
		}
	})
	require.False(knownbug.ExpectFailure(t), api.IsSameHistory(ids[0], ids[1]))
}
