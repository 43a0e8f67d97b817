package query

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
)

// WaitForMapChange returns the routing table once its map version differs from knownVersion, or when ctx ends.
func (cluster *Cluster) WaitForMapChange(ctx context.Context, knownVersion uint64) *pb.Routing {
	for {
		changed := cluster.config.Router.GetTableChange()
		if table := cluster.GetRouting(); table.GetMapVersion() != knownVersion || !contexts.Receive(ctx, changed) {
			return table
		}
	}
}

// GetHealth returns this server's view of the cluster. It needs no quorum.
func (cluster *Cluster) GetHealth(ctx context.Context) (*pb.ClusterHealth, error) {
	return cluster.getOwnClusterService().GetClusterHealth(ctx, &emptypb.Empty{})
}

// InitCluster creates a cluster unless this server belongs to one.
func (cluster *Cluster) InitCluster(ctx context.Context) (*pb.InitResponse, error) {
	return cluster.getOwnClusterService().InitCluster(ctx, &emptypb.Empty{})
}

// ChangeMembership makes one attempt through the leader of shard 0, and returns a map that includes the change.
func (cluster *Cluster) ChangeMembership(ctx context.Context, change *pb.MembershipChange) (*pb.ClusterMap, error) {
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	return rpc.NewClusterServiceClient(cluster.config.Router.GetLeaderConnection(0)).ChangeMembership(ctx, change)
}

// RecoverCluster removes lost servers without a quorum.
func (cluster *Cluster) RecoverCluster(ctx context.Context, request *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	return cluster.getOwnClusterService().RecoverCluster(ctx, request)
}

func (cluster *Cluster) getOwnClusterService() rpc.ClusterServiceClient {
	return rpc.NewClusterServiceClient(cluster.config.Router.GetNodeConnection(cluster.config.NodeID))
}
