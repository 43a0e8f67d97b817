package calltable

import (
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
	return call.validity == validityConfirmed && call.record != nil && !call.hasUndecidedName
}

func (table *Table) getShard(id int) *shard {
	if table.shards[id] == nil {
		table.shards[id] = &shard{id: id}
	}
	return table.shards[id]
}

// saveIfConfirmed must be called when a call gets its record, and when it becomes confirmed.
func (table *Table) saveIfConfirmed(call *call) bool {
	table.holdUnlistedResult(call)
	table.reportUndecided(call)
	if !call.isSaving() {
		return false
	}
	call.shard.unsent.pushCall(call)
	call.shard.unacknowledgedBytes += len(call.record)
	if !call.isRecordHeld {
		table.addSaveAction(call.shard)
	}
	return true
}

func (table *Table) addSaveAction(shard *shard) {
	table.actions = append(table.actions, Action{Kind: ActionSave, Shard: shard.id})
}

// TakeRecords returns unsent records of the shard's runs in turn, until they reach targetBytes. The driver
// sends them only while the session's lease is live, and passes them to MarkSaved or ResendRecords.
func (table *Table) TakeRecords(shardID, targetBytes int) (records []Record) {
	for shard := table.getShard(shardID); !shard.unsent.isEmpty() && targetBytes > 0; {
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
	call.record = nil
	table.releaseWithheldReport(call)
	table.removeIfComplete(call)
}

// releaseRecordBytes precedes the end of call.isSaving.
func (table *Table) releaseRecordBytes(call *call) {
	shard := call.shard
	shard.unacknowledgedBytes -= len(call.record)
	if shard.unacknowledgedBytes <= table.limits.UnacknowledgedBytes {
		for len(shard.withheld) > 0 {
			table.releaseWithheldReport(shard.withheld.pop())
		}
	}
}

func (table *Table) releaseWithheldReport(call *call) {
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
