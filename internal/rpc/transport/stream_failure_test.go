package transport

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
)

// stallingSocket blocks a write while isStalled, and fails it once failure is closed.
type stallingSocket struct {
	net.Conn
	isStalled        atomic.Bool
	blocked, failure chan struct{}
	blockedOnce      sync.Once
}

func (socket *stallingSocket) Write(data []byte) (int, error) {
	if !socket.isStalled.Load() {
		return socket.Conn.Write(data)
	}
	socket.blockedOnce.Do(func() { close(socket.blocked) })
	<-socket.failure
	return 0, io.ErrClosedPipe
}

// The senders of streams wait for the status after a failed send, and only then open another stream.
func TestConnection_AStreamEndsAfterAFailedSendAlthoughItsHeadersWereNeverSent(t *testing.T) {
	address := startNode(t, Security{}, ampleLimits)
	first := &stallingSocket{blocked: make(chan struct{}), failure: make(chan struct{})}
	var socketCount atomic.Int32
	openSocket := func(ctx context.Context) (net.Conn, error) {
		socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil || socketCount.Add(1) > 1 {
			return socket, err
		}
		first.Conn = socket
		return first, nil
	}
	connection, err := newConnection(address, Security{}, WorkerProtocol, func() uint64 { return 0 }, openSocket)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	client := rpc.NewShardServiceClient(connection)
	_, err = client.Propose(t.Context(), &pb.ProposeRequest{})
	require.NoError(t, err)

	first.isStalled.Store(true)
	_, err = client.Save(t.Context())
	require.NoError(t, err)
	<-first.blocked
	_, err = client.Save(t.Context()) // gRPC notices the failed write at these headers, and discards later ones.
	require.NoError(t, err)
	stream, err := client.Save(t.Context(), grpc.WaitForReady(true))
	require.NoError(t, err)
	close(first.failure)
	for err == nil {
		err = stream.SendMsg(wrapperspb.Bytes(make([]byte, 16<<10)))
	}
	require.ErrorIs(t, err, io.EOF)
	_ = first.Close() // gRPC may have closed it already.
	_, err = stream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}
