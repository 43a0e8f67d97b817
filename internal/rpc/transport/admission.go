package transport

import (
	"container/list"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"outstep/internal/contexts"
	"outstep/internal/filelimit"
	"outstep/internal/rpc/readdelay"
)

const (
	// clientKey has a random id that the sockets of one Connection share, and classKey tells them apart.
	clientKey = "outstep-client"
	classKey  = "outstep-traffic-class"

	// minEvictionAge is the time that a socket has for its first request while others wait to be accepted.
	minEvictionAge       = 500 * time.Millisecond
	capacityPollInterval = 2 * time.Millisecond
	// refusalCloseDelay lets gRPC write a refusal before its socket is closed.
	refusalCloseDelay = 50 * time.Millisecond
)

// SocketLimits bounds the sockets that a Listener holds. The kind of a client is known only from its first request,
// so every socket is accepted as unclassified, and then admitted or refused with a reason. Peers are always admitted.
// They are always accepted too, provided that MaxOpenCount exceeds MaxClientCount plus their own sockets: the
// remainder can only be unclassified sockets, of which the oldest is closed to accept another.
type SocketLimits struct {
	MaxOpenCount int
	// MaxClientCount covers the admitted sockets of workers and HTTP clients.
	MaxClientCount int
	// FileLimit is the origin of these limits, which refusals name.
	FileLimit filelimit.Limit
}

type socketState int

const (
	unclassified socketState = iota
	closed
	heldByPeer
	heldByWorker
	heldByHTTPClient
	// heldForOneRequest is the state of an HTTP connection that closes after its current request.
	heldForOneRequest
	socketStateCount
)

// socketTable accounts for the sockets of a Listener.
type socketTable struct {
	limits     SocketLimits
	refusalLog rate.Sometimes

	mutex     sync.Mutex
	openCount int
	counts    [socketStateCount]int
	// unclassified holds *acceptedSocket values, the oldest first.
	unclassified list.List
	// workers maps a client id and a traffic class to a socket. Each worker is charged SocketsPerWorker from its
	// first socket on, because one that got tasks but could not send their records would waste the calls.
	workers map[string]map[string]*acceptedSocket
}

func newSocketTable(limits SocketLimits) *socketTable {
	return &socketTable{
		limits: limits, refusalLog: rate.Sometimes{Interval: refusalLogInterval},
		workers: map[string]map[string]*acceptedSocket{},
	}
}

func (table *socketTable) addSocket(connection net.Conn) net.Conn {
	socket := &acceptedSocket{Socket: readdelay.Socket{Conn: connection}, table: table, acceptTime: time.Now()}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.openCount++
	table.counts[unclassified]++
	socket.element = table.unclassified.PushBack(socket)
	return socket
}

// waitForCapacity returns once another socket may be accepted. Meanwhile new connections wait in the kernel.
func (table *socketTable) waitForCapacity(ctx context.Context) {
	for ctx.Err() == nil {
		table.mutex.Lock()
		isFull, oldest := table.openCount >= table.limits.MaxOpenCount, table.unclassified.Front()
		table.mutex.Unlock()
		switch {
		case !isFull:
			return
		case oldest != nil && time.Since(oldest.Value.(*acceptedSocket).acceptTime) >= minEvictionAge:
			oldest.Value.(*acceptedSocket).Close()
		default:
			contexts.Sleep(ctx, capacityPollInterval)
		}
	}
}

// getSingleRequestLimit returns the share of sockets that lets an operator reach a full server.
func (table *socketTable) getSingleRequestLimit() int { return table.limits.MaxClientCount / 8 }

// countAvailable returns the number of sockets that workers and HTTP clients may still take. It requires mutex.
func (table *socketTable) countAvailable() int {
	heldCount := len(table.workers)*SocketsPerWorker + table.counts[heldByHTTPClient]
	return table.limits.MaxClientCount - table.getSingleRequestLimit() - heldCount
}

// refuseSocket requires mutex.
func (table *socketTable) refuseSocket() error {
	err := fmt.Errorf("the server has no file descriptor for another client (%d workers, %d HTTP connections): %s",
		len(table.workers), table.counts[heldByHTTPClient], table.limits.FileLimit.Describe())
	table.refusalLog.Do(func() { slog.Warn("refusing connections", "reason", err) })
	return err
}

// acceptedSocket is a TCP connection, beneath any TLS.
type acceptedSocket struct {
	readdelay.Socket
	table      *socketTable
	acceptTime time.Time

	// Guarded by table.mutex.
	state           socketState
	element         *list.Element
	workerID, class string
}

// socketAddress leads from a request back to its socket, through the wrappers of TLS and gRPC.
type socketAddress struct {
	net.Addr
	socket *acceptedSocket
}

func (socket *acceptedSocket) RemoteAddr() net.Addr {
	return socketAddress{socket.Conn.RemoteAddr(), socket}
}

func (socket *acceptedSocket) Close() error {
	err, table := socket.Socket.Close(), socket.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if socket.state == closed {
		return err
	}
	if sockets := table.workers[socket.workerID]; sockets[socket.class] == socket {
		delete(sockets, socket.class)
		if len(sockets) == 0 {
			delete(table.workers, socket.workerID)
		}
	}
	table.openCount--
	socket.setState(closed)
	return err
}

func (socket *acceptedSocket) setState(state socketState) {
	socket.table.unclassified.Remove(socket.element)
	socket.table.counts[socket.state]--
	socket.table.counts[state]++
	socket.state = state
}

func (socket *acceptedSocket) admitPeer() {
	socket.table.mutex.Lock()
	defer socket.table.mutex.Unlock()
	if socket.state == unclassified {
		socket.setState(heldByPeer)
		socket.Prioritize()
	}
}

// admitWorker closes the socket shortly after it has returned an error.
func (socket *acceptedSocket) admitWorker(workerID, class string) error {
	table := socket.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if socket.state != unclassified {
		return nil
	}
	if table.workers[workerID] == nil {
		if table.countAvailable() < SocketsPerWorker {
			time.AfterFunc(refusalCloseDelay, func() { socket.Close() })
			return table.refuseSocket()
		}
		table.workers[workerID] = map[string]*acceptedSocket{}
	}
	if abandoned := table.workers[workerID][class]; abandoned != nil {
		go abandoned.Close()
	}
	table.workers[workerID][class], socket.workerID, socket.class = socket, workerID, class
	socket.setState(heldByWorker)
	return nil
}

type socketKey struct{}

// WithSocket is the ConnContext of an http.Server that serves Listener.HTTP and calls AdmitHTTPRequest.
func WithSocket(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, connection.RemoteAddr().(socketAddress).socket)
}

// AdmitHTTPRequest decides whether the request with context ctx may be served, and whether its connection may stay
// open afterwards. HTTP clients keep at most half of MaxClientCount, so that they cannot lock out the workers. Beyond
// that, a few requests are still served if isShortLived.
func AdmitHTTPRequest(ctx context.Context, isShortLived bool) (keepAlive bool, err error) {
	socket := ctx.Value(socketKey{}).(*acceptedSocket)
	table := socket.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	switch {
	case socket.state != unclassified:
	case table.countAvailable() > 0 && table.counts[heldByHTTPClient] < table.limits.MaxClientCount/2:
		socket.setState(heldByHTTPClient)
	case isShortLived && table.counts[heldForOneRequest] < table.getSingleRequestLimit():
		socket.setState(heldForOneRequest)
	default:
		err = table.refuseSocket()
	}
	return socket.state == heldByHTTPClient, err
}
