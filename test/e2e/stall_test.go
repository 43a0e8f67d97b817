package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

// A request of 6 MB exceeds the socket buffers, so the worker never finishes writing it.
func TestAModelThatReadsNoRequestDelaysNoCommandAndNoOtherRun(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	// A command that waited for the request would take over 20 s.
	const commandTimeout = 15 * time.Second
	var requestCount atomic.Int64
	server := loopback.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	agentLines := make([]string, 400)
	for index := range agentLines {
		agentLines[index] = fmt.Sprintf(`{"id":"a%d","x":0,"y":0,"public":"%s"}`, index, strings.Repeat("x", 16_000))
	}
	crowdScenario := (&mockModel{url: server.URL}).writeScenario(t, 1, agentLines...)
	smallScenario := startModel(t, respondIdle).writeScenario(t, 2, buildAgentLines(3)...)
	cluster := startCluster(t, localcluster.Config{WorkerCount: 1, SlotCount: 4})

	for index, commands := range [][]string{{"cancel"}, {"pause", "resume", "pause"}} {
		stalled := cluster.submitRun(t, crowdScenario, "--set", "model.max_concurrent_calls=2")
		waitUntil(t, "two more requests are open", func() bool { return int(requestCount.Load()) >= 2*(index+1) })
		for _, command := range commands {
			startTime := time.Now()
			stalled.runCommand(command)
			other := cluster.submitRun(t, smallScenario)
			require.Less(t, time.Since(startTime), commandTimeout, command)
			t.Logf("%s and submit took %v", command, time.Since(startTime))
			other.runCommand("wait")
		}
	}
	require.EqualValues(t, 4, requestCount.Load(), "a command repeated a call")
}

// startFetchProxy forwards gRPC calls to target, but fails each FetchValues while isFailing.
func startFetchProxy(t *testing.T, target string, isFailing *atomic.Bool) (address string) {
	connection, err := grpc.NewClient(target, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	proxy := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, inbound grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(inbound)
		if method == rpc.ShardService_FetchValues_FullMethodName && isFailing.Load() {
			return status.Error(codes.Internal, "block 7 is unreadable")
		}
		return forwardCall(inbound, connection, method)
	}))
	listener, err := loopback.Listen()
	require.NoError(t, err)
	go func() { _ = proxy.Serve(listener) }()
	t.Cleanup(proxy.Stop)
	return listener.Addr().String()
}

func forwardCall(inbound grpc.ServerStream, connection *grpc.ClientConn, method string) error {
	requestHeader, _ := metadata.FromIncomingContext(inbound.Context())
	outbound, err := connection.NewStream(metadata.NewOutgoingContext(inbound.Context(), requestHeader),
		&grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	go func() {
		for request := new(emptypb.Empty); inbound.RecvMsg(request) == nil; {
			_ = outbound.SendMsg(request) // RecvMsg returns the error.
		}
		_ = outbound.CloseSend()
	}()
	responseHeader, _ := outbound.Header()
	err = inbound.SetHeader(responseHeader)
	for response := new(emptypb.Empty); err == nil; {
		err = outbound.RecvMsg(response)
		if err == nil {
			err = inbound.SendMsg(response)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func TestAValueThatCannotBeFetchedIsReportedAndNotBilled(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	isFailing.Store(true)
	cluster, model := startCluster(t, localcluster.Config{}), startModel(t, respondIdle)
	var addresses []string
	for _, address := range cluster.GetServerAddresses() {
		addresses = append(addresses, startFetchProxy(t, address, &isFailing))
	}
	startOutstep(t, "worker", "--servers", strings.Join(addresses, ","), "--slots", "1")
	run := cluster.submitRun(t, model.writeScenario(t, 3,
		`{"id":"large","x":0,"y":0,"private":"`+strings.Repeat("x", 2000)+`"}`, `{"id":"small","x":99,"y":99}`))

	waitUntil(t, "last_error names the cause", func() bool {
		lastError := run.getStatus().LastError
		return strings.Contains(lastError, `agent "large", step 1`) && strings.Contains(lastError, "block 7")
	})
	waitUntil(t, "the other agent has finished", func() bool { return run.getStatus().SavedSteps == 3 })
	require.Equal(t, "running", run.getStatus().State)

	isFailing.Store(false)
	run.waitAndExport()
	require.Len(t, model.getCalls(), 6)
	require.Equal(t, map[string]float64{"calls": 6}, run.getStatus().Usage)
}
