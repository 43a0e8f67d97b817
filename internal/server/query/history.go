package query

import (
	"context"
	"fmt"
	"slices"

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

const maxCachedHistories = 1024

// checkedHistory is a reading of a run's shards that was consistent.
type checkedHistory struct {
	// The coordinator pauses an active run with a new reason when it finds an inconsistency.
	state  pb.RunState
	reason string
	// openings is indexed by shard.
	openings []pb.Opening
}

// CheckHistory returns an *api.Error unless the shards hold one history up to and including lastStep.
func (cluster *Cluster) CheckHistory(ctx context.Context, run *pb.Run, lastStep world.Step) error {
	if cluster.GetShardCount() == 1 {
		return nil
	}
	_, inconsistency, err := cluster.readHistory(ctx, run)
	if inconsistency == nil || lastStep <= inconsistency.CommonStep {
		return err
	}
	return &api.Error{Code: api.CodeInvalidState, Message: inconsistency.FormatReason(run)}
}

// checkRecordHistory is CheckHistory for one record, from a replica with the given opening. It asks no other shard if
// the last consistent reading had that opening, because all records that pass in this way belong to that reading.
func (cluster *Cluster) checkRecordHistory(
	ctx context.Context, run *pb.Run, shard int, opening pb.Opening, step world.Step,
) error {
	checked, isCached := cluster.histories.Get(world.RunUID(run.GetUid()))
	if isCached && checked.openings[shard] == opening &&
		checked.state == run.GetState() && checked.reason == run.GetReason() {
		return nil
	}
	return cluster.CheckHistory(ctx, run, step)
}

// GetHistoryID returns a value that changes if the selected records may have changed, so that a client can resume a
// scan. Besides a rewind, the cause may be a restore of all shards, which leaves them consistent on another branch.
// Each branch begins with a generation, and one that began at or above the last step has saved no selected record.
func (cluster *Cluster) GetHistoryID(ctx context.Context, run *pb.Run, selection api.Selection) (string, error) {
	var lastWriter uint64
	if !selection.AllowUnsaved { // Otherwise each failover would change the value.
		progress, err := cluster.GetShardLineage(ctx, 0, world.RunUID(run.GetUid()))
		if err != nil {
			return "", err
		}
		for _, generation := range progress.GetLineage().GetGenerations() {
			if world.Step(generation.GetMinStep()) < selection.LastStep {
				lastWriter = generation.GetId()
			}
		}
	}
	return fmt.Sprintf("%016x%016x", run.GetRewindGeneration(), lastWriter), nil
}

// readHistory returns each shard's progress, or nil for a shard that has lost the run. Shards answer at different
// times, between which the coordinator can open one. So an inconsistency counts only if two readings are equal.
func (cluster *Cluster) readHistory(
	ctx context.Context, run *pb.Run,
) ([]*pb.Progress, *coordinator.Inconsistency, error) {
	uid := world.RunUID(run.GetUid())
	var previousOpenings []pb.Opening
	for {
		shards, err := cluster.readAllShards(ctx, run, progressOptions{includesLineage: true})
		if err != nil {
			return nil, nil, err
		}
		openings := make([]pb.Opening, len(shards))
		for shard, progress := range shards {
			openings[shard] = progress.GetOpening()
		}
		inconsistency := coordinator.CheckLineages(run.GetSpec(), shards)
		if inconsistency == nil {
			cluster.histories.Add(uid, checkedHistory{run.GetState(), run.GetReason(), openings})
			return shards, nil, nil
		}
		cluster.histories.Remove(uid)
		if slices.Equal(openings, previousOpenings) {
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
