package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"time"
)

const (
	// grpcPrefix begins the HTTP/2 connection preface, and no HTTP/1.1 request.
	grpcPrefix = "PRI "
	// prefixTimeout covers the TLS handshake and the arrival of a connection's first bytes.
	prefixTimeout    = 10 * time.Second
	acceptRetryDelay = 250 * time.Millisecond
)

// Listener divides the connections of one port by protocol, after terminating
// TLS. Closing it, or either of its listeners, closes the port.
type Listener struct {
	GRPC, HTTP net.Listener

	socket  net.Listener
	sockets *socketTable
	// tlsConfig is nil for plaintext.
	tlsConfig                        *tls.Config
	grpcConnections, httpConnections chan net.Conn
	ctx                              context.Context
	cancel                           context.CancelFunc
}

// Listen refuses an address off loopback unless security has a token, and TLS or AllowPlaintext.
func Listen(address string, security Security) (*Listener, error) {
	return ListenWithConfig(net.ListenConfig{}, address, security)
}

// ListenWithConfig is Listen with socket options.
func ListenWithConfig(config net.ListenConfig, address string, security Security) (*Listener, error) {
	tlsConfig, err := security.getServerTLS(address)
	if err != nil {
		return nil, err
	}
	socket, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	listener := &Listener{socket: socket, sockets: newSocketTable(SocketLimits{}), tlsConfig: tlsConfig}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	listener.grpcConnections, listener.httpConnections = make(chan net.Conn), make(chan net.Conn)
	listener.GRPC = &protocolListener{listener, listener.grpcConnections}
	listener.HTTP = &protocolListener{listener, listener.httpConnections}
	return listener, nil
}

// Addr returns the bound address.
func (listener *Listener) Addr() net.Addr { return listener.socket.Addr() }

// Close leaves accepted connections open. It may be called repeatedly.
func (listener *Listener) Close() error {
	listener.cancel()
	if err := listener.socket.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// SetLimits applies to later connections. It closes no admitted one.
func (listener *Listener) SetLimits(limits SocketLimits) {
	listener.sockets.mutex.Lock()
	defer listener.sockets.mutex.Unlock()
	listener.sockets.limits = limits
}

// AcceptConnections feeds GRPC and HTTP until the listener is closed. SetLimits must precede it.
func (listener *Listener) AcceptConnections() {
	sockets := listener.sockets
	for {
		connection, err := listener.socket.Accept()
		switch {
		case err == nil:
			go listener.routeConnection(sockets.addSocket(connection))
			sockets.waitForCapacity(listener.ctx)
		case listener.ctx.Err() != nil:
			return
		default:
			slog.Warn("cannot accept a connection; retrying", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (listener *Listener) routeConnection(connection net.Conn) {
	if listener.tlsConfig != nil {
		connection = tls.Server(connection, listener.tlsConfig)
	}
	ctx, cancel := context.WithTimeout(listener.ctx, prefixTimeout)
	defer cancel()
	stopClose := context.AfterFunc(ctx, func() { connection.Close() })
	prefix := make([]byte, len(grpcPrefix))
	if _, err := io.ReadFull(connection, prefix); err != nil || !stopClose() {
		return
	}
	destination := listener.httpConnections
	if string(prefix) == grpcPrefix {
		destination = listener.grpcConnections
	}
	select {
	case destination <- &prefixedConnection{connection, prefix}:
	case <-listener.ctx.Done():
		connection.Close()
	}
}

type protocolListener struct {
	*Listener
	connections <-chan net.Conn
}

func (listener *protocolListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.ctx.Done():
		return nil, net.ErrClosed
	}
}

// prefixedConnection returns the bytes that routeConnection consumed before any others.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (connection *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(connection.prefix) == 0 {
		return connection.Conn.Read(buffer)
	}
	size := copy(buffer, connection.prefix)
	connection.prefix = connection.prefix[size:]
	return size, nil
}
