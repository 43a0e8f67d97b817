package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/query"
	"outstep/internal/world"
	"outstep/test/fixtures/fakeshards"
)

func newScanRequest(body string) *http.Request {
	return httptest.NewRequest("POST", "http://127.0.0.1"+runPath+"/scan", strings.NewReader(body))
}

// formatScan returns a complete response. Each key is 10 * step + agent.
func formatScan(keys ...int32) string {
	var body []byte
	for _, key := range keys {
		body = appendFrame(body, world.AppendRecord(nil, &world.Record{
			AgentStep: world.AgentStep{Agent: world.AgentIndex(key % 10), Step: world.Step(key / 10)},
			Position:  world.Position{X: key % 10, Y: key / 10},
		}))
	}
	return string(appendFrame(body, nil))
}

func TestAScanReturnsItsSelectionOrNamesItsError(t *testing.T) {
	handler, _ := newReadingHandler(5)
	for body, expected := range map[string]string{
		`{}`: formatScan(0, 1, 2, 3, 4),
		`{"first_step":1,"last_step":2,"agents":[[0,1],[3,5]]}`: formatScan(10, 13, 14, 20, 23, 24),
		`{"last_step":1,"shards":[0,2]}`:                        formatScan(0, 2, 3, 10, 12, 13),
		`{"last_step":1,"resume_step":1,"resume_agent":3}`:      formatScan(13, 14),
		`{"shards":[1],"agents":[[2,4]]}`:                       formatScan(),

		`{"last_step":6}`:            api.CodeNotSavedYet,
		`{"last_step":1001}`:         api.CodeNotFound,
		``:                           api.CodeInvalidArgument,
		`{"first_step":1}`:           api.CodeInvalidArgument,
		`{"omit":{"x":true}}`:        api.CodeInvalidArgument,
		`{"agents":[[0,2],[1,3]]}`:   api.CodeInvalidArgument,
		`{"agents":[[-1,2]]}`:        api.CodeInvalidArgument,
		`{"agents":[[2,2]]}`:         api.CodeInvalidArgument,
		`{"agents":[[0,6]]}`:         api.CodeInvalidArgument,
		`{"shards":[1,1]}`:           api.CodeInvalidArgument,
		`{"shards":[3]}`:             api.CodeInvalidArgument,
		`{"resume_agent":-1}`:        api.CodeInvalidArgument,
		`{"resume_step":2147483647}`: api.CodeInvalidArgument,
	} {
		require.Equal(t, expected, getOutcome(t, handler, newScanRequest(body)), body)
	}
}

func TestOnlyASuccessfulScanIsCompressed(t *testing.T) {
	handler, node := newReadingHandler(5)
	node.GetOutput = func(agent, _ int32) []byte { return bytes.Repeat([]byte{byte(agent)}, 400_000) }
	sendScan := func(body string) *httptest.ResponseRecorder {
		request, response := newScanRequest(body), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", "gzip, zstd")
		handler.ServeHTTP(response, request)
		return response
	}
	response := sendScan(`{}`)
	require.Equal(t, "zstd", response.Header().Get("Content-Encoding"))
	decoder, err := zstd.NewReader(response.Body, zstd.WithDecoderMaxWindow(api.CompressionWindowBytes))
	require.NoError(t, err)
	defer decoder.Close()
	body, err := io.ReadAll(decoder)
	require.NoError(t, err)
	require.Equal(t, getOutcome(t, handler, newScanRequest(`{}`)), string(body))

	response = sendScan(`{"last_step":6}`)
	require.Empty(t, response.Header().Get("Content-Encoding"))
	require.Contains(t, response.Body.String(), api.CodeNotSavedYet)

	handler, node = newReadingHandler(30_000)
	node.Intercept = func(context.Context, int32) error {
		if node.MessageCount.Load() >= 100_000 {
			return status.Error(codes.NotFound, "no such run")
		}
		return nil
	}
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { sendScan(`{"last_step":5}`) })
}

// The client resumes a scan only under the same header, so all shards may change their branch between two requests.
func TestTheHistoryHeaderChangesWithTheGenerationThatSavedTheLastStep(t *testing.T) {
	handler, node := newReadingHandler(5)
	getHeader := func(lastStep int) string {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, newScanRequest(fmt.Sprintf(`{"last_step":%d}`, lastStep)))
		require.Equal(t, http.StatusOK, response.Code)
		return response.Header().Get(api.HistoryHeader)
	}
	commonHeader, branchHeader := getHeader(fakeshards.BranchStep), getHeader(fakeshards.BranchStep+1)
	for shard := range node.State.Generations {
		node.State.Generations[shard].Store(9)
	}
	require.Equal(t, commonHeader, getHeader(fakeshards.BranchStep))
	require.NotEqual(t, branchHeader, getHeader(fakeshards.BranchStep+1))
}

// newElectingHandler serves a run whose shard 1 is reopened at step 5 after each of the first electionCount history
// ids.
func newElectingHandler(electionCount int64) http.Handler {
	node := &electingNode{Node: &fakeshards.Node{State: &fakeshards.State{}}, electionCount: electionCount}
	node.State.SubmitRun(7, 3)
	node.State.SetClocks(5)
	cluster := query.New(query.Config{NodeID: 1, GetRouting: fakeshards.NewRouting(0, 1)})
	cluster.SetLocalService(node)
	return NewHandler(Config{Cluster: cluster, GetIdentity: getTestIdentity})
}

type electingNode struct {
	*fakeshards.Node
	electionCount int64
	readCount     atomic.Int64
}

func (node *electingNode) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	progress, err := node.Node.GetProgress(ctx, request)
	if !request.GetAllowStale() {
		number := min(node.readCount.Add(1)-1, node.electionCount)
		progress.Lineage.Generations[0].Reopenings = []*pb.Reopening{
			{Shard: 1, Number: uint64(number), FirstUnsavedStep: 5},
		}
	}
	return progress, err
}

func TestUndeliveredMessagesAreServedAcrossAnElection(t *testing.T) {
	fetchMessages := func(handler http.Handler) *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, newGetRequest(runPath+"/undelivered/5"))
		return response
	}
	handler := newElectingHandler(1)
	first, second := fetchMessages(handler), fetchMessages(handler)
	require.Equal(t, http.StatusOK, first.Code, first.Body)
	require.Equal(t, second.Header().Get(api.HistoryHeader), first.Header().Get(api.HistoryHeader))

	refused := fetchMessages(newElectingHandler(100))
	require.Equal(t, http.StatusServiceUnavailable, refused.Code)
	require.Contains(t, refused.Body.String(), "election")
}
