package worker

import (
	"fmt"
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
	// A server that answers none of a shard's saves for sessionSaveTimeout gets none for brokenRelayPeriod. Sending a
	// record again repeats no call, but adds to the load of a leader that is only slow.
	sessionSaveTimeout = 10 * time.Second
	brokenRelayPeriod  = 90 * time.Second
	// A server that returns saves in maxReturnCount periods in a row is named in the status.
	maxReturnCount = 3
)

// sessionSaves is guarded by worker.mutex.
type sessionSaves struct {
	// dueSavers have records for the next message.
	dueSavers []*saver
	// isTaking is set while a message is being built that will include dueSavers.
	isTaking bool
	lastID   uint64
	// unanswered has the records of each pb.SessionSave by its id.
	unanswered   map[uint64][]calltable.Record
	nextScanTime time.Time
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
			saver.resendByStream(table, records)
		} else if len(records) > 0 {
			availableBytes -= size
			saves.lastID++
			saves.unanswered[saves.lastID] = records
			if saver.unansweredCount == 0 {
				saver.answerTime = time.Now()
			}
			saver.unansweredCount++
			taken = append(taken, &pb.SessionSave{Id: saves.lastID, Request: saver.buildRequest(records)})
		}
	}
	saves.dueSavers = saves.dueSavers[:0]
	return taken
}

// applySaveResults requires worker.mutex.
func (session *session) applySaveResults(table *calltable.Table, message *pb.CoordinatorMessage) {
	now := time.Now()
	for _, paced := range message.GetPacedRuns() {
		table.SetPacedRuns(int(paced.GetShard()), paced.GetRunUids())
	}
	for _, id := range message.GetSavedIds() {
		if saver, records := session.removeUnanswered(now, id); saver != nil {
			saver.returnCount = 0
			table.MarkSaved(records)
		}
	}
	for _, id := range message.GetReturnedSaveIds() {
		if saver, records := session.removeUnanswered(now, id); saver != nil {
			if now.After(saver.streamEndTime) {
				saver.returnCount++
				if saver.returnCount == maxReturnCount {
					saver.reportSessionServer()
				}
			}
			saver.resendByStream(table, records)
		}
	}
	if now.After(session.saves.nextScanTime) {
		session.saves.nextScanTime = now.Add(heartbeatInterval)
		session.resendOverdueSaves(now, table)
	}
}

// removeUnanswered returns a nil saver if id is not that of an unanswered save.
func (session *session) removeUnanswered(now time.Time, id uint64) (*saver, []calltable.Record) {
	records := session.saves.unanswered[id]
	if records == nil {
		return nil, nil
	}
	delete(session.saves.unanswered, id)
	saver := session.savers.get(records[0].GetShard())
	saver.answerTime = now
	saver.unansweredCount--
	return saver, records
}

func (session *session) resendOverdueSaves(now time.Time, table *calltable.Table) {
	var overdueIDs []uint64
	for id, records := range session.saves.unanswered {
		if now.Sub(session.savers.get(records[0].GetShard()).answerTime) >= sessionSaveTimeout {
			overdueIDs = append(overdueIDs, id)
		}
	}
	for _, id := range overdueIDs {
		saver, records := session.removeUnanswered(now, id)
		saver.streamEndTime = now.Add(brokenRelayPeriod)
		saver.reportSessionServer()
		table.ResendRecords(records)
	}
}

func (saver *saver) reportSessionServer() {
	saver.session.warning = fmt.Sprintf("the records of shard %d are not saved through its session with %v; "+
		"it sends them to the shard's leader", saver.shard, saver.session.link)
}

func (saver *saver) resendByStream(table *calltable.Table, records []calltable.Record) {
	if endTime := time.Now().Add(saveStreamPeriod); endTime.After(saver.streamEndTime) {
		saver.streamEndTime = endTime
	}
	table.ResendRecords(records)
}
