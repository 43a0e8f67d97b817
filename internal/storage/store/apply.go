package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// Apply applies consecutive entries without syncing. Commands must have passed ValidateCommand.
func (store *Store) Apply(entries []statemachine.Entry) error {
	defer prometheus.NewTimer(applySeconds).ObserveDuration()
	store.waitForCompactions()
	store.applyMutex.Lock()
	defer store.applyMutex.Unlock()
	return store.useDatabase(func(*pebble.DB) (err error) {
		for len(entries) > 0 && err == nil {
			entries, err = store.applyBatch(entries)
		}
		if isUnreadable(err) { // The failed batch has written nothing, but has modified runs in memory.
			store.Halt(store.classifyHalt(err))
		}
		return err
	})
}

// applyBatch applies a prefix of entries atomically. A rewind begins a new batch, because it reads the stored spans.
// A sum of the digests ends one.
func (store *Store) applyBatch(entries []statemachine.Entry) (remaining []statemachine.Entry, err error) {
	update := &update{
		store: store, batch: store.batch, index: store.GetAppliedIndex(), term: store.appliedTerm,
		runs: map[world.RunUID]*runUpdate{}, names: map[world.RunUID]string{},
	}
	defer update.releaseResources()
	for offset, entry := range entries {
		if entry.Index != update.index+1 {
			return nil, fmt.Errorf("received log entry %d, expected %d", entry.Index, update.index+1)
		}
		if entry.Term == 0 {
			return nil, fmt.Errorf("log entry %d has no term", entry.Index)
		}
		var command pb.Command
		err = proto.Unmarshal(entry.Data, &command)
		if offset > 0 && command.GetRewindRun() != nil || update.digestSumID != 0 {
			return entries[offset:], update.commitBatch()
		}
		update.entryBytes += len(entry.Data)
		update.index, update.term = entry.Index, entry.Term
		if err == nil && len(entry.Data) > 0 {
			err = update.applyCommand(&command)
		}
		if err != nil {
			return nil, fmt.Errorf("apply log entry %d: %w", entry.Index, err)
		}
	}
	return nil, update.commitBatch()
}

func (update *update) applyCommand(command *pb.Command) error {
	switch kind := command.GetKind().(type) {
	case *pb.Command_SaveRecords:
		for _, batch := range kind.SaveRecords.GetBatches() {
			if err := update.saveRecords(batch); err != nil {
				return err
			}
		}
		return nil
	case *pb.Command_CreateRun:
		return update.createRun(kind.CreateRun)
	case *pb.Command_StageAgents:
		return update.stageAgents(kind.StageAgents)
	case *pb.Command_OpenRun:
		return update.openRun(kind.OpenRun)
	case *pb.Command_CloseRun:
		return update.closeRun(kind.CloseRun)
	case *pb.Command_PutReopenings:
		return update.putReopenings(kind.PutReopenings)
	case *pb.Command_PutReuseStep:
		return update.putReuseStep(kind.PutReuseStep)
	case *pb.Command_PutInputs:
		return update.putInputs(kind.PutInputs)
	case *pb.Command_RewindRun:
		return update.rewindRun(kind.RewindRun)
	case *pb.Command_DropRun:
		return update.dropRun(world.RunUID(kind.DropRun))
	case *pb.Command_PutRun:
		return update.putCatalogEntry(kind.PutRun)
	case *pb.Command_PutLedger:
		key := appendRunKey(nil, prefixLedger, world.RunUID(kind.PutLedger.GetRunUid()))
		return writeMessage(update.batch, key, kind.PutLedger.GetLedger())
	case *pb.Command_PutRoster:
		return writeMessage(update.batch, []byte{prefixRoster}, kind.PutRoster)
	case *pb.Command_PutClusterMap:
		return writeMessage(update.batch, []byte{prefixMap}, kind.PutClusterMap)
	case *pb.Command_PutToken:
		return update.putToken(kind.PutToken)
	case *pb.Command_RevokeToken:
		return update.revokeToken(kind.RevokeToken)
	case *pb.Command_SumDigests:
		update.digestSumID = kind.SumDigests
		return nil
	case *pb.Command_ConfirmDigests:
		update.store.confirmDigests(kind.ConfirmDigests)
		return nil
	default:
		// Skipping the command would make this replica diverge.
		return errors.New("unknown command kind, possibly written by a newer version")
	}
}

