package routing

import (
	"context"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
)

// With more servers than replicas, a partition can separate the majorities of two shards. A worker that reaches both
// then carries a TCP connection, a tunnel, from the coordinator to the other leader. Only the router uses it. Raft and
// the servers' reports do not, so no quorum depends on a worker, and the cluster's health still shows the partition.

const tunnelNodeKey = "outstep-tunnel-node"

// tunneledRoutes is the routeSource of a server. Where its own table has no leader, it uses those of its tunnels.
type tunneledRoutes struct {
	rpc.UnimplementedTunnelServiceServer
	TableFunc
	peers *transport.Peers

	mutex sync.Mutex
	// tunnels is keyed by the node at the other end.
	tunnels map[uint64]*tunnel
	// changed is closed and replaced when any table changes.
	changed chan struct{}
}

type tunnel struct {
	server *server
	// table is guarded by tunneledRoutes.mutex.
	table *pb.Routing
}

// RegisterTunnelService lets workers open tunnels for a server's router.
func (router *Router) RegisterTunnelService(registrar grpc.ServiceRegistrar) {
	rpc.RegisterTunnelServiceServer(registrar, router.routes.(*tunneledRoutes))
}

// listTunnelServers returns nil in a worker.
func (router *Router) listTunnelServers() (servers []*server) {
	if routes, ok := router.routes.(*tunneledRoutes); ok {
		routes.mutex.Lock()
		defer routes.mutex.Unlock()
		for _, opened := range routes.tunnels {
			servers = append(servers, opened.server)
		}
	}
	return servers
}

func (routes *tunneledRoutes) getLeader(shard int) (uint64, <-chan struct{}) {
	routes.mutex.Lock()
	defer routes.mutex.Unlock()
	if leader, _ := routes.TableFunc.getLeader(shard); leader != 0 {
		return leader, routes.changed
	}
	var newest *pb.ShardRoute
	for _, opened := range routes.tunnels {
		newest = chooseNewerRoute(newest, getRoute(opened.table, shard))
	}
	return newest.GetLeader(), routes.changed
}

func (routes *tunneledRoutes) publishChange(change func()) {
	routes.mutex.Lock()
	defer routes.mutex.Unlock()
	change()
	close(routes.changed)
	routes.changed = make(chan struct{})
}

// followOwnTable passes on each change of the server's table, starting with the one that closes changed.
func (routes *tunneledRoutes) followOwnTable(ctx context.Context, changed <-chan struct{}) {
	for contexts.Receive(ctx, changed) {
		routes.publishChange(func() { _, changed = routes.TableFunc() })
	}
}

func (routes *tunneledRoutes) addTunnel(nodeID uint64, socket net.Conn) (*tunnel, error) {
	routes.mutex.Lock()
	defer routes.mutex.Unlock()
	if routes.tunnels[nodeID] != nil {
		return nil, status.Errorf(codes.AlreadyExists, "another worker has a tunnel to node %d", nodeID)
	}
	connection, err := routes.peers.DialTunnel(nodeID, socket)
	if err != nil {
		return nil, err
	}
	opened := &tunnel{server: &server{address: "a worker's tunnel", connection: connection}}
	opened.server.nodeID.Store(nodeID)
	routes.tunnels[nodeID] = opened
	return opened, nil
}

// OpenTunnel lasts while tables arrive through the tunnel.
func (routes *tunneledRoutes) OpenTunnel(stream rpc.TunnelService_OpenTunnelServer) error {
	header := strings.Join(metadata.ValueFromIncomingContext(stream.Context(), tunnelNodeKey), ",")
	nodeID, err := strconv.ParseUint(header, 10, 64)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "%s %.32q is not a node id", tunnelNodeKey, header)
	}
	socket, streamEnd := net.Pipe()
	defer socket.Close()
	opened, err := routes.addTunnel(nodeID, socket)
	if err != nil {
		return err
	}
	defer opened.server.connection.Close()
	defer routes.publishChange(func() { delete(routes.tunnels, nodeID) })
	go copyTunnelBytes(stream, streamEnd)
	go func() {
		for contexts.Sleep(stream.Context(), tunnelInterval) { // A stalled worker must soon yield to another.
			opened.server.connection.CheckSocket(rpc.ShardService_WatchRouting_FullMethodName)
		}
	}()
	tables, table, err := openTableStream(stream.Context(), opened.server, grpc.WaitForReady(false), buildNoEvidence)
	if err == nil {
		slog.Warn("no server reaches a shard's leader; connecting to it through a worker", "leader", nodeID)
	}
	for ; err == nil; table, err = tables.Recv() {
		routes.publishChange(func() { opened.table = table })
	}
	return err
}

type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

// copyTunnelBytes copies in both directions, and closes socket when either ends.
func copyTunnelBytes(stream messageStream, socket net.Conn) {
	const chunkBytes = 32 << 10
	defer socket.Close()
	go func() {
		defer socket.Close()
		for chunk := new(wrapperspb.BytesValue); stream.RecvMsg(chunk) == nil; {
			if _, err := socket.Write(chunk.Value); err != nil {
				return
			}
		}
	}()
	for buffer := make([]byte, chunkBytes); ; {
		size, err := socket.Read(buffer)
		if err != nil || stream.SendMsg(wrapperspb.Bytes(buffer[:size])) != nil {
			return
		}
	}
}
