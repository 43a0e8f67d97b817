package readdelay

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// prioritySockets has a *Socket as each key.
var prioritySockets sync.Map

// retryPriorityReads interrupts each pending Read with a past deadline. Read then repeats its system call, which
// returns the data that the poller has not reported yet.
func retryPriorityReads() {
	for socket := range prioritySockets.Range {
		if socket.(*Socket).Conn.SetReadDeadline(time.Unix(1, 0)) != nil {
			prioritySockets.Delete(socket) // Prioritize followed Close.
		}
	}
}

// Socket is a connection that can be given priority. It must be beneath any TLS.
type Socket struct {
	net.Conn

	mutex sync.Mutex
	// readDeadline is the one that the caller has set.
	readDeadline time.Time
}

// Prioritize makes reads bypass the poller's backlog. Each such socket costs an overloaded process 200 system calls a
// second, so their number must not grow with the number of clients.
func (socket *Socket) Prioritize() { prioritySockets.Store(socket, nil) }

func (socket *Socket) Read(buffer []byte) (int, error) {
	for {
		size, err := socket.Conn.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) || !socket.restoreDeadline() {
			return size, err
		}
	}
}

// restoreDeadline reports false if the caller's own deadline has passed.
func (socket *Socket) restoreDeadline() bool {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	_ = socket.Conn.SetReadDeadline(socket.readDeadline) // The next read reports a closed socket.
	return socket.readDeadline.IsZero() || time.Now().Before(socket.readDeadline)
}

// SetReadDeadline implements net.Conn.
func (socket *Socket) SetReadDeadline(deadline time.Time) error {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.readDeadline = deadline
	return socket.Conn.SetReadDeadline(deadline)
}

// SetDeadline implements net.Conn.
func (socket *Socket) SetDeadline(deadline time.Time) error {
	return errors.Join(socket.SetReadDeadline(deadline), socket.SetWriteDeadline(deadline))
}

// Close implements net.Conn.
func (socket *Socket) Close() error {
	prioritySockets.Delete(socket)
	return socket.Conn.Close()
}
