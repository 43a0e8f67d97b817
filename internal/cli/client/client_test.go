package client

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

var testRun = api.RunReference{ID: "town"}

func newTestClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	var addresses []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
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

// newScanHandler serves a run of 3 agents, and calls end after at most 5 records of a stream.
func newScanHandler(t *testing.T, end http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/records") {
			_, _ = io.WriteString(writer, `{"id":"town","uid":"7","agent_count":3}`)
			return
		}
		assert.Equal(t, "7", request.FormValue("uid"))
		firstStep, _ := strconv.Atoi(request.FormValue("first_step"))
		for index := range 5 {
			step := world.AgentStep{Agent: world.AgentIndex(index % 3), Step: world.Step(firstStep + index/3)}
			encoded := world.AppendRecord(nil, &world.Record{AgentStep: step})
			_, _ = writer.Write(append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...))
		}
		writer.(http.Flusher).Flush()
		end(writer, request)
	}
}

func TestRequestsFailOverAndThenStayOnTheServerThatAnswered(t *testing.T) {
	var refusalCount atomic.Int64
	client := newTestClient(t, http.NotFound, newRefusingHandler(api.CodeUnavailable, &refusalCount),
		newScanHandler(t, nil))
	for range 3 {
		status, err := client.GetRun(t.Context(), testRun)
		require.NoError(t, err)
		require.Equal(t, 3, status.AgentCount)
	}
	require.EqualValues(t, 1, refusalCount.Load())
}

func TestARefusalIsFinal(t *testing.T) {
	client := newTestClient(t, newRefusingHandler(api.CodeNotFound, new(atomic.Int64)), newScanHandler(t, nil))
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
	require.ErrorContains(t, err, client.servers[0]+": unexpected response with status 404")
	require.ErrorContains(t, err, client.servers[1]+": refused as unavailable")
}

func TestScanVisitsEachRecordOnceThroughBrokenStreams(t *testing.T) {
	client := newTestClient(t,
		serveNothing,
		newScanHandler(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
		newScanHandler(t, func(http.ResponseWriter, *http.Request) {}),
		newScanHandler(t, serveNothing))
	client.silenceTimeout = 50 * time.Millisecond
	var visited []int
	require.NoError(t, client.ScanRecords(t.Context(), testRun, 1, 5, func(record *world.Record) error {
		visited = append(visited, 10*int(record.Step)+int(record.Agent))
		return nil
	}))
	require.Equal(t, []int{10, 11, 12, 20, 21, 22, 30, 31, 32, 40, 41, 42, 50, 51, 52}, visited)

	expected := errors.New("disk full")
	require.Equal(t, expected, client.ScanRecords(t.Context(), testRun, 0, 0, func(*world.Record) error {
		return expected
	}))
}

func TestTheTokenIsNeverSentUnencryptedOffLoopback(t *testing.T) {
	_, err := New([]string{"server.invalid:7400", "127.0.0.1:7400"}, transport.Security{Token: "secret"})
	require.ErrorIs(t, err, transport.ErrInvalidConfig)
}
