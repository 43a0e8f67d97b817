package submission

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/server/backup"
	"outstep/internal/world"
)

const (
	// partitionsPerShard commands are in flight for each shard, so that replication overlaps with applying.
	partitionsPerShard = 4
	// partitionBatchBytes is the usual size of those commands, unless all together would exceed maxBufferedBytes.
	partitionBatchBytes = 1 << 20
	maxBufferedBytes    = 32 << 20
	// maxStripeAgents consecutive agents of a shard share a partition, because a store inserts adjacent keys faster.
	maxStripeAgents = 256
	// proposalTimeout ends an upload when a shard is unavailable. It outlasts an election and a write stall.
	proposalTimeout = 30 * time.Second
)

// stageHistory writes the ids and records of a backup to the shards, and returns their combined progress.
func stageHistory(ctx context.Context, catalog Catalog, entry *pb.Run, reader *backup.Reader) (*pb.Progress, error) {
	catalog = timeoutCatalog{catalog}
	if err := createOnShards(ctx, catalog, entry); err != nil {
		return nil, err
	}
	if err := reader.ReadIDs(func(first world.AgentIndex, ids []string) error {
		stage := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: entry.GetUid()}, FirstAgent: int32(first), Ids: ids}
		return catalog.Propose(ctx, 0, wrapStage(stage))
	}); err != nil {
		return nil, err
	}
	inputs := newInputStager(ctx, catalog, entry)
	if err := reader.ReadInputs(inputs.stageInputs); err != nil {
		return nil, err
	}
	if err := reader.ReadCarriedMessages(func(messages []*pb.Message) error {
		var proposals errgroup.Group
		for shard := range catalog.GetShardCount() {
			if command := buildMessageCommand(entry, shard, catalog.GetShardCount(), messages); command != nil {
				proposals.Go(func() error { return catalog.Propose(ctx, shard, command) })
			}
		}
		return proposals.Wait()
	}); err != nil {
		return nil, err
	}
	stager := startRecordStager(ctx, catalog, entry)
	var err error
	if entry.GetSpec().HasBirths() {
		err = stager.addPopulation(reader)
	} else {
		err = reader.ReadRecords(stager.addRecord)
	}
	if err == nil {
		err = stager.flushBatches()
	}
	if err := cmp.Or(stager.waitUntilApplied(), err); err != nil {
		return nil, err
	}
	// A shard ignores a record that is not its agent's next step, as after a rollback of that shard.
	progress, err := catalog.GetProgress(ctx, entry)
	stepCount := stager.stepCount - int64(entry.GetSpec().GetAgentCount()+progress.GetBirthCount())
	if err == nil && (progress.GetSavedSteps() != stepCount || progress.GetMinStep() < reader.Header.GetMinStep()) {
		err = status.Errorf(codes.Unavailable, "the shards saved %d of %d steps", progress.GetSavedSteps(), stepCount)
	}
	if count := progress.GetInputs().GetRequiredCount(); err == nil && count > inputs.count {
		err = status.Errorf(codes.InvalidArgument, "the backup has %d inputs, but needs %d", inputs.count, count)
	}
	if count := progress.GetInputs().GetCount(); err == nil && count != inputs.count {
		err = status.Errorf(codes.Unavailable, "shard 0 saved %d of %d inputs", count, inputs.count)
	}
	return progress, err
}

// timeoutCatalog bounds each proposal by proposalTimeout.
type timeoutCatalog struct{ Catalog }

func (catalog timeoutCatalog) Propose(ctx context.Context, shard int, command *pb.Command) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return catalog.Catalog.Propose(ctx, shard, command)
}

// recordStager proposes records to their shards. An agent's records must be applied in step order, but concurrent
// proposals can be reordered by a retry. So the agents of each shard are divided into partitions, and each partition
// has one proposal in flight. The stager holds at most three times its bufferLimit.
type recordStager struct {
	shardCount, stripeAgents int
	// Shard s has the partitions from s * partitionsPerShard.
	partitions                 []partition
	bufferedBytes, bufferLimit int
	stepCount                  int64
	proposers                  *errgroup.Group
	// stopped is closed when a proposal fails.
	stopped <-chan struct{}
}

type partition struct {
	buffer  []byte
	batches chan []byte
}

func startRecordStager(ctx context.Context, catalog Catalog, entry *pb.Run) *recordStager {
	partitionCount := catalog.GetShardCount() * partitionsPerShard
	proposers, ctx := errgroup.WithContext(ctx)
	stager := &recordStager{
		shardCount:   catalog.GetShardCount(),
		stripeAgents: min(1+int(entry.GetSpec().GetAgentCount()-1)/partitionCount, maxStripeAgents),
		partitions:   make([]partition, partitionCount),
		bufferLimit:  min(partitionCount*partitionBatchBytes, maxBufferedBytes),
		proposers:    proposers,
		stopped:      ctx.Done(),
	}
	for index := range stager.partitions {
		batches := make(chan []byte, 1)
		stager.partitions[index].batches = batches
		proposers.Go(func() error {
			for records := range batches {
				stage := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: entry.GetUid(), Records: records}}
				if err := catalog.Propose(ctx, index/partitionsPerShard, wrapStage(stage)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return stager
}

func (stager *recordStager) addRecord(record *world.Record, encoded []byte) error {
	shard, stripe := record.Agent.GetShard(stager.shardCount), int(record.Agent)/stager.shardCount/stager.stripeAgents
	partition := &stager.partitions[shard*partitionsPerShard+stripe%partitionsPerShard]
	partition.buffer = append(partition.buffer, encoded...)
	stager.stepCount += int64(max(record.IdleStepCount, 1))
	stager.bufferedBytes += len(encoded)
	if stager.bufferedBytes < stager.bufferLimit {
		return nil
	}
	return stager.flushBatches()
}

// flushBatches sends all partitions together, so that none falls behind by more than three batches.
func (stager *recordStager) flushBatches() error {
	for index := range stager.partitions {
		partition := &stager.partitions[index]
		if len(partition.buffer) == 0 {
			continue
		}
		select {
		case partition.batches <- partition.buffer:
			partition.buffer = make([]byte, 0, len(partition.buffer)*9/8)
		case <-stager.stopped:
			return errInterrupted
		}
	}
	stager.bufferedBytes = 0
	return nil
}

// waitUntilApplied ends the stager, and returns the first failure of a proposal.
func (stager *recordStager) waitUntilApplied() error {
	for _, partition := range stager.partitions {
		close(partition.batches)
	}
	return stager.proposers.Wait()
}
