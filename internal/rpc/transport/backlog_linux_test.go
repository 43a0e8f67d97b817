package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"outstep/internal/rpc"
	"outstep/test/fixtures/tcpproxy"
)

type streamingNode struct {
	testNode
	streams chan rpc.ShardService_SaveServer
}

func (node streamingNode) Save(stream rpc.ShardService_SaveServer) error {
	node.streams <- stream
	<-stream.Context().Done()
	return context.Canceled
}

func TestResetIfBacklogged_ClosesOnlyAConnectionWithUndeliveredData(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", Security{})
	require.NoError(t, err)
	server := NewServer(Security{}, func() Identity { return Identity{} })
	node := streamingNode{streams: make(chan rpc.ShardService_SaveServer, 1)}
	rpc.RegisterShardServiceServer(server, node)
	listener.SetLimits(ampleLimits)
	go listener.AcceptConnections()
	go func() { _ = server.Serve(listener.GRPC) }()
	t.Cleanup(server.Stop)
	proxy := tcpproxy.Start(t, listener.Addr().String())
	_, err = rpc.NewShardServiceClient(dialNode(t, proxy.Address, Security{}, WorkerProtocol)).Save(t.Context())
	require.NoError(t, err)
	stream := <-node.streams

	ResetIfBacklogged(stream.Context())
	require.True(t, IsSocketOpen(stream.Context()))
	proxy.IsBlocked.Store(true)
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, ClientStreamWindowBytes))))
	require.Eventually(t, func() bool {
		ResetIfBacklogged(stream.Context())
		return !IsSocketOpen(stream.Context())
	}, time.Minute, time.Millisecond)
}
