package model

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
	"unicode"
)

// A request of at most maxSynchronousBytes fits in the socket buffers, so writing it never waits for the service.
const maxSynchronousBytes = 32 << 10

// plainTransport is an http.RoundTripper for one address without TLS or a proxy. net/http writes and
// parses the messages. Unlike in http.Transport, the caller's goroutine does the I/O; the two
// goroutines of each connection cost a fifth of a small call (journal/worker-overhead.md).
type plainTransport struct{ address string }

func selectTransport(target *url.URL) http.RoundTripper {
	proxy, err := httpTransport.Proxy(&http.Request{URL: target})
	needsIDNA := strings.ContainsFunc(target.Host, func(character rune) bool { return character > unicode.MaxASCII })
	if target.Scheme != "http" || proxy != nil || err != nil || needsIDNA {
		return httpTransport
	}
	return &plainTransport{net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), "80"))}
}

// RoundTrip requires a trace with GotConn, and never repeats a request.
func (transport *plainTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, used := request.Context(), plainConnections.takeConnection(transport.address)
	isReused := used != nil
	if !isReused {
		dialed, err := dialConnection(ctx, "tcp", transport.address)
		if err != nil {
			return nil, err
		}
		used = &plainConnection{connection: dialed.(*connection), address: transport.address}
		used.limit.R, used.reader = dialed, bufio.NewReader(&used.limit)
	}
	httptrace.ContextClientTrace(ctx).GotConn(httptrace.GotConnInfo{Conn: used.connection, Reused: isReused})

	exchange := &plainExchange{used: used, writeResult: make(chan error, 1)}
	exchange.stopCancellation = context.AfterFunc(ctx, func() { used.Close() })
	if request.ContentLength <= maxSynchronousBytes {
		exchange.writeRequest(request)
	} else {
		go exchange.writeRequest(request) // The service may refuse the request without reading it.
	}
	response, err := used.readResponse(request)
	if err != nil {
		// The kernel reports a socket's error once, so after a failed write a read sees only the end of the stream.
		_, writeErr := exchange.takeWriteResult()
		exchange.Close()
		return nil, cmp.Or(ctx.Err(), writeErr, err)
	}
	exchange.body, exchange.allowsReuse = response.Body, !response.Close && response.StatusCode >= http.StatusOK
	response.Body = exchange
	return response, nil
}

type plainConnection struct {
	*connection
	address string
	// reader reads from limit.
	reader *bufio.Reader
	limit  io.LimitedReader
}

// readResponse skips interim responses, which count toward the limit on headers.
func (used *plainConnection) readResponse(request *http.Request) (*http.Response, error) {
	for used.limit.N = httpTransport.MaxResponseHeaderBytes; ; {
		switch response, err := http.ReadResponse(used.reader, request); {
		case err != nil && used.limit.N <= 0:
			return nil, fmt.Errorf("response headers exceed %d bytes", httpTransport.MaxResponseHeaderBytes)
		case err != nil || response.StatusCode/100 != 1 || response.StatusCode == http.StatusSwitchingProtocols:
			used.limit.N = math.MaxInt64
			return response, err
		}
	}
}

// plainExchange is one use of a connection, and the body of its response.
type plainExchange struct {
	used             *plainConnection
	writeResult      chan error
	stopCancellation func() bool

	body                    io.Reader
	allowsReuse, isComplete bool
}

var requestWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxSynchronousBytes) }}

func (exchange *plainExchange) writeRequest(request *http.Request) {
	writer := requestWriters.Get().(*bufio.Writer)
	defer requestWriters.Put(writer)
	writer.Reset(exchange.used.connection)
	writeErr := request.Write(writer)
	exchange.writeResult <- cmp.Or(writer.Flush(), writeErr) // Flush returns the socket's own error.
}

func (exchange *plainExchange) takeWriteResult() (isFinished bool, err error) {
	select {
	case err = <-exchange.writeResult:
		return true, err
	default:
		return false, nil
	}
}

func (exchange *plainExchange) Read(buffer []byte) (int, error) {
	size, err := exchange.body.Read(buffer)
	exchange.isComplete = errors.Is(err, io.EOF)
	return size, err
}

// Close must be called once. It keeps the connection only if both messages are complete and nothing follows them.
func (exchange *plainExchange) Close() error {
	isWritten, err := exchange.takeWriteResult()
	if exchange.stopCancellation() && isWritten && err == nil && exchange.allowsReuse && exchange.isComplete &&
		exchange.used.reader.Buffered() == 0 && plainConnections.addConnection(exchange.used) {
		return nil
	}
	return exchange.used.Close()
}
