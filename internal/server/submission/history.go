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
	// historyBatchBytes is the usual size of a command, unless those of all shards would exceed maxBufferedBytes.
	// A store takes longer to compress that much, in the background, than a commit takes. See journal/backup.md.
	historyBatchBytes = 4 << 20
	maxBufferedBytes  = 32 << 20
	// proposalTimeout ends a restore when a shard is unavailable. It outlasts an election and a write stall.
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
	stager := startRecordStager(ctx, catalog, entry)
	err := reader.ReadRecords(stager.addRecord)
	if err == nil {
		err = stager.flushBatches()
	}
	if err := cmp.Or(stager.waitUntilApplied(), err); err != nil {
		return nil, err
	}
	// A shard ignores a record that is not its agent's next step, as after a rollback of that shard.
	progress, err := catalog.GetProgress(ctx, entry)
	stepCount := stager.recordCount - int64(entry.GetSpec().GetAgentCount())
	if err == nil && (progress.GetSavedSteps() != stepCount || progress.GetMinStep() < reader.Header.GetMinStep()) {
		err = status.Errorf(codes.Unavailable, "the shards saved %d of %d steps", progress.GetSavedSteps(), stepCount)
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

// recordStager proposes records to their shards. Each shard has one proposal in flight, because an agent's records must
// be applied in step order, and a retry could reorder concurrent ones. It holds about three times its bufferLimit.
type recordStager struct {
	shards                     []shardQueue
	bufferedBytes, bufferLimit int
	recordCount                int64
	proposers                  *errgroup.Group
	// stopped is closed when a proposal fails.
	stopped <-chan struct{}
}

type shardQueue struct {
	buffer  []byte
	batches chan []byte
}

func startRecordStager(ctx context.Context, catalog Catalog, entry *pb.Run) *recordStager {
	proposers, ctx := errgroup.WithContext(ctx)
	stager := &recordStager{
		shards: make([]shardQueue, catalog.GetShardCount()), proposers: proposers, stopped: ctx.Done(),
		bufferLimit: min(catalog.GetShardCount()*historyBatchBytes, maxBufferedBytes),
	}
	for shard := range stager.shards {
		batches := make(chan []byte, 1)
		stager.shards[shard].batches = batches
		proposers.Go(func() error {
			for records := range batches {
				stage := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: entry.GetUid(), Records: records}}
				if err := catalog.Propose(ctx, shard, wrapStage(stage)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return stager
}

func (stager *recordStager) addRecord(record *world.Record, encoded []byte) error {
	queue := &stager.shards[record.Agent.GetShard(len(stager.shards))]
	queue.buffer = append(queue.buffer, encoded...)
	stager.recordCount++
	if stager.bufferedBytes += len(encoded); stager.bufferedBytes < stager.bufferLimit {
		return nil
	}
	return stager.flushBatches()
}

func (stager *recordStager) flushBatches() error {
	for shard := range stager.shards {
		queue := &stager.shards[shard]
		if len(queue.buffer) == 0 {
			continue
		}
		select {
		case queue.batches <- queue.buffer:
			queue.buffer = make([]byte, 0, len(queue.buffer)*9/8)
		case <-stager.stopped:
			return errInterrupted
		}
	}
	stager.bufferedBytes = 0
	return nil
}

// waitUntilApplied ends the stager, and returns the first failure of a proposal.
func (stager *recordStager) waitUntilApplied() error {
	for _, queue := range stager.shards {
		close(queue.batches)
	}
	return stager.proposers.Wait()
}
