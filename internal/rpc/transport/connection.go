package transport

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"outstep/internal/rpc"
)

// trafficClass selects one of the TCP connections to a server. HTTP/2 interleaves the streams of a connection, but
// a heartbeat would still wait for the megabytes that other streams have already put into the socket's buffers.
type trafficClass int

const (
	// bulkClass carries records, values, checkpoints, and every method that trafficClasses omits.
	bulkClass trafficClass = iota
	// controlClass carries only small messages, because their receivers treat a delay as a failure.
	controlClass
	// schedulingClass carries the streams that have heartbeats among their data. Sessions lead to the coordinator
	// and feeds are opened by it, so the two never share a connection.
	schedulingClass
	// logClass carries Raft entries, so that commits do not wait for bulk traffic either.
	logClass

	// SocketsPerPeer is the number of TCP connections that a server opens to another.
	SocketsPerPeer = int(logClass) + 1
	// SocketsPerWorker is the most that a worker opens to a server. Its session uses controlClass.
	SocketsPerWorker = int(controlClass) + 1
)

// bulkRetryDelay is the time from a server's refusal of a worker's bulk socket to the next attempt.
const bulkRetryDelay = time.Minute

// A call waits for socketTimeout for the socket of its class, and then uses the control socket if that is open. A
// firewall or a DNS outage can prevent new connections and leave old ones working. It allows for one lost SYN.
const socketTimeout, socketPollInterval = 2 * time.Second, 10 * time.Millisecond

var trafficClasses = map[string]trafficClass{
	rpc.ShardService_Save_FullMethodName:                 bulkClass,
	rpc.ReplicationService_Deliver_FullMethodName:        controlClass,
	rpc.ShardService_WatchRouting_FullMethodName:         controlClass,
	rpc.ShardService_GetNodeStatus_FullMethodName:        controlClass,
	rpc.CoordinatorService_FindWorkers_FullMethodName:    controlClass,
	rpc.CoordinatorService_Schedule_FullMethodName:       schedulingClass,
	rpc.CoordinatorService_Relay_FullMethodName:          schedulingClass,
	rpc.RegionService_UpdateRegion_FullMethodName:        schedulingClass,
	rpc.ShardService_Follow_FullMethodName:               schedulingClass,
	rpc.ReplicationService_DeliverEntries_FullMethodName: logClass,
}

// Connection reaches one server, over one TCP connection for each traffic class. Each is established on first use
// and reestablished after any failure.
type Connection struct {
	// channels is indexed by trafficClass.
	channels []*channel
	// closeError is the result of every new call once it is set. Without channels it is set from the start.
	closeError atomic.Pointer[error]
	// While isBulkRefused, new calls of bulkClass use controlClass.
	isBulkRefused atomic.Bool
}

// newClosedConnection returns a connection whose calls fail with UNAVAILABLE and reason.
func newClosedConnection(reason string) *Connection {
	connection := &Connection{}
	connection.closeError.Store(new(status.Error(codes.Unavailable, reason)))
	return connection
}

// channel has one TCP connection at a time.
type channel struct {
	*grpc.ClientConn
	monitor socketMonitor
	// hasTimedOut is set from a socketTimeout until this socket opens, or the control socket closes.
	hasTimedOut atomic.Bool
	// openings lets calls share one wait for the socket, which outlives those with a shorter deadline.
	openings singleflight.Group
}

// Invoke implements grpc.ClientConnInterface.
func (connection *Connection) Invoke(
	ctx context.Context, method string, request, response any, options ...grpc.CallOption,
) error {
	if err := connection.GetCloseError(); err != nil {
		return err
	}
	options = append(options, grpc.OnFinish(connection.observeResult))
	return connection.waitForChannel(ctx, method).Invoke(ctx, method, request, response, options...)
}

// NewStream implements grpc.ClientConnInterface.
func (connection *Connection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if err := connection.GetCloseError(); err != nil {
		return nil, err
	}
	options = append(options, grpc.OnFinish(connection.observeResult))
	stream, err := connection.waitForChannel(ctx, method).NewStream(ctx, description, method, options...)
	if err == nil && description.ClientStreams {
		// This call disables gRPC's transparent retry. Otherwise a receive can reopen a stream whose headers were never
		// written, after a send on it has returned io.EOF. Its sender would wait forever for the status.
		_ = stream.Context()
	}
	return stream, err
}

