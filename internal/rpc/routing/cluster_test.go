package routing

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
	"outstep/test/fixtures/tcpproxy"
	"outstep/test/fixtures/virtualtime"
)

const (
	eventTimeout = 30 * time.Second
	// workerID is the worker's index in testCluster.proxies.
	workerID = 0
)

// testNode has the real transport and relay, and a table that the test sets.
type testNode struct {
	rpc.UnimplementedShardServiceServer
	id     uint64
	router *Router
	// While withholdsTables is set, a new WatchRouting stream gets no table.
	withholdsTables atomic.Bool
	streamEnded     atomic.Pointer[error]

	mutex   sync.Mutex
	table   *pb.Routing
	changed chan struct{}
}

func (node *testNode) getTable() (*pb.Routing, <-chan struct{}) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return node.table, node.changed
}

func (node *testNode) setRoutes(routes ...*pb.ShardRoute) {
	node.setTable(&pb.Routing{NodeId: node.id, Shards: routes})
}

func (node *testNode) setTable(table *pb.Routing) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	close(node.changed)
	node.table, node.changed = table, make(chan struct{})
}

func (node *testNode) WatchRouting(_ *pb.ClusterEvidence, stream rpc.ShardService_WatchRoutingServer) error {
	if node.withholdsTables.Load() {
		<-stream.Context().Done()
	}
	table, changed := node.getTable()
	for stream.Send(table) == nil && contexts.Receive(stream.Context(), changed) {
		table, changed = node.getTable()
	}
	return nil
}

func (node *testNode) GetNodeStatus(context.Context, *emptypb.Empty) (*pb.NodeStatus, error) {
	table, _ := node.getTable()
	return &pb.NodeStatus{Routing: table}, nil
}

// Save answers each request with the node's id plus the size of the request's records.
func (node *testNode) Save(stream rpc.ShardService_SaveServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			node.streamEnded.Store(&err)
			return nil
		}
		if len(request.Batches) == 0 {
			return status.Error(codes.InvalidArgument, "no batch")
		}
		_ = stream.Send(&pb.SaveResponse{AppliedRequestCount: node.id + uint64(len(request.Batches[0].Records))})
	}
}

// exchangeMessage returns the id of the node that answered.
func exchangeMessage(stream rpc.ShardService_SaveClient, size int) (uint64, error) {
	_ = stream.Send(&pb.SaveRequest{Batches: []*pb.RecordBatch{{Records: make([]byte, size)}}})
	response, err := stream.Recv()
	return response.GetAppliedRequestCount() - uint64(size), err
}

type testCluster struct {
	t     testing.TB
	nodes map[uint64]*testNode
	// proxies is keyed by the ids of the dialer and the target.
	proxies map[[2]uint64]*tcpproxy.Proxy
}

// startCluster returns nodes of which the first leads the only shard in term 10.
func startCluster(t *testing.T, nodeCount uint64) *testCluster {
	return startClusterOn(t, nodeCount, virtualtime.Listen)
}

func startClusterOn(t testing.TB, nodeCount uint64, listen func() (net.Listener, error)) *testCluster {
	openListener := func() net.Listener {
		listener, err := listen()
		require.NoError(t, err)
		return listener
	}
	cluster := &testCluster{t: t, nodes: map[uint64]*testNode{}, proxies: map[[2]uint64]*tcpproxy.Proxy{}}
	listeners := map[uint64]net.Listener{}
	for id := uint64(1); id <= nodeCount; id++ {
		listeners[id], cluster.nodes[id] = openListener(), &testNode{id: id, changed: make(chan struct{})}
		for dialer := range nodeCount + 1 {
			cluster.proxies[[2]uint64{dialer, id}] = tcpproxy.Serve(t, openListener(), listeners[id].Addr().String())
		}
	}
	cluster.setRoutes(&pb.ShardRoute{Leader: 1, Term: 10})
	for id, node := range cluster.nodes {
		addresses := map[uint64]string{}
		for target := range cluster.nodes {
			addresses[target] = cluster.getProxy(id, target).Address
		}
		peers, err := transport.NewPeers(addresses, transport.Security{}, node.getClusterID)
		require.NoError(t, err)
		node.router = NewServerRouter(id, peers, node.getTable)
		t.Cleanup(node.router.Close)
		server := transport.NewServer(transport.Security{},
			func() transport.Identity { return transport.Identity{NodeID: id, ClusterID: node.getClusterID()} },
			node.router.GetRelayOptions()...)
		rpc.RegisterShardServiceServer(server, node)
		node.router.RegisterTunnelService(server)
		go func() { _ = server.Serve(listeners[id]) }()
		t.Cleanup(server.Stop)
	}
	for _, proxy := range cluster.proxies {
		t.Cleanup(func() { proxy.IsBlocked.Store(false) }) // Stop waits for unfinished handshakes.
	}
	return cluster
}

func (cluster *testCluster) getProxy(dialer, target uint64) *tcpproxy.Proxy {
	return cluster.proxies[[2]uint64{dialer, target}]
}

func (cluster *testCluster) setRoutes(routes ...*pb.ShardRoute) {
	for _, node := range cluster.nodes {
		node.setRoutes(routes...)
	}
}

// startWorker follows the leader through the given servers. It returns each link once the expected node has answered
// on it. From then on a response is pending that never comes.
func (cluster *testCluster) startWorker(serverIDs ...uint64) <-chan *Link {
	var addresses []string
	for _, id := range serverIDs {
		addresses = append(addresses, cluster.getProxy(workerID, id).Address)
	}
	router, err := NewWorkerRouter(1, addresses, transport.Security{})
	require.NoError(cluster.t, err)
	cluster.t.Cleanup(router.Close)
	links := make(chan *Link, 100)
	go router.FollowLeader(cluster.t.Context(), 0, "save", func(link *Link) error {
		stream, err := rpc.NewShardServiceClient(link).Save(link.Context())
		if err != nil {
			return err
		}
		if nodeID, err := exchangeMessage(stream, 0); err != nil || nodeID != link.NodeID {
			return err
		}
		links <- link
		link.SetResponsePending(true)
		_, err = stream.Recv()
		return err
	})
	return links
}

func receiveLink(t testing.TB, links <-chan *Link, expectedNodeID uint64, isRelayExpected bool) *Link {
	t.Helper()
	select {
	case link := <-links:
		require.Equal(t, expectedNodeID, link.NodeID)
		require.Equal(t, isRelayExpected, link.path.isRelayed(), link.String())
		return link
	case <-time.After(eventTimeout):
		require.FailNow(t, "no link was opened")
		return nil
	}
}

func (node *testNode) getClusterID() uint64 {
	table, _ := node.getTable()
	return table.GetClusterId()
}