func (update *update) createRun(definition *pb.CreateRun) error {
	uid := world.RunUID(definition.GetRunUid())
	found, err := update.findRun(uid)
	if err != nil || found.run != nil || found.isModified { // A modified run that does not exist was just dropped.
		return err
	}
	marker := appendRunKey(nil, prefixDropped, uid)
	wasDropped, err := hasKey(update.store.database, marker)
	if err = cmp.Or(err, update.store.verifyKeys(makeKeyRange(marker))); err != nil || wasDropped {
		return err
	}
	run := newRun(update.store.config, &pb.StoredRun{Definition: definition}, nil)
	run.setClocks(newClockTable(run.layout, run.firstStep-1))
	// A shard without agents begins at the last step. publishBatch must not count up to it.
	run.published.progress = run.buildStoredRun().GetProgress()
	found.run, found.isModified = run, true
	return nil
}

// stageAgents carries no generation, so a delayed command would bypass the fence of a run that has one.
func (update *update) stageAgents(stage *pb.StageAgents) error {
	return update.modifyRun(stage.GetBatch().GetRunUid(), func(run *run) bool {
		return run.pending.getGeneration() == 0
	}, func(run *run) error {
		if len(stage.GetIds()) > 0 {
			key := makeIDsKey(run.uid, world.AgentIndex(stage.GetFirstAgent()))
			if err := writeMessage(update.batch, key, &pb.AgentIDs{Ids: stage.GetIds()}); err != nil {
				return err
			}
		}
		if err := update.stageMessages(run, stage.GetCarriedMessages()); err != nil {
			return err
		}
		return update.writeRecords(run, stage.GetBatch().GetRecords())
	})
}

func (update *update) saveRecords(batch *pb.RecordBatch) error {
	return update.modifyRun(batch.GetRunUid(), func(run *run) bool {
		return run.pending.checkOpen(batch.GetGeneration(), update.term) == nil
	}, func(run *run) error {
		previousCount := len(run.pending.steps)
		err := update.writeRecords(run, batch.GetRecords())
		if len(run.pending.steps) > previousCount {
			run.pending.lineage = markHasRecords(run.pending.lineage)
		}
		return err
	})
}

func (update *update) writeRecords(run *run, records []byte) error {
	update.store.mutex.Lock()
	hasSubscription := len(run.subscriptions) > 0
	update.store.mutex.Unlock()

	storeRecord := func(record *world.Record, encoded []byte) error {
		if hasSubscription && record.IsSpan() { // A span is its own summary.
			run.pending.summaries = append(run.pending.summaries, encoded...)
		} else if hasSubscription {
			run.pending.summaries = appendSummary(run.pending.summaries, record, run.firstStep)
		}
		return update.writeRecord(run, record, encoded)
	}
	if run.hasBirths && run.pending.getGeneration() == 0 {
		return run.writeStagedLives(records, storeRecord)
	} else if run.hasBirths {
		return run.writeFamilies(records, storeRecord)
	}
	return decodeRecords(records, func(record *world.Record, encoded []byte) error {
		if !run.acceptRecord(record) {
			return nil
		}
		return storeRecord(record, encoded)
	})
}

// minSummarySavingBytes is how much smaller than its record a summary must be to be stored too.
const minSummarySavingBytes = 1 << 10

// appendStoredSummary appends nothing unless a record of encodedBytes has a summary in the store.
func appendStoredSummary(buffer []byte, record *world.Record, encodedBytes int) []byte {
	encodedBytes += record.Compressed.GetSize() // However small the frame is, a summary saves its decompression.
	if encodedBytes <= minSummarySavingBytes {
		return buffer
	}
	extended := appendSummary(buffer, record, record.Step)
	if encodedBytes-(len(extended)-len(buffer)) < minSummarySavingBytes {
		return extended[:len(buffer)]
	}
	return extended
}

// writeRecord adds a summary to a large record, so that FollowRun need not read it.
func (update *update) writeRecord(run *run, record *world.Record, encoded []byte) error {
	var buffer [recordKeyBytes]byte
	update.summary = appendStoredSummary(update.summary[:0], record, len(encoded))
	if len(update.summary) > 0 {
		key := appendRecordKey(buffer[:0], prefixSummary, run.uid, record.AgentStep)
		if err := writeValue(update.batch, key, update.summary); err != nil {
			return err
		}
	}
	run.pending.digests.changes.addRecord(run.uid, record, encoded, update.summary)
	update.store.writes.addRecord(run.uid, record, encoded)
	return nil
}

// decodeRecords calls visit for each record of a batch. The record is reused between calls.
func decodeRecords(batch []byte, visit func(record *world.Record, encoded []byte) error) error {
	var record world.Record
	for len(batch) > 0 {
		remaining, err := world.DecodeStoredRecord(batch, &record)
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
