package model

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	connectTimeout = 5 * time.Second
	// idleTimeout is below the times after which servers close an idle connection: Gunicorn 2 s, uvicorn 5 s.
	// A request that crosses such a close can be indistinguishable from one lost in mid-call.
	idleTimeout = 1500 * time.Millisecond
)

// httpTransport is shared by all callers, so that connections outlive sessions
// and changes of settings. It speaks HTTP/1.1, where a canceled call closes its
// connection and a lost connection costs one call.
var httpTransport = &http.Transport{
	Proxy:                  http.ProxyFromEnvironment,
	DialContext:            dialConnection,
	TLSHandshakeTimeout:    connectTimeout,
	MaxIdleConnsPerHost:    1 << 20, // the slot count is the effective limit
	IdleConnTimeout:        idleTimeout,
	MaxResponseHeaderBytes: 256 << 10,
	DisableCompression:     true,
}

// LimitIdleConnections bounds the connections that no call uses, of which each URL could otherwise
// keep one for every slot. It must precede the first call.
func LimitIdleConnections(count int) { httpTransport.MaxIdleConns = max(count, 1) }

// connection detects a request that the service cannot have received whole, and so cannot have executed.
//
// A FIN acknowledges every byte that had arrived when its sender closed. So if a read reaches
// the FIN while written bytes are unacknowledged, or a write follows it, those bytes arrived after
// the close. After a failed write the request is incomplete. A reset proves nothing.
type connection struct {
	net.Conn
	// mutex orders each write before or after the inspection of the send queue.
	mutex                   sync.Mutex
	hasEnded, isUndelivered bool
}

func dialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	dialed, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: dialed}, nil
}

func (connection *connection) Read(buffer []byte) (int, error) {
	byteCount, err := connection.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		connection.hasEnded = true
		connection.isUndelivered = connection.isUndelivered || hasUnacknowledgedBytes(connection.Conn)
	}
	return byteCount, err
}

func (connection *connection) Write(buffer []byte) (int, error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	byteCount, err := connection.Conn.Write(buffer)
	connection.isUndelivered = connection.isUndelivered || connection.hasEnded || err != nil
	return byteCount, err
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
