package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

const (
	readRetryTicks   = 2 * heartbeatTicks
	readTimeoutTicks = 2 * ticksPerSecond
	// A read waits through an election, but not on a replica that has known no
	// leader for leaderlessTicks: its caller can ask another.
	leaderlessTicks = ticksPerSecond / 2
)

// readQueue batches read barriers. One ReadIndex request is outstanding at a
// time, and it covers the reads that arrived before it was first sent.
type readQueue struct {
	self    *localReplica
	applier *applier

	// reads is in order of arrival. reads[:confirmedCount] wait for their index to
	// be applied, and reads[confirmedCount:requestedCount] for request lastID.
	reads                          []pendingRead
	confirmedCount, requestedCount int
	lastID                         uint64
	resendTick                     int
	// leaderTick is when a leader was last known.
	leaderTick int

	// isCaughtUp implies isServing.
	isServing, isCaughtUp bool
	isCheckingCatchUp     bool
}

type pendingRead struct {
	arrivalTick int
	index       uint64
	done        func(error)
}

func (q *readQueue) add(done func(error)) {
	if !q.self.isVoter() || q.self.isStateLost || q.isLeaderless() {
		done(ErrUnavailable)
		return
	}
	q.reads = append(q.reads, pendingRead{arrivalTick: q.self.tick, done: done})
}

func (q *readQueue) isLeaderless() bool {
	return q.self.leader == raft.None && q.self.tick-q.leaderTick > leaderlessTicks
}

func (q *readQueue) startServing() {
	q.isServing, q.isCaughtUp = true, true
}

func (q *readQueue) stopServing() {
	q.isServing, q.isCaughtUp = false, false
	q.finishReads(len(q.reads), ErrUnavailable)
}

func (q *readQueue) observeLeader() {
	q.isCaughtUp, q.resendTick = false, q.self.tick
	if q.self.leader != raft.None {
		q.leaderTick = q.self.tick
	}
}

func (q *readQueue) submitQueued() {
	if q.self.leader == raft.None {
		return
	}
	if !q.isCaughtUp && !q.isCheckingCatchUp && q.self.isVoter() {
		q.isCheckingCatchUp = true
		q.add(func(err error) {
			q.isCheckingCatchUp = false
			if err == nil && q.self.isVoter() && q.self.leader != raft.None {
				q.startServing()
			}
		})
	}
	if q.requestedCount == q.confirmedCount && len(q.reads) > q.requestedCount {
		q.lastID++
		q.requestedCount, q.resendTick = len(q.reads), q.self.tick
	}
	if q.requestedCount > q.confirmedCount && q.self.tick >= q.resendTick {
		q.resendTick = q.self.tick + readRetryTicks
		q.self.node.ReadIndex(binary.BigEndian.AppendUint64(nil, q.lastID))
	}
}

func (q *readQueue) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if binary.BigEndian.Uint64(state.RequestCtx) != q.lastID {
			continue
		}
		for ; q.confirmedCount < q.requestedCount; q.confirmedCount++ {
			q.reads[q.confirmedCount].index = state.Index
		}
		q.completeApplied()
	}
}

func (q *readQueue) completeApplied() {
	count := 0
	for count < q.confirmedCount && q.reads[count].index <= q.applier.appliedIndex {
		count++
	}
	q.finishReads(count, nil)
}

func (q *readQueue) expireReads() {
	if q.self.leader != raft.None {
		q.leaderTick = q.self.tick
	}
	count := 0
	for count < len(q.reads) && (q.isLeaderless() || q.self.tick-q.reads[count].arrivalTick > readTimeoutTicks) {
		count++
	}
	q.isCaughtUp = q.isCaughtUp && count == 0
	q.finishReads(count, ErrUnavailable)
}

func (q *readQueue) finishReads(count int, err error) {
	for _, read := range q.reads[:count] {
		read.done(err)
	}
	q.reads = dropFront(q.reads, count)
	q.confirmedCount, q.requestedCount = max(0, q.confirmedCount-count), max(0, q.requestedCount-count)
}
