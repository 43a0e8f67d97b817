package model

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

const validResponse = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"

// startRawService passes each request to respond, with its body unread. It returns the count of connections.
func startRawService(t *testing.T, respond func(net.Conn, *http.Request)) (*Caller, *atomic.Int32) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var connectionCount atomic.Int32
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			connectionCount.Add(1)
			go func() {
				defer socket.Close()
				reader := bufio.NewReader(socket)
				for request, err := http.ReadRequest(reader); err == nil; request, err = http.ReadRequest(reader) {
					respond(socket, request)
				}
			}()
		}
	}()
	return newTestCaller(t, newTestSpec("http://"+listener.Addr().String()), nil), &connectionCount
}

func sendRawResponse(socket net.Conn, request *http.Request, response string) {
	_, _ = io.Copy(io.Discard, request.Body)
	_, _ = io.WriteString(socket, response)
}

func TestPlainTransport_ReusesOnlyACleanConnection(t *testing.T) {
	for response, expectedCount := range map[string]int32{
		validResponse: 1,
		"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\n" + validResponse:     1,
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\nA: b\r\n\r\n": 1,
		"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}":               3,
		"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}":                                    3,
		validResponse + validResponse:                                                       3,
	} {
		caller, connectionCount := startRawService(t, func(socket net.Conn, request *http.Request) {
			sendRawResponse(socket, request, response)
		})
		for range 3 {
			_, err := caller.Call(t.Context(), newTestAttempt())
			require.NoError(t, err, response)
		}
		require.Equal(t, expectedCount, connectionCount.Load(), response)
	}
}

func TestPlainTransport_ReplacesAConnectionThatEndedWhileIdle(t *testing.T) {
	sockets := make(chan net.Conn, 1)
	caller, connectionCount := startRawService(t, func(socket net.Conn, request *http.Request) {
		sendRawResponse(socket, request, validResponse)
		sockets <- socket
	})
	for round := range 3 {
		_, err := caller.Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		if socket := <-sockets; round == 0 {
			_, _ = io.WriteString(socket, "HTTP/1.1 408 Request Timeout\r\nContent-Length: 0\r\n\r\n")
		} else {
			socket.Close()
		}
		time.Sleep(50 * time.Millisecond) // Loopback delivery can be deferred.
	}
	require.EqualValues(t, 3, connectionCount.Load())
}

func TestPlainTransport_ClosesAnIdleConnection(t *testing.T) {
	t.Parallel()
	var isClosed atomic.Bool
	caller, _ := startRawService(t, func(socket net.Conn, request *http.Request) {
		sendRawResponse(socket, request, validResponse)
		_, _ = io.Copy(io.Discard, socket)
		isClosed.Store(true)
	})
	_, err := caller.Call(t.Context(), newTestAttempt())
	require.NoError(t, err)
	require.Eventually(t, isClosed.Load, 10*idleTimeout, 10*time.Millisecond)
}

func TestPlainTransport_ReadsARefusalWhileItsRequestIsUnread(t *testing.T) {
	caller, _ := startRawService(t, func(socket net.Conn, _ *http.Request) {
		_, _ = io.WriteString(socket, "HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n")
		<-t.Context().Done()
	})
	for range 2 {
		attempt := newTestAttempt()
		attempt.Request.Agent.Private = []byte(strings.Repeat("1", 32<<20))
		_, err := caller.Call(t.Context(), attempt)
		_ = requireOutcome(t, err, pb.Outcome_OUTCOME_REJECTED)
	}
}

func TestPlainTransport_LimitsHeadersAndInterimResponses(t *testing.T) {
	for _, response := range []string{
		"HTTP/1.1 200 OK\r\n" + strings.Repeat("A: b\r\n", 50_000) + "Content-Length: 2\r\n\r\n{}",
		strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", 20_000) + validResponse,
	} {
		caller, _ := startRawService(t, func(socket net.Conn, request *http.Request) {
			sendRawResponse(socket, request, response)
		})
		_, err := caller.Call(t.Context(), newTestAttempt())
		require.Contains(t, requireOutcome(t, err, pb.Outcome_OUTCOME_FAILED).Message, "headers exceed")
	}
}
