package transport

import (
	"net"
	"sync/atomic"
	"time"
)

const (
	keepaliveInterval = 5 * time.Second
	// No server implements pingMethod. The refusal shows that it is alive.
	pingMethod = "/outstep.v1.Transport/Ping"
)

// monitoredConnection closes itself when its peer is silent. It replaces gRPC's
// keepalive, which compares wall-clock times and so closes healthy connections
// after the clock is set back.
type monitoredConnection struct {
	net.Conn
	hasRead, isClosed atomic.Bool
}

func (connection *monitoredConnection) Read(buffer []byte) (int, error) {
	size, err := connection.Conn.Read(buffer)
	connection.hasRead.Store(true)
	return size, err
}

func (connection *monitoredConnection) Close() error {
	connection.isClosed.Store(true)
	return connection.Conn.Close()
}

// monitorSilence calls ping after an interval without a read, and closes the
// connection after a second one. Counting intervals, unlike a deadline, does not
// mistake a freeze of this process for the peer's silence.
func (connection *monitoredConnection) monitorSilence(ping func()) {
	for hasPinged := false; ; {
		time.Sleep(keepaliveInterval)
		if hasPinged && !connection.hasRead.Load() {
			time.Sleep(time.Second) // after a freeze, the reader has yet to see the answer
		}
		switch {
		case connection.isClosed.Load():
			return
		case connection.hasRead.Swap(false):
			hasPinged = false
		case hasPinged:
			connection.Close()
			return
		default:
			hasPinged = true
			go ping()
		}
	}
}
