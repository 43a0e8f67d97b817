package server

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/internal/server/httpapi"
)

// startLimitedServer returns a function that sends a request with further headers on a new connection.
func startLimitedServer(t *testing.T) func(headers string) *bufio.Reader {
	security := transport.Security{Token: "secret"}
	listener, err := transport.Listen("127.0.0.1:0", security)
	require.NoError(t, err)
	listener.SetLimits(transport.SocketLimits{MaxOpenCount: 200, MaxClientCount: 8})
	go listener.AcceptConnections()
	server := &http.Server{
		Handler:     limitConnections(httpapi.Authenticator{Security: security}, http.NotFoundHandler()),
		ConnContext: transport.WithSocket,
	}
	go func() { _ = server.Serve(listener.HTTP) }()
	t.Cleanup(func() { server.Close() })
	return func(headers string) *bufio.Reader {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		_, err = fmt.Fprintf(connection, "POST /v1/runs/town/pause HTTP/1.1\r\nHost: localhost\r\n%s\r\n", headers)
		require.NoError(t, err)
		return bufio.NewReader(connection)
	}
}

func TestRequestsWithoutTheTokenTakeNoSocketFromClients(t *testing.T) {
	t.Parallel()
	sendRequest := startLimitedServer(t)
	for index := range 100 {
		response, err := http.ReadResponse(sendRequest(fmt.Sprintf("Content-Length: %d\r\n", index%2)), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	response, err := http.ReadResponse(sendRequest("Authorization: Bearer secret\r\n"), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	require.False(t, response.Close)
}

func TestConnectionWithAnUnsentBodyIsClosed(t *testing.T) {
	t.Parallel()
	sendRequest := startLimitedServer(t)
	var responses []io.Reader
	for _, authorization := range []string{"", "Authorization: Bearer secret\r\n"} {
		for _, body := range []string{"Content-Length: 1\r\n", "Transfer-Encoding: chunked\r\n"} {
			responses = append(responses, sendRequest(authorization+body))
		}
	}
	for _, response := range responses {
		_, err := io.ReadAll(response)
		require.NoError(t, err)
	}
}
