//go:build linux

package cluster

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// link is a TCP proxy for the connections that one process opens to another.
type link struct {
	address string

	mutex   sync.Mutex
	changed *sync.Cond
	// listener is nil while the link is closed, so that connections are refused.
	listener net.Listener
	// connections has the number of bytes that each accepted connection has forwarded to the target.
	connections map[net.Conn]*atomic.Uint64
	// blocked is indexed by direction. Blocked bytes are delivered after healing, as TCP retransmission does.
	blocked [2]bool
	// delayPerByte is the time.Duration that each byte takes on its connection, indexed by direction.
	delayPerByte [2]atomic.Int64
	// blocksLargePackets holds back a connection's bytes toTarget, from the first read above maxSmallPacketBytes.
	blocksLargePackets bool
}

const maxSmallPacketBytes = 1400

type direction int

const (
	toTarget direction = iota
	toDialer
)

func newLink(address string) *link {
	link := &link{address: address, connections: map[net.Conn]*atomic.Uint64{}}
	link.changed = sync.NewCond(&link.mutex)
	return link
}

// open starts forwarding new connections to target. It does nothing if the link is open.
func (link *link) open(target string) error {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.listener != nil {
		return nil
	}
	listener, err := net.Listen("tcp", link.address)
	if err != nil {
		return err
	}
	link.listener = listener
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			forwardedBytes := new(atomic.Uint64)
			link.update(func() { link.connections[connection] = forwardedBytes })
			go link.forwardConnection(connection, target, forwardedBytes)
		}
	}()
	return nil
}

// refuseConnections closes the listener and leaves established connections open.
func (link *link) refuseConnections() {
	link.update(func() {
		if link.listener != nil {
			// A child process between fork and exec shares the socket, so Close alone may leave it listening.
			if socket, err := link.listener.(*net.TCPListener).SyscallConn(); err == nil {
				_ = socket.Control(func(descriptor uintptr) {
					_ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR)
				})
			}
			_ = link.listener.Close()
			link.listener = nil
		}
	})
}

func (link *link) closeConnections() {
	link.update(func() {
		for connection := range link.connections {
			_ = connection.Close()
		}
	})
}

func (link *link) block(blocked direction) { link.update(func() { link.blocked[blocked] = true }) }

func (link *link) unblock() {
	link.update(func() { link.blocked, link.blocksLargePackets = [2]bool{}, false })
}

func (link *link) update(change func()) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	change()
	link.changed.Broadcast()
}

func (link *link) waitUntilUnblocked(required direction, byteCount int) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	for link.blocked[required] || link.blocksLargePackets && required == toTarget && byteCount > maxSmallPacketBytes {
		link.changed.Wait()
	}
}

func (link *link) forwardConnection(inbound net.Conn, target string, forwardedBytes *atomic.Uint64) {
	defer inbound.Close()
	defer link.update(func() { delete(link.connections, inbound) })
	// A TCP handshake needs both directions.
	link.waitUntilUnblocked(toTarget, 0)
	link.waitUntilUnblocked(toDialer, 0)
	outbound, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go link.copyBytes(outbound, inbound, toTarget, forwardedBytes)
	link.copyBytes(inbound, outbound, toDialer, new(atomic.Uint64))
}

// copyBytes also delays the end of the stream while flow is blocked.
func (link *link) copyBytes(destination io.WriteCloser, source io.Reader, flow direction, copiedBytes *atomic.Uint64) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		count, readError := source.Read(buffer)
		link.waitUntilUnblocked(flow, count)
		time.Sleep(time.Duration(link.delayPerByte[flow].Load() * int64(count)))
		if _, err := destination.Write(buffer[:count]); err != nil || readError != nil {
			return
		}
		copiedBytes.Add(uint64(count))
	}
}
