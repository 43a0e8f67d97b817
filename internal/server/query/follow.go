package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
)

// followReceiveTimeout is three heartbeats of an idle Follow stream.
const followReceiveTimeout = 1500 * time.Millisecond

const replicaFollowInterval = 20 * time.Millisecond

// FollowShard passes the messages of one Follow stream to handle. It reads from the shard's leader, so that a slow
// follower does not set the pace. It always ends with an error: that of handle, a new leader or a timeout.
// Time spent in handle does not count toward that inactivity timeout. It requires SetLocalService.
func (cluster *Cluster) FollowShard(
	ctx context.Context, request *pb.FollowRequest, handle func(*pb.FollowResponse) error,
) error {
	shard := int(request.GetRun().GetShard())
	isLocal, err := cluster.config.Router.CallIfLeader(ctx, shard, func(ctx context.Context) error {
		return cluster.localService.Follow(request, newCallbackStream(ctx, handle))
	})
	if isLocal {
		return err
	}
	return followStream(ctx, cluster.getLeaderClient(shard), request, handle)
}

// FollowReplica is FollowShard for a stream that must survive the coordinator's crash, and tolerates latency.
// It reads from this server's replica, or else from one that is unlikely to coordinate.
func (cluster *Cluster) FollowReplica(
	ctx context.Context, request *pb.FollowRequest, handle func(*pb.FollowResponse) error,
) error {
	shard := request.GetRun().GetShard()
	request.MinInterval = durationpb.New(replicaFollowInterval)
	hasBegun, err := false, fmt.Errorf("shard %d has no replica", shard)
	for _, nodeID := range rankReplicas(cluster.GetRouting(), shard, cluster.config.NodeID) {
		err = followStream(ctx, cluster.getClient(nodeID), request, func(response *pb.FollowResponse) error {
			hasBegun = true
			return handle(response)
		})
		if hasBegun {
			break
		}
	}
	return err
}

// rankReplicas returns the shard's replicas, beginning with the best source for FollowReplica on localNodeID.
func rankReplicas(routing *pb.Routing, shard int32, localNodeID uint64) []uint64 {
	route, coordinatorRoute := routing.GetShards()[shard], routing.GetShards()[0]
	getRank := func(nodeID uint64) int {
		switch {
		case !slices.Contains(route.GetVoters(), nodeID):
			return 4 // It may lack the run.
		case nodeID == coordinatorRoute.GetLeader():
			return 3
		case nodeID == localNodeID:
			return 0
		case slices.Contains(coordinatorRoute.GetReplicas(), nodeID):
			return 2 // It may become the coordinator.
		default:
			return 1
		}
	}
	return slices.SortedFunc(slices.Values(route.GetReplicas()), func(a, b uint64) int {
		return cmp.Compare(getRank(a), getRank(b))
	})
}

func followStream(
	ctx context.Context, client rpc.ShardServiceClient, request *pb.FollowRequest,
	handle func(*pb.FollowResponse) error,
) error {
	ctx, timer, cancel := inactivity.WithTimeout(ctx, followReceiveTimeout)
	defer cancel()
	stream, err := client.Follow(ctx, request)
	for err == nil {
		var response *pb.FollowResponse
		response, err = stream.Recv()
		if err == nil {
			timer.Stop()
			if err := handle(response); err != nil {
				return err
			}
			timer.Reset()
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}
