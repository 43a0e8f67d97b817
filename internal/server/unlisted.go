package server

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/server/query"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// unlistedCheckDelay separates a check from the election that causes it, and from a failed check.
const unlistedCheckDelay = time.Second

// logUnlistedRuns names each run that a local replica has and shard 0 lacks, once. It checks after each change of
// the routes, since a restored shard loses its leader.
func logUnlistedRuns(ctx context.Context, host *replica.Host[*store.Store], cluster *query.Cluster) {
	loggedUIDs := map[world.RunUID]bool{}
	for contexts.Sleep(ctx, unlistedCheckDelay) {
		_, changed := host.GetRouting()
		uids, err := findUnlistedRuns(ctx, host, cluster)
		for _, uid := range uids {
			if !loggedUIDs[uid] {
				loggedUIDs[uid] = true
				slog.Error("keeping the records of a run that shard 0 lacks, because a shard was rolled back; " +
					"put back its newer data directories, or run `outstep delete " + uid.FormatKeptID() + "`")
			}
		}
		if err == nil {
			contexts.Receive(ctx, changed)
		}
	}
}

// findUnlistedRuns relies on shard 0 being the first to create a run and the last to drop it. So only a rollback
// explains a run that another shard has both before and after shard 0 has denied it.
func findUnlistedRuns(
	ctx context.Context, host *replica.Host[*store.Store], cluster *query.Cluster,
) ([]world.RunUID, error) {
	candidates, err := listLedRuns(ctx, host, cluster.GetShardCount())
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	visible, err := cluster.ListRuns(ctx)
	if err != nil {
		return nil, err
	}
	var denied []world.RunUID
	for _, uid := range candidates {
		if slices.ContainsFunc(visible, func(run *pb.Run) bool { return run.GetUid() == uint64(uid) }) {
			continue
		}
		if _, err := cluster.GetShardLineage(ctx, 0, uid); status.Code(err) == codes.NotFound {
			denied = append(denied, uid)
		} else if err != nil {
			return nil, err
		}
	}
	if len(denied) == 0 {
		return nil, nil
	}
	remaining, err := listLedRuns(ctx, host, cluster.GetShardCount())
	return slices.DeleteFunc(denied, func(uid world.RunUID) bool { return !slices.Contains(remaining, uid) }), err
}

// listLedRuns is a linearizable read of the runs of the shards above 0 that this server leads.
func listLedRuns(ctx context.Context, host *replica.Host[*store.Store], shardCount int) ([]world.RunUID, error) {
	var uids []world.RunUID
	for shard := 1; shard < shardCount; shard++ {
		handle := host.GetHandle(shard)
		if _, isLeader, _ := handle.GetLeadership(); !isLeader {
			continue
		}
		err := handle.WaitReadBarrier(ctx)
		localStore, ok := handle.GetStateMachine()
		if err != nil || !ok {
			return nil, replica.ErrUnavailable
		}
		stored, err := localStore.ListRunUIDs()
		if err != nil {
			return nil, err
		}
		uids = append(uids, stored...)
	}
	slices.Sort(uids)
	return slices.Compact(uids), nil
}
