package simulation

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/raftlog"
)

// This file does for a corrupt replica what package replica does, in virtual time.

const damagePollInterval = 100 * time.Millisecond

// recoverAppliedIndex halts a record store from which the log cannot continue.
func (r *replica) recoverAppliedIndex() (appliedIndex uint64, unlogged raftlog.Applied) {
	loaded := r.log.GetState()
	applied := raftlog.Applied{
		Index: r.machine.GetAppliedIndex(), Term: r.machine.GetAppliedTerm(),
		IsDamaged: hasLossMarker(r.fs, r.machine.directory),
	}
	alignment := must(r.log.AttachStateMachine(applied))
	if alignment == raftlog.Aligned && !applied.IsDamaged {
		if r.log.GetState() != loaded {
			r.counts["log continued from its store"]++
		}
		return applied.Index, unlogged
	}
	if !r.hasCorruption {
		fail("node %d has applied index %d of shard %d, which is outside its log", r.node, applied.Index, r.shard)
	}
	if alignment == raftlog.Unlogged {
		unlogged = applied
	}
	r.machine.isHalted = true
	return loaded.TruncatedIndex, unlogged
}

func (r *replica) haltMachine() {
	r.machine.isHalted = true
	r.machine.closeFeeds()
}

func (r *replica) isMachineDamaged() bool {
	return r.machine.isHalted || r.now < r.machine.repairTime || r.machine.GetDamage() != nil
}

func (r *replica) isDamaged() bool {
	return r.isMachineDamaged() || isDamaged(r.log) || r.isUnverified()
}

func (r *replica) startRepairs() {
	pollDamage := func() {
		if r.hasMissingKeys {
			r.pollKeys()
		}
		r.reportDamage()
		if index, cause := r.log.GetDamage(); cause != nil && r.drawBool(0.2) {
			r.core.TruncateLog(index)
		}
		r.reportLoss()
	}
	r.handle(pollDamage)
	r.repeat(damagePollInterval, func() bool {
		r.handle(pollDamage)
		return !r.isDead
	})
}

func (r *replica) reportDamage() {
	if r.isDamaged() != r.wasDamaged {
		r.wasDamaged = !r.wasDamaged
		r.core.SetDamaged(r.wasDamaged)
	}
}

func (r *replica) reportLoss() {
	if r.machine.isHalted {
		r.core.HandleStateMachineLoss()
	}
}

// loadTask reports whether the task can be applied. It does not wait for a peer that has a damaged entry.
func (r *replica) loadTask(task *consensus.Task) bool {
	if r.machine.isHalted {
		return false
	}
	err := task.LoadEntries(r.readEntries)
	if errors.Is(err, datadir.ErrCorrupt) {
		r.haltMachine()
		return false
	}
	check(err)
	return true
}

// readEntries takes each damaged entry from the log of a connected peer.
func (r *replica) readEntries(low, high uint64) ([]*raftpb.Entry, error) {
	entries, err := r.log.ReadEntries(low, high)
	if !errors.Is(err, datadir.ErrCorrupt) || !r.hasCorruption {
		return must(entries, err), nil
	}
	for index := low; index < high; index++ {
		found, err := r.log.ReadEntries(index, index+1)
		if err != nil {
			found = r.fetchEntry(index)
		}
		if len(found) == 0 {
			return nil, err
		}
		entries = append(entries, found...)
	}
	return entries, nil
}

func (r *replica) fetchEntry(index uint64) []*raftpb.Entry {
	_, history := r.core.DescribeLog()
	nodeIDs, _ := r.core.ListRepairSources()
	for _, id := range nodeIDs {
		peer := r.getServer(id).getReplica(r.shard)
		if peer == nil || !r.isConnected(id, r.node) || index > peer.log.GetState().LastIndex {
			continue
		}
		found, _ := peer.log.ReadEntries(index, index+1)
		if len(found) > 0 && found[0].GetTerm() == history.FindTerm(index) {
			r.counts["log entry from a peer"]++
			return found
		}
	}
	return nil
}
