package model

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	connectTimeout = 5 * time.Second
	// idleTimeout is below the times after which servers close an idle connection: Gunicorn 2 s, uvicorn 5 s. A
	// request that is sent while the server closes the connection can be indistinguishable from one lost in mid-call.
	idleTimeout = 1500 * time.Millisecond

	// A connection starts no call after 1 to 1.5 times minLifetime, so that calls follow the servers that are added to
	// or removed from a name or a load balancer. The range spreads the handshakes.
	minLifetime = 15 * time.Second

	// minRejectableBytes exempts from writeErrorDelay the alert with which TLS closes a connection.
	writeErrorDelay, minRejectableBytes = 500 * time.Millisecond, 256

	// The path to a service is lost once its machine has acknowledged nothing for pathTimeout. A kernel
	// acknowledges data and keepalive probes however slow the service is, so this never ends a slow call.
	pathTimeout                    = 7 * time.Second
	keepaliveIdle, pathProbePeriod = 2 * time.Second, time.Second
)

// httpTransport is shared by all callers, so that connections outlive sessions
// and changes of settings. It speaks HTTP/1.1, where a canceled call closes its
// connection and a lost connection costs one call.
var httpTransport = &http.Transport{
	Proxy:                  http.ProxyFromEnvironment,
	DialContext:            (&addressDialer{lookUp: net.DefaultResolver.LookupNetIP}).dialConnection,
	TLSHandshakeTimeout:    connectTimeout,
	MaxIdleConnsPerHost:    1 << 20, // the slot count is the effective limit
	IdleConnTimeout:        idleTimeout,
	MaxResponseHeaderBytes: 256 << 10,
	DisableCompression:     true,
}

var idleLimitOnce sync.Once

// LimitIdleConnections bounds the connections that no call uses, of which each URL could otherwise
// keep one for every slot. It must precede the first model call. The first count applies to all workers of a process.
func LimitIdleConnections(count int) {
	idleLimitOnce.Do(func() { httpTransport.MaxIdleConns = max(count, 1) })
}

// connection detects a request that the service cannot have received whole, and so cannot have executed.
//
// A FIN acknowledges every byte that had arrived when its sender closed. So if a read reaches the FIN while written
// bytes are unacknowledged, or a write follows it, those bytes arrived after the close. After a failed write the
// request is incomplete. A TCP reset does not show how much of the request arrived.
type connection struct {
	net.Conn
	expiryTime time.Time
	// mutex orders each write before or after the inspection of the send queue.
	mutex                   sync.Mutex
	hasEnded, isUndelivered bool
	isPathLost              atomic.Bool
}

func (chooser *addressDialer) dialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: net.KeepAliveConfig{
		Enable: true, Idle: keepaliveIdle, Interval: pathProbePeriod,
		Count: int((pathTimeout - keepaliveIdle) / pathProbePeriod),
	}}
	dialed, err := chooser.dialAddress(ctx, dialer, network, address)
	if err != nil {
		return nil, err
	}
	opened := &connection{Conn: dialed, expiryTime: time.Now().Add(chooser.chooseLifetime(dialed))}
	time.AfterFunc(pathProbePeriod, opened.checkPath)
	return opened, nil
}

// hasExpired takes a connection of httpTransport.
func hasExpired(used net.Conn) bool {
	if secured, ok := used.(*tls.Conn); ok {
		return hasExpired(secured.NetConn())
	}
	plaintext, ok := used.(*connection)
	return ok && time.Now().After(plaintext.expiryTime)
}

// checkPath detects a lost network path while data is unacknowledged, during which the kernel sends no keepalive
// probes. It repeats until the connection is closed. TCP_USER_TIMEOUT would also end a large request that a busy
// service has not begun to read.
func (connection *connection) checkPath() {
	switch age, isOpen := getRetransmissionAge(connection.Conn); {
	case age > pathTimeout-pathProbePeriod:
		connection.isPathLost.Store(true)
		connection.Close()
	case isOpen:
		time.AfterFunc(pathProbePeriod, connection.checkPath)
	}
}

// explainError reports a close by checkPath as the kernel reports failed keepalive probes.
func (connection *connection) explainError(err error) error {
	if err != nil && connection.isPathLost.Load() {
		return syscall.ETIMEDOUT
	}
	return err
}

func (connection *connection) Read(buffer []byte) (int, error) {
	byteCount, err := connection.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		connection.hasEnded = true
		connection.isUndelivered = connection.isUndelivered || hasUnacknowledgedBytes(connection.Conn)
	}
	return byteCount, connection.explainError(err)
}

func (connection *connection) Write(buffer []byte) (int, error) {
	connection.mutex.Lock()
	byteCount, err := connection.Conn.Write(buffer)
	connection.isUndelivered = connection.isUndelivered || connection.hasEnded || err != nil
	connection.mutex.Unlock()
	// A service may reject a large request by its headers, and close. The transport discards that response unless it
	// reads it before this error.
	if len(buffer) >= minRejectableBytes && (errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)) {
		time.Sleep(writeErrorDelay)
	}
	return byteCount, connection.explainError(err)
}

// ReadFrom receives the part of a plaintext request that exceeds the transport's buffer, and writes it without a
// copy. Otherwise each such request allocates 32 KiB and is written in pieces of that size (journal/optimizations.md).
func (connection *connection) ReadFrom(body io.Reader) (int64, error) {
	// The limit is the request's Content-Length, which is the length of its body.
	if limited, ok := body.(*io.LimitedReader); ok {
		body = limited.R
	}
	return io.Copy(struct{ io.Writer }{connection}, body)
}

// isRequestUndelivered is false for nil, and for a TLS connection, whose last write may be an alert.
func isRequestUndelivered(used net.Conn) bool {
	plaintext, ok := used.(*connection)
	if !ok {
		return false
	}
	plaintext.mutex.Lock()
	defer plaintext.mutex.Unlock()
	return plaintext.isUndelivered
}
