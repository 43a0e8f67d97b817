package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"
	"google.golang.org/protobuf/encoding/protodelim"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/routing"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/query"
	"outstep/internal/world"
	"outstep/test/fixtures/fakeshards"
)

func getTestIdentity() transport.Identity { return transport.Identity{NodeID: 1, ClusterID: 7} }

// newTestHandler returns a handler that serves only routes which read no shard. Package e2e tests the others.
func newTestHandler(t *testing.T, token string) *handler {
	t.Helper()
	peers, err := transport.NewPeers(nil, transport.Security{}, func() uint64 { return 0 })
	require.NoError(t, err)
	router := routing.NewServerRouter(1, peers, func() (*pb.Routing, <-chan struct{}) { return nil, nil })
	t.Cleanup(router.Close)
	return NewHandler(Config{
		Cluster: query.New(query.Config{
			GetRouting: fakeshards.NewRouting(0, 1), GetAddresses: peers.GetAddresses, Router: router,
		}),
		GetIdentity:   getTestIdentity,
		Authenticator: Authenticator{Security: transport.Security{Token: token}}, IsReady: func() bool {
			return false
		},
	}).(*handler)
}

func sendRequest(handler http.Handler, method, path string, header map[string]string) int {
	request, response := httptest.NewRequest(method, "http://127.0.0.1:7400"+path, nil), httptest.NewRecorder()
	for name, value := range header {
		request.Header.Set(name, value)
		if name == "Host" {
			request.Host = value
		}
	}
	handler.ServeHTTP(response, request)
	return response.Code
}

func TestEveryRouteButTheProbesRequiresTheToken(t *testing.T) {
	handler := newTestHandler(t, "secret")
	for _, route := range handler.routes {
		expected, isProbe := map[string]int{
			"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable,
		}[route.pattern]
		if !isProbe {
			expected = http.StatusUnauthorized
		}
		for _, authorization := range []string{"", "Bearer ", "Bearer secre", "Basic secret", "secret"} {
			require.Equal(t, expected, sendRequest(handler, route.method, route.pattern,
				map[string]string{"Authorization": authorization}), route.pattern)
		}
	}
	require.Equal(t, http.StatusOK, sendRequest(handler, "GET", "/metrics?runs=false",
		map[string]string{"Authorization": "Bearer secret", "Host": "node.example.com"}))
}

func TestWebPagesCannotReachAServerWithoutAToken(t *testing.T) {
	handler := newTestHandler(t, "")
	for _, header := range []map[string]string{
		{
			"Host": "rebound.example.com:7400", "Origin": "http://rebound.example.com:7400",
			"Sec-Fetch-Site": "same-origin",
		},
		{"Host": "127.0.0.1.example.com"}, {"Host": "localhost.example.com"}, {"Host": "0.0.0.0:7400"},
		{"Origin": "https://example.com"}, {"Origin": "http://127.0.0.1:3000"}, {"Origin": "null"},
		{"Sec-Fetch-Site": "cross-site"}, {"Sec-Fetch-Site": "same-site"},
	} {
		for _, route := range handler.routes {
			if route.pattern != "/healthz" && route.pattern != "/readyz" {
				require.Equal(t, http.StatusForbidden, sendRequest(handler, route.method, route.pattern, header),
					"%s with %v", route.pattern, header)
			}
		}
	}
	for _, header := range []map[string]string{
		nil, {"Host": "localhost:8080"}, {"Host": "[::1]:7400"}, {"Sec-Fetch-Site": "none"},
		{"Origin": "http://127.0.0.1:7400", "Sec-Fetch-Site": "same-origin"},
	} {
		require.Equal(t, http.StatusOK, sendRequest(handler, "GET", "/metrics?runs=false", header), header)
	}
}

func TestUnknownPathsAndMethods(t *testing.T) {
	handler := newTestHandler(t, "")
	handler.Dashboard = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	require.Equal(t, http.StatusOK, sendRequest(handler, "GET", "/", nil))
	require.Equal(t, http.StatusNotFound, sendRequest(handler, "GET", "/v1/runs/a/../../cluster", nil))
	require.Equal(t, http.StatusNotFound, sendRequest(handler, "GET", "/v1/runs/%FF", nil))
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(handler, "GET", "/v1/runs/a/delete", nil))
}

