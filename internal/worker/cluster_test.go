package worker

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/rpc/routing"
	"outstep/internal/rpc/transport"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
	"outstep/test/fixtures/virtualtime"
)

const (
	testUID      = 0xabc
	testStep     = 5
	eventTimeout = 15 * time.Second
	// observationTime is how long a test watches for an event that must not occur.
	observationTime = 300 * time.Millisecond
)

var testIDs = []string{"a", "b", "c", "d"}

func receive[Event any](t testing.TB, events <-chan Event) (event Event) {
	t.Helper()
	select {
	case event = <-events:
	case <-time.After(eventTimeout):
		t.Fatalf("no %T within %v", event, eventTimeout)
	}
	return event
}

func requireNoEvent[Event any](t *testing.T, events <-chan Event) {
	t.Helper()
	select {
	case event := <-events:
		t.Fatalf("unexpected %T: %v", event, event)
	case <-time.After(observationTime):
	}
}

// fakeCluster is three servers on the real transport, and a model service. It
// passes each stream and request to the test, which plays the other side.
type fakeCluster struct {
	t                testing.TB
	addresses        []string // for workers, indexed by node id - 1
	unresponsiveNode atomic.Uint64
	generation       atomic.Uint64 // of the latest session
	modelURL         string
	refusesSessions  atomic.Bool

	sessions   chan *fakeSession
	saves      chan *fakeSave
	fetches    chan *fakeFetch
	modelCalls chan *modelCall

	mutex          sync.Mutex
	route          *pb.ShardRoute // of every shard
	shardCount     int
	routingChanged chan struct{}
}

func startFakeCluster(t testing.TB) *fakeCluster { return startFakeClusterOn(t, virtualtime.Listen) }

func startFakeClusterOn(t testing.TB, listen func() (net.Listener, error)) *fakeCluster {
	const capacity = 100
	cluster := &fakeCluster{
		t: t, route: &pb.ShardRoute{Leader: 1, Term: 1}, shardCount: 2, routingChanged: make(chan struct{}),
		sessions: make(chan *fakeSession, capacity), saves: make(chan *fakeSave, capacity),
		fetches: make(chan *fakeFetch, capacity), modelCalls: make(chan *modelCall, capacity),
	}
	openListener := func() net.Listener {
		listener, err := listen()
		require.NoError(t, err)
		return listener
	}
	service := &httptest.Server{
		Listener: openListener(), Config: &http.Server{Handler: http.HandlerFunc(cluster.serveModel)},
	}
	service.Start()
	t.Cleanup(service.Close)
	cluster.modelURL = service.URL

	peerListeners := map[uint64]net.Listener{1: openListener(), 2: openListener(), 3: openListener()}
	peerAddresses := map[uint64]string{}
	for nodeID, listener := range peerListeners {
		peerAddresses[nodeID] = listener.Addr().String()
	}
	peers, err := transport.NewPeers(peerAddresses, transport.Security{}, func() uint64 { return 0 })
	require.NoError(t, err)
	t.Cleanup(func() { peers.Close() })
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		node := &fakeNode{fakeCluster: cluster, id: nodeID, Listener: openListener()}
		cluster.addresses = append(cluster.addresses, node.Addr().String())
		router := routing.NewServerRouter(nodeID, peers, func() (*pb.Routing, <-chan struct{}) {
			return &pb.Routing{Shards: make([]*pb.ShardRoute, 2)}, nil
		})
		t.Cleanup(router.Close)
		server := transport.NewServer(transport.Security{},
			func() transport.Identity { return transport.Identity{} }, router.GetRelayOptions()...)
		rpc.RegisterShardServiceServer(server, node)
		rpc.RegisterCoordinatorServiceServer(server, node)
		for _, listener := range []net.Listener{node, peerListeners[nodeID]} {
			go func() { _ = server.Serve(listener) }()
		}
		t.Cleanup(server.Stop)
	}
	return cluster
}

// startWorker returns a function that begins the drain, and a channel for the result of Run.
func (cluster *fakeCluster) startWorker(limits calltable.Limits) (context.CancelFunc, <-chan error) {
	limits.SlotCount = cmp.Or(limits.SlotCount, 8)
	limits.RequestBytes = cmp.Or(limits.RequestBytes, maxRequestBytes)
	limits.QueuedBytes = cmp.Or(limits.QueuedBytes, maxQueuedBytes)
	limits.UnacknowledgedBytes = cmp.Or(limits.UnacknowledgedBytes, maxUnacknowledgedBytes)
	config := Config{Servers: cluster.addresses, SlotCount: limits.SlotCount}
	ctx, drain := context.WithCancel(context.Background())
	result := make(chan error, 1)
	var goroutine sync.WaitGroup
	goroutine.Go(func() { result <- runWorker(cluster.t.Context(), ctx.Done(), config, limits) })
	cluster.t.Cleanup(goroutine.Wait)
	return drain, result
}

