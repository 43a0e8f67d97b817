package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestRankReplicas_PrefersVotersThatOutlastTheCoordinator(t *testing.T) {
	routing := &pb.Routing{Shards: []*pb.ShardRoute{
		{Leader: 2, Replicas: []uint64{2, 3, 5}},
		{Replicas: []uint64{1, 2, 3, 4, 5}, Voters: []uint64{2, 3, 4, 5}},
	}}
	require.Equal(t, []uint64{5, 4, 3, 2, 1}, rankReplicas(routing, 1, 5))
}
