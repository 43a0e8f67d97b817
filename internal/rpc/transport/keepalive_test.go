package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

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
		connection := monitorSocket(local, func() {
			if answer, ok := <-answers; ok {
				_, _ = peer.Write(answer)
			}
		})
		received, err := io.ReadAll(connection)
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Equal(t, "aaa", string(received))
	})
}
