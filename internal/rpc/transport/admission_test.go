package transport

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/rpc"
)

var twoWorkerLimits = SocketLimits{MaxOpenCount: 16, MaxClientCount: 2 * SocketsPerWorker, FileLimit: 77}

func TestAdmission_ReservesAllSocketsOfAWorkerAndAdmitsEveryPeer(t *testing.T) {
	address := startNode(t, Security{}, twoWorkerLimits)
	var workers []*Connection
	for range 2 {
		worker := dialNode(t, address, Security{}, WorkerProtocol)
		_, err := rpc.NewShardServiceClient(worker).GetNodeStatus(t.Context(), &emptypb.Empty{})
		require.NoError(t, err)
		workers = append(workers, worker)
	}
	third := dialNode(t, address, Security{}, WorkerProtocol)
	require.Eventually(t, func() bool {
		refusal := status.Convert(callNode(t, third)[0])
		return refusal.Code() == codes.ResourceExhausted && strings.Contains(refusal.Message(), "open files is 77")
	}, time.Minute, 10*time.Millisecond)
	for _, connection := range append(workers, dialNode(t, address, Security{}, PeerProtocol)) {
		require.NoError(t, errors.Join(callNode(t, connection)...))
	}

	workers[0].Close()
	isAdmitted := func() bool { return errors.Join(callNode(t, third)...) == nil }
	require.Eventually(t, isAdmitted, time.Minute, time.Millisecond)
}

func TestAdmission_ClosesIdleSocketsForAPeer(t *testing.T) {
	address := startNode(t, Security{}, twoWorkerLimits)
	var idle []net.Conn
	for range twoWorkerLimits.MaxOpenCount + 4 {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer socket.Close()
		idle = append(idle, socket)
	}
	require.NoError(t, errors.Join(callNode(t, dialNode(t, address, Security{}, PeerProtocol))...))
	require.NoError(t, idle[0].SetReadDeadline(time.Now().Add(prefixTimeout/2)))
	_, err := idle[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
