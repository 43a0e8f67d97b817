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
)

var twoWorkerLimits = SocketLimits{MaxOpenCount: 16, MaxClientCount: 2, FileLimit: 77}

func TestAdmission_ChargesEachWorkerOneSocketAndAdmitsEveryPeer(t *testing.T) {
	address := startNode(t, Security{}, twoWorkerLimits)
	first, second := dialNode(t, address, Security{}, WorkerProtocol), dialNode(t, address, Security{}, WorkerProtocol)
	require.NoError(t, errors.Join(callNode(t, first)...))
	require.False(t, first.isBulkRefused.Load(), "a file descriptor was available")

	results := callNode(t, second)
	require.NoError(t, results[0])
	require.ErrorIs(t, results[1], errNoBulkSocket)
	require.NoError(t, errors.Join(callNode(t, second)...), "the retry uses the control socket")
	require.Eventually(t, func() bool {
		return errors.Is(callNode(t, first)[1], errNoBulkSocket)
	}, time.Minute, time.Millisecond, "the first worker's bulk socket was evicted")
	require.NoError(t, errors.Join(callNode(t, first)...))

	third := dialNode(t, address, Security{}, WorkerProtocol)
	require.Eventually(t, func() bool {
		refusal := status.Convert(callNode(t, third)[0])
		return refusal.Code() == codes.ResourceExhausted && strings.Contains(refusal.Message(), "open files is 77")
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, errors.Join(callNode(t, dialNode(t, address, Security{}, PeerProtocol))...))
	first.Close()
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
