package query

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// maxProgressReads bounds GetProgress for a run whose mean clock passes its highest during every read.
const maxProgressReads = 6

// GetProgress combines the progress of all shards. The highest clock is read
// before the lowest, so their difference never exceeds one that really existed.
func (cluster *Cluster) GetProgress(ctx context.Context, run *pb.Run) (*pb.Progress, error) {
	earlier, err := cluster.sumProgress(ctx, run, 0, 0)
	if err != nil || cluster.GetShardCount() == 1 {
		return earlier, err
	}
	spec := run.GetSpec()
	for readCount := 2; ; readCount++ {
		progress, err := cluster.sumProgress(ctx, run, 0, 0)
		if err != nil {
			return nil, err
		}
		maxStep := max(earlier.MaxStep, progress.MinStep)
		excessSteps := max(0, progress.SavedSteps-int64(maxStep-spec.GetFirstStep())*int64(spec.GetAgentCount()))
		// The kinds of the steps above maxStep are unknown, so another read is better than removing them.
		if excessSteps == 0 || readCount == maxProgressReads {
			progress.MaxStep = maxStep
			removeNewSteps(progress, earlier, excessSteps)
			return progress, nil
		}
		earlier = progress
	}
}

// removeNewSteps removes stepCount of the steps that progress has gained since earlier.
// Idle and then reused steps go first, so that the count of calls stays as high as it can.
func removeNewSteps(progress, earlier *pb.Progress, stepCount int64) {
	idleCount := min(stepCount, max(0, progress.IdleSteps-earlier.IdleSteps))
	progress.SavedSteps -= stepCount
	progress.IdleSteps -= idleCount
	progress.ReusedSteps -= min(stepCount-idleCount, max(0, progress.ReusedSteps-earlier.ReusedSteps))
}

// WaitForStep reports whether every clock reaches step within wait.
func (cluster *Cluster) WaitForStep(
	ctx context.Context, run *pb.Run, step world.Step, wait time.Duration,
) (bool, error) {
	progress, err := cluster.sumProgress(ctx, run, step, wait)
	return err == nil && world.Step(progress.GetMinStep()) >= step, err
}

// GetShardProgress is a linearizable read of one shard.
func (cluster *Cluster) GetShardProgress(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error) {
	return cluster.readProgress(ctx, shard, uid, 0, 0)
}

// GetShardLineage is a linearizable read of one shard's progress, with its lineage.
func (cluster *Cluster) GetShardLineage(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error) {
	return readShard(ctx, cluster, shard, 0, func(ctx context.Context, reader shardReader) (*pb.Progress, error) {
		return reader.GetProgress(ctx, &pb.GetProgressRequest{Run: newShardRun(shard, uid), IncludeLineage: true})
	})
}

func (cluster *Cluster) readProgress(
	ctx context.Context, shard int, uid world.RunUID, step world.Step, wait time.Duration,
) (*pb.Progress, error) {
	read := func(ctx context.Context, reader shardReader, wait *durationpb.Duration) (*pb.Progress, error) {
		return reader.GetProgress(ctx, &pb.GetProgressRequest{
			Run: newShardRun(shard, uid), WaitForStep: int32(step), Wait: wait,
		})
	}
	return pollShard(ctx, cluster, shard, wait, read, func(progress *pb.Progress, err error) bool {
		return err == nil && world.Step(progress.GetMinStep()) < step
	})
}

func (cluster *Cluster) sumProgress(
	ctx context.Context, run *pb.Run, step world.Step, wait time.Duration,
) (*pb.Progress, error) {
	shards := make([]*pb.Progress, cluster.GetShardCount())
	group, ctx := errgroup.WithContext(ctx)
	for shard := range shards {
		group.Go(func() (err error) {
			shards[shard], err = cluster.readProgress(ctx, shard, world.RunUID(run.GetUid()), step, wait)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return pb.SumProgress(shards), nil
}
