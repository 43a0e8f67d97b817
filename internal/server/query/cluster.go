// Package query answers reads for the whole cluster from any server. It selects
// replicas and combines shards.
//
// Errors are gRPC statuses: NotFound, FailedPrecondition for a step that is not
// saved yet, and Unavailable when no replica could answer. A read of shards
// that hold different histories fails with an *api.Error.
package query

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
	"outstep/internal/world"
)

// The cache of agent ids covers every run of a sweep, whose statuses name agents. Its
// oldest table may exceed maxCachedIDCount.
const (
	maxCachedIDTables = 256
	maxCachedIDCount  = 4 << 20
)

// Config describes the node from which a Cluster reads.
type Config struct {
	NodeID uint64
	// GetAddresses returns an entry for each current node.
	GetAddresses func() map[uint64]string
	Router       *routing.Router
	GetRouting   func() *pb.Routing
}

// Cluster is safe for concurrent use.
type Cluster struct {
	config Config
	// readers maps a node id to its *remoteReader, or to the local service.
	readers sync.Map
	// localService is nil until SetLocalService.
	localService rpc.ShardServiceServer
	// fallbacks maps a shard to its latest fallbackReplica.
	fallbacks sync.Map

	// The ids of a UID never change, so idTables needs no invalidation.
	idTables *lru.Cache[idTableKey, []string]
	idLoads  singleflight.Group

	histories *lru.Cache[world.RunUID, checkedHistory]

	// stepWaits has the polls that calls of WaitForStep share.
	stepWaits singleflight.Group
	// unreachedTimes has the start of the latest final poll that found a run below a step.
	unreachedTimes *lru.Cache[string, time.Time]

	messageReads *semaphore.Weighted
}

// New returns the view of the cluster from one node.
func New(config Config) *Cluster {
	// lru.New fails only for a size below 1.
	idTables, _ := lru.New[idTableKey, []string](maxCachedIDTables)
	histories, _ := lru.New[world.RunUID, checkedHistory](maxCachedHistories)
	unreachedTimes, _ := lru.New[string, time.Time](maxCachedPollCount)
	return &Cluster{
		config: config, idTables: idTables, histories: histories, unreachedTimes: unreachedTimes,
		messageReads: semaphore.NewWeighted(maxMessageReadCount),
	}
}

// getReader returns equal values for equal ids.
func (cluster *Cluster) getReader(nodeID uint64) shardReader {
	reader, exists := cluster.readers.Load(nodeID)
	if !exists {
		reader, _ = cluster.readers.LoadOrStore(nodeID, &remoteReader{cluster.getClient(nodeID)})
	}
	return reader.(shardReader)
}

// SetLocalService makes reads of this node's replicas function calls instead of RPCs. It must precede the first read.
func (cluster *Cluster) SetLocalService(service rpc.ShardServiceServer) {
	cluster.readers.Store(cluster.config.NodeID, service)
	cluster.localService = service
}

// GetRouting returns this server's routing table.
func (cluster *Cluster) GetRouting() *pb.Routing { return cluster.config.GetRouting() }

// GetAddresses returns the address of each node.
func (cluster *Cluster) GetAddresses() map[uint64]string { return cluster.config.GetAddresses() }

// GetCoordinator returns a client for the leader of shard 0. It fails at once if none is known.
func (cluster *Cluster) GetCoordinator() (rpc.CoordinatorServiceClient, error) {
	if !cluster.hasLeader(0) {
		return nil, status.Error(codes.Unavailable, "shard 0 has no known leader")
	}
	return rpc.NewCoordinatorServiceClient(cluster.config.Router.GetLeaderConnection(0)), nil
}

// Propose makes one attempt to apply a command through the shard's leader, for which it waits if need be.
func (cluster *Cluster) Propose(ctx context.Context, shard int, command *pb.Command) error {
	ctx, cancel := context.WithTimeout(ctx, 2*unavailableTimeout)
	defer cancel()
	_, err := cluster.getLeaderClient(shard).Propose(ctx, &pb.ProposeRequest{Shard: int32(shard), Command: command})
	return err
}

// GetNodeStatus makes one request to a node.
func (cluster *Cluster) GetNodeStatus(ctx context.Context, nodeID uint64) (*pb.NodeStatus, error) {
	return cluster.getClient(nodeID).GetNodeStatus(ctx, &emptypb.Empty{})
}

// FindWorkers asks one node which of the workers are connected to it.
func (cluster *Cluster) FindWorkers(ctx context.Context, nodeID uint64, ids []uint64) (*pb.WorkerPresence, error) {
	client := rpc.NewCoordinatorServiceClient(cluster.config.Router.GetNodeConnection(nodeID))
	return client.FindWorkers(ctx, &pb.FindWorkersRequest{WorkerIds: ids})
}

// UpdateRegion makes one attempt.
func (cluster *Cluster) UpdateRegion(
	ctx context.Context, nodeID uint64, update *pb.RegionUpdate,
) (*pb.RegionReport, error) {
	return rpc.NewRegionServiceClient(cluster.config.Router.GetNodeConnection(nodeID)).UpdateRegion(ctx, update)
}

func (cluster *Cluster) getLeaderClient(shard int) rpc.ShardServiceClient {
	return rpc.NewShardServiceClient(cluster.config.Router.GetLeaderConnection(shard))
}

// GetShardCount returns the number of shards of the cluster.
func (cluster *Cluster) GetShardCount() int { return len(cluster.GetRouting().GetShards()) }

func (cluster *Cluster) getClient(nodeID uint64) rpc.ShardServiceClient {
	return rpc.NewShardServiceClient(cluster.config.Router.GetNodeConnection(nodeID))
}

func newShardRun(shard int, uid world.RunUID) *pb.ShardRun {
	return &pb.ShardRun{Shard: int32(shard), RunUid: uint64(uid)}
}

// newRecordSource is newShardRun for a read of records, which a replica that missed a rewind must not serve.
func newRecordSource(shard int, run *pb.Run) *pb.ShardRun {
	return &pb.ShardRun{Shard: int32(shard), RunUid: run.GetUid(), RewindGeneration: run.GetRewindGeneration()}
}
