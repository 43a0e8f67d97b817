package worker

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
)

const watchRetryDelay = 200 * time.Millisecond

// server is one address of Config.Servers.
type server struct {
	address    string
	connection *grpc.ClientConn
	// nodeID is the node that last answered at address, or 0.
	nodeID atomic.Uint64
	// routing is nil while the server's stream is down, so that a cluster restored
	// with lower terms is not hidden by an old table. Guarded by router.mutex.
	routing *pb.Routing
}

// route is the newest known leadership of a shard. Its zero value means unknown.
type route struct {
	leader, term, epoch uint64
	shardCount          int
}

// router merges the routing tables of all servers.
type router struct {
	servers []*server

	mutex   sync.Mutex
	changed chan struct{} // closed and replaced when a table changes
}

func newRouter(addresses []string, security transport.Security) (*router, error) {
	router := &router{changed: make(chan struct{})}
	for _, address := range addresses {
		connection, err := transport.Dial(address, security)
		if err != nil {
			router.close()
			return nil, fmt.Errorf("server %q: %w", address, err)
		}
		router.servers = append(router.servers, &server{address: address, connection: connection})
	}
	return router, nil
}

func (router *router) close() {
	for _, server := range router.servers {
		server.connection.Close()
	}
}

// getRoute returns the shard's route, and a channel that is closed when it may have changed.
func (router *router) getRoute(shard int) (route, <-chan struct{}) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	var newest route
	for _, server := range router.servers {
		shards := server.routing.GetShards()
		if shard < len(shards) && shards[shard].GetLeader() != 0 && shards[shard].GetTerm() >= newest.term {
			newest = route{leader: shards[shard].GetLeader(), term: shards[shard].GetTerm(), epoch: server.routing.GetEpoch(), shardCount: len(shards)}
		}
	}
	return newest, router.changed
}

// waitForRoute returns the shard's route once it satisfies accept, or false if ctx ends first.
func (router *router) waitForRoute(ctx context.Context, shard int, accept func(route) bool) (route, bool) {
	for ctx.Err() == nil {
		current, changed := router.getRoute(shard)
		if accept(current) {
			return current, true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return route{}, false
}

// watchServer follows the server's routing table until ctx ends. It logs each kind of failure once per outage.
func (router *router) watchServer(ctx context.Context, server *server) {
	loggedCode := codes.OK
	for {
		// The first attempt fails fast to learn the cause. Later ones wait for the connection.
		stream, err := rpc.NewShardServiceClient(server.connection).WatchRouting(ctx, &emptypb.Empty{}, grpc.WaitForReady(loggedCode != codes.OK))
		for err == nil {
			var routing *pb.Routing
			if routing, err = stream.Recv(); err == nil {
				loggedCode = codes.OK
				server.nodeID.Store(routing.GetNodeId())
			}
			router.setRouting(server, routing)
		}
		if code := status.Code(err); code != loggedCode && ctx.Err() == nil {
			loggedCode = code
			slog.Warn("server is unavailable; retrying", "address", server.address, "error", err)
		}
		if !contexts.Sleep(ctx, addJitter(watchRetryDelay)) {
			return
		}
	}
}

func (router *router) setRouting(server *server, routing *pb.Routing) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	server.routing = routing
	close(router.changed)
	router.changed = make(chan struct{})
}
