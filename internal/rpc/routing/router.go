// Package routing is the client through which workers and servers reach the nodes of a cluster. It follows the
// leaders of shards, relays around broken network links, and spaces retries.
//
// A route names the leader of a shard. A path reaches a node through one server, which is either that node or a
// relay. A relay forwards along its own path to the node, so a path may have several hops. A Link is one use of a
// path, and ends when the path stops responding or the route changes.
package routing

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/transport"
)

// Router is safe for concurrent use.
type Router struct {
	rejected chan struct{} // nil on a server
	// selfID is 0 in a worker.
	selfID uint64
	// servers points to an immutable slice.
	servers atomic.Pointer[[]*server]
	routes  routeSource

	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc

	searches singleflight.Group
	// paths maps a node id to its latest knownPath.
	paths sync.Map

	needsTunnel atomic.Bool
}

// server is one address that a router dials.
type server struct {
	address    string
	connection *transport.Connection
	// nodeID is the node at address, or 0 until a worker has heard from it.
	nodeID atomic.Uint64
	// roundTripTime is the time.Duration of the fastest probe, or 0. Of concurrent probes, either may be kept.
	roundTripTime atomic.Int64
	// links has each open *Link through this server as a key.
	links sync.Map
}

func (server *server) failLinks(cause error) {
	for link := range server.links.Range {
		link.(*Link).Fail(cause)
	}
}

// routeSource knows the leaders of the shards.
type routeSource interface {
	// getLeader returns 0 if the leader is unknown, and a channel that is closed when it may have changed.
	getLeader(shard int) (uint64, <-chan struct{})
	// getVoters returns the nodes that vote in the shard, as far as they are known.
	getVoters(shard int) []uint64
	// revalidate is called when a route keeps failing.
	revalidate()
}

// TableFunc returns a server's routing table, and a channel that is closed when it is replaced.
type TableFunc func() (*pb.Routing, <-chan struct{})

func (getTable TableFunc) getLeader(shard int) (uint64, <-chan struct{}) {
	table, changed := getTable()
	return getRoute(table, shard).GetLeader(), changed
}

func (getTable TableFunc) getVoters(shard int) []uint64 {
	table, _ := getTable()
	return getRoute(table, shard).GetVoters()
}

// revalidate does nothing, because the routes of a server expire by themselves.
func (TableFunc) revalidate() {}

func getRoute(table *pb.Routing, shard int) *pb.ShardRoute {
	if routes := table.GetShards(); shard < len(routes) {
		return routes[shard]
	}
	return nil
}

// NewServerRouter returns the router of node selfID, which follows the changes of peers.
// Close also closes their connections.
func NewServerRouter(selfID uint64, peers *transport.Peers, getTable TableFunc) *Router {
	routes := &tunneledRoutes{
		TableFunc: getTable, peers: peers, tunnels: map[uint64]*tunnel{}, changed: make(chan struct{}),
	}
	router := &Router{selfID: selfID, routes: routes}
	router.ctx, router.cancel = context.WithCancel(context.Background())
	table, changed := getTable()
	go routes.followOwnTable(router.ctx, changed)
	peers.AddObserver(func() { router.adoptPeers(peers, len(table.GetShards())) })
	return router
}

// adoptPeers keeps each path whose server is unchanged, and gives every other peer its direct path.
func (router *Router) adoptPeers(peers *transport.Peers, shardCount int) {
	previous, addresses := router.getServers(), peers.GetAddresses()
	var servers []*server
	for _, nodeID := range slices.Sorted(maps.Keys(addresses)) {
		peer := &server{address: addresses[nodeID], connection: peers.GetConnection(nodeID)}
		peer.nodeID.Store(nodeID)
		index := slices.IndexFunc(previous, func(known *server) bool { return known.connection == peer.connection })
		if index >= 0 {
			peer = previous[index]
		}
		servers = append(servers, peer)
	}
	router.servers.Store(&servers)
	for _, peer := range servers {
		nodeID := peer.nodeID.Load()
		if known, _ := router.getPath(nodeID); !slices.Contains(servers, known.server) {
			router.paths.Store(nodeID, knownPath{path: path{nodeID, peer, shardCount}})
		}
	}
	for _, peer := range previous {
		if _, remains := addresses[peer.nodeID.Load()]; !remains {
			router.paths.Delete(peer.nodeID.Load())
		}
	}
}

func (router *Router) getServers() []*server {
	if servers := router.servers.Load(); servers != nil {
		return *servers
	}
	return nil
}

// NewWorkerRouter returns a router that dials addresses, and learns the routes and the other servers from them.
func NewWorkerRouter(workerID uint64, addresses []string, security transport.Security) (*Router, error) {
	router := &Router{rejected: make(chan struct{})}
	router.ctx, router.cancel = context.WithCancel(addWorkerID(context.Background(), workerID))
	var err error
	router.routes, err = watchTables(router, addresses, security)
	if err != nil {
		router.Close()
		return nil, err
	}
	return router, nil
}

// GetRejection returns a channel that is closed if every server's first answer is transport.ErrServerWithoutToken.
// A server that loses its token later counts as unavailable, so that the worker keeps its unsaved results.
func (router *Router) GetRejection() <-chan struct{} { return router.rejected }

// Close fails every call and ends the router's goroutines.
func (router *Router) Close() {
	router.cancel()
	for _, server := range router.getServers() {
		server.connection.Close()
	}
}

// GetTableChange returns a channel that is closed when a routing table is next replaced.
func (router *Router) GetTableChange() <-chan struct{} {
	_, changed := router.routes.getLeader(0)
	return changed
}

// waitForLeader returns the shard's leader once it is known and differs from excluded, or 0 if ctx ends first.
func (router *Router) waitForLeader(ctx context.Context, shard int, excluded uint64) uint64 {
	for ctx.Err() == nil {
		leader, changed := router.routes.getLeader(shard)
		if leader != 0 && leader != excluded {
			return leader
		}
		contexts.Receive(ctx, changed)
	}
	return 0
}

// waitForNodeID returns the id of server, which arrives with its first table, or 0 if ctx ends first.
func (router *Router) waitForNodeID(ctx context.Context, server *server) uint64 {
	for {
		changed := router.GetTableChange()
		if nodeID := server.nodeID.Load(); nodeID != 0 || ctx.Err() != nil {
			return nodeID
		}
		contexts.Receive(ctx, changed)
	}
}

// cancelOnNewLeader blocks until ctx ends or the shard gets another leader. An unknown leader does not count: one
// partitioned follower reports that while the leader is healthy, and leaving a live coordinator repeats model calls.
func (router *Router) cancelOnNewLeader(ctx context.Context, shard int, leader uint64, cancel func(error)) {
	if router.waitForLeader(ctx, shard, leader) != 0 {
		cancel(errLeaderChanged)
	}
}
