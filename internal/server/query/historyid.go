package query

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// A history id comes from the lineage of shard 0. A reopened shard saves steps before that lineage lists the reopening,
// and may be reopened after the id was computed. So a reader confirms the id against the replicas that serve it.

const (
	// maxListingWait bounds the wait for shard 0 to list a reopening, which never happens if the run's load has ended.
	maxListingWait      = 2 * time.Second
	listingPollInterval = 20 * time.Millisecond
)

// ErrHistoryIDChanged implies no rollback: the step that a shard first saves after an election gets a new id too.
var ErrHistoryIDChanged = status.Error(codes.Unavailable,
	"the run's history id changed during the read, after an election or a rollback; repeat the request")

// HistoryID identifies the records of a run up to a step.
type HistoryID struct {
	// Header is the value of api.HistoryHeader.
	Header      string
	lastStep    world.Step
	generations []*pb.Generation
}

// GetHistoryID returns a value that changes if the selected records may have changed, so that a client can resume a
// scan. Besides a rewind, the cause may be a restore of all shards, which leaves them consistent on another branch.
// Each branch begins with a generation or a reopening, and one that began at or above the last step has saved no
// selected record.
func (cluster *Cluster) GetHistoryID(ctx context.Context, run *pb.Run, selection api.Selection) (*HistoryID, error) {
	progress, err := cluster.GetShardLineage(ctx, 0, world.RunUID(run.GetUid()))
	if err != nil {
		return nil, err
	}
	id := &HistoryID{lastStep: selection.LastStep, generations: progress.GetLineage().GetGenerations()}
	var lastWriter uint64
	for _, generation := range id.generations {
		if id.mayHaveSavedSteps(generation) {
			lastWriter = generation.ComputeBranchID(int32(id.lastStep))
		}
	}
	isWriterDropped := lastWriter == 0 && progress.GetLineage().GetTruncated()
	id.Header = api.FormatHistoryID(run.GetRewindGeneration(), lastWriter, isWriterDropped)
	return id, nil
}

func (id *HistoryID) mayHaveSavedSteps(generation *pb.Generation) bool {
	return world.Step(generation.GetMinStep()) < id.lastStep
}

// compareOpenings reports which kinds of opening id does not reflect. It ignores a reopening that cannot change id.
func (id *HistoryID) compareOpenings(openings map[int]pb.Opening) (lacksGeneration, lacksReopening bool) {
	for shard, opening := range openings {
		hasID := func(generation *pb.Generation) bool { return generation.GetId() == opening.Generation }
		switch index := slices.IndexFunc(id.generations, hasID); {
		case index < 0:
			lacksGeneration = lacksGeneration || opening.Generation != 0
		case index == len(id.generations)-1 && opening.ReopeningNumber > 0: // Only the last generation's list grows.
			last := id.generations[index]
			isListed := last.FindReopeningAfter(shard, opening.ReopeningNumber-1) != nil
			lacksReopening = lacksReopening || !isListed && id.mayHaveSavedSteps(last)
		}
	}
	return lacksGeneration, lacksReopening
}

// ConfirmHistoryID returns an Unavailable error if the records that were read since GetHistoryID may have another id.
func (cluster *Cluster) ConfirmHistoryID(ctx context.Context, run *pb.Run, id *HistoryID) error {
	openings, err := cluster.checkReadHistory(ctx, run, id.lastStep, nil)
	if err != nil {
		return err
	}
	return cluster.compareLatestHistoryID(ctx, run, id, openings)
}

// confirmOpenings is ConfirmHistoryID for records that were served under openings. It needs a quorum of shard 0 only
// if a shard has been opened since id.
func (cluster *Cluster) confirmOpenings(
	ctx context.Context, run *pb.Run, id *HistoryID, openings map[int]pb.Opening,
) error {
	if lacksGeneration, lacksReopening := id.compareOpenings(openings); !lacksGeneration && !lacksReopening {
		return nil
	}
	return cluster.compareLatestHistoryID(ctx, run, id, openings)
}

// compareLatestHistoryID waits until shard 0 lists the reopenings among openings, unless the id changes first.
func (cluster *Cluster) compareLatestHistoryID(
	ctx context.Context, run *pb.Run, id *HistoryID, openings map[int]pb.Opening,
) error {
	for deadline := time.Now().Add(maxListingWait); ctx.Err() == nil; contexts.Sleep(ctx, listingPollInterval) {
		latest, err := cluster.GetHistoryID(ctx, run, api.Selection{LastStep: id.lastStep})
		if err != nil {
			return err
		}
		if !api.IsSameHistory(id.Header, latest.Header) {
			return ErrHistoryIDChanged
		}
		_, lacksReopening := latest.compareOpenings(openings)
		if !lacksReopening || !run.IsActive() || time.Now().After(deadline) {
			return nil
		}
	}
	return context.Cause(ctx)
}
