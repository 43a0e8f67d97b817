package query

import (
	"cmp"
	"context"
	"time"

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
	return cluster.GetRecordOfLife(ctx, run, Life{Agent: key.Agent, FirstStep: -1}, key.Step, wait)
}

// GetRecordOfLife is GetRecord, and also serves a run with births. It returns NotFound for a step outside the life.
func (cluster *Cluster) GetRecordOfLife(
	ctx context.Context, run *pb.Run, life Life, step world.Step, wait time.Duration,
) (*world.Record, error) {
	record, _, err := cluster.getServedRecord(ctx, run, life, step, wait)
	return record, err
}

func (cluster *Cluster) getServedRecord(
	ctx context.Context, run *pb.Run, life Life, step world.Step, wait time.Duration,
) (*world.Record, []servedData, error) {
	record, served, err := cluster.readRecord(ctx, run, life, step, wait, smallRecordBytes)
	if status.Code(err) != codes.OutOfRange {
		return record, served, err
	}
	maxBytes := run.GetSpec().GetRules().GetMaxRecordValueBytes()
	if err := reserveMemory(ctx, 2*maxBytes); err != nil { // The caller makes a copy.
		return nil, nil, err
	}
	return cluster.readRecord(ctx, run, life, step, 0, 0)
}

func (cluster *Cluster) readRecord(
	ctx context.Context, run *pb.Run, life Life, step world.Step, wait time.Duration, maxBytes int32,
) (*world.Record, []servedData, error) {
	checkedOpenings := cluster.startCachedComparison(ctx, run)
	shard := life.Agent.GetShard(cluster.GetShardCount())
	type servedBatch struct {
		*pb.RecordBatch
		source shardReader
	}
	read := func(ctx context.Context, reader shardReader, wait *durationpb.Duration) (servedBatch, error) {
		batch, err := reader.GetRecord(ctx, &pb.GetRecordRequest{
			Run: newRecordSource(shard, run), Agent: int32(life.Agent), Step: int32(step), Wait: wait,
			MaxBytes: maxBytes, FirstStep: int32(life.FirstStep),
		})
		return servedBatch{batch, reader}, err
	}
	batch, err := pollShard(ctx, cluster, shard, wait, read, func(_ servedBatch, err error) bool {
		return status.Code(err) == codes.FailedPrecondition
	})
	if status.Code(err) == codes.NotFound {
		return nil, nil, cmp.Or(cluster.CheckHistory(ctx, run, step), err)
	}
	if err != nil {
		return nil, nil, err
	}
	comparison, served := <-checkedOpenings, []servedData{{shard, batch.source, batch.GetOpening()}}
	if wait == 0 && status.Code(comparison.err) == codes.Unavailable { // A second attempt would double the timeout.
		return nil, nil, comparison.err
	}
	if err := cluster.checkLookup(ctx, run, step, comparison, served); err != nil {
		return nil, nil, err
	}
	if len(batch.GetRecords()) == 0 {
		return nil, nil, newOutsideLifeError(life.ID, step)
	}
	record := &world.Record{}
	_, err = world.DecodeRecord(batch.GetRecords(), record)
	if err == nil && record.ID != nil && string(record.ID) != life.ID { // The index is from another history.
		return nil, nil, errRewound
	}
	return record, served, err
}
