package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonitoredSocket_ClosesAtTheFirstUnansweredPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, peer := net.Pipe()
		answers := make(chan []byte, 3)
		for range cap(answers) {
			answers <- []byte("a")
		}
		close(answers)
		monitor := &socketMonitor{sendPing: func() {
			if answer, ok := <-answers; ok {
				_, _ = peer.Write(answer)
			}
		}}
		received, err := io.ReadAll(monitor.wrapSocket(local))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Equal(t, "aaa", string(received))
	})
}

func TestSocketCheck_DoublesItsTimeoutUntilASlowPeerPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answerDelay = 5 * time.Second
		monitor := &socketMonitor{sendPing: func() {}}
		measureRead := func() time.Duration {
			local, peer := net.Pipe()
			socket, startTime := monitor.wrapSocket(local), time.Now()
			defer time.AfterFunc(answerDelay, func() { _, _ = peer.Write([]byte("a")) }).Stop()
			monitor.startCheck()
			time.AfterFunc(time.Second, monitor.startCheck) // A repeated check must not extend the timeout.
			_, _ = socket.Read(make([]byte, 1))
			return time.Since(startTime)
		}
		for _, expected := range []time.Duration{minCheckTimeout, 2 * minCheckTimeout, answerDelay, answerDelay} {
			require.Equal(t, expected, measureRead())
		}
		time.Sleep(checkFailureExpiry)
		require.Equal(t, minCheckTimeout, measureRead())
	})
}

func TestSocketCheck_ReportsTheThirdFailureInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &socketMonitor{sendPing: func() {}}
		for range 3 {
			require.False(t, monitor.hasFailedRepeatedly())
			local, _ := net.Pipe()
			socket := monitor.wrapSocket(local)
			monitor.startCheck()
			_, err := socket.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.ErrClosedPipe)
			synctest.Wait()
		}
		require.True(t, monitor.hasFailedRepeatedly())
		time.Sleep(checkFailureExpiry)
		require.False(t, monitor.hasFailedRepeatedly())
	})
}
