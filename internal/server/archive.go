package server

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
	"outstep/internal/server/archive"
	"outstep/internal/server/query"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// newArchiveService returns nil without config.Archive. catalog is the handle of shard 0.
func newArchiveService(
	config Config, cluster *query.Cluster, catalog *replica.Handle[*store.Store], router *routing.Router,
) *archive.Service {
	if config.Archive == nil {
		return nil
	}
	return archive.New(archive.Config{
		Bucket: config.Archive, Cluster: cluster, GetLeadership: catalog.GetLeadership, Tuning: config.Tuning.Archive,
		GetLeader: func() rpc.ArchiveServiceClient {
			return rpc.NewArchiveServiceClient(router.GetLeaderConnection(0))
		},
		ReadCatalog: func(ctx context.Context) ([]*pb.Run, []*pb.Group, error) { return readCatalog(ctx, catalog) },
		FinishDeletion: func(ctx context.Context, uid world.RunUID) error {
			_, err := rpc.NewCoordinatorServiceClient(router.GetLeaderConnection(0)).ControlRun(ctx,
				&pb.ControlRunRequest{
					RunUid: uint64(uid), Action: pb.RunAction_RUN_ACTION_DELETE, FinishesDeletion: true,
				})
			return err
		},
		WasDeleted: func(uid world.RunUID) (wasDeleted bool) {
			if local, isServing := catalog.GetStateMachine(); isServing {
				wasDeleted, _ = local.WasDropped(uid) // The archiver asks again, and the store reports its damage.
			}
			return wasDeleted
		},
	})
}

func readCatalog(ctx context.Context, catalog *replica.Handle[*store.Store]) ([]*pb.Run, []*pb.Group, error) {
	err := catalog.WaitReadBarrier(ctx)
	local, isServing := catalog.GetStateMachine()
	if err != nil || !isServing {
		return nil, nil, replica.ErrUnavailable
	}
	runs, err := local.ListRuns()
	if err != nil {
		return nil, nil, err
	}
	pb.RemoveWorkerAccounts(runs...)
	roster, err := local.GetRoster()
	return runs, roster.GetGroups(), err
}

// ControlRun defers a deletion even if the server that has received it runs without an archive.
func (service sessionService) ControlRun(ctx context.Context, request *pb.ControlRunRequest) (*emptypb.Empty, error) {
	service.archive.DeferDeletion(request, request.GetPendingDeletion().GetPurges())
	return service.Service.ControlRun(ctx, request)
}
