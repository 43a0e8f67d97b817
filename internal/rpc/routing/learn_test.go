package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/virtualtime"
)

// listServers makes the given nodes list serverIDs, at the addresses that the worker can reach.
func (cluster *testCluster) listServers(nodeIDs []uint64, clusterID, version, leader uint64, serverIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		table := &pb.Routing{
			NodeId: nodeID, ClusterId: clusterID, MapVersion: version, LoopbackId: transport.GetLoopbackID(),
			Shards: []*pb.ShardRoute{{Leader: leader, Term: 10 + version}},
		}
		for _, id := range serverIDs {
			table.Servers = append(table.Servers, &pb.Server{Id: id, Address: cluster.getProxy(workerID, id).Address})
		}
		cluster.nodes[nodeID].setTable(table)
	}
}

func TestFollowLeader_OutlivesEveryGivenServer(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 3)
		cluster.listServers([]uint64{1, 2}, 7, 1, 2, 1, 2)
		links := cluster.startWorker(1)
		router := receiveLink(t, links, 2, false).router

		cluster.getProxy(workerID, 1).IsBlocked.Store(true)
		cluster.listServers([]uint64{3, 2}, 7, 2, 3, 3)
		receiveLink(t, links, 3, false)
		require.Len(t, router.getServers(), 2, "node 2 is forgotten")
	})
}

func TestFollowLeader_IgnoresAnotherClusterAtALearnedAddress(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 2)
		cluster.listServers([]uint64{1}, 7, 1, 1, 1, 2)
		cluster.listServers([]uint64{2}, 8, 5, 2, 2)
		link := receiveLink(t, cluster.startWorker(1), 1, false)
		time.Sleep(responseDelayBeforeProbe)
		require.NoError(t, link.Context().Err())
	})
}

func TestFollowLeader_LeavesAGivenServerThatJoinsAnotherCluster(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 2)
		cluster.listServers([]uint64{1, 2}, 7, 1, 1, 1, 2)
		links := cluster.startWorker(1)
		link := receiveLink(t, links, 1, false)
		cluster.listServers([]uint64{1}, 8, 5, 1, 1)
		require.Eventually(t, func() bool { return link.Context().Err() != nil }, time.Minute, time.Millisecond)
		cluster.listServers([]uint64{2}, 7, 2, 2, 1, 2)
		receiveLink(t, links, 2, false)
	})
}

func TestNodeConnection_IsRefusedByAnotherCluster(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 2)
		cluster.listServers([]uint64{1}, 7, 1, 1, 1, 2)
		cluster.listServers([]uint64{2}, 8, 1, 2, 2)
		client := rpc.NewShardServiceClient(cluster.nodes[1].router.GetNodeConnection(2))
		_, err := client.GetNodeStatus(t.Context(), &emptypb.Empty{})
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "server 2 belongs to cluster 8")
	})
}

func TestNodeConnection_FollowsTheChangesOfPeers(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 2)
		peers, err := transport.NewPeers(nil, transport.Security{}, func() uint64 { return 0 })
		require.NoError(t, err)
		router := NewServerRouter(1, peers, cluster.nodes[1].getTable)
		defer router.Close()
		client := rpc.NewShardServiceClient(router.GetNodeConnection(2))
		callNode := func() codes.Code {
			_, err := client.GetNodeStatus(t.Context(), &emptypb.Empty{})
			return status.Code(err)
		}
		require.Equal(t, codes.Unavailable, callNode())

		err = peers.SetAddresses(map[uint64]string{2: cluster.getProxy(1, 2).Address, 3: "no port"})
		require.ErrorContains(t, err, "peer 3")
		stream, err := client.Save(t.Context())
		require.NoError(t, err)
		require.NoError(t, peers.SetAddresses(map[uint64]string{2: cluster.getProxy(1, 2).Address}))
		_, err = exchangeMessage(stream, 0)
		require.NoError(t, err, "an unchanged peer keeps its calls")

		require.NoError(t, peers.SetAddresses(map[uint64]string{2: cluster.getProxy(2, 2).Address}))
		_, err = stream.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.Equal(t, codes.OK, callNode())

		require.NoError(t, peers.SetAddresses(nil))
		require.Equal(t, codes.Unavailable, callNode())
	})
}

func TestFollowLeader_IgnoresTheHigherTermOfARemovedServer(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 2)
		cluster.listServers([]uint64{1, 2}, 7, 5, 2, 1, 2)
		links := cluster.startWorker(1, 2)
		receiveLink(t, links, 2, false)
		cluster.nodes[1].setTable(&pb.Routing{
			NodeId: 1, ClusterId: 7, MapVersion: 2, Shards: []*pb.ShardRoute{{Leader: 1, Term: 3}},
			FormerAddresses: []string{cluster.getProxy(workerID, 2).Address},
		})
		receiveLink(t, links, 1, false)
	})
}
