package query

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// GetProgress is GetCheckedProgress for a caller that reads no record.
func (cluster *Cluster) GetProgress(ctx context.Context, run *pb.Run) (*pb.Progress, error) {
	progress, _, err := cluster.GetCheckedProgress(ctx, run)
	return progress, err
}

// GetCheckedProgress counts a set of saved steps exactly. The set has every step that was saved before the
// call, and its clocks differ by more than the skew limit only if the real ones did, as after a rollback.
// The inconsistency is nil if the shards hold one history.
//
// Shards answer at different times, so a late one can seem too far ahead of an early one. A second read
// then counts only the steps up to the highest clock H of the first. No step above H was saved before
// the call. And H was saved before the second read, which therefore finds no clock below H minus that limit.
func (cluster *Cluster) GetCheckedProgress(
	ctx context.Context, run *pb.Run,
) (*pb.Progress, *coordinator.Inconsistency, error) {
	shards, inconsistency, err := cluster.readHistory(ctx, run)
	if err != nil {
		return nil, nil, err
	}
	progress := sumProgress(run, shards)
	if world.Step(progress.GetMaxStep()-progress.GetMinStep()) <= run.GetSpec().GetRules().GetSkewLimit() {
		return progress, inconsistency, nil
	}
	shards, err = cluster.readAllShards(ctx, run, progressOptions{highestStep: world.Step(progress.GetMaxStep())})
	if err != nil {
		return nil, nil, err
	}
	return sumProgress(run, shards), inconsistency, nil
}

// sumProgress counts the agents of a shard that has lost the run at the run's first step.
func sumProgress(run *pb.Run, shards []*pb.Progress) *pb.Progress {
	progress := pb.SumProgress(shards)
	if slices.Contains(shards, nil) {
		progress.MinStep = run.GetSpec().GetFirstStep()
	}
	return progress
}

// progressOptions has the optional fields of a pb.GetProgressRequest.
type progressOptions struct {
	highestStep, waitForStep world.Step
	wait                     time.Duration
	includesLineage          bool
}

// maxCachedPollCount bounds Cluster.unreachedTimes. An eviction costs one more poll.
const maxCachedPollCount = 4096

// WaitForStep reports whether every clock reaches step within wait. Long waits for one step share their polls.
func (cluster *Cluster) WaitForStep(
	ctx context.Context, run *pb.Run, step world.Step, wait time.Duration,
) (bool, error) {
	if wait <= maxReplicaWait {
		return cluster.pollStep(ctx, run, step, wait)
	}
	key, deadline := fmt.Sprint(run.GetUid(), run.GetRewindGeneration(), step), time.Now().Add(wait)
	// Another server may have served the step since any earlier poll, so a refusal needs one from the deadline on.
	isRefused := func() bool {
		unreachedTime, _ := cluster.unreachedTimes.Get(key)
		return !unreachedTime.Before(deadline)
	}
	// One poll serves all callers, so no single caller may cancel it.
	joinPoll := func(pollWait time.Duration) <-chan singleflight.Result {
		return cluster.stepWaits.DoChan(fmt.Sprint(key, " ", pollWait), func() (any, error) {
			startTime := time.Now()
			if isRefused() {
				return false, nil
			}
			isReached, err := cluster.pollStep(context.WithoutCancel(ctx), run, step, pollWait)
			if !isReached && err == nil && pollWait == 0 {
				cluster.unreachedTimes.Add(key, startTime)
			}
			return isReached, err
		})
	}
	for pollWait, timeout := maxReplicaWait, time.After(wait); !isRefused(); {
		select {
		case result := <-joinPoll(pollWait):
			if isReached := result.Val.(bool); isReached || result.Err != nil {
				return isReached, result.Err
			}
		case <-timeout:
			pollWait = 0
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return false, nil
}

// pollStep waits for one shard at a time, so its load does not grow with the shard count.
func (cluster *Cluster) pollStep(
	ctx context.Context, run *pb.Run, step world.Step, wait time.Duration,
) (bool, error) {
	deadline := time.Now().Add(wait)
	for shard := range cluster.GetShardCount() {
		options := progressOptions{waitForStep: step, wait: max(0, time.Until(deadline))}
		progress, err := cluster.readProgress(ctx, shard, world.RunUID(run.GetUid()), options)
		if status.Code(err) == codes.NotFound {
			if err := cluster.checkRunExists(ctx, run); err != nil {
				return false, err
			}
			return false, cluster.CheckHistory(ctx, run, step)
		}
		if err != nil || world.Step(progress.GetMinStep()) < step {
			return false, err
		}
	}
	return true, nil
}

// GetShardLineage is a linearizable read of one shard's progress, with its lineage.
func (cluster *Cluster) GetShardLineage(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error) {
	return cluster.readProgress(ctx, shard, uid, progressOptions{includesLineage: true})
}

// LineageReader is the part of Cluster that ReadLineages uses.
type LineageReader interface {
	GetShardLineage(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error)
}

// ReadLineages returns each shard's progress and lineage.
func ReadLineages(ctx context.Context, reader LineageReader, shardCount int, uid world.RunUID) ([]*pb.Progress, error) {
	shards := make([]*pb.Progress, shardCount)
	group, ctx := errgroup.WithContext(ctx)
	for shard := range shards {
		group.Go(func() (err error) {
			shards[shard], err = reader.GetShardLineage(ctx, shard, uid)
			return err
		})
	}
	return shards, group.Wait()
}

func (cluster *Cluster) readProgress(
	ctx context.Context, shard int, uid world.RunUID, options progressOptions,
) (*pb.Progress, error) {
	read := func(ctx context.Context, reader shardReader, wait *durationpb.Duration) (*pb.Progress, error) {
		return reader.GetProgress(ctx, &pb.GetProgressRequest{
			Run: newShardRun(shard, uid), WaitForStep: int32(options.waitForStep), Wait: wait,
			HighestStep: int32(options.highestStep), IncludeLineage: options.includesLineage,
		})
	}
	return pollShard(ctx, cluster, shard, options.wait, read, func(progress *pb.Progress, err error) bool {
		return err == nil && world.Step(progress.GetMinStep()) < options.waitForStep
	})
}

// readAllShards returns nil for each shard that lacks a run which the catalog still has.
func (cluster *Cluster) readAllShards(
	ctx context.Context, run *pb.Run, options progressOptions,
) ([]*pb.Progress, error) {
	shards := make([]*pb.Progress, cluster.GetShardCount())
	group, ctx := errgroup.WithContext(ctx)
	for shard := range shards {
		group.Go(func() error {
			progress, err := cluster.readProgress(ctx, shard, world.RunUID(run.GetUid()), options)
			if status.Code(err) == codes.NotFound {
				return cluster.checkRunExists(ctx, run)
			}
			shards[shard] = progress
			return err
		})
	}
	return shards, group.Wait()
}
