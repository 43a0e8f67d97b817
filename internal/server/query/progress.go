package query

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// GetProgress counts a set of saved steps exactly. The set has every step that was saved before the
// call, and its clocks differ by more than max_skew only if the real ones did, as after a rollback.
//
// Shards answer at different times, so a late one can seem too far ahead of an early one. A second read
// then counts only the steps up to the highest clock H of the first. No step above H was saved before
// the call. And H was saved before the second read, which therefore finds no clock below H - max_skew.
func (cluster *Cluster) GetProgress(ctx context.Context, run *pb.Run) (*pb.Progress, error) {
	progress, err := cluster.sumProgress(ctx, run, progressOptions{})
	if err != nil || progress.GetMaxStep()-progress.GetMinStep() <= run.GetSpec().GetMaxSkew() {
		return progress, err
	}
	return cluster.sumProgress(ctx, run, progressOptions{highestStep: world.Step(progress.GetMaxStep())})
}

// progressOptions has the optional fields of a pb.GetProgressRequest.
type progressOptions struct {
	highestStep, waitForStep world.Step
	wait                     time.Duration
}

// WaitForStep reports whether every clock reaches step within wait.
func (cluster *Cluster) WaitForStep(
	ctx context.Context, run *pb.Run, step world.Step, wait time.Duration,
) (bool, error) {
	progress, err := cluster.sumProgress(ctx, run, progressOptions{waitForStep: step, wait: wait})
	return err == nil && world.Step(progress.GetMinStep()) >= step, err
}

// GetShardProgress is a linearizable read of one shard.
func (cluster *Cluster) GetShardProgress(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error) {
	return cluster.readProgress(ctx, shard, uid, progressOptions{})
}

// GetShardLineage is a linearizable read of one shard's progress, with its lineage.
func (cluster *Cluster) GetShardLineage(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error) {
	return readShard(ctx, cluster, shard, 0, func(ctx context.Context, reader shardReader) (*pb.Progress, error) {
		return reader.GetProgress(ctx, &pb.GetProgressRequest{Run: newShardRun(shard, uid), IncludeLineage: true})
	})
}

func (cluster *Cluster) readProgress(
	ctx context.Context, shard int, uid world.RunUID, options progressOptions,
) (*pb.Progress, error) {
	read := func(ctx context.Context, reader shardReader, wait *durationpb.Duration) (*pb.Progress, error) {
		return reader.GetProgress(ctx, &pb.GetProgressRequest{
			Run: newShardRun(shard, uid), WaitForStep: int32(options.waitForStep), Wait: wait,
			HighestStep: int32(options.highestStep),
		})
	}
	return pollShard(ctx, cluster, shard, options.wait, read, func(progress *pb.Progress, err error) bool {
		return err == nil && world.Step(progress.GetMinStep()) < options.waitForStep
	})
}

func (cluster *Cluster) sumProgress(ctx context.Context, run *pb.Run, options progressOptions) (*pb.Progress, error) {
	shards := make([]*pb.Progress, cluster.GetShardCount())
	group, ctx := errgroup.WithContext(ctx)
	for shard := range shards {
		group.Go(func() (err error) {
			shards[shard], err = cluster.readProgress(ctx, shard, world.RunUID(run.GetUid()), options)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return pb.SumProgress(shards), nil
}
