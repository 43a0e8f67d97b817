package client

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/loopback"
)

var testRun = api.RunReference{ID: "town"}

func newTestClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	var addresses []string
	for _, handler := range handlers {
		server := loopback.NewServer(handler)
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	client, err := New(addresses, transport.Security{})
	require.NoError(t, err)
	return client
}

func newRefusingHandler(code string, requestCount *atomic.Int64) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		http.Error(writer, `{"error":{"code":"`+code+`","message":"refused as `+code+`"}}`, http.StatusConflict)
	}
}

func serveNothing(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func serveStatus(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, `{"id":"town","uid":"7","agent_count":3}`)
}

func TestRequestsFailOverAndThenStayOnTheServerThatAnswered(t *testing.T) {
	var refusalCount atomic.Int64
	client := newTestClient(t, http.NotFound, newRefusingHandler(api.CodeUnavailable, &refusalCount),
		serveStatus)
	for range 3 {
		status, err := client.GetRun(t.Context(), testRun)
		require.NoError(t, err)
		require.Equal(t, 3, status.AgentCount)
	}
	require.EqualValues(t, 1, refusalCount.Load())
}

func TestARefusalIsFinal(t *testing.T) {
	client := newTestClient(t, addControlVersion(newRefusingHandler(api.CodeNotFound, new(atomic.Int64))), serveStatus)
	_, err := client.GetRun(t.Context(), testRun)
	require.True(t, HasCode(err, api.CodeNotFound))
	require.Error(t, client.ControlRun(t.Context(), testRun, "delete"))
	require.NoError(t, client.ControlRun(t.Context(), api.RunReference{ID: "town", UID: "7"}, "delete"))
}

func TestTimeoutNamesTheFailureOfEachServer(t *testing.T) {
	client := newTestClient(t, http.NotFound, newRefusingHandler(api.CodeUnavailable, new(atomic.Int64)))
	client.Timeout = 0
	_, err := client.GetCluster(t.Context())
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorContains(t, err, client.getServers()[0]+": unexpected response with status 404")
	require.ErrorContains(t, err, client.getServers()[1]+": refused as unavailable")
}

func TestTimeoutDoesNotRunWhileTheServerUpgradesItsData(t *testing.T) {
	const timeout = 200 * time.Millisecond
	var requestCount atomic.Int64
	client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 3 {
			time.Sleep(timeout)
			writer.Header().Set(api.UpgradingHeader, "true")
		}
		http.Error(writer, `{"error":{"code":"unavailable"}}`, http.StatusServiceUnavailable)
	})
	client.Timeout = timeout
	_, err := client.GetCluster(t.Context())
	require.ErrorIs(t, err, ErrUnavailable)
	require.Greater(t, requestCount.Load(), int64(3))
}

func TestAttemptsAfterTheTimeoutGetNoLonger(t *testing.T) {
	client := newTestClient(t, serveNothing, serveNothing, serveNothing)
	client.Timeout, client.inactivityTimeout = 0, 20*time.Millisecond
	_, err := client.GetCluster(t.Context())
	for _, server := range client.getServers() {
		require.ErrorContains(t, err, server+": the server stopped responding for 20ms")
	}
}

func TestAnAttemptMayLastAsLongAsTheTimeout(t *testing.T) {
	client := newTestClient(t, serveNothing, serveNothing, serveNothing)
	client.Timeout, client.inactivityTimeout = 40*time.Millisecond, 20*time.Millisecond
	_, err := client.GetCluster(t.Context())
	require.ErrorContains(t, err, "the server stopped responding for 40ms")
	require.NotContains(t, err.Error(), "for 60ms")
}

func TestTheTokenIsNeverSentUnencryptedOffLoopback(t *testing.T) {
	_, err := New([]string{"server.invalid:7400", "127.0.0.1:7400"}, transport.Security{Token: "secret"})
	require.ErrorIs(t, err, transport.ErrInvalidConfig)
}
