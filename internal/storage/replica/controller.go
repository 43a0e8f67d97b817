package replica

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/statemachine"
)

var errNotController = status.Error(codes.Unavailable, "this server is not the leader of shard 0")

// controller commits the changes to the cluster map while this server leads shard 0, and serves rpc.ClusterService.
type controller[M statemachine.StateMachine] struct {
	rpc.UnimplementedClusterServiceServer
	host *Host[M]
	// proposalSlot is held from reading the stored map until the next one is applied or has failed.
	proposalSlot *semaphore.Weighted
}

func newController[M statemachine.StateMachine](host *Host[M]) *controller[M] {
	return &controller[M]{host: host, proposalSlot: semaphore.NewWeighted(1)}
}

func (c *controller[M]) run(ctx context.Context) error {
	for handle := c.host.GetHandle(0); ctx.Err() == nil; {
		_, isLeader, changed := handle.GetLeadership()
		if isLeader {
			_, _ = c.commitMap(ctx, nil) // This fails only with the leadership or the server.
		}
		awaitUpdateInterval(ctx, changed)
	}
	return nil
}

// commitMap applies an operator's change, or with nil the automatic ones, and returns the resulting map.
//
// No committed change is overwritten. A leader has applied the maps of earlier terms, a proposal commits only in the
// term in which its base was read, and within a term there is one at a time.
func (c *controller[M]) commitMap(ctx context.Context, change *pb.MembershipChange) (*pb.ClusterMap, error) {
	if err := c.proposalSlot.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer c.proposalSlot.Release(1)
	group := c.host.GetGroup(0)
	if group == nil {
		return nil, errNotController
	}
	leader := group.view.Load().Status
	stored, err := c.host.config.LoadClusterMap(group.machines.getCurrent())
	if err != nil || !leader.IsLeading {
		return nil, errNotController
	}
	var current, next *pb.ClusterMap
	c.host.reporter.useCore(func(core *placement.Core) {
		next, err = core.ProposeMap(leader, stored, change)
		current = core.GetMap()
	})
	switch {
	case err != nil:
		return nil, convertRefusal(err)
	case next == nil:
		return current, nil
	}
	data, err := proto.Marshal(&pb.Command{Kind: &pb.Command_PutClusterMap{PutClusterMap: next}})
	if err != nil {
		return nil, err
	}
	result := make(chan error, 1)
	group.Propose(leader.Term, data, func(err error) { result <- err })
	if <-result != nil {
		return nil, errNotController
	}
	c.host.reporter.adoptMap(next)
	logMapChanges(current, next)
	return next, nil
}

func logMapChanges(previous, next *pb.ClusterMap) {
	for _, server := range next.Servers {
		if !slices.ContainsFunc(previous.Servers, func(old *pb.Server) bool {
			return old.Id == server.Id && old.State == server.State
		}) {
			slog.Info("membership changed", "server", server.Id, "state", server.State, "address", server.Address)
		}
	}
	for index, shard := range next.Shards {
		if old := previous.Shards[index]; shard.Version != old.Version {
			slog.Info("moving replicas", "shard", index, "from", old.NodeIds, "to", shard.NodeIds,
				"failed", shard.FailedNodeIds)
		} else if len(shard.PreviousNodeIds) < len(old.PreviousNodeIds) {
			slog.Info("moved replicas", "shard", index, "to", shard.NodeIds)
		}
	}
}

func (c *controller[M]) GetClusterHealth(context.Context, *emptypb.Empty) (health *pb.ClusterHealth, _ error) {
	c.host.reporter.useCore(func(core *placement.Core) { health = core.GetHealth() })
	return health, nil
}

func (c *controller[M]) ChangeMembership(ctx context.Context, change *pb.MembershipChange) (*pb.ClusterMap, error) {
	// A refusal and a repeated change commit nothing, so a deposed leader could otherwise answer them.
	if c.host.GetHandle(0).WaitReadBarrier(ctx) != nil {
		return nil, errNotController
	}
	return c.commitMap(ctx, change)
}

func (c *controller[M]) RecoverCluster(
	_ context.Context, request *pb.RecoveryRequest,
) (response *pb.RecoveryResponse, err error) {
	c.host.reporter.useCore(func(core *placement.Core) { response, err = core.RecoverCluster(request) })
	if err != nil {
		return nil, convertRefusal(err)
	}
	if !request.DryRun && len(response.Shards) > 0 {
		slog.Warn("recovering from a lost majority", "lost_servers", request.LostIds, "shards", response.Shards,
			"sources", response.SourceIds)
		c.host.reporter.isStale.Notify()
	}
	return response, nil
}

// convertRefusal returns the status for an error of placement.Core.
func convertRefusal(err error) error {
	switch {
	case errors.Is(err, placement.ErrConflict):
		return status.Error(codes.Aborted, err.Error())
	case errors.Is(err, placement.ErrPending):
		return status.Error(codes.Unavailable, err.Error())
	}
	return status.Error(codes.InvalidArgument, err.Error())
}