func TestOpenAPIFileMatchesTheRoutesAndTypes(t *testing.T) {
	content, err := os.ReadFile("../../../docs/reference/openapi.yaml")
	require.NoError(t, err)
	var document struct {
		Paths      map[string]map[string]any
		Components struct {
			Schemas map[string]struct {
				Properties map[string]struct{ Enum []string }
			}
		}
	}
	require.NoError(t, yaml.Unmarshal(content, &document))
	var documented, served []string
	for path, operations := range document.Paths {
		delete(operations, "parameters")
		for method := range operations {
			documented = append(documented, strings.ToUpper(method)+" "+path)
		}
	}
	for _, route := range newTestHandler(t, "").routes {
		served = append(served, route.method+" "+route.pattern)
	}
	require.ElementsMatch(t, served, documented)

	record := &world.Record{
		Attributes: world.EncodeAttributes([]byte("hall"), world.EncodeFollows([]world.AgentIndex{0}),
			world.EncodeCounters(map[string]int64{"coins": 1})),
		Send: world.SentMessages(nil).AppendMessage(0, nil), Error: []byte("failed"),
		Parent: []byte("bo"), IsRemoved: true,
	}
	examples := map[string][]byte{"Record": world.AppendRecordJSON(nil, "", record, []string{"ada"})}
	for _, value := range []any{
		api.ErrorResponse{}, api.Error{}, api.RunList{}, api.ModelChange{}, api.Activity{},
		api.RunStatus{
			MaxAgents: 1, LivingCount: new(1), ChangedSettings: []string{""}, KeptParamSteps: []int32{1}, InputCount: 1,
		},
		api.StepStatus{},
		api.Submission{}, api.AgentList{}, api.Explanation{}, api.Map{}, api.Cluster{}, api.Node{}, api.Shard{},
		api.Rewind{}, api.ScanRequest{}, api.ServerAddress{}, api.ServerList{}, api.MembershipChange{},
		api.InitResult{}, api.WorkerList{}, api.Worker{},
		api.MembershipResult{}, api.RecoveryRequest{}, api.Recovery{}, api.ClusterHealth{}, api.ServerHealth{},
		api.ShardHealth{}, api.OutputList{}, api.OutputEntry{}, api.Failure{},
		api.TokenRequest{}, api.Token{}, api.TokenList{}, api.GroupChange{}, api.Group{}, api.GroupList{},
		api.ScrubRequest{}, api.ScrubProgress{}, api.CorruptReplica{},
	} {
		examples[reflect.TypeOf(value).Name()], err = json.Marshal(value)
		require.NoError(t, err)
	}
	schemas := document.Components.Schemas
	require.Len(t, schemas, len(examples))
	for name, example := range examples {
		var fields map[string]any
		require.NoError(t, json.Unmarshal(example, &fields))
		require.Equal(t, slices.Sorted(maps.Keys(fields)), slices.Sorted(maps.Keys(schemas[name].Properties)), name)
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(statusByCode)), schemas["Error"].Properties["code"].Enum)
}

func TestAStreamThatFailsNeverLooksComplete(t *testing.T) {
	handler := newTestHandler(t, "")
	for byteCount, expected := range map[int]struct {
		status int
		err    error
	}{1: {http.StatusServiceUnavailable, nil}, 3 * streamBufferBytes: {http.StatusOK, io.ErrUnexpectedEOF}} {
		handler.routes = []route{{"GET", "/", func(writer http.ResponseWriter, request *http.Request) error {
			return handler.writeStream(writer, request, &pb.Run{}, 0, "text/plain",
				func(_ context.Context, output io.Writer) error {
					_, err := output.Write(make([]byte, byteCount))
					return errors.Join(err, errors.New("replica lost"))
				})
		}}}
		server := httptest.NewServer(handler)
		response, err := server.Client().Get(server.URL)
		require.NoError(t, err)
		require.Equal(t, expected.status, response.StatusCode)
		_, err = io.ReadAll(response.Body)
		require.Equal(t, expected.err, err)
		server.Close()
	}
}

func TestWaitingReadsAreLimitedButOthersAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(Config{}).(*handler)
		readRecord := func(wait string) error {
			return handler.runWithWait(httptest.NewRequestWithContext(context.Background(), "GET", "/?wait="+wait,
				nil), func(wait time.Duration) error {
				time.Sleep(wait)
				return nil
			})
		}
		for range maxWaitingReadCount {
			go func() { _ = readRecord("1m") }()
		}
		synctest.Wait()
		require.ErrorIs(t, readRecord("1s"), handler.waits.refusal)
		require.NoError(t, readRecord("0s"))
		time.Sleep(time.Minute)
		require.NoError(t, readRecord("1h"))
		require.Equal(t, api.CodeInvalidArgument, convertError(readRecord("61m")).Code)
	})
}

func TestForwardFramesRefusesMalformedBodies(t *testing.T) {
	for name, body := range map[string]string{
		"empty": "", "truncated": "\x05\x0a", "oversized": "\x81\x80\x80\x02", "invalid": "\x01\xff",
		"truncated length": "\x00\x80",
	} {
		err := forwardFrames(http.NewResponseController(httptest.NewRecorder()),
			httptest.NewRequest("PUT", "/", strings.NewReader(body)),
			admitAnyFrame, func(*pb.SubmitRequest) error { return nil })
		require.Equal(t, api.CodeInvalidArgument, convertError(err).Code, name)
	}
}

func admitAnyFrame(uint64) error { return nil }

func TestOnlyALargeSubmissionNeedsAPermitBeforeItsFrameIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter("submissions", 1)
		forward := func(frameSizes ...int) (upload *uploadPermit, frameCount int, err error) {
			var body bytes.Buffer
			for _, size := range frameSizes {
				_, err := protodelim.MarshalTo(&body, &pb.SubmitRequest{Name: strings.Repeat("x", size)})
				require.NoError(t, err)
			}
			upload = &uploadPermit{limiter: limiter, request: httptest.NewRequest("PUT", "/", &body)}
			err = forwardFrames(http.NewResponseController(httptest.NewRecorder()), upload.request, upload.admitFrame,
				func(*pb.SubmitRequest) error { frameCount++; return nil })
			return upload, frameCount, err
		}
		holder, _, err := forward(maxSmallSubmissionBytes, maxSmallSubmissionBytes)
		require.NoError(t, err)
		_, frameCount, err := forward(1000, 0, maxSmallSubmissionBytes/2, maxSmallSubmissionBytes/2)
		require.ErrorIs(t, err, limiter.refusal)
		require.Equal(t, 3, frameCount)
		holder.releasePermit()
		_, _, err = forward(maxSmallSubmissionBytes)
		require.NoError(t, err)
	})
}

func FuzzMatchPath(f *testing.F) {
	for _, id := range []string{"/", "..", "%2F", "{id}", "é \x00"} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		request := &http.Request{}
		require.True(t, matchPath(request, "/agents/{id}/steps", "/agents/"+url.PathEscape(id)+"/steps"))
		require.Equal(t, id, request.PathValue("id"))
		require.Equal(t, id == "/v1/runs", matchPath(request, "/v1/runs", id))
	})
}
