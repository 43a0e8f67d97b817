package readdelay

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// backloggedConn has data that the poller has not reported once hasData is set: only a new Read finds it.
type backloggedConn struct {
	net.Conn
	hasData *atomic.Bool
}

func (connection backloggedConn) Read(buffer []byte) (int, error) {
	if connection.hasData.Load() {
		return len(buffer), nil
	}
	return connection.Conn.Read(buffer)
}

func TestPendingProbeCountsAsDelayAndWakesOnlyPrioritySockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogDelay = time.Second
		var hasData atomic.Bool
		startRead := func(hasPriority bool) *atomic.Bool {
			_, receiver := net.Pipe()
			socket, isRead := &Socket{Conn: backloggedConn{receiver, &hasData}}, new(atomic.Bool)
			t.Cleanup(func() { socket.Close() })
			if hasPriority {
				socket.Prioritize()
			}
			go func() {
				_, err := socket.Read(make([]byte, 1))
				isRead.Store(err == nil)
			}()
			return isRead
		}
		isPeerRead, isWorkerRead := startRead(true), startRead(false)
		probes := make(chan struct{})
		defer close(probes)
		go runProbes(func() {
			if _, isOpen := <-probes; !isOpen {
				runtime.Goexit()
			}
		})
		probes <- struct{}{}
		synctest.Wait()
		hasData.Store(true)
		time.Sleep(probeInterval)
		require.Zero(t, Get())
		require.False(t, isPeerRead.Load())

		time.Sleep(priorityReadInterval)
		synctest.Wait()
		require.True(t, isPeerRead.Load())
		time.Sleep(backlogDelay - priorityReadInterval)
		require.Equal(t, backlogDelay, Get())
		require.False(t, isWorkerRead.Load())

		probes <- struct{}{}
		synctest.Wait()
		require.Equal(t, backlogDelay, Get(), "the delay of a completed probe lasts until the next")
		probes <- struct{}{}
		synctest.Wait()
		require.Zero(t, Get())
		time.Sleep(probeInterval)
	})
}

func TestProbeLeavesThePipeEmpty(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	rawReader, err := reader.SyscallConn()
	require.NoError(t, err)
	passThroughPoller(rawReader, writer)
	require.NoError(t, writer.Close())
	remaining, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Empty(t, remaining)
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
