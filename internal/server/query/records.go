package query

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// GetRecord returns a resolved record, waiting up to wait for it to be saved.
func (cluster *Cluster) GetRecord(
	ctx context.Context, run *pb.Run, key world.AgentStep, wait time.Duration,
) (*world.Record, error) {
	shard := key.Agent.GetShard(cluster.getShardCount())
	read := func(ctx context.Context, reader shardReader, wait *durationpb.Duration) (*world.Record, error) {
		batch, err := reader.GetRecord(ctx, &pb.GetRecordRequest{
			Run: newRecordSource(shard, run), Agent: int32(key.Agent), Step: int32(key.Step), Wait: wait,
		})
		if err != nil {
			return nil, err
		}
		record := &world.Record{}
		_, err = world.DecodeRecord(batch.GetRecords(), record)
		return record, err
	}
	return pollShard(ctx, cluster, shard, wait, read, func(_ *world.Record, err error) bool {
		return status.Code(err) == codes.FailedPrecondition
	})
}

// RecordVisitor receives a record and its encoding.
type RecordVisitor = func(record *world.Record, encoded []byte) error

// ScanRecords calls visit with every resolved record from firstStep to lastStep
// inclusive, by step and then agent. The arguments of visit are valid only until
// it returns. The scan survives the loss of a replica, and holds three batches a shard.
//
// Unless every clock is at least lastStep, it returns FailedPrecondition before the first visit.
func (cluster *Cluster) ScanRecords(
	ctx context.Context, run *pb.Run, firstStep, lastStep world.Step, visit RecordVisitor,
) error {
	return cluster.scanShards(ctx, run, firstStep, lastStep, false, visit)
}

// ScanStoredRecords is ScanRecords for unresolved records, and accepts clocks below lastStep. It visits every step
// that was saved before the call. A step that is saved during the call may be skipped, even if its successor is not.
func (cluster *Cluster) ScanStoredRecords(
	ctx context.Context, run *pb.Run, firstStep, lastStep world.Step, visit RecordVisitor,
) error {
	return cluster.scanShards(ctx, run, firstStep, lastStep, true, visit)
}

func (cluster *Cluster) scanShards(
	ctx context.Context, run *pb.Run, firstStep, lastStep world.Step, asStored bool, visit RecordVisitor,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agentCount, shardCount := run.GetSpec().GetAgentCount(), cluster.getShardCount()
	cursors := make([]scanCursor, min(shardCount, int(agentCount)))
	var group errgroup.Group
	for shard := range cursors {
		cursors[shard] = scanCursor{
			cluster: cluster, shard: shard, source: newRecordSource(shard, run), lastStep: lastStep, asStored: asStored,
		}
		group.Go(func() error { return cursors[shard].openStream(ctx, firstStep) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var record world.Record
	for step := firstStep; step <= lastStep; step++ {
		for agent := range world.AgentIndex(agentCount) {
			key := world.AgentStep{Agent: agent, Step: step}
			encoded, err := cursors[agent.GetShard(shardCount)].readRecord(ctx, key, &record)
			if encoded != nil {
				err = visit(&record, encoded)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
