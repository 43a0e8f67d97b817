package server

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
)

// A worker may reach a restored server before it learns of the new epoch.
func TestRun_RefusesStreamsOfAnotherEpoch(t *testing.T) {
	peers := map[uint64]string{}
	var listeners []net.Listener
	for id := range uint64(3) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		peers[id+1], listeners = listener.Addr().String(), append(listeners, listener)
	}
	var servers errgroup.Group
	for id, address := range peers {
		config := Config{NodeID: id, DataDirectory: t.TempDir(), Listen: address, Peers: peers, ShardCount: 1}
		require.NoError(t, listeners[id-1].Close())
		servers.Go(func() error { return Run(t.Context(), config) })
	}
	t.Cleanup(func() { require.NoError(t, servers.Wait()) })

	connection, err := transport.Dial(peers[1], transport.Security{})
	require.NoError(t, err)
	defer connection.Close()
	shards := rpc.NewShardServiceClient(connection)
	routings, err := shards.WatchRouting(t.Context(), &emptypb.Empty{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	var routing *pb.Routing
	for routing.GetEpoch() == 0 {
		routing, err = routings.Recv()
		require.NoError(t, err)
	}
	ctx := transport.WithTarget(t.Context(), routing.Shards[0].Leader)

	for name, exchange := range map[string]func(epoch uint64) error{
		"Save": func(epoch uint64) error { return exchangeOnce(ctx, shards.Save, &pb.SaveRequest{Epoch: epoch}) },
		"Schedule": func(epoch uint64) error {
			message := &pb.WorkerMessage{Announcement: &pb.Announcement{WorkerId: 1, Epoch: epoch}}
			return exchangeOnce(ctx, rpc.NewCoordinatorServiceClient(connection).Schedule, message)
		},
	} {
		require.Eventually(t, func() bool { return exchange(routing.Epoch) == nil }, 30*time.Second, 10*time.Millisecond, name)
		require.ErrorContains(t, exchange(routing.Epoch-1), "belongs to epoch", name)
	}
}

func exchangeOnce[Request, Response any](
	ctx context.Context, open func(context.Context, ...grpc.CallOption) (grpc.BidiStreamingClient[Request, Response], error), request *Request,
) error {
	stream, err := open(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(request) // Recv returns the stream's status.
	_, err = stream.Recv()
	return err
}
