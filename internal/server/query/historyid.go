package query

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// A history id comes from the generations that shard 0 lists, and from the branch points that each shard stores when it
// is reopened. A shard may be opened after the id was computed, so a reader confirms the id once it has been served.

// ErrHistoryIDChanged implies no rollback: the step that a shard first saves after an election gets a new id too.
var ErrHistoryIDChanged = status.Error(codes.Unavailable,
	"the run's history id changed during the read, after an election or a rollback; repeat the request")

// HistoryID identifies the records of a run up to a step.
type HistoryID struct {
	// Header is the value of api.HistoryHeader.
	Header   string
	lastStep world.Step
	// openings are those of the lineages from which Header was computed.
	openings map[int]pb.Opening
}

// GetHistoryID returns a value that changes if the selected records may have changed, so that a client can resume a
// scan. Besides a rewind, the cause may be a restore of all shards, which leaves them consistent on another branch.
// Each branch begins with a generation or a reopening, and one that began at or above the last step has saved no
// selected record.
func (cluster *Cluster) GetHistoryID(ctx context.Context, run *pb.Run, selection api.Selection) (*HistoryID, error) {
	return cluster.completeHistoryID(ctx, run, selection.LastStep, nil)
}

// completeHistoryID reads shard 0 with a quorum, and each other shard unless known has its final branch points.
// Those of a replica that has reached lastStep are final, since any later one is above that step.
func (cluster *Cluster) completeHistoryID(
	ctx context.Context, run *pb.Run, lastStep world.Step, known shardLineages,
) (*HistoryID, error) {
	lineages, err := cluster.collectLineages(ctx, func(ctx context.Context, shard int) (*pb.Progress, error) {
		progress, err := known[shard], error(nil)
		if shard > 0 && progress == nil {
			progress, err = cluster.readStaleLineage(ctx, shard, run, nil)
		}
		if shard == 0 || err == nil && world.Step(progress.GetMinStep()) < lastStep && cluster.hasLeader(shard) {
			return cluster.GetShardLineage(ctx, shard, world.RunUID(run.GetUid()))
		}
		return progress, err
	})
	if err != nil {
		return nil, err
	}
	if lineages[0] == nil {
		return nil, status.Errorf(codes.NotFound, "shard 0 has no records of run %q", run.GetName())
	}
	lastWriter := lineages.computeLastWriter(int32(lastStep))
	isWriterDropped := lastWriter == 0 && lineages[0].GetLineage().GetTruncated()
	header := api.FormatHistoryID(run.GetRewindGeneration(), lastWriter, isWriterDropped)
	return &HistoryID{header, lastStep, lineages.getOpenings()}, nil
}

// computeLastWriter identifies the branch of the last generation that began below lastStep, or returns 0.
func (lineages shardLineages) computeLastWriter(lastStep int32) uint64 {
	for _, generation := range slices.Backward(lineages[0].GetLineage().GetGenerations()) {
		if generation.GetMinStep() >= lastStep {
			continue
		}
		id := generation.ComputeBranchID(lastStep)
		for shard := 1; shard < len(lineages); shard++ {
			id = pb.AddBranchPoints(id, lineages[shard].FindGeneration(generation.GetId()).GetBranchPoints(), lastStep)
		}
		return id
	}
	return 0
}

// ConfirmHistoryID returns an Unavailable error if the records that were read since GetHistoryID may have another id.
func (cluster *Cluster) ConfirmHistoryID(ctx context.Context, run *pb.Run, id *HistoryID) error {
	lineages, err := cluster.checkServedData(ctx, run, id.lastStep, nil)
	if err != nil {
		return err
	}
	return cluster.compareLatestHistoryID(ctx, run, id, lineages)
}

// confirmLineages is ConfirmHistoryID for records that lineages have vouched for. It needs a quorum of shard 0 only
// if a shard has been opened since id.
func (cluster *Cluster) confirmLineages(ctx context.Context, run *pb.Run, id *HistoryID, lineages shardLineages) error {
	if maps.Equal(lineages.getOpenings(), id.openings) {
		return nil
	}
	return cluster.compareLatestHistoryID(ctx, run, id, lineages)
}

func (cluster *Cluster) compareLatestHistoryID(
	ctx context.Context, run *pb.Run, id *HistoryID, lineages shardLineages,
) error {
	latest, err := cluster.completeHistoryID(ctx, run, id.lastStep, lineages)
	if err == nil && !api.IsSameHistory(id.Header, latest.Header) {
		return ErrHistoryIDChanged
	}
	return err
}
