package query

import (
	"context"
	"errors"
	"math"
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
	record, err := cluster.readRecord(ctx, run, key, wait, smallRecordBytes)
	if status.Code(err) != codes.OutOfRange {
		return record, err
	}
	if err := reserveMemory(ctx, 2*world.MaxRecordValueBytes); err != nil { // The caller makes a copy.
		return nil, err
	}
	return cluster.readRecord(ctx, run, key, 0, 0)
}

func (cluster *Cluster) readRecord(
	ctx context.Context, run *pb.Run, key world.AgentStep, wait time.Duration, maxBytes int32,
) (*world.Record, error) {
	shard := key.Agent.GetShard(cluster.getShardCount())
	read := func(ctx context.Context, reader shardReader, wait *durationpb.Duration) (*world.Record, error) {
		batch, err := reader.GetRecord(ctx, &pb.GetRecordRequest{
			Run: newRecordSource(shard, run), Agent: int32(key.Agent), Step: int32(key.Step), Wait: wait,
			MaxBytes: maxBytes,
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
// it returns. The scan survives the loss of a replica.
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
	cursors := make([]scanCursor, cluster.countUsedShards(run))
	for shard := range cursors {
		cursors[shard] = scanCursor{
			cluster: cluster, shard: shard, source: newRecordSource(shard, run), lastStep: lastStep, asStored: asStored,
			maxBatchBytes: world.MaxBatchBytes,
		}
	}
	next, err := cluster.mergeShards(ctx, run, cursors, world.AgentStep{Step: firstStep}, lastStep, visit)
	if !errors.Is(err, errBatchTooLarge) {
		return err
	}
	for shard := range cursors {
		cursors[shard].dropBatches()
		cursors[shard].maxBatchBytes = math.MaxInt
	}
	if err = reserveMemory(ctx, cluster.computeScanBytes(run, world.MaxRecordValueBytes)); err == nil {
		_, err = cluster.mergeShards(ctx, run, cursors, next, lastStep, visit)
	}
	return err
}

// mergeShards opens the cursors and visits the records from next on. It returns the first that it did not visit.
func (cluster *Cluster) mergeShards(
	ctx context.Context, run *pb.Run, cursors []scanCursor, next world.AgentStep, lastStep world.Step,
	visit RecordVisitor,
) (world.AgentStep, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	for shard := range cursors {
		group.Go(func() error { return cursors[shard].openStream(ctx, next.Step) })
	}
	if err := group.Wait(); err != nil {
		return next, err
	}
	var record world.Record
	agentCount, shardCount := world.AgentIndex(run.GetSpec().GetAgentCount()), cluster.getShardCount()
	for ; next.Step <= lastStep; next = (world.AgentStep{Step: next.Step + 1}) {
		for ; next.Agent < agentCount; next.Agent++ {
			encoded, err := cursors[next.Agent.GetShard(shardCount)].readRecord(ctx, next, &record)
			if encoded != nil {
				err = visit(&record, encoded)
			}
			if err != nil {
				return next, err
			}
		}
	}
	return next, nil
}
