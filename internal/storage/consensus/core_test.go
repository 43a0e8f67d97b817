package consensus

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

// scriptedGroup runs three cores in orders of events that random faults are too unlikely to produce.
type scriptedGroup struct {
	t          *testing.T
	replicas   [ReplicaCount]*scriptedReplica
	lastBootID uint64
	isDropped  func(*pb.ReplicaMessage) bool
	// appliedTerms has the term of each index that any replica has applied.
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

// startScriptedGroup returns a group that node 1 leads.
func startScriptedGroup(t *testing.T) *scriptedGroup {
	group := &scriptedGroup{t: t, appliedTerms: map[uint64]uint64{}}
	group.cutLinks()
	for index := range group.replicas {
		group.restartReplica(uint64(index+1), group.createDisk())
	}
	group.runTicks(2 * ticksPerSecond)
	require.True(t, group.replicas[0].isLeading())
	return group
}

func (group *scriptedGroup) createDisk() *raftlog.Log {
	disk, err := raftlog.Open(vfs.NewMem(), "/log", 1<<20)
	require.NoError(group.t, err)
	return disk
}

// restartReplica discards the node's unsynced writes.
func (group *scriptedGroup) restartReplica(id uint64, disk *raftlog.Log) {
	const limit = 1 << 20
	group.lastBootID++
	core, err := New(Config{
		NodeID: id, Replicas: [ReplicaCount]uint64{1, 2, 3}, BootID: group.lastBootID << 8,
		Limits: Limits{limit, limit, limit, limit, limit, limit, limit},
		Logger: slog.New(slog.DiscardHandler), Log: disk.GetContents(),
	})
	require.NoError(group.t, err)
	core.SetBootstrapAllowed(true)
	group.replicas[id-1] = &scriptedReplica{Core: core, disk: disk}
}

// cutLinks drops all messages between the two nodes of each link, lower id first, and no others.
func (group *scriptedGroup) cutLinks(links ...[2]uint64) {
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		return slices.Contains(links, [2]uint64{min(message.From, message.To), max(message.From, message.To)})
	}
}

func (group *scriptedGroup) runTicks(tickCount int) {
	const roundsPerTick = 8
	for round := range tickCount * roundsPerTick {
		for _, replica := range group.replicas {
			if round%roundsPerTick == 0 {
				replica.Tick()
			}
			group.performOutput(replica)
		}
	}
}

func (group *scriptedGroup) performOutput(replica *scriptedReplica) {
	output := replica.TakeOutput()
	require.NoError(group.t, output.Err)
	for _, message := range output.Messages {
		if !group.isDropped(message) {
			group.replicas[message.To-1].HandleMessage(message)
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
			group.appliedTerms[entry.GetIndex()] = entry.GetTerm()
		}
		replica.HandleTasksDone(1, 0)
	}
}

func TestVoteRequestWaitsForTheFsyncOfItsTerm(t *testing.T) {
	group := startScriptedGroup(t)
	candidate, requestCount := group.replicas[1], 0
	group.isDropped = func(message *pb.ReplicaMessage) bool {
		if message.From == 2 && message.Raft.GetType() == int32(raftpb.MsgVote) {
			requestCount++
			require.LessOrEqual(t, message.Raft.Term, candidate.disk.GetContents().State.Term,
				"the term of the vote request is not durable")
		}
		return false
	}
	candidate.isDiskStalled = true
	group.replicas[0].Drain()
	group.runTicks(heartbeatTicks)
	require.Greater(t, candidate.term, candidate.disk.GetContents().State.Term, "node 2 did not campaign")

	candidate.isDiskStalled = false
	group.runTicks(heartbeatTicks)
	require.Equal(t, 2, requestCount)
	require.True(t, candidate.isLeading())
}

// Node 3 acknowledges an entry and loses it. Node 2 reports its log before it
// receives the entry, and node 1 after a crash that precedes its own fsync.
func TestAppliedEntrySurvivesARestoredFollowerAndALeaderCrash(t *testing.T) {
	group := startScriptedGroup(t)
	leader, backup := group.replicas[0], group.createDisk()
	contents := group.replicas[2].disk.GetContents()
	entries, err := group.replicas[2].disk.ReadEntries(1, contents.State.LastIndex+1)
	require.NoError(t, err)
	require.NoError(t, backup.Save(raftlog.Write{Entries: entries, State: contents.State, History: contents.History}))
	require.NoError(t, backup.RevokeVote())

	leader.isDiskStalled = true
	group.cutLinks([2]uint64{1, 2})
	leader.Propose(Proposal{Term: leader.term, Data: []byte("record"), Done: func(error) {}})
	group.runTicks(1)

	group.cutLinks([2]uint64{1, 2}, [2]uint64{1, 3})
	group.restartReplica(3, backup)
	group.runTicks(heartbeatTicks)

	group.cutLinks([2]uint64{1, 3})
	group.runTicks(4 * heartbeatTicks)
	require.Greater(t, leader.commit, leader.disk.GetContents().State.LastIndex,
		"the followers alone did not commit the entry")

	group.cutLinks([2]uint64{1, 2}, [2]uint64{2, 3})
	group.restartReplica(1, leader.disk)
	group.runTicks(4 * ticksPerSecond)

	group.cutLinks()
	group.runTicks(2 * ticksPerSecond)
	for _, replica := range group.replicas {
		require.True(t, replica.GetStatus().IsReady)
	}
}
