// Package query answers reads for the whole cluster from any server. It selects
// replicas and combines shards.
//
// Errors are gRPC statuses: NotFound, FailedPrecondition for a step that is not
// saved yet, and Unavailable when no replica could tell.
package query

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

const maxCachedIDTables = 8

// Cluster is safe for concurrent use.
type Cluster struct {
	selfID     uint64
	peers      *transport.Peers
	getRouting func() *pb.Routing
	// readers has an entry for each node.
	readers map[uint64]shardReader
	// fallbacks maps a shard to its latest fallbackReplica.
	fallbacks sync.Map

	// The ids of a UID never change, so idTables needs no invalidation.
	idTables *lru.Cache[world.RunUID, []string]
	idLoads  singleflight.Group
}

// New returns the view of the cluster from node selfID.
func New(selfID uint64, peers *transport.Peers, getRouting func() *pb.Routing) *Cluster {
	idTables, _ := lru.New[world.RunUID, []string](maxCachedIDTables) // Fails only for a size below 1.
	cluster := &Cluster{
		selfID: selfID, peers: peers, getRouting: getRouting, readers: map[uint64]shardReader{},
		idTables: idTables,
	}
	for nodeID := range peers.GetAddresses() {
		cluster.readers[nodeID] = remoteReader{cluster.getClient(nodeID)}
	}
	return cluster
}

// SetLocalService makes reads of this node's replicas function calls instead of RPCs. It must precede the first read.
func (cluster *Cluster) SetLocalService(service rpc.ShardServiceServer) {
	cluster.readers[cluster.selfID] = service
}

// GetRouting returns this server's routing table.
func (cluster *Cluster) GetRouting() *pb.Routing { return cluster.getRouting() }

// GetAddresses returns the address of each node.
func (cluster *Cluster) GetAddresses() map[uint64]string { return cluster.peers.GetAddresses() }

// GetCoordinator returns a client for the presumed leader of shard 0.
func (cluster *Cluster) GetCoordinator() (rpc.CoordinatorServiceClient, error) {
	leader, err := cluster.getLeader(0)
	if err != nil {
		return nil, err
	}
	return rpc.NewCoordinatorServiceClient(cluster.peers.GetConnection(leader)), nil
}

// Propose makes one attempt to apply a command through the shard's leader.
func (cluster *Cluster) Propose(ctx context.Context, shard int, command *pb.Command) error {
	leader, err := cluster.getLeader(shard)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*unavailableTimeout)
	defer cancel()
	_, err = cluster.getClient(leader).Propose(ctx, &pb.ProposeRequest{Shard: int32(shard), Command: command})
	return err
}

// GetNodeStatus makes one request to a node.
func (cluster *Cluster) GetNodeStatus(ctx context.Context, nodeID uint64) (*pb.NodeStatus, error) {
	return cluster.getClient(nodeID).GetNodeStatus(ctx, &emptypb.Empty{})
}

func (cluster *Cluster) getLeader(shard int) (uint64, error) {
	if leader := cluster.getRouting().GetShards()[shard].GetLeader(); leader != 0 {
		return leader, nil
	}
	return 0, status.Errorf(codes.Unavailable, "shard %d has no known leader", shard)
}

func (cluster *Cluster) getShardCount() int { return len(cluster.getRouting().GetShards()) }

func (cluster *Cluster) getClient(nodeID uint64) rpc.ShardServiceClient {
	return rpc.NewShardServiceClient(cluster.peers.GetConnection(nodeID))
}

func newShardRun(shard int, uid world.RunUID) *pb.ShardRun {
	return &pb.ShardRun{Shard: int32(shard), RunUid: uint64(uid)}
}

// newRecordSource is newShardRun for a read of records, which a replica that missed a rewind must not serve.
func newRecordSource(shard int, run *pb.Run) *pb.ShardRun {
	return &pb.ShardRun{Shard: int32(shard), RunUid: run.GetUid(), RewindGeneration: run.GetRewindGeneration()}
}
