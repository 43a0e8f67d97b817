package readdelay

import (
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectSocket(t *testing.T) (sender net.Conn, receiver *Socket) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	receiver = &Socket{Conn: accepted}
	t.Cleanup(func() {
		sender.Close()
		receiver.Close()
	})
	return sender, receiver
}

func TestPrioritySocketIsReadBeforeTheBacklog(t *testing.T) {
	const clientCount, handlingTime = 450, time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	require.NoError(t, Start())
	var senders []net.Conn
	var readers sync.WaitGroup
	var handledCount atomic.Int32
	delays := make([]time.Duration, clientCount)
	for index := range clientCount {
		sender, receiver := connectSocket(t)
		senders = append(senders, sender)
		readers.Go(func() {
			_, _ = receiver.Read(make([]byte, 1))
			for startTime := time.Now(); time.Since(startTime) < handlingTime; {
				delays[index] = Get()
			}
			handledCount.Add(1)
		})
	}
	peerSender, peerReceiver := connectSocket(t)
	peerReceiver.Prioritize()
	var earlierCount int32
	readers.Go(func() {
		_, _ = peerReceiver.Read(make([]byte, 1))
		earlierCount = handledCount.Load()
	})
	time.Sleep(2 * probeInterval) // Every reader waits in the poller.
	for _, sender := range append(senders, peerSender) {
		_, err := sender.Write([]byte{0})
		require.NoError(t, err)
	}
	retryPriorityReads()
	readers.Wait()
	const socketsPerPoll = 128
	require.Less(t, earlierCount, int32(clientCount/socketsPerPoll*socketsPerPoll), "it was in the last poll")
	require.Greater(t, slices.Max(delays), socketsPerPoll*handlingTime/2)
}

func TestRetriesKeepTheDeadlineOfTheCaller(t *testing.T) {
	_, receiver := connectSocket(t)
	receiver.Prioritize()
	deadline := time.Now().Add(50 * time.Millisecond)
	require.NoError(t, receiver.SetDeadline(deadline))
	retryPriorityReads()
	_, err := receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.False(t, time.Now().Before(deadline))
}
