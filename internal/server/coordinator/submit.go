package coordinator

import (
	"context"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/server/submission"
	"outstep/internal/world"
)

// Submit creates a run, or updates the settings of an existing one.
func (service *Service) Submit(stream rpc.CoordinatorService_SubmitServer) error {
	return service.useCatalog(stream.Context(), func(ctx context.Context, catalog submission.Catalog) error {
		response, err := submission.Submit(ctx, catalog, stream.Recv)
		if err != nil {
			return err
		}
		return stream.SendAndClose(response)
	})
}

// Restore creates a run from a backup.
func (service *Service) Restore(stream rpc.CoordinatorService_RestoreServer) error {
	return service.useCatalog(stream.Context(), func(ctx context.Context, catalog submission.Catalog) error {
		response, err := submission.Restore(ctx, catalog, stream.Recv)
		if err != nil {
			return err
		}
		return stream.SendAndClose(response)
	})
}

// useCatalog calls use with a context that also ends with the coordinator's term.
func (service *Service) useCatalog(ctx context.Context, use func(context.Context, submission.Catalog) error) error {
	coordinator, err := service.getCoordinator(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(coordinator.ctx, cancel)()
	return use(ctx, submissionCatalog{coordinator})
}

// submissionCatalog implements submission.Catalog.
type submissionCatalog struct{ *coordinator }

func (view submissionCatalog) CreateRun(_ context.Context, entry *pb.Run) (*pb.Run, error) {
	if err := view.confirmLeadership(); err != nil {
		return nil, err
	}
	return view.putRunUnlessNameExists(entry)
}

func (view submissionCatalog) ActivateRun(_ context.Context, entry *pb.Run) (*pb.Run, error) {
	return view.putRunUnlessNameExists(entry)
}

func (view submissionCatalog) putRunUnlessNameExists(entry *pb.Run) (*pb.Run, error) {
	view.catalog.mutex.Lock()
	defer view.catalog.mutex.Unlock()
	if existing := view.findRun(entry.GetName()); existing != nil {
		return existing, nil
	}
	if err := view.putRun(entry); err != nil {
		return nil, err
	}
	if entry.IsActive() {
		view.postEvent(func() { view.activateRun(entry) })
	}
	return entry, nil
}

func (view submissionCatalog) UpdateRun(
	_ context.Context, uid world.RunUID, edit func(entry *pb.Run) error,
) (updated *pb.Run, err error) {
	err = view.editRun(uid, func(entry *pb.Run) error {
		if err := edit(entry); err != nil {
			return err
		}
		if err := view.putRun(entry); err != nil {
			return err
		}
		updated = entry
		return view.executeEvent(view.bindRun(uid, func(run *activeRun) {
			run.description = describeRun(entry)
			run.schedule.SetModel(entry.GetSpec().GetModel())
		}))
	})
	return updated, err
}

func (view submissionCatalog) AbandonRun(uid world.RunUID) {
	view.catalog.mutex.Lock()
	defer view.catalog.mutex.Unlock()
	// If the outcome of an activation is unknown, the coordinator has stopped
	// and must leave the decision to the next one.
	entry := view.catalog.entries[uid]
	if view.ctx.Err() == nil && entry != nil && entry.GetState() == pb.RunState_RUN_STATE_STAGING {
		view.dropRun(uid)
	}
}

func (view submissionCatalog) Propose(ctx context.Context, shard int, command *pb.Command) error {
	return view.proposeToShard(ctx, shard, command)
}

func (view submissionCatalog) GetProgress(ctx context.Context, run *pb.Run) (*pb.Progress, error) {
	return view.Cluster.GetProgress(ctx, run)
}

func (view submissionCatalog) GetShardCount() int { return view.shardCount }
