package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func TestReadAcknowledgmentGap_GrowsOnlyWhileAPacketIsOutstanding(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer server.Close()
	const gap = 50 * time.Millisecond

	_, err = server.Write([]byte{0}) // The client reads nothing, like a process without CPU time.
	require.NoError(t, err)
	require.Eventually(t, func() bool { return countUnacknowledgedBytes(server) == 0 }, time.Minute, time.Millisecond)
	time.Sleep(gap)
	require.Zero(t, readAcknowledgmentGap(server))

	raw, err := client.SyscallConn()
	require.NoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	_, err = server.Write([]byte{0})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return readAcknowledgmentGap(server) >= 2*gap }, time.Minute, time.Millisecond)
}
