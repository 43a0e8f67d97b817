package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/replica"
	"outstep/internal/world"
)

// Apply applies consecutive entries as one atomic batch, without syncing.
// Commands must have passed ValidateCommand.
func (store *Store) Apply(entries []replica.Entry) error {
	defer prometheus.NewTimer(applySeconds).ObserveDuration()
	return store.useDatabase(func(*pebble.DB) error {
		store.applyMutex.Lock()
		defer store.applyMutex.Unlock()
		update := &update{store: store, batch: store.batch, runs: map[world.RunUID]*run{}}
		defer store.batch.Reset()
		index := store.GetAppliedIndex()
		for _, entry := range entries {
			if index++; entry.Index != index {
				return fmt.Errorf("received log entry %d, expected %d", entry.Index, index)
			}
			if err := update.applyCommand(entry.Data); err != nil {
				return fmt.Errorf("apply log entry %d: %w", index, err)
			}
		}
		return update.commitBatch(index)
	})
}

// update accumulates the effects of one call of Apply.
type update struct {
	store *Store
	batch *pebble.Batch
	// runs holds the runs that the batch refers to; nil for one that does not exist.
	runs map[world.RunUID]*run
	// droppedUIDs lists the runs whose records the batch deletes.
	droppedUIDs []world.RunUID
	// summary is a reused buffer.
	summary []byte
}

func (update *update) applyCommand(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	var command pb.Command
	if err := proto.Unmarshal(data, &command); err != nil {
		return err
	}
	switch kind := command.GetKind().(type) {
	case *pb.Command_SaveRecords:
		for _, batch := range kind.SaveRecords.GetBatches() {
			if err := update.saveRecords(batch); err != nil {
				return err
			}
		}
		return nil
	case *pb.Command_CreateRun:
		if uid := world.RunUID(kind.CreateRun.GetRunUid()); update.findRun(uid) == nil && !update.store.droppedUIDs[uid] {
			update.runs[uid] = newRun(update.store.config, kind.CreateRun, &pb.Progress{MinStep: kind.CreateRun.GetFirstStep() - 1})
		}
		return nil
	case *pb.Command_StageAgents:
		return update.stageAgents(kind.StageAgents)
	case *pb.Command_DropRun:
		return update.dropRun(world.RunUID(kind.DropRun))
	case *pb.Command_PutRun:
		return writeMessage(update.batch, appendRunKey(nil, prefixCatalog, world.RunUID(kind.PutRun.GetUid())), kind.PutRun)
	case *pb.Command_PutRoster:
		return writeMessage(update.batch, []byte{prefixRoster}, kind.PutRoster)
	default:
		// Skipping the command would make this replica diverge.
		return errors.New("unknown command kind, possibly written by a newer version")
	}
}

func (update *update) findRun(uid world.RunUID) *run {
	run, known := update.runs[uid]
	if !known {
		// store.runs changes only under applyMutex.
		run = update.store.runs[uid]
		update.runs[uid] = run
	}
	return run
}

func (update *update) saveRecords(batch *pb.RecordBatch) error {
	run := update.findRun(world.RunUID(batch.GetRunUid()))
	if run == nil {
		return nil
	}
	update.store.mutex.Lock()
	hasSubscription := len(run.subscriptions) > 0
	update.store.mutex.Unlock()

	return decodeRecords(batch.GetRecords(), func(record *world.Record, encoded []byte) error {
		if !run.acceptRecord(record) {
			return nil
		}
		if hasSubscription {
			run.unpublishedFeed = appendSummary(run.unpublishedFeed, record, run.firstStep)
		}
		return update.writeRecord(run.uid, record, encoded)
	})
}

// minSummarySavingBytes is how much smaller than its record a summary must be to be stored too.
const minSummarySavingBytes = 1 << 10

// writeRecord adds a summary to a large record, so that FollowRun need not read it.
func (update *update) writeRecord(uid world.RunUID, record *world.Record, encoded []byte) error {
	var key [recordKeyBytes]byte
	if len(encoded) > minSummarySavingBytes {
		if update.summary = appendSummary(update.summary[:0], record, record.Step); len(encoded)-len(update.summary) >= minSummarySavingBytes {
			if err := update.batch.Set(appendRecordKey(key[:0], prefixSummary, uid, record.AgentStep), update.summary, nil); err != nil {
				return err
			}
		}
	}
	return update.batch.Set(appendRecordKey(key[:0], prefixRecord, uid, record.AgentStep), encoded, nil)
}

// decodeRecords calls visit for each record of a batch. The record is reused between calls.
func decodeRecords(batch []byte, visit func(record *world.Record, encoded []byte) error) error {
	var record world.Record
	for len(batch) > 0 {
		remaining, err := world.DecodeRecord(batch, &record)
		if err != nil {
			return err
		}
		if err := visit(&record, batch[:len(batch)-len(remaining)]); err != nil {
			return err
		}
		batch = remaining
	}
	return nil
}

func (update *update) stageAgents(stage *pb.StageAgents) error {
	uid := world.RunUID(stage.GetBatch().GetRunUid())
	if update.findRun(uid) != nil && len(stage.GetIds()) > 0 {
		key := makeIDsKey(uid, world.AgentIndex(stage.GetFirstAgent()))
		if err := writeMessage(update.batch, key, &pb.AgentIDs{Ids: stage.GetIds()}); err != nil {
			return err
		}
	}
	return update.saveRecords(stage.GetBatch())
}

// commitBatch publishes only after the commit, so a reader that sees a clock finds its record.
func (update *update) commitBatch(appliedIndex uint64) error {
	store := update.store
	progress := map[world.RunUID]*pb.Progress{}
	err := writeMessage(update.batch, []byte{prefixHeader}, store.buildHeader(appliedIndex))
	for uid, run := range update.runs {
		if run != nil {
			progress[uid] = run.buildProgress()
			stored := &pb.StoredRun{Definition: run.definition, Progress: progress[uid]}
			err = errors.Join(err, writeMessage(update.batch, appendRunKey(nil, prefixRun, uid), stored))
		}
	}
	if err != nil {
		return err
	}
	if err := update.batch.Commit(pebble.NoSync); err != nil {
		return err
	}

	store.mutex.Lock()
	defer store.mutex.Unlock()
	for uid, run := range update.runs {
		if run == nil {
			delete(store.runs, uid)
			continue
		}
		store.runs[uid] = run
		run.publishBatch(progress[uid])
	}
	store.appliedIndex.Store(appliedIndex)
	if len(update.droppedUIDs) > 0 {
		go store.reclaimDisk(update.droppedUIDs)
	}
	return nil
}
