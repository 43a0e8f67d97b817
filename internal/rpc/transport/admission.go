package transport

import (
	"container/list"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// errNoBulkSocket makes a worker send its bulk traffic through its control socket.
var errNoBulkSocket = status.Error(codes.Unavailable, "the server has no file descriptor for a second connection")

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
	// These map a worker's client id to its socket. A control socket can carry every call. So a bulk socket only
	// borrows a file descriptor, until another client needs it.
	controlSockets, bulkSockets map[string]*acceptedSocket
}

func newSocketTable(limits SocketLimits) *socketTable {
	return &socketTable{
		limits: limits, refusalLog: rate.Sometimes{Interval: refusalLogInterval},
		controlSockets: map[string]*acceptedSocket{}, bulkSockets: map[string]*acceptedSocket{},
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

// countAvailable returns the number of sockets that workers and HTTP clients may still take, including those that
// bulkSockets have borrowed. It requires mutex.
func (table *socketTable) countAvailable() int {
	heldCount := len(table.controlSockets) + table.counts[heldByHTTPClient]
	return table.limits.MaxClientCount - table.getSingleRequestLimit() - heldCount
}

// evictBulkSockets follows the admission of a client. It requires mutex.
func (table *socketTable) evictBulkSockets() {
	for workerID, socket := range table.bulkSockets {
		if len(table.bulkSockets) <= table.countAvailable() {
			return
		}
		delete(table.bulkSockets, workerID)
		go socket.Close()
	}
}

// refuseSocket requires mutex.
func (table *socketTable) refuseSocket() error {
	err := fmt.Errorf("the server has no file descriptor for another client (%d workers, %d HTTP connections): %s",
		len(table.controlSockets), table.counts[heldByHTTPClient], table.limits.FileLimit.Describe())
	table.refusalLog.Do(func() { slog.Warn("refusing connections", "reason", err) })
	return err
}

// acceptedSocket is a TCP connection, beneath any TLS.
type acceptedSocket struct {
	readdelay.Socket
	table      *socketTable
	acceptTime time.Time
	// tokenRefusalCount counts the gRPC calls with a missing or wrong token.
	tokenRefusalCount atomic.Int32

	// Guarded by table.mutex.
	state    socketState
	element  *list.Element
	workerID string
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
	if table.controlSockets[socket.workerID] == socket {
		delete(table.controlSockets, socket.workerID)
	} else if table.bulkSockets[socket.workerID] == socket {
		delete(table.bulkSockets, socket.workerID)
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

// admitWorker returns a gRPC status. It closes the socket shortly after a refusal.
func (socket *acceptedSocket) admitWorker(workerID string, isBulk bool) error {
	table := socket.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if socket.state != unclassified {
		return nil
	}
	sockets, availableCount := table.controlSockets, table.countAvailable()
	if isBulk {
		sockets, availableCount = table.bulkSockets, availableCount-len(table.bulkSockets)
	}
	if abandoned := sockets[workerID]; abandoned != nil {
		go abandoned.Close()
	} else if availableCount <= 0 {
		time.AfterFunc(refusalCloseDelay, func() { socket.Close() })
		if isBulk {
			return errNoBulkSocket
		}
		return status.Error(codes.ResourceExhausted, table.refuseSocket().Error())
	}
	sockets[workerID], socket.workerID = socket, workerID
	socket.setState(heldByWorker)
	table.evictBulkSockets()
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
		table.evictBulkSockets()
	case isShortLived && table.counts[heldForOneRequest] < table.getSingleRequestLimit():
		socket.setState(heldForOneRequest)
	default:
		err = table.refuseSocket()
	}
	return socket.state == heldByHTTPClient, err
}
