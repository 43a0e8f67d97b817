package routing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/test/fixtures/virtualtime"
)

func TestACallReachesAPartitionedLeaderThroughAWorker(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 2)
		cluster.getProxy(1, 2).IsBlocked.Store(true)
		routes := []*pb.ShardRoute{{Leader: 1, Term: 10}, {Leader: 2, Term: 10}}
		cluster.nodes[1].setRoutes(routes[0], &pb.ShardRoute{})
		cluster.nodes[2].setRoutes(&pb.ShardRoute{}, routes[1])
		cluster.startWorker(1, 2)
		router := cluster.nodes[1].router
		ctx, cancel := context.WithTimeout(t.Context(), 2*eventTimeout)
		defer cancel()
		callLeader := func() bool {
			stream, err := rpc.NewShardServiceClient(router.GetLeaderConnection(1)).Save(ctx)
			if err != nil {
				return false
			}
			nodeID, err := exchangeMessage(stream, 1<<20)
			return err == nil && nodeID == 2
		}
		require.Eventually(t, callLeader, eventTimeout, time.Millisecond)

		cluster.getProxy(1, 2).IsBlocked.Store(false)
		cluster.setRoutes(routes...)
		require.Eventually(t, func() bool { return len(router.listTunnelServers()) == 0 },
			eventTimeout, time.Millisecond)
		require.Eventually(t, callLeader, eventTimeout, time.Millisecond)
	})
}
