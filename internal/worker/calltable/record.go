package calltable

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// shard holds the confirmed records of one shard for one session.
type shard struct {
	id int
	// unsent and withheld may hold calls that have since lost their record.
	unsent   unsentQueue
	withheld queue[*call]
	// unacknowledgedBytes covers sent and unsent records.
	unacknowledgedBytes int
	// withheldBytes is the part of unacknowledgedBytes whose calls are in phaseWithheld.
	withheldBytes int

	// paced holds the records of pacedRunUIDs, so that neither their backlog nor their limit delays any other.
	// It has no paced runs of its own.
	paced        *shard
	pacedRunUIDs []uint64
	isPaced      bool
}

// Record is an immutable result on its way to a shard.
type Record struct {
	Run        world.RunUID
	Generation uint64
	// Bytes is what FinishCall was given.
	Bytes []byte
	// WasHeld is set if the record may have waited for its report.
	WasHeld bool

	call  *call
	shard *shard
}

// GetShard returns the shard that stores the record.
func (record *Record) GetShard() int { return record.shard.id }

// isCurrent reports whether the record still waits for an acknowledgment in the session and generation that took it.
func (record *Record) isCurrent() bool {
	return record.call.shard == record.shard && record.call.generation == record.Generation && record.call.isSaving()
}

func (call *call) isSaving() bool {
	return call.validity == validityConfirmed && call.record != nil && !call.isUndecided
}

func (table *Table) getShard(id int) *shard {
	if table.shards[id] == nil {
		table.shards[id] = &shard{id: id, paced: &shard{id: id, isPaced: true}}
	}
	return table.shards[id]
}

// SetPacedRuns selects the runs whose later records TakePacedRecords returns. uids is ascending, and is retained.
func (table *Table) SetPacedRuns(shardID int, uids []uint64) {
	table.getShard(shardID).pacedRunUIDs = uids
}

// selectQueue requires that call.shard does not count the record yet.
func (call *call) selectQueue() {
	if _, isPaced := slices.BinarySearch(call.shard.pacedRunUIDs, uint64(call.Run)); isPaced {
		call.shard = call.shard.paced
	}
}

// saveIfConfirmed must be called when a call gets its record, and when it becomes confirmed.
func (table *Table) saveIfConfirmed(call *call) bool {
	table.holdUnlistedResult(call)
	table.reportUndecided(call)
	if !call.isSaving() {
		return false
	}
	call.selectQueue()
	call.shard.unsent.pushCall(call)
	call.shard.unacknowledgedBytes += len(call.record)
	if !call.isRecordHeld {
		table.addSaveAction(call.shard)
	}
	return true
}

func (table *Table) addSaveAction(shard *shard) {
	kind := ActionSave
	if shard.isPaced {
		kind = ActionSavePaced
	}
	table.actions = append(table.actions, Action{Kind: kind, Shard: shard.id})
}

// TakeRecords returns unsent records of the shard's runs in turn, until they reach targetBytes. The driver
// sends them only while the session's lease is live, and passes them to MarkSaved or ResendRecords.
func (table *Table) TakeRecords(shardID, targetBytes int) []Record {
	return table.getShard(shardID).takeRecords(targetBytes)
}

// TakePacedRecords is TakeRecords for the runs of SetPacedRuns.
func (table *Table) TakePacedRecords(shardID, targetBytes int) []Record {
	return table.getShard(shardID).paced.takeRecords(targetBytes)
}

func (shard *shard) takeRecords(targetBytes int) (records []Record) {
	for !shard.unsent.isEmpty() && targetBytes > 0 {
		call := shard.unsent.popCall()
		if call.isSaving() {
			records = append(records, Record{call.Run, call.generation, call.record, call.isRecordHeld, call, shard})
			targetBytes -= len(call.record)
		}
	}
	return records
}

// ResendRecords takes back records of one shard whose stream has failed.
// Resending is safe, because the first write of a step wins.
func (table *Table) ResendRecords(records []Record) {
	var calls queue[*call]
	for _, record := range records {
		if record.isCurrent() {
			calls = append(calls, record.call)
		}
	}
	if len(calls) > 0 {
		shard := calls[0].shard
		shard.unsent.returnCalls(calls)
		table.addSaveAction(shard)
	}
}

// MarkSaved handles the shard's acknowledgment of records.
func (table *Table) MarkSaved(records []Record) {
	for _, record := range records {
		if record.isCurrent() {
			table.dropRecord(record.call)
		}
	}
}

func (table *Table) dropRecord(call *call) {
	if call.isSaving() {
		table.releaseRecordBytes(call)
	}
	call.record, call.guessedBytes, table.guessedBytes = nil, 0, table.guessedBytes-call.guessedBytes
	table.releaseWithheldReport(call)
	table.removeIfComplete(call)
}

// releaseRecordBytes precedes the end of call.isSaving. It releases as many withheld reports as then fit in the limit,
// so slots become free at the pace of the acknowledgments, and other runs never wait long for one.
func (table *Table) releaseRecordBytes(call *call) {
	shard := call.shard
	shard.unacknowledgedBytes -= len(call.record)
	call.clearWithheldBytes()
	for len(shard.withheld) > 0 && shard.unacknowledgedBytes-shard.withheldBytes+shard.withheld[0].withheldBytes <=
		table.limits.UnacknowledgedBytes {
		table.releaseWithheldReport(shard.withheld.pop())
	}
}

func (call *call) clearWithheldBytes() {
	call.shard.withheldBytes -= call.withheldBytes
	call.withheldBytes = 0
}

func (table *Table) releaseWithheldReport(call *call) {
	call.clearWithheldBytes()
	if call.phase == phaseWithheld {
		table.queueReport(call)
	}
	for shard := call.shard; len(shard.withheld) > 0 && shard.withheld[0].phase != phaseWithheld; {
		shard.withheld.pop()
	}
}

// BuildBatches copies records into the batches of a SaveRequest.
func BuildBatches(records []Record) (batches []*pb.RecordBatch) {
	size := 0
	for _, record := range records {
		size += len(record.Bytes)
	}
	// Each batch continues in the spare capacity of the previous one.
	batch := &pb.RecordBatch{Records: make([]byte, 0, size)}
	for _, record := range records {
		if batches == nil || batch.RunUid != uint64(record.Run) || batch.Generation != record.Generation {
			spare := batch.Records[len(batch.Records):]
			batch = &pb.RecordBatch{RunUid: uint64(record.Run), Generation: record.Generation, Records: spare}
			batches = append(batches, batch)
		}
		batch.Records = append(batch.Records, record.Bytes...)
	}
	return batches
}
