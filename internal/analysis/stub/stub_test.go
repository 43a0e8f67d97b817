package stub

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/world"
)

func startStub(t testing.TB, options Options) Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- Serve(t.Context(), options, listener) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return Client{"http://" + listener.Addr().String() + "/step"}
}

func formatBody(step world.Step, neighborCount int) string {
	agent := world.Agent{
		ID: "ada", Position: world.Position{X: 3, Y: 4},
		Public: []byte(`{"says":"the market opens early on Monday","step":1}`),
	}
	request := &world.Request{Run: "demo", Seed: 42, Step: step, Agent: agent}
	for range neighborCount {
		request.Neighbors = append(request.Neighbors, agent)
	}
	return string(world.AppendRequest(nil, request))
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

// postCall returns the status code and the body of the response as one string.
func postCall(ctx context.Context, stub Client, header http.Header, body string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, stub.ModelURL, strings.NewReader(body))
	request.Header = header
	response, err := httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, content), err
}

func TestStubValidatesRequests(t *testing.T) {
	stub := startStub(t, Options{})
	for _, testCase := range []struct{ header, body, expected string }{
		{"", formatBody(1, 3000), `200 {"x":3,"y":4,`},
		{"", `{"run":"demo"}`, "400 request lacks"},
		{"", `{"step":1.5}`, "400 /step must be an integer"},
		{`{"width":0}`, formatBody(1, 0), "400 stub parameters"},
	} {
		response, err := postCall(t.Context(), stub, http.Header{"Outstep-Stub": {testCase.header}}, testCase.body)
		require.NoError(t, err)
		require.Contains(t, response, testCase.expected)
	}
}

func TestStubWaitsForLatencyOfKeyVariant(t *testing.T) {
	stub := startStub(t, Options{TimeScale: 0.02, RedrawShare: 1})
	_, err := stub.SwapTimings(t.Context(), 1)
	require.NoError(t, err)
	for variant := range 20 {
		header := http.Header{"Idempotency-Key": {fmt.Sprintf("uid-0-1-%x", variant)}}
		_, err := postCall(t.Context(), stub, header, formatBody(world.Step(1+variant/18), 0))
		require.NoError(t, err)
	}
	timings, err := stub.SwapTimings(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, timings, 18)
	defaultTown, _ := town.ParseHeader("")
	for variant, timing := range timings {
		latency := defaultTown.GetLatency(town.NewResident(42, "ada"), 1, uint64(variant), 1) / 50
		require.GreaterOrEqual(t, timing.ResponseTime-timing.ArrivalTime, (latency - time.Millisecond).Microseconds())
	}
}

func TestStubCountsCanceledCalls(t *testing.T) {
	options := Options{TimeScale: maxTimeScale}
	stub := startStub(t, options)
	waitForStatistics := func(expected Statistics) {
		require.Eventually(t, func() bool {
			actual, err := stub.GetStatistics(t.Context())
			return err == nil && reflect.DeepEqual(expected, actual)
		}, time.Minute, time.Millisecond)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = postCall(ctx, stub, http.Header{}, formatBody(1, 0)) }()
	waitForStatistics(Statistics{Options: options, CallCount: 1, OpenCount: 1})
	cancel()
	waitForStatistics(Statistics{Options: options, CallCount: 1, CanceledCount: 1})
}

// BenchmarkCall includes the cost of the HTTP client, which runs in the same process.
func BenchmarkCall(b *testing.B) {
	for _, neighborCount := range []int{5, 200, 3000} {
		b.Run(fmt.Sprintf("neighbors=%d", neighborCount), func(b *testing.B) {
			stub, body := startStub(b, Options{}), formatBody(1, neighborCount)
			b.SetParallelism(16)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if _, err := postCall(context.Background(), stub, http.Header{}, body); err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
		})
	}
}

func TestEachEndpointAppliesItsOwnBackendModel(t *testing.T) {
	var stubs []Client
	for _, handler := range NewHandlers(Options{TimeScale: 0.001, Backend: backend.Settings{
		EndpointCount: 2, Limits: backend.Limits{ConcurrentCallCount: 1, RetryAfterSeconds: 7},
		Cache:   backend.Cache{AgentCount: 1, HitLatencyRatio: 0.5},
		Changes: []backend.Change{{EndpointNumber: 1, Hang: true}},
	}}) {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		stubs = append(stubs, Client{server.URL})
	}
	hung, healthy := stubs[0], stubs[1]
	waitForCounters := func(stub Client, expected backend.Counters, expectedOpenCount int64) {
		require.Eventually(t, func() bool {
			actual, err := stub.GetStatistics(t.Context())
			return err == nil && actual.Counters == expected && actual.OpenCount == expectedOpenCount
		}, time.Minute, time.Millisecond)
	}
	// The second round is accepted only if the disconnection has freed the endpoint.
	for round := range int64(2) {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = postCall(ctx, hung, http.Header{}, formatBody(1, 0)) }()
		waitForCounters(hung, backend.Counters{RejectionCount: round, HitCount: round, MissCount: 1}, 1)
		response, err := http.Post(hung.ModelURL, "application/json", strings.NewReader(formatBody(1, 0)))
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, "429 7", fmt.Sprint(response.StatusCode, " ", response.Header.Get("Retry-After")))

		text, err := postCall(ctx, healthy, http.Header{}, formatBody(1, 0))
		require.NoError(t, err)
		require.Contains(t, text, fmt.Sprintf(`,"usage":{"cached_tokens":%d,`, 600*round))
		cancel()
		waitForCounters(hung, backend.Counters{RejectionCount: round + 1, HitCount: round, MissCount: 1}, 0)
	}
}
