package consensus

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

const (
	maxNodeID       = 7
	roundsPerTick   = 8
	roundsPerSecond = roundsPerTick * ticksPerSecond
)

// scriptedGroup runs cores in orders of events that random faults are too unlikely to produce.
type scriptedGroup struct {
	t *testing.T
	// replicas is indexed by node id, and has nil for a node that is stopped.
	replicas   [maxNodeID + 1]*scriptedReplica
	placement  Placement
	limits     Limits
	lastBootID uint64
	roundCount int
	// Unless hasClock, no time passes, so a stalled disk does not count as slow.
	hasClock  bool
	isDropped func(*pb.ReplicaMessage) bool
	// appliedTerms has the term of each index that any replica has applied, except epoch entries: until
	// the next entry commits, only the proposer has one.
	appliedTerms map[uint64]uint64
}

type scriptedReplica struct {
	*Core
	disk           *raftlog.Log
	isDiskStalled  bool
	unsyncedWrites []raftlog.Write

	areReadsStalled bool
	logReads        []LogRead
}

func newScriptedGroup(t *testing.T, nodeIDs ...uint64) *scriptedGroup {
	const limit = 1 << 20
	group := &scriptedGroup{
		t: t, placement: Placement{Nodes: nodeIDs}, appliedTerms: map[uint64]uint64{},
		limits: Limits{limit, limit, limit, limit, limit, limit, limit},
	}
	group.cutLinks()
	return group
}

// startScriptedGroup returns a new shard that the first node leads.
func startScriptedGroup(t *testing.T, nodeIDs ...uint64) *scriptedGroup {
	group := newScriptedGroup(t, nodeIDs...)
	group.placement.MayBootstrap = true
	group.startEmpty(nodeIDs...)
	group.requireSettled()
	require.Equal(t, nodeIDs[0], group.findLeader().self.nodeID)
	group.setPlacement(Placement{Nodes: nodeIDs})
	group.runTicks(2 * heartbeatTicks)
	return group
}

func (group *scriptedGroup) createDisk() *raftlog.Log {
	disk, err := raftlog.Open(vfs.NewMem(), "/log", 1<<20)
	require.NoError(group.t, err)
	return disk
}

func (group *scriptedGroup) cloneDisk(disk *raftlog.Log) *raftlog.Log {
	clone, contents := group.createDisk(), disk.GetContents()
	entries, err := disk.ReadEntries(1, contents.State.LastIndex+1)
	require.NoError(group.t, err)
	write := raftlog.Write{Entries: entries, State: contents.State, History: contents.History}
	require.NoError(group.t, clone.Save(write))
	return clone
}

// restartReplica discards the node's unsynced writes.
func (group *scriptedGroup) restartReplica(id uint64, disk *raftlog.Log) {
	group.lastBootID++
	core, err := New(Config{
		NodeID: id, BootID: group.lastBootID << 8, Limits: group.limits,
		Logger: slog.New(slog.DiscardHandler), Log: disk.GetContents(),
	})
	require.NoError(group.t, err)
	core.SetPlacement(group.placement)
	group.replicas[id] = &scriptedReplica{Core: core, disk: disk}
}

func (group *scriptedGroup) startEmpty(nodeIDs ...uint64) {
	for _, id := range nodeIDs {
		group.restartReplica(id, group.createDisk())
	}
}

func (group *scriptedGroup) restartAsCopy(id uint64, disk *raftlog.Log) {
	require.NoError(group.t, disk.RetireRaftID())
	group.restartReplica(id, disk)
}

func (group *scriptedGroup) stopReplica(id uint64) *raftlog.Log {
	disk := group.replicas[id].disk
	group.replicas[id] = nil
	return disk
}

func (group *scriptedGroup) listRunning() []*scriptedReplica {
	return slices.DeleteFunc(slices.Clone(group.replicas[:]), func(r *scriptedReplica) bool { return r == nil })
}

func (group *scriptedGroup) setPlacement(placement Placement) {
	group.placement = placement
	for _, replica := range group.listRunning() {
		replica.SetPlacement(placement)
	}
}

// acceptLoss is the operator's recovery, which continues from the log of sourceID.
func (group *scriptedGroup) acceptLoss(sourceID uint64) {
	group.runUntil(5*ticksPerSecond, func() bool { return group.replicas[sourceID].GetStatus().Leader == 0 })
	group.placement.RecoveryCount++
	chosen := group.placement
	chosen.IsRecoverySource = true
	group.replicas[sourceID].SetPlacement(chosen)
	group.setPlacement(group.placement)
}

