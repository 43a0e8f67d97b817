package consensus

import (
	"time"

	"outstep/internal/pb"
)

// A replica whose disk hangs would keep its role forever, because heartbeats need no disk. So it is suspended: it stops
// Raft and refuses reads, and its peers no longer count it as live. To Raft that is a crash, which needs no write and
// is safe in every state. The replica still exchanges statuses, and restarts Raft from its log once the disk is back.
//
// A replica that the quorum needs is not suspended, since a disk that seems to hang may only be very slow.

// DiskState is a server's assessment of its disk. In every state but DiskHealthy, the disk counts as hung.
type DiskState int

const (
	// DiskHealthy includes a disk that is as slow as those of the other servers.
	DiskHealthy DiskState = iota
	// DiskBlocked means that a file operation is overdue now.
	DiskBlocked
	// DiskRecovering follows DiskBlocked until the disk is fast again. It prolongs a suspension but begins none, so a
	// leader stays if its disk returns together with those of its followers.
	DiskRecovering
)

// SetDiskState takes effect at the next Tick.
func (c *Core) SetDiskState(state DiskState) {
	c.self.diskState = state
}

// updateSuspension requires a refreshed memberView.
func (c *Core) updateSuspension() {
	self := c.self
	hasDiskFailed := self.diskState == DiskBlocked || self.diskState == DiskRecovering && self.isSuspended
	isSuspended := hasDiskFailed && hasQuorum(c.memberView.newest, c.isHealthyPeer)
	if isSuspended == self.isSuspended {
		return
	}
	self.isSuspended = isSuspended
	c.sessions.announceStatus()
	if isSuspended {
		self.logger.Warn("suspending the replica, because its disk hangs")
		c.leaveGroup()
	} else {
		self.logger.Info("resuming the replica")
	}
}

func (c *Core) isHealthyPeer(voter *pb.ShardMember) bool {
	peer := c.sessions.findByRaftID(voter.RaftId)
	return c.sessions.isLive(peer) && !peer.status.IsDiskHung && (c.self.isSuspended || !c.mayShareHang(peer))
}

// mayShareHang reports whether the peer's disk seems to have stopped with this one, which it detects a moment later.
func (c *Core) mayShareHang(peer *peer) bool {
	const minSharedDelay = 200 * time.Millisecond
	return peer.getStorageDelay() >= max(minSharedDelay, c.handover.storageDelay/2)
}

// cancelBlockedFetch ends a transfer from or to a suspended replica. Its connection works, so it would not fail.
func (c *Core) cancelBlockedFetch() {
	source := c.fetcher.source
	if c.fetcher.isFetching && (c.self.isSuspended || source != nil && source.status.IsSuspended) {
		c.self.output.CancelFetch = true
	}
}