// startSession starts a cluster and a worker that has joined it.
func startSession(t *testing.T, limits calltable.Limits) (*fakeCluster, *fakeSession) {
	cluster := startFakeCluster(t)
	cluster.startWorker(limits)
	for { // A relay wins if the coordinator answers late, and the worker then moves to the direct path by itself.
		if session := receive(t, cluster.sessions); !session.isRelayed {
			return cluster, session
		}
	}
}

func (cluster *fakeCluster) electLeader(nodeID uint64) {
	cluster.changeRouting(func() { cluster.route = &pb.ShardRoute{Leader: nodeID, Term: cluster.route.Term + 1} })
}

func (cluster *fakeCluster) changeRouting(change func()) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	change()
	close(cluster.routingChanged)
	cluster.routingChanged = make(chan struct{})
}

type modelCall struct {
	header   http.Header
	body     string
	response chan string
	aborted  <-chan struct{}
}

func (cluster *fakeCluster) serveModel(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	call := &modelCall{
		header: request.Header, body: string(body),
		response: make(chan string, 1), aborted: request.Context().Done(),
	}
	cluster.modelCalls <- call
	select {
	case response := <-call.response:
		fmt.Fprint(writer, response)
	case <-call.aborted:
	}
}

// fakeNode is one server, and the listener on which workers reach it.
type fakeNode struct {
	rpc.UnimplementedShardServiceServer
	rpc.UnimplementedCoordinatorServiceServer
	net.Listener
	*fakeCluster
	id uint64
}

func (node *fakeNode) Accept() (net.Conn, error) {
	connection, err := node.Listener.Accept()
	return workerConnection{connection, node}, err
}

// workerConnection drops what the cluster's unresponsiveNode sends.
type workerConnection struct {
	net.Conn
	node *fakeNode
}

func (connection workerConnection) Write(data []byte) (int, error) {
	if connection.node.unresponsiveNode.Load() == connection.node.id {
		return len(data), nil
	}
	return connection.Conn.Write(data)
}

func (node *fakeNode) WatchRouting(_ *pb.ClusterEvidence, stream rpc.ShardService_WatchRoutingServer) error {
	for stream.Context().Err() == nil {
		node.mutex.Lock()
		routes, changed := slices.Repeat([]*pb.ShardRoute{node.route}, node.shardCount), node.routingChanged
		node.mutex.Unlock()
		_ = stream.Send(&pb.Routing{NodeId: node.id, Shards: routes})
		select {
		case <-changed:
		case <-stream.Context().Done():
		}
	}
	return nil
}

// fakeSave is one record of a SaveRequest.
type fakeSave struct {
	nodeID      uint64
	shard       int
	generation  uint64
	record      world.Record
	acknowledge func() // covers the record's request and all earlier ones
	// returnSave is nil unless the record came in a message of the session.
	returnSave func()
}

func (node *fakeNode) Save(stream rpc.ShardService_SaveServer) error {
	for requestCount := uint64(1); ; requestCount++ {
		request, err := stream.Recv()
		if request.GetAnnouncedBytes() > 0 {
			_ = stream.Send(&pb.SaveResponse{Grant: true}) // Recv reports a broken stream.
			request, err = stream.Recv()
		}
		if err != nil {
			return err
		}
		node.publishSaves(request, func() { _ = stream.Send(&pb.SaveResponse{AppliedRequestCount: requestCount}) }, nil)
	}
}

func (node *fakeNode) publishSaves(request *pb.SaveRequest, acknowledge, returnSave func()) {
	for _, batch := range request.Batches {
		for records := batch.Records; len(records) > 0; {
			save := &fakeSave{
				nodeID: node.id, shard: int(request.Shard), generation: batch.Generation,
				acknowledge: acknowledge, returnSave: returnSave,
			}
			var err error
			records, err = world.DecodeStoredRecord(records, &save.record)
			if err != nil {
				node.t.Error(err)
				return
			}
			node.saves <- save
		}
	}
}

type fakeFetch struct {
	request *pb.FetchValuesRequest
	nodeID  uint64
	// A nil result sends response, or if that is nil a description of each key as its value.
	response *pb.FetchValuesResponse
	result   chan error
}

func (node *fakeNode) FetchValues(request *pb.FetchValuesRequest, stream rpc.ShardService_FetchValuesServer) error {
	var err error
	fetch := &fakeFetch{request: request, nodeID: node.id, result: make(chan error, 1)}
	node.fetches <- fetch
	select {
	case err = <-fetch.result:
	case <-stream.Context().Done():
		return context.Canceled
	}
	if fetch.response != nil {
		return stream.Send(fetch.response)
	}
	for _, key := range request.Keys {
		if err == nil {
			value := fmt.Appendf(nil, "[%d,%d,%t]", key.Agent, key.Step, key.Private)
			err = stream.Send(&pb.FetchValuesResponse{Values: [][]byte{value}})
		}
	}
	return err
}

