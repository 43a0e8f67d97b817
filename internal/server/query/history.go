package query

import (
	"context"
	"errors"
	"maps"
	"slices"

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
//
// A rewind makes the lineages agree again by discarding records, which a replica may have served just before. So all
// data carries the opening under which it was served, and the lineage that vouches for it must continue that opening.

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
	if cluster.GetShardCount() == 1 {
		return nil
	}
	_, err := cluster.checkQuorumHistory(ctx, run, lastStep)
	return err
}

// shardLineages has each shard's progress and lineage by index, or nil if the shard lacks the run.
type shardLineages map[int]*pb.Progress

func (lineages shardLineages) getOpenings() map[int]pb.Opening {
	openings := map[int]pb.Opening{}
	for shard, progress := range lineages {
		openings[shard] = progress.GetOpening()
	}
	return openings
}

// checkQuorumHistory is CheckHistory, and also returns what it has read.
func (cluster *Cluster) checkQuorumHistory(
	ctx context.Context, run *pb.Run, lastStep world.Step,
) (shardLineages, error) {
	shards, inconsistency, err := cluster.readHistory(ctx, run)
	if inconsistency != nil && lastStep > inconsistency.CommonStep {
		return nil, &api.Error{Code: api.CodeInvalidState, Message: inconsistency.FormatReason(run)}
	}
	return maps.Collect(slices.All(shards)), err
}

// servedData describes a response that has records or messages.
type servedData struct {
	shard   int
	replica shardReader
	opening pb.Opening
}

// findSource returns the replica that was last to serve data of shard, or nil.
func findSource(served []servedData, shard int) (source shardReader) {
	for _, data := range served {
		if data.shard == shard {
			source = data.replica
		}
	}
	return source
}

var (
	errSourceFailed = errors.New("the replica that served the records has not sent its lineage")
	errRewound      = status.Error(codes.Unavailable, "the run was rewound or saved steps again during the read")
)

// checkServedData fails unless all of served, up to lastStep, belongs to the one history that the shards hold. Every
// read passes it before it returns data. It needs no quorum if the sources and one replica of each other shard agree.
func (cluster *Cluster) checkServedData(
	ctx context.Context, run *pb.Run, lastStep world.Step, served []servedData,
) (shardLineages, error) {
	isDiscarded := func(lineages shardLineages) bool {
		return slices.ContainsFunc(served, func(data servedData) bool {
			return !lineages[data.shard].ContinuesOpening(data.opening)
		})
	}
	lineages, err := cluster.compareReplicas(ctx, run, served)
	if err == nil && (lineages == nil || isDiscarded(lineages)) || errors.Is(err, errSourceFailed) {
		lineages, err = cluster.checkQuorumHistory(ctx, run, lastStep)
	}
	if err == nil && isDiscarded(lineages) {
		return nil, errRewound
	}
	return lineages, err
}

// checkLookup is checkServedData, but reads nothing if comparison has covered the openings of served.
func (cluster *Cluster) checkLookup(
	ctx context.Context, run *pb.Run, lastStep world.Step, comparison comparisonResult, served []servedData,
) (err error) {
	if slices.ContainsFunc(served, func(data servedData) bool {
		checked, isChecked := comparison.openings[data.shard]
		return !isChecked || checked != data.opening
	}) {
		_, err = cluster.checkServedData(ctx, run, lastStep, served)
	}
	return err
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
		lineages, err := cluster.compareReplicas(ctx, run, nil)
		result <- comparisonResult{lineages.getOpenings(), err}
	}()
	return result
}

func (cluster *Cluster) getHistoryConditions(run *pb.Run) historyConditions {
	return historyConditions{cluster.GetRouting(), run.GetState(), run.GetReason()}
}

// compareReplicas reads one replica of each shard. It returns nil if their lineages disagree, which may only mean that
// a replica lags.
func (cluster *Cluster) compareReplicas(ctx context.Context, run *pb.Run, served []servedData) (shardLineages, error) {
	conditions := cluster.getHistoryConditions(run)
	lineages, err := cluster.collectLineages(ctx, func(ctx context.Context, shard int) (*pb.Progress, error) {
		return cluster.readStaleLineage(ctx, shard, run, findSource(served, shard))
	})
	if err != nil || coordinator.CheckLineageSubset(run.GetSpec(), lineages) != nil {
		return nil, err
	}
	cluster.histories.Add(world.RunUID(run.GetUid()), checkedHistory{conditions, lineages.getOpenings()})
	return lineages, nil
}

// collectLineages calls read for all shards at once.
func (cluster *Cluster) collectLineages(
	ctx context.Context, read func(ctx context.Context, shard int) (*pb.Progress, error),
) (shardLineages, error) {
	shards := make([]*pb.Progress, cluster.GetShardCount())
	group, ctx := errgroup.WithContext(ctx)
	for shard := range shards {
		group.Go(func() error {
			progress, err := read(ctx, shard)
			if status.Code(err) == codes.NotFound {
				return nil
			}
			shards[shard] = progress
			return err
		})
	}
	err := group.Wait()
	return maps.Collect(slices.All(shards)), err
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
// times, between which the coordinator can open one or add an input. So an inconsistency counts only if two
// readings are equal.
func CompareLineages(
	spec *pb.RunSpec, readShards func() ([]*pb.Progress, error),
) ([]*pb.Progress, *coordinator.Inconsistency, error) {
	var previousOpenings []pb.Opening
	var previousInputCount int32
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
		inputCount := shards[0].GetInputs().GetCount()
		if inconsistency == nil || slices.Equal(openings, previousOpenings) && inputCount == previousInputCount {
			return shards, inconsistency, nil
		}
		previousOpenings, previousInputCount = openings, inputCount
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
