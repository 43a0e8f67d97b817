package routing

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/test/fixtures/virtualtime"
)

// Each call's deadline is shorter than any search, so the searches must outlive the calls.
func TestCall_CrossesALineOfRelaysAndReturnsToTheDirectPath(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 4)
		for pair, proxy := range cluster.proxies {
			proxy.IsBlocked.Store(max(pair[0], pair[1])-min(pair[0], pair[1]) > 1)
		}
		router := cluster.nodes[1].router
		client := rpc.NewShardServiceClient(router.GetNodeConnection(4))
		isAnswered := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), relayDelay/2)
			defer cancel()
			response, _ := client.GetNodeStatus(ctx, &emptypb.Empty{})
			return response.GetRouting().GetNodeId() == 4
		}
		require.Eventually(t, isAnswered, eventTimeout, 10*time.Millisecond)

		cluster.getProxy(1, 4).IsBlocked.Store(false)
		require.Eventually(t, func() bool {
			known, _ := router.getPath(4)
			return isAnswered() && !known.isRelayed()
		}, eventTimeout, 10*time.Millisecond)
	})
}

func TestCall_IsRefusedWhenRelaysFormALoop(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 3)
		for id, relayID := range map[uint64]uint64{1: 2, 2: 1} {
			router := cluster.nodes[id].router
			router.paths.Store(uint64(3),
				knownPath{path{3, router.getServers()[relayID-1], 1}, time.Now().Add(time.Hour)})
		}
		client := rpc.NewShardServiceClient(cluster.nodes[1].router.GetNodeConnection(3))
		_, err := client.GetNodeStatus(t.Context(), &emptypb.Empty{})
		require.ErrorContains(t, err, "has a loop")
	})
}

func TestCall_ToAnUnknownNodeIsUnavailable(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		client := rpc.NewShardServiceClient(startCluster(t, 1).nodes[1].router.GetNodeConnection(9))
		_, err := client.GetNodeStatus(t.Context(), &emptypb.Empty{})
		require.Equal(t, codes.Unavailable, status.Code(err))
	})
}

func TestLeaderCall_AwaitsALeaderAndEndsWithANewOneOrATimeout(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 3)
		client := rpc.NewShardServiceClient(cluster.nodes[1].router.GetLeaderConnection(0))
		requireStreamEnd := func(expectedNodeID uint64, inject func(), expected error) {
			stream, err := client.Save(t.Context())
			require.NoError(t, err)
			nodeID, err := exchangeMessage(stream, 0)
			require.NoError(t, err)
			require.Equal(t, expectedNodeID, nodeID)
			inject()
			_, err = stream.Recv()
			require.ErrorIs(t, err, expected)
		}
		cluster.setRoutes(&pb.ShardRoute{})
		time.AfterFunc(20*time.Millisecond, func() { cluster.setRoutes(&pb.ShardRoute{Leader: 2}) })
		requireStreamEnd(2, func() { cluster.nodes[1].setRoutes(&pb.ShardRoute{Leader: 3}) }, errLeaderChanged)
		requireStreamEnd(3, func() { cluster.getProxy(1, 3).IsBlocked.Store(true) }, errUnresponsive)
		requireStreamEnd(3, func() { cluster.nodes[1].setRoutes(&pb.ShardRoute{Leader: 1}) }, errLeaderChanged)
	})
}

func TestRelay_ForwardsMessagesAndEveryKindOfEnd(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := startCluster(t, 2)
		link := receiveLink(t, cluster.startWorker(2), 1, true)
		openStream := func(ctx context.Context) rpc.ShardService_SaveClient {
			stream, err := rpc.NewShardServiceClient(link).Save(ctx)
			require.NoError(t, err)
			nodeID, err := exchangeMessage(stream, 8<<20) // exceeds every stream window
			require.NoError(t, err)
			require.EqualValues(t, 1, nodeID)
			return stream
		}
		waitForEnd := func() error {
			ended := &cluster.nodes[1].streamEnded
			require.Eventually(t, func() bool { return ended.Load() != nil }, eventTimeout, time.Millisecond)
			return *ended.Swap(nil)
		}
		stream := openStream(link.Context())
		require.NoError(t, stream.CloseSend())
		_, err := stream.Recv()
		require.ErrorIs(t, err, io.EOF)
		require.ErrorIs(t, waitForEnd(), io.EOF)

		stream = openStream(link.Context())
		require.NoError(t, stream.Send(&pb.SaveRequest{}))
		_, err = stream.Recv()
		require.Equal(t, codes.InvalidArgument, status.Code(err))

		ctx, cancel := context.WithCancel(link.Context())
		openStream(ctx)
		cancel()
		require.NotErrorIs(t, waitForEnd(), io.EOF)
	})
}
