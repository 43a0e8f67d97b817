package readdelay

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// SO_RCVLOWAT keeps the real poller from reporting one byte, as an endless backlog would.
func TestPrioritySocketIsReadWithoutAReportOfThePoller(t *testing.T) {
	sender, receiver := connectSocket(t)
	raw, err := receiver.Conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1024))
	}))
	receiver.Prioritize()
	result := make(chan int, 1)
	// An attempt shows nothing if Read began after the byte had arrived.
	require.Eventually(t, func() bool {
		go func() {
			size, _ := receiver.Read(make([]byte, 1))
			result <- size
		}()
		time.Sleep(probeInterval)
		_, _ = sender.Write([]byte{0})
		select {
		case <-result:
			return false
		case <-time.After(4 * probeInterval):
			return true
		}
	}, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		retryPriorityReads()
		return len(result) > 0
	}, time.Minute, priorityReadInterval)
	require.Equal(t, 1, <-result)
}
