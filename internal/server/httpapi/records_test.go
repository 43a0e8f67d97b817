package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/query"
	"outstep/test/fixtures/fakeshards"
)

const runPath = "/v1/runs/" + fakeshards.RunName

// newReadingHandler serves a run with UID 7 whose clocks are all 5.
func newReadingHandler(agentCount int32) (http.Handler, *fakeshards.Node) {
	node := &fakeshards.Node{State: &fakeshards.State{}}
	node.State.SubmitRun(7, agentCount)
	node.State.SetClocks(5)
	cluster := query.New(query.Config{NodeID: 1, GetRouting: fakeshards.NewRouting(0, 1)})
	cluster.SetLocalService(node)
	return NewHandler(Config{Cluster: cluster, GetIdentity: getTestIdentity}), node
}

func newGetRequest(path string) *http.Request {
	return httptest.NewRequest("GET", "http://127.0.0.1"+path, nil)
}

// getOutcome returns the body of a 200 response, or the code of any other.
func getOutcome(t *testing.T, handler http.Handler, request *http.Request) string {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	if response.Code == http.StatusOK {
		return response.Body.String()
	}
	var failure api.ErrorResponse
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &failure))
	require.Equal(t, statusByCode[failure.Error.Code], response.Code)
	return failure.Error.Code
}

func formatRecord(agent, step int) string {
	return fmt.Sprintf(`{"id":"%06d","step":%d,"x":%[1]d,"y":%[2]d,"public":null,"private":null,"output":null}`,
		agent, step)
}

func formatSnapshot(agentCount, step int) string {
	var snapshot strings.Builder
	for agent := range agentCount {
		snapshot.WriteString(formatRecord(agent, step) + "\n")
	}
	return snapshot.String()
}

func TestReadsAreServedOrRefusedByTheClocksOfTheirShards(t *testing.T) {
	handler, node := newReadingHandler(4)
	node.State.Clocks[0].Store(6)
	for path, expected := range map[string]string{
		"/agents/000003/steps/6":                      formatRecord(3, 6),
		"/agents/3/steps/0?by=index":                  formatRecord(3, 0),
		"/agents/000001/steps/5?uid=0000000000000007": formatRecord(1, 5),
		"/snapshots/5":                                formatSnapshot(4, 5),

		"/agents/000001/steps/6":            api.CodeNotSavedYet,
		"/agents/000001/steps/6?wait=1ms":   api.CodeNotSavedYet,
		"/snapshots/6":                      api.CodeNotSavedYet,
		"/snapshots/6?wait=1ms":             api.CodeNotSavedYet,
		"/map?step=6":                       api.CodeNotSavedYet,
		"/records?first_step=0&last_step=6": api.CodeNotSavedYet,

		"2/snapshots/0":                     api.CodeNotFound,
		"/agents/000004/steps/0":            api.CodeNotFound,
		"/agents/4/steps/0?by=index":        api.CodeNotFound,
		"/agents/000001/steps/-1":           api.CodeNotFound,
		"/snapshots/1001":                   api.CodeNotFound,
		"/snapshots/4294967296":             api.CodeNotFound,
		"/snapshots/0?uid=0000000000000006": api.CodeNotFound,

		"/snapshots/1.0":                    api.CodeInvalidArgument,
		"/snapshots/1?wait=5":               api.CodeInvalidArgument,
		"/agents/000001/steps/1?wait=-1s":   api.CodeInvalidArgument,
		"/records?first_step=1":             api.CodeInvalidArgument,
		"/records?first_step=2&last_step=1": api.CodeInvalidArgument,
	} {
		require.Equal(t, expected, getOutcome(t, handler, newGetRequest(runPath+path)), path)
	}
}

func TestAServerWithoutAQuorumRefusesNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(4)
		node.Intercept = func(context.Context, int32) error { return status.Error(codes.Unavailable, "no quorum") }
		for _, path := range []string{
			"", "2", "/agents/000001/steps/6?wait=1h", "/agents/absent/steps/0", "/snapshots/6?wait=1h",
		} {
			startTime := time.Now()
			require.Equal(t, api.CodeUnavailable, getOutcome(t, handler, newGetRequest(runPath+path)), path)
			require.Less(t, time.Since(startTime), 3*time.Second)
		}
		time.Sleep(time.Second) // The retry loops end.
	})
}

func TestASnapshotIsAbortedWhenItsRunIsDeleted(t *testing.T) {
	const agentCount = 5000
	handler, node := newReadingHandler(agentCount)
	node.Intercept = func(context.Context, int32) error {
		// Each id and each record is one message.
		if node.MessageCount.Load() >= 2*agentCount {
			return status.Error(codes.NotFound, "no such run")
		}
		return nil
	}
	server := httptest.NewServer(handler)
	defer server.Close()
	response, err := server.Client().Get(server.URL + runPath + "/snapshots/5")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NotEmpty(t, body)
	require.True(t, strings.HasPrefix(formatSnapshot(agentCount, 5), string(body)))
}

func TestRecordStreamsRequireAProtocolThatCanAbort(t *testing.T) {
	handler, _ := newReadingHandler(1)
	for path, expected := range map[string]string{
		"/snapshots/1": api.CodeInvalidArgument, "/agents/000000/steps/1": formatRecord(0, 1),
	} {
		request := newGetRequest(runPath + path)
		request.ProtoMinor = 0
		require.Equal(t, expected, getOutcome(t, handler, request))
	}
}

func TestABackupIsRefusedOverHTTP10(t *testing.T) {
	handler, _ := newReadingHandler(1)
	request := newGetRequest(runPath + "/backup")
	request.ProtoMinor = 0
	require.Equal(t, api.CodeInvalidArgument, getOutcome(t, handler, request))
}

func FuzzReadParameters(f *testing.F) {
	f.Add("000001", "5", "", "0")
	f.Add("1", "+0", "index", "-1")
	f.Add("../\xff", "99999999999", "%", "1e3")
	handler, _ := newReadingHandler(4)
	f.Fuzz(func(t *testing.T, id, step, by, firstStep string) {
		parameters := "?" + url.Values{"by": {by}, "first_step": {firstStep}, "last_step": {step}}.Encode()
		for _, path := range []string{"/agents/" + url.PathEscape(id) + "/steps/" +
			url.PathEscape(step), "/snapshots/" + url.PathEscape(step), "/records"} {
			outcome := getOutcome(t, handler, newGetRequest(runPath+path+parameters))
			require.NotContains(t, []string{"", api.CodeUnavailable}, outcome, path)
		}
	})
}

func FuzzForwardFrames(f *testing.F) {
	for _, body := range []string{"\x00", "\x03\x0a\x01x\x00", "\x05\x0a", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		request, frameCount := httptest.NewRequest("PUT", "/", strings.NewReader(body)), 0
		request.SetPathValue("run", fakeshards.RunName)
		err := forwardFrames(http.NewResponseController(httptest.NewRecorder()),
			request, admitAnyFrame, func(frame *pb.SubmitRequest) error {
				frameCount++
				require.Equal(t, fakeshards.RunName, frame.GetName())
				return nil
			})
		if err != nil {
			require.Equal(t, api.CodeInvalidArgument, convertError(err).Code)
		} else {
			require.Positive(t, frameCount)
		}
	})
}
