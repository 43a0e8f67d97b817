package query

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// After some shards were restored from old copies, each can hold valid records that do not belong to one history. The
// coordinator follows only active runs, so it cannot protect the readers of the others. Every read of records
// therefore compares the shards' lineages itself, and is refused above the last step on which they agree.
//
// A replica that serves records must also supply its shard's lineage, since another may lag behind the branch. For the
// other shards any replica may, but one must: nothing else shows that an unreachable shard is on another branch. Only a
// refusal needs the quorums.

const maxCachedHistories = 1024

// checkedHistory is the latest comparison of a run's shards.
type checkedHistory struct {
	conditions historyConditions
	// openings has an entry for each shard.
	openings map[int]pb.Opening
}

// historyConditions holds the values whose change invalidates a checkedHistory.
type historyConditions struct {
	// A restored shard loses its leader, which replaces the table.
	routing *pb.Routing
	// The coordinator pauses an active run with a new reason when it finds an inconsistency.
	state  pb.RunState
	reason string
}

// CheckHistory returns an *api.Error unless the shards hold one history up to and including lastStep.
func (cluster *Cluster) CheckHistory(ctx context.Context, run *pb.Run, lastStep world.Step) error {
	_, err := cluster.checkQuorumHistory(ctx, run, lastStep)
	return err
}

// checkQuorumHistory is CheckHistory, and also returns the opening of each shard that it has read.
func (cluster *Cluster) checkQuorumHistory(
	ctx context.Context, run *pb.Run, lastStep world.Step,
) (map[int]pb.Opening, error) {
	openings := map[int]pb.Opening{}
	if cluster.GetShardCount() == 1 {
		return openings, nil
	}
	shards, inconsistency, err := cluster.readHistory(ctx, run)
	if inconsistency != nil && lastStep > inconsistency.CommonStep {
		return nil, &api.Error{Code: api.CodeInvalidState, Message: inconsistency.FormatReason(run)}
	}
	for shard, progress := range shards {
		openings[shard] = progress.GetOpening()
	}
	return openings, err
}

// recordSources has, by shard, the replica that has served records.
type recordSources map[int]shardReader

var errSourceFailed = errors.New("the replica that served the records has not sent its lineage")

// checkReadHistory is checkQuorumHistory, but needs no quorum if sources and one replica of each other shard agree.
func (cluster *Cluster) checkReadHistory(
	ctx context.Context, run *pb.Run, lastStep world.Step, sources recordSources,
) (map[int]pb.Opening, error) {
	openings, err := cluster.compareReplicas(ctx, run, sources)
	if err == nil && openings == nil || errors.Is(err, errSourceFailed) {
		return cluster.checkQuorumHistory(ctx, run, lastStep)
	}
	return openings, err
}

type comparisonResult struct {
	openings map[int]pb.Opening
	err      error
}

// startCachedComparison sends the latest valid result of compareReplicas. All records that replicas
// serve under those openings belong to one history.
func (cluster *Cluster) startCachedComparison(ctx context.Context, run *pb.Run) <-chan comparisonResult {
	result := make(chan comparisonResult, 1)
	checked, _ := cluster.histories.Get(world.RunUID(run.GetUid()))
	if checked.conditions == cluster.getHistoryConditions(run) {
		result <- comparisonResult{openings: checked.openings}
		return result
	}
	go func() {
		openings, err := cluster.compareReplicas(ctx, run, nil)
		result <- comparisonResult{openings, err}
	}()
	return result
}

func (cluster *Cluster) getHistoryConditions(run *pb.Run) historyConditions {
	return historyConditions{cluster.GetRouting(), run.GetState(), run.GetReason()}
}

// compareReplicas returns the opening of one replica of each shard. It returns nil if their lineages disagree, which
// may only mean that a replica lags.
func (cluster *Cluster) compareReplicas(
	ctx context.Context, run *pb.Run, sources recordSources,
) (map[int]pb.Opening, error) {
	checked := checkedHistory{conditions: cluster.getHistoryConditions(run), openings: map[int]pb.Opening{}}
	shards := map[int]*pb.Progress{}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for shard := range cluster.GetShardCount() {
		group.Go(func() error {
			progress, err := cluster.readStaleLineage(ctx, shard, run, sources[shard])
			if err != nil && status.Code(err) != codes.NotFound {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			shards[shard], checked.openings[shard] = progress, progress.GetOpening()
			return nil
		})
	}
	if err := group.Wait(); err != nil || coordinator.CheckLineageSubset(run.GetSpec(), shards) != nil {
		return nil, err
	}
	cluster.histories.Add(world.RunUID(run.GetUid()), checked)
	return checked.openings, nil
}

func (cluster *Cluster) hasLeader(shard int) bool {
	return cluster.GetRouting().GetShards()[shard].GetLeader() != 0
}

// readStaleLineage asks source, or any replica if that is nil.
func (cluster *Cluster) readStaleLineage(
	ctx context.Context, shard int, run *pb.Run, source shardReader,
) (*pb.Progress, error) {
	request := &pb.GetProgressRequest{Run: newRecordSource(shard, run), IncludeLineage: true, AllowStale: true}
	if source != nil {
		ctx, cancel := context.WithTimeout(ctx, scanReceiveTimeout)
		defer cancel()
		progress, err := source.GetProgress(ctx, request)
		if err != nil {
			return nil, errSourceFailed
		}
		return progress, nil
	}
	return readShard(ctx, cluster, shard, 0, func(ctx context.Context, reader shardReader) (*pb.Progress, error) {
		return reader.GetProgress(ctx, request)
	})
}

// readHistory returns each shard's progress, or nil for a shard that has lost the run.
func (cluster *Cluster) readHistory(
	ctx context.Context, run *pb.Run,
) ([]*pb.Progress, *coordinator.Inconsistency, error) {
	shards, inconsistency, err := CompareLineages(run.GetSpec(), func() ([]*pb.Progress, error) {
		return cluster.readAllShards(ctx, run, progressOptions{includesLineage: true})
	})
	if inconsistency != nil || err != nil {
		cluster.histories.Remove(world.RunUID(run.GetUid()))
	}
	return shards, inconsistency, err
}

// CompareLineages returns the last result of readShards, which reads every shard's lineage. Shards answer at different
// times, between which the coordinator can open one. So an inconsistency counts only if two readings are equal.
func CompareLineages(
	spec *pb.RunSpec, readShards func() ([]*pb.Progress, error),
) ([]*pb.Progress, *coordinator.Inconsistency, error) {
	var previousOpenings []pb.Opening
	for {
		shards, err := readShards()
		if err != nil {
			return nil, nil, err
		}
		openings := make([]pb.Opening, len(shards))
		for shard, progress := range shards {
			openings[shard] = progress.GetOpening()
		}
		inconsistency := coordinator.CheckLineages(spec, shards)
		if inconsistency == nil || slices.Equal(openings, previousOpenings) {
			return shards, inconsistency, nil
		}
		previousOpenings = openings
	}
}

// checkRunExists tells a deletion from a rollback after a shard has answered NotFound.
// A deletion hides the catalog entry before any shard drops the run.
func (cluster *Cluster) checkRunExists(ctx context.Context, run *pb.Run) error {
	current, err := cluster.GetRun(ctx, run.GetName())
	if err == nil && current.GetUid() != run.GetUid() {
		return status.Errorf(codes.NotFound, "run %q was deleted", run.GetName())
	}
	return err
}
