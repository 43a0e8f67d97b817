package transport

import (
	"net"
	"sync"
	"time"

	"outstep/internal/rpc/inactivity"
)

const (
	// A socket is pinged after pingDelay without a read, and closed after a further pingTimeout.
	pingDelay   = 7 * time.Second
	pingTimeout = 5 * time.Second
	// No server implements pingMethod. Its UNIMPLEMENTED response shows that the socket works.
	pingMethod = "/outstep.v1.Transport/Ping"

	// minCheckTimeout is the timeout of a check, unless one has failed within checkFailureExpiry.
	minCheckTimeout    = 1500 * time.Millisecond
	checkFailureExpiry = 30 * time.Second
	// minCheckInterval limits the pings that many late calls cause on one socket.
	minCheckInterval = 500 * time.Millisecond
)

// socketMonitor closes each socket of one channel when its peer is unresponsive. It replaces gRPC's keepalive, which
// compares wall-clock times and so closes healthy connections after the clock is set back.
type socketMonitor struct {
	sendPing func()

	mutex  sync.Mutex
	socket net.Conn // the latest, or nil
	// checkTimer is not nil from the start of a check until it fails or a read returns.
	checkTimer             *inactivity.Timer
	checkTime, failureTime time.Time
	// failedTimeout is the timeout of the check that failed at failureTime.
	failedTimeout time.Duration
}

func (monitor *socketMonitor) wrapSocket(socket net.Conn) net.Conn {
	closeTimer := inactivity.NewTimer(pingTimeout, func() { socket.Close() })
	pingTimer := inactivity.NewTimer(pingDelay, func() {
		closeTimer.Reset()
		monitor.sendPing()
	})
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.socket = socket
	return &monitoredSocket{Conn: socket, monitor: monitor, pingTimer: pingTimer, closeTimer: closeTimer}
}

// startCheck pings at once, and closes the socket unless any byte arrives within a short timeout.
//
// On a slow link the ping waits behind the data that is being sent, and the peer may send nothing meanwhile.
// Each failure therefore doubles the timeout, so that the data gets through on a later socket.
func (monitor *socketMonitor) startCheck() {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	socket, timeout := monitor.socket, minCheckTimeout
	if socket == nil || monitor.checkTimer != nil || time.Since(monitor.checkTime) < minCheckInterval {
		return
	}
	if time.Since(monitor.failureTime) < checkFailureExpiry {
		timeout = 2 * monitor.failedTimeout
	}
	monitor.checkTime, monitor.checkTimer = time.Now(), inactivity.NewTimer(timeout, func() {
		defer socket.Close()
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		monitor.checkTimer, monitor.failureTime, monitor.failedTimeout = nil, time.Now(), timeout
	})
	monitor.checkTimer.Reset()
	go monitor.sendPing()
}

// hasFailedRepeatedly reports whether three checks in a row have recently failed. A slow link passes the third, since
// the peer updates the flow control window as data arrives.
func (monitor *socketMonitor) hasFailedRepeatedly() bool {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.failedTimeout >= 4*minCheckTimeout && time.Since(monitor.failureTime) < checkFailureExpiry
}

func (monitor *socketMonitor) endCheck() {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.checkTimer != nil {
		monitor.checkTimer.Stop()
		monitor.checkTimer = nil
	}
}

type monitoredSocket struct {
	net.Conn
	monitor *socketMonitor
	// closeTimer starts with the ping, so a freeze of this process before the ping does not count.
	pingTimer, closeTimer *inactivity.Timer
}

// Read is always pending on an open gRPC connection.
func (socket *monitoredSocket) Read(buffer []byte) (int, error) {
	socket.pingTimer.Reset()
	size, err := socket.Conn.Read(buffer)
	socket.pingTimer.Stop()
	socket.closeTimer.Stop()
	socket.monitor.endCheck()
	return size, err
}
