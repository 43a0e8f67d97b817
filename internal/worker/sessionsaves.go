package worker

import (
	"time"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
)

// Small records travel in the message that reports their calls, and are acknowledged in a later task or heartbeat.
// That halves the packets of a call. The session's server forwards them to the leaders of their shards.
const (
	// maxSessionSaveBytes bounds the records of one message, which heartbeats wait behind.
	// More than that is worth a packet of its own.
	maxSessionSaveBytes = 64 << 10
	// After records did not fit or were returned, their shard's records use a Save stream for saveStreamPeriod.
	saveStreamPeriod = 2 * time.Second
)

// sessionSaves is guarded by worker.mutex.
type sessionSaves struct {
	// dueSavers have records for the next message.
	dueSavers []*saver
	// isTaking is set while a message is being built that will include dueSavers.
	isTaking bool
	lastID   uint64
	// unanswered has the records of each pb.SessionSave by its id.
	unanswered map[uint64][]calltable.Record
}

// scheduleSave performs calltable.ActionSave. It requires worker.mutex.
func (session *session) scheduleSave(shard int) {
	saver := session.savers.get(shard)
	// The coordinator's server is the busiest, so it forwards no record to another.
	if time.Now().Before(saver.streamEndTime) || !session.link.IsRelayed() && !session.link.LeadsShard(shard) {
		saver.notifyStream()
		return
	}
	if !saver.isDue {
		saver.isDue = true
		session.saves.dueSavers = append(session.saves.dueSavers, saver)
	}
	if !session.saves.isTaking {
		session.worker.messageReady.Notify()
	}
}

// takeSaves returns the saves of the next message. It requires worker.mutex.
func (session *session) takeSaves(table *calltable.Table) (taken []*pb.SessionSave) {
	saves, availableBytes := &session.saves, maxSessionSaveBytes
	for _, saver := range saves.dueSavers {
		saver.isDue = false
		records, size := table.TakeRecords(saver.shard, availableBytes+1), 0
		for _, record := range records {
			size += len(record.Bytes)
		}
		if size > availableBytes {
			session.resendByStream(table, records)
		} else if len(records) > 0 {
			availableBytes -= size
			saves.lastID++
			saves.unanswered[saves.lastID] = records
			taken = append(taken, &pb.SessionSave{Id: saves.lastID, Request: saver.buildRequest(records)})
		}
	}
	saves.dueSavers = saves.dueSavers[:0]
	return taken
}

// applySaveResults requires worker.mutex.
func (session *session) applySaveResults(table *calltable.Table, message *pb.CoordinatorMessage) {
	unanswered := session.saves.unanswered
	for _, id := range message.GetSavedIds() {
		table.MarkSaved(unanswered[id])
		delete(unanswered, id)
	}
	for _, id := range message.GetReturnedSaveIds() {
		if records, exists := unanswered[id]; exists {
			session.resendByStream(table, records)
			delete(unanswered, id)
		}
	}
}

func (session *session) resendByStream(table *calltable.Table, records []calltable.Record) {
	session.savers.get(records[0].GetShard()).streamEndTime = time.Now().Add(saveStreamPeriod)
	table.ResendRecords(records)
}