func (connection *Connection) observeResult(err error) {
	if errors.Is(err, errNoBulkSocket) && !connection.isBulkRefused.Swap(true) {
		time.AfterFunc(bulkRetryDelay, func() { connection.isBulkRefused.Store(false) })
	}
}

func (connection *Connection) selectChannel(method string) *channel {
	class, control := trafficClasses[method], connection.channels[controlClass]
	if int(class) >= len(connection.channels) || class == bulkClass && connection.isBulkRefused.Load() {
		return control
	}
	channel := connection.channels[class]
	if channel.hasTimedOut.Load() {
		return control
	}
	if control.GetState() == connectivity.Ready {
		channel.endBackoff()
	}
	return channel
}

// isOpening reports whether channel has no socket although the control channel has one.
func (connection *Connection) isOpening(channel *channel) bool {
	return channel.GetState() != connectivity.Ready &&
		connection.channels[controlClass].GetState() == connectivity.Ready
}

// waitForChannel is selectChannel, after up to socketTimeout for a socket that is being opened.
func (connection *Connection) waitForChannel(ctx context.Context, method string) *channel {
	channel := connection.selectChannel(method)
	if !connection.isOpening(channel) {
		return channel
	}
	opened := channel.openings.DoChan("", func() (any, error) {
		isLate := !connection.waitForSocket(channel, socketTimeout)
		if isLate && !channel.hasTimedOut.Swap(true) {
			slog.Warn("cannot open a further connection; using the established one", "server", channel.Target())
			go func() {
				connection.waitForSocket(channel, math.MaxInt64)
				channel.hasTimedOut.Store(false)
			}()
		}
		return nil, nil
	})
	select {
	case <-opened:
	case <-ctx.Done():
	}
	return connection.selectChannel(method)
}

// waitForSocket reports whether isOpening becomes false within timeout, which excludes any pause of this process.
func (connection *Connection) waitForSocket(channel *channel, timeout time.Duration) bool {
	for timeout > 0 && connection.isOpening(channel) {
		channel.Connect()
		ctx, cancel := context.WithTimeout(context.Background(), socketPollInterval)
		if state := channel.GetState(); state != connectivity.Ready {
			channel.WaitForStateChange(ctx, state)
		}
		cancel()
		timeout -= socketPollInterval
	}
	return timeout > 0
}

// HasSocketTimeout reports whether calls of method use the control socket because their own cannot be opened.
func (connection *Connection) HasSocketTimeout(method string) bool {
	class := int(trafficClasses[method])
	return class < len(connection.channels) && connection.channels[class].hasTimedOut.Load()
}

// HasFailedSocketChecks reports whether CheckSocket has recently replaced the socket of method several times.
func (connection *Connection) HasFailedSocketChecks(method string) bool {
	return connection.GetCloseError() == nil && connection.selectChannel(method).monitor.hasFailedRepeatedly()
}

// CheckSocket replaces the TCP connection that carries method unless it answers soon. It does not block. It is for
// a caller whose response is late although the server is up, as when a firewall has dropped one flow.
func (connection *Connection) CheckSocket(method string) {
	if connection.GetCloseError() == nil {
		connection.selectChannel(method).monitor.startCheck()
	}
}

// Reconnect ends the backoff of failed TCP connections, for a caller that knows the server to be up.
func (connection *Connection) Reconnect() {
	for _, channel := range connection.channels {
		channel.endBackoff()
	}
}

func (channel *channel) endBackoff() {
	// ResetConnectBackoff reads a map without a lock. A channel writes that map only before its first attempt.
	if channel.GetState() == connectivity.TransientFailure {
		channel.ResetConnectBackoff()
	}
}

// GetCloseError returns nil unless the connection is closed, and then an UNAVAILABLE status.
func (connection *Connection) GetCloseError() error {
	if err := connection.closeError.Load(); err != nil {
		return *err
	}
	return nil
}

// Close fails the calls in progress with CANCELED, and later ones with UNAVAILABLE.
func (connection *Connection) Close() {
	connection.closeError.Store(new(status.Error(codes.Unavailable, "the server's address is no longer in use")))
	for _, channel := range connection.channels {
		channel.Close()
	}
}
