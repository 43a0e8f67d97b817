package coordinatorserver

import (
	"context"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/server/submission"
	"outstep/internal/world"
)

// dropUnlistedRun frees what the other shards have of a run that shard 0 has lost in a rollback. It does nothing if the
// catalog has an entry for uid in any state. A UID is never used twice, so no later submission can be affected.
func (service *Service) dropUnlistedRun(ctx context.Context, uid world.RunUID) error {
	err := service.group.WaitReadBarrier(ctx)
	localStore, ok := service.group.GetStateMachine()
	if err != nil || !ok {
		return errNotCoordinator
	}
	entries, err := localStore.ListRuns()
	if err != nil {
		return errNotCoordinator
	}
	if slices.ContainsFunc(entries, func(entry *pb.Run) bool { return entry.GetUid() == uint64(uid) }) {
		return nil
	}
	return service.useCatalog(ctx, func(ctx context.Context, catalog submission.Catalog) (err error) {
		for shard := 1; shard < catalog.GetShardCount() && err == nil; shard++ {
			err = catalog.Propose(ctx, shard, &pb.Command{Kind: &pb.Command_DropRun{DropRun: uint64(uid)}})
		}
		return err
	})
}