type fakeSession struct {
	*fakeNode
	announcement *pb.Announcement
	isRelayed    bool
	messageCount atomic.Int64
	generation   uint64
	encoder      *inputcodec.Encoder
	outgoing     chan *pb.CoordinatorMessage
	end          chan error
	ended        <-chan struct{}
	reports      chan *pb.CallReport
	barriers     chan uint64
	discards     chan uint64
	draining     contexts.Signal
}

func (node *fakeNode) Schedule(stream rpc.CoordinatorService_ScheduleServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if node.refusesSessions.Load() {
		return errUnavailable
	}
	session := &fakeSession{
		fakeNode: node, announcement: first.Announcement, encoder: inputcodec.NewEncoder(),
		outgoing: make(chan *pb.CoordinatorMessage, 100), end: make(chan error, 1), ended: stream.Context().Done(),
		reports: make(chan *pb.CallReport, 100), barriers: make(chan uint64, 100), draining: contexts.NewSignal(),
		discards: make(chan uint64, 100), generation: node.generation.Add(1),
	}
	source, _ := peer.FromContext(stream.Context())
	session.isRelayed = source.LocalAddr.String() != node.Addr().String()
	go func() {
		var saveIDs []uint64
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			session.messageCount.Add(1)
			for _, save := range message.Saves {
				saveIDs = append(saveIDs, save.Id)
				saved := &pb.CoordinatorMessage{IsHeartbeat: true, SavedIds: saveIDs}
				returned := &pb.CoordinatorMessage{IsHeartbeat: true, ReturnedSaveIds: []uint64{save.Id}}
				node.publishSaves(save.Request,
					func() { session.outgoing <- saved }, func() { session.outgoing <- returned })
			}
			for _, report := range message.Reports {
				session.reports <- report
			}
			for _, id := range message.DiscardedCallIds {
				session.discards <- id
			}
			if message.Barrier != 0 {
				session.barriers <- message.Barrier
			}
			if message.Draining {
				session.draining.Notify()
			}
		}
	}()
	node.sessions <- session
	message := &pb.CoordinatorMessage{Runs: []*pb.Run{node.newRun()}}
	for {
		if err := stream.Send(message); err != nil {
			return err
		}
		select {
		case message = <-session.outgoing:
		case <-time.After(heartbeatInterval):
			message = &pb.CoordinatorMessage{IsHeartbeat: true}
		case err := <-session.end:
			return err
		case <-node.t.Context().Done():
			return context.Canceled
		}
	}
}

func (cluster *fakeCluster) newRun() *pb.Run {
	return &pb.Run{Uid: testUID, Name: "demo", Spec: &pb.RunSpec{
		Seed: 7, Width: 100, Height: 100, MaxSpeed: 2,
		Model: &pb.Model{Urls: []string{cluster.modelURL}, Timeout: durationpb.New(time.Minute)},
	}}
}

func newTestInput() inputcodec.Input {
	return inputcodec.Input{
		State: world.State{
			Position: world.Position{X: 10, Y: 20}, Public: &world.Value{Step: 2, Bytes: []byte(`"public"`)},
		},
		Private: world.Value{Step: 3, Bytes: []byte(`"private"`)},
	}
}

// sendTask fills in the task's run, step, generation and input.
func (session *fakeSession) sendTask(task *pb.Task, input inputcodec.Input) {
	task.RunUid, task.Step, task.Generation = testUID, testStep, session.generation
	step := world.AgentStep{Agent: world.AgentIndex(task.Agent), Step: testStep}
	task.Input = &pb.Input{States: session.encoder.AppendInput(nil, testUID, testIDs, step.Agent, input)}
	session.outgoing <- &pb.CoordinatorMessage{Tasks: []*pb.Task{task}}
}

// startCall sends task and waits for its request to reach the model service.
func (session *fakeSession) startCall(task *pb.Task) *modelCall {
	session.t.Helper()
	session.sendTask(task, newTestInput())
	return receive(session.t, session.modelCalls)
}

// completeCall runs task as an idle step and waits for its report.
func (session *fakeSession) completeCall(task *pb.Task) {
	session.t.Helper()
	session.startCall(task).response <- "{}"
	session.requireReport(task.CallId, pb.Outcome_OUTCOME_SUCCEEDED)
}

func (session *fakeSession) requireReport(callID uint64, outcome pb.Outcome) *pb.CallReport {
	session.t.Helper()
	report := receive(session.t, session.reports)
	require.Equal(session.t, callID, report.CallId)
	require.Equal(session.t, outcome, report.Outcome, report.Error)
	return report
}

// getAnnouncedCalls maps the id of each announced call to its Finished field.
func (session *fakeSession) getAnnouncedCalls() map[uint64]bool {
	calls := map[uint64]bool{}
	for _, call := range session.announcement.Calls {
		calls[call.CallId] = call.Finished
	}
	return calls
}
