package replica

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/placement"
)

// firstElectionTimeout bounds the wait for the shards of a new cluster. It is below the clients' inactivity timeout.
const firstElectionTimeout = 3 * time.Second

func (c *controller[M]) InitCluster(ctx context.Context, request *emptypb.Empty) (*pb.InitResponse, error) {
	response, bootstrapNodeID, err := c.createFirstMap(ctx)
	if response == nil && err == nil {
		return rpc.NewClusterServiceClient(c.host.config.GetConnection(bootstrapNodeID)).InitCluster(ctx, request)
	}
	// A shard's first election needs every server, and one that has not learned of it could allow another.
	ctx, cancel := context.WithTimeout(ctx, firstElectionTimeout)
	defer cancel()
	for isComplete := !response.GetIsCreated(); !isComplete && contexts.Sleep(ctx, time.Millisecond); {
		c.host.reporter.useCore(func(core *placement.Core) { isComplete = core.IsBootstrapComplete() })
	}
	return response, err
}

// createFirstMap returns neither a response nor an error if only bootstrapNodeID can answer.
func (c *controller[M]) createFirstMap(ctx context.Context) (_ *pb.InitResponse, bootstrapNodeID uint64, err error) {
	if err := c.proposalSlot.Acquire(ctx, 1); err != nil {
		return nil, 0, status.FromContextError(err).Err()
	}
	defer c.proposalSlot.Release(1)
	var existing, first *pb.ClusterMap
	c.host.reporter.useCore(func(core *placement.Core) {
		existing, bootstrapNodeID = core.GetMap(), core.GetBootstrapNodeID()
		if existing == nil && bootstrapNodeID == c.host.config.NodeID {
			first, err = core.BuildFirstMap()
		}
	})
	switch {
	case err != nil:
		return nil, 0, convertRefusal(err)
	case existing != nil:
		return &pb.InitResponse{Map: existing}, 0, nil
	case first == nil:
		return nil, bootstrapNodeID, nil
	}
	if err := c.host.groups.saveRecord(&pb.NodeReport{Map: first}); err != nil {
		c.host.Fail(err)
		return nil, 0, err
	}
	c.host.reporter.adoptMap(first)
	c.host.reporter.useCore(func(core *placement.Core) { existing = core.GetMap() }) // A peer's may have come first.
	slog.Info("initialized", "cluster", existing.ClusterId, "servers", placement.ListMemberIDs(existing))
	return &pb.InitResponse{IsCreated: existing.ClusterId == first.ClusterId, Map: existing}, 0, nil
}