// cutLinks drops all messages between the two nodes of each link, lower id first, and no others.
func (group *scriptedGroup) cutLinks(links ...[2]uint64) {
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		return slices.Contains(links, [2]uint64{min(message.From, message.To), max(message.From, message.To)})
	}
}

// findLeader returns the leader with the highest term, or nil.
func (group *scriptedGroup) findLeader() *scriptedReplica {
	leaders := slices.DeleteFunc(group.listRunning(), func(r *scriptedReplica) bool { return !r.isLeading() })
	slices.SortFunc(leaders, func(a, b *scriptedReplica) int { return cmp.Compare(a.self.term, b.self.term) })
	return getLast(leaders)
}

// isSettled reports whether exactly the desired nodes vote and are ready, and every other replica is removed.
func (group *scriptedGroup) isSettled() bool {
	expected := slices.Sorted(slices.Values(group.placement.Nodes))
	return !slices.ContainsFunc(group.listRunning(), func(replica *scriptedReplica) bool {
		status := replica.GetStatus()
		if !group.placement.includes(replica.self.nodeID) {
			return !status.IsRemoved
		}
		return !status.IsReady || !slices.Equal(status.Voters, expected) || !slices.Equal(status.Members, expected)
	})
}

func (group *scriptedGroup) requireSettled() {
	group.t.Helper()
	require.True(group.t, group.runUntil(5*ticksPerSecond, group.isSettled), "the shard is not on its desired nodes")
	require.True(group.t, group.commitEntry())
}

// commitEntry reports whether a new entry is acknowledged within 5 s.
func (group *scriptedGroup) commitEntry() bool {
	isPending, isCommitted := false, false
	return group.runUntil(5*ticksPerSecond, func() bool {
		if leader := group.findLeader(); leader != nil && !isPending {
			isPending = true
			leader.Propose(Proposal{Term: leader.self.term, Data: []byte("record"), Done: func(err error) {
				isPending, isCommitted = err == nil, err == nil
			}})
		}
		return isCommitted
	})
}

func (replica *scriptedReplica) proposeRecord() {
	replica.Propose(Proposal{Term: replica.self.term, Data: []byte("record"), Done: func(error) {}})
}

func (group *scriptedGroup) runTicks(tickCount int) {
	group.runUntil(tickCount, func() bool { return false })
}

// runUntil checks isDone after each output of each replica.
func (group *scriptedGroup) runUntil(maxTicks int, isDone func() bool) bool {
	for range maxTicks * roundsPerTick {
		group.roundCount++
		for _, replica := range group.listRunning() {
			if group.hasClock {
				replica.SetTime(time.Duration(group.roundCount) * time.Second / time.Duration(roundsPerSecond))
			}
			if group.roundCount%roundsPerTick == 0 {
				replica.Tick()
			}
			group.performOutput(replica)
			if isDone() {
				return true
			}
		}
	}
	return false
}

func (group *scriptedGroup) performOutput(replica *scriptedReplica) {
	output := replica.TakeOutput()
	require.NoError(group.t, output.Err)
	for _, message := range output.Messages {
		if recipient := group.replicas[message.To]; !group.isDropped(message) && recipient != nil {
			recipient.HandleMessage(message)
		}
	}
	replica.unsyncedWrites = append(replica.unsyncedWrites, output.Writes...)
	if len(replica.unsyncedWrites) > 0 && !replica.isDiskStalled {
		require.NoError(group.t, replica.disk.Save(replica.unsyncedWrites...))
		replica.HandleWritten(len(replica.unsyncedWrites))
		replica.unsyncedWrites = nil
	}
	replica.logReads = append(replica.logReads, output.LogReads...)
	for ; len(replica.logReads) > 0 && !replica.areReadsStalled; replica.logReads = replica.logReads[1:] {
		read := replica.logReads[0]
		entries, err := replica.disk.ReadEntries(read.Low, read.High)
		require.NoError(group.t, err)
		replica.HandleLogRead(read, entries)
	}
	for _, task := range output.Tasks {
		require.NoError(group.t, task.LoadEntries(replica.disk.ReadEntries))
		for _, entry := range task.Entries {
			if term, isApplied := group.appliedTerms[entry.GetIndex()]; isApplied {
				require.Equal(group.t, term, entry.GetTerm(), "applied entry %d was replaced", entry.GetIndex())
			}
			if entry.GetIndex() != getLast(replica.self.log.history.Epochs).GetIndex() {
				group.appliedTerms[entry.GetIndex()] = entry.GetTerm()
			}
		}
		replica.HandleTasksDone(1, 0)
	}
}
