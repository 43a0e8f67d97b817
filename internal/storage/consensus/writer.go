package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

// logWriter issues the writes of the log, and holds back what must wait until they are durable.
type logWriter struct {
	self       *localReplica
	sender     *sender
	watermarks *watermarkTable

	// saved and savedHistory are as of the latest write.
	saved        *pb.ReplicaState
	savedHistory *pb.LogHistory
	// self.durableSequence <= sequence; see pb.ReplicaState.
	sequence    uint64
	stateNumber uint64
	writes      []pendingWrite
	// syncDurations has the time that the disk took for each recent batch of writes. The last ended at syncedAt.
	syncDurations [3]time.Duration
	syncedAt      time.Duration
}

type pendingWrite struct {
	issuedAt time.Duration
	sequence uint64
	// checkpointIndex is not 0 if the write switches to a fetched checkpoint.
	checkpointIndex uint64
	// These are delivered once the write is durable.
	localResponses []*raftpb.Message
	messages       []*pb.ReplicaMessage
}

func (w *logWriter) isIdle() bool {
	return len(w.writes) == 0
}

// getDelay returns the age of the oldest unfinished write.
func (w *logWriter) getDelay() time.Duration {
	if w.isIdle() {
		return 0
	}
	return w.self.now - w.writes[0].issuedAt
}

// estimateSyncDuration returns a median, which ignores a single stall. Unlike getDelay, it holds for an idle disk too.
func (w *logWriter) estimateSyncDuration() time.Duration {
	sorted := w.syncDurations
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// handleAppend performs Raft's request to store entries and its state.
func (w *logWriter) handleAppend(request *raftpb.Message) {
	if len(request.Entries) > 0 || w.self.term != w.saved.Term || w.self.vote != w.saved.Vote {
		w.issueSequencedWrite(request.Entries)
	} else if w.self.getCommittedConfiguration().GetIndex() > w.saved.Commit {
		// Any other commit index can wait, because a leader repeats it. This one decides who can become the leader.
		w.issueWrite(nil)
	}
	for _, response := range request.Responses {
		w.deliverWhenDurable(response)
	}
}

func (w *logWriter) switchToCheckpoint(index uint64, history *pb.LogHistory) {
	w.self.log.reset(index, history)
	w.switchStateMachine(index)
}

// switchStateMachine makes the fetched checkpoint at index the current state machine.
func (w *logWriter) switchStateMachine(index uint64) {
	w.stateNumber++
	w.issueSequencedWrite(nil)
	w.writes[len(w.writes)-1].checkpointIndex = index
}

// issueSequencedWrite issues a write on which a peer may rely, so that a watermark detects its loss.
func (w *logWriter) issueSequencedWrite(entries []*raftpb.Entry) {
	if log := w.self.log; len(entries) > 0 {
		w.self.failOnError(log.appendEntries(entries))
		log.evict(log.findSuffix(w.self.limits.CacheBytes))
	}
	w.sequence++
	w.issueWrite(entries)
}

// issueWrite hands entries and the current state to the driver.
func (w *logWriter) issueWrite(entries []*raftpb.Entry) {
	self := w.self
	w.saved = &pb.ReplicaState{
		RaftId: self.raftID, Term: self.term, Vote: self.vote, Commit: self.commit,
		TruncatedIndex: self.log.truncatedIndex, LastIndex: self.log.lastIndex,
		Sequence: w.sequence, StateNumber: w.stateNumber, Watermarks: w.watermarks.encodeForSaving(),
		RetiredIds: self.retiredIDs,
	}
	write := raftlog.Write{Entries: entries, State: w.saved}
	if self.log.history != w.savedHistory {
		write.History, w.savedHistory = self.log.history, self.log.history
	}
	self.output.Writes = append(self.output.Writes, write)
	w.writes = append(w.writes, pendingWrite{issuedAt: self.now, sequence: w.sequence})
}

// deliverWhenDurable delivers a message once every write issued so far is durable.
func (w *logWriter) deliverWhenDurable(message *raftpb.Message) {
	var immediate pendingWrite
	write := &immediate
	if len(w.writes) > 0 {
		write = &w.writes[len(w.writes)-1]
	}
	if message.GetTo() == w.self.raftID {
		write.localResponses = append(write.localResponses, message)
	} else if encoded := w.sender.encodeRaftMessage(message); encoded != nil {
		write.messages = append(write.messages, encoded)
	}
	w.deliverResponses(immediate)
}

func (w *logWriter) deliverResponses(write pendingWrite) {
	for _, response := range write.localResponses {
		w.self.step(response)
	}
	for _, message := range write.messages {
		w.sender.sessions.send(message)
	}
}

func (w *logWriter) dropResponses() {
	for i := range w.writes {
		w.writes[i].localResponses, w.writes[i].messages = nil, nil
	}
}

// completeWrites returns the index of the checkpoint to which the writes have switched, or 0.
func (w *logWriter) completeWrites(writeCount int) (checkpointIndex uint64) {
	copy(w.syncDurations[1:], w.syncDurations[:])
	w.syncDurations[0] = min(w.getDelay(), w.self.now-w.syncedAt)
	w.syncedAt = w.self.now
	for _, write := range w.writes[:writeCount] {
		w.self.durableSequence, checkpointIndex = write.sequence, max(checkpointIndex, write.checkpointIndex)
		w.deliverResponses(write)
	}
	w.writes = dropFront(w.writes, writeCount)
	return checkpointIndex
}

// releaseEntries drops the entries that are no longer needed. Followers retain
// as much as the leader, so a peer can still catch up after a failover.
func (w *logWriter) releaseEntries(replicatedIndex, issuedIndex, flushedIndex uint64) {
	log := w.self.log
	log.evict(min(replicatedIndex, issuedIndex))
	index := min(flushedIndex, max(replicatedIndex, log.findSuffix(w.self.limits.RetainedBytes)))
	if index > log.truncatedIndex {
		log.truncate(index) // The next write records it.
	}
}

func (w *logWriter) saveStateIfDue() {
	if w.self.tick%ticksPerSecond == 0 && (w.watermarks.isUnsaved || w.self.commit != w.saved.Commit) {
		w.issueWrite(nil)
	}
}
