package transport

import (
	"net"
	"time"

	"outstep/internal/rpc/silence"
)

const (
	// A socket is pinged after pingDelay without a read, and closed after a further pingTimeout.
	pingDelay   = 7 * time.Second
	pingTimeout = 5 * time.Second
	// No server implements pingMethod. The refusal shows that it is alive.
	pingMethod = "/outstep.v1.Transport/Ping"
)

// monitoredSocket closes itself when its peer is silent. It replaces gRPC's keepalive, which compares wall-clock
// times and so closes healthy connections after the clock is set back.
type monitoredSocket struct {
	net.Conn
	// closeTimer starts with the ping, so a freeze of this process before the ping does not count.
	pingTimer, closeTimer *silence.Timer
}

func monitorSocket(socket net.Conn, ping func()) net.Conn {
	closeTimer := silence.NewTimer(pingTimeout, func() { socket.Close() })
	pingTimer := silence.NewTimer(pingDelay, func() {
		closeTimer.Reset()
		ping()
	})
	return &monitoredSocket{Conn: socket, pingTimer: pingTimer, closeTimer: closeTimer}
}

// Read is always pending on an open gRPC connection.
func (socket *monitoredSocket) Read(buffer []byte) (int, error) {
	socket.pingTimer.Reset()
	size, err := socket.Conn.Read(buffer)
	socket.pingTimer.Stop()
	socket.closeTimer.Stop()
	return size, err
}
