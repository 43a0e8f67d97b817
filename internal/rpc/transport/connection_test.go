package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"outstep/internal/rpc"
	"outstep/test/fixtures/tcpproxy"
)

func TestConnection_StreamsWithHeartbeatsOvertakeBulkTraffic(t *testing.T) {
	proxy := tcpproxy.Start(t, startNode(t, Security{}, ampleLimits))
	proxy.BulkDelay.Store(int64(time.Hour))
	for _, protocol := range []Protocol{WorkerProtocol, PeerProtocol} {
		connection := dialNode(t, proxy.Address, Security{}, protocol)
		callMethod := func(method string, size int, timeout time.Duration) codes.Code {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return status.Code(connection.Invoke(ctx, method, wrapperspb.Bytes(make([]byte, size)), &emptypb.Empty{}))
		}
		code := callMethod(rpc.ShardService_Propose_FullMethodName, 1<<20, 200*time.Millisecond)
		require.Equal(t, codes.DeadlineExceeded, code)
		for _, method := range []string{
			rpc.CoordinatorService_Schedule_FullMethodName, rpc.ReplicationService_Deliver_FullMethodName,
			rpc.ShardService_Follow_FullMethodName, rpc.ShardService_WatchRouting_FullMethodName,
		} {
			// The test node implements none of these, so this code is its answer.
			require.Equal(t, codes.Unimplemented, callMethod(method, 0, pingDelay), method)
		}
	}
}

func TestConnection_UsesTheControlSocketWhileNoOtherCanBeOpened(t *testing.T) {
	for protocol, method := range map[Protocol]string{
		WorkerProtocol: rpc.LookupService_FindAgents_FullMethodName,
		PeerProtocol:   rpc.ShardService_Follow_FullMethodName,
	} {
		proxy := tcpproxy.Start(t, startNode(t, Security{}, ampleLimits))
		connection := dialNode(t, proxy.Address, Security{}, protocol)
		_, err := rpc.NewShardServiceClient(connection).GetNodeStatus(t.Context(), &emptypb.Empty{})
		require.NoError(t, err)
		proxy.DropsNewConnections.Store(true)
		require.Eventually(t, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), socketTimeout/4)
			defer cancel()
			err := connection.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{})
			return status.Code(err) == codes.Unimplemented // This is the test node's answer.
		}, 30*time.Second, time.Millisecond, method)
		require.True(t, connection.HasSocketTimeout(method))
	}
}
