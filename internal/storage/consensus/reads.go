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

// readState batches read barriers. One ReadIndex request is outstanding at a
// time, and it covers the reads that arrived before it was first sent.
type readState struct {
	// reads is in order of arrival. reads[:confirmedCount] wait for their index to
	// be applied, and reads[confirmedCount:requestedCount] for request lastReadID.
	reads                          []pendingRead
	confirmedCount, requestedCount int
	lastReadID                     uint64
	resendTick                     int

	isServing, isCaughtUp bool
	isCheckingCatchUp     bool
}

type pendingRead struct {
	arrivalTick int
	index       uint64
	done        func(error)
}

// RequestRead calls done with nil once every entry that was committed before
// this call has been applied here, or with ErrUnavailable. done must not call the Core.
func (c *Core) RequestRead(done func(error)) {
	if c.role != roleVoter || c.isLeaderless() {
		done(ErrUnavailable)
		return
	}
	c.reads = append(c.reads, pendingRead{arrivalTick: c.tick, done: done})
}

func (c *Core) isLeaderless() bool {
	return c.leader == raft.None && c.tick-c.leaderTick > leaderlessTicks
}

func (c *Core) submitReads() {
	if c.leader == raft.None {
		return
	}
	if !c.isCaughtUp && !c.isCheckingCatchUp && c.role == roleVoter {
		c.isCheckingCatchUp = true
		c.RequestRead(func(err error) {
			c.isCheckingCatchUp = false
			if err == nil && c.role == roleVoter && c.leader != raft.None {
				c.isServing, c.isCaughtUp = true, true
			}
		})
	}
	if c.requestedCount == c.confirmedCount && len(c.reads) > c.requestedCount {
		c.lastReadID++
		c.requestedCount = len(c.reads)
		c.resendReads()
	}
	if c.requestedCount > c.confirmedCount && c.tick >= c.resendTick {
		c.resendTick = c.tick + readRetryTicks
		c.node.ReadIndex(binary.BigEndian.AppendUint64(nil, c.lastReadID))
	}
}

func (c *Core) resendReads() {
	c.resendTick = c.tick
}

func (c *Core) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if binary.BigEndian.Uint64(state.RequestCtx) != c.lastReadID {
			continue
		}
		for ; c.confirmedCount < c.requestedCount; c.confirmedCount++ {
			c.reads[c.confirmedCount].index = state.Index
		}
		c.completeReads()
	}
}

func (c *Core) completeReads() {
	count := 0
	for count < c.confirmedCount && c.reads[count].index <= c.appliedIndex {
		count++
	}
	c.finishReads(count, nil)
}

func (c *Core) tickReads() {
	count := 0
	for count < len(c.reads) && (c.isLeaderless() || c.tick-c.reads[count].arrivalTick > readTimeoutTicks) {
		count++
	}
	c.isCaughtUp = c.isCaughtUp && count == 0
	c.finishReads(count, ErrUnavailable)
}

func (c *Core) finishReads(count int, err error) {
	for _, read := range c.reads[:count] {
		read.done(err)
	}
	c.reads = dropFront(c.reads, count)
	c.confirmedCount, c.requestedCount = max(0, c.confirmedCount-count), max(0, c.requestedCount-count)
}
