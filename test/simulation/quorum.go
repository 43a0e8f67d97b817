package simulation

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/raftlog"
)

// This file checks the changes of a Raft group against what its disks have saved. It shares no code with the product.

// groupHistory is what the oracle knows about the Raft group of one shard.
type groupHistory struct {
	// These are the last two that any replica has applied, or nil.
	configuration, previousConfiguration *pb.ShardConfiguration
	// unapplied has the entries that some disk has saved and no replica has applied.
	unapplied map[entryID]savedEntry
	// lastIndexes has the highest index that each Raft id has saved.
	lastIndexes map[uint64]uint64
	// epochEntryIndex is the highest index of a saved epoch entry. The entries up to it need no quorum.
	epochEntryIndex uint64
	// hasLostLog holds from a fault that may have removed or damaged a log until the shard has recovered from it.
	hasLostLog bool
	// leaderBoots has the process that has won each election.
	leaderBoots map[election]uint64
}

type (
	entryID  struct{ index, term uint64 }
	election struct{ epochID, term uint64 }
)

type savedEntry struct {
	// raftIDs is replaced, never modified. It includes the disks that were lost since they saved the entry.
	raftIDs []uint64
	// configuration is nil for an ordinary entry.
	configuration *pb.ShardConfiguration
}

func (entry savedEntry) isSavedBy(member *pb.ShardMember) bool {
	return slices.Contains(entry.raftIDs, member.RaftId)
}

func newGroupHistory() groupHistory {
	return groupHistory{
		unapplied: map[entryID]savedEntry{}, lastIndexes: map[uint64]uint64{}, leaderBoots: map[election]uint64{},
	}
}

func (h groupHistory) clone() groupHistory {
	h.unapplied, h.lastIndexes = maps.Clone(h.unapplied), maps.Clone(h.lastIndexes)
	h.leaderBoots = maps.Clone(h.leaderBoots)
	return h
}

// findConfiguration returns the last one up to and including index, or nil.
func findConfiguration(log raftlog.Contents, index uint64) (found *pb.ShardConfiguration) {
	for _, configuration := range log.History.Configurations {
		if configuration.Index <= index {
			found = configuration
		}
	}
	return found
}

func findMember(configuration *pb.ShardConfiguration, raftID uint64) *pb.ShardMember {
	members := configuration.GetMembers()
	if index := slices.IndexFunc(members, func(m *pb.ShardMember) bool { return m.RaftId == raftID }); index >= 0 {
		return members[index]
	}
	return nil
}

func listVoters(configuration *pb.ShardConfiguration) []*pb.ShardMember {
	isLearner := func(member *pb.ShardMember) bool { return !member.IsVoter }
	return slices.DeleteFunc(slices.Clone(configuration.GetMembers()), isLearner)
}

func hasQuorum(configuration *pb.ShardConfiguration, matches func(*pb.ShardMember) bool) bool {
	voters := listVoters(configuration)
	return 2*len(slices.DeleteFunc(voters, matches)) < len(voters)
}

func decodeChange(entry *raftpb.Entry) (raftpb.ConfChangeType, *pb.ShardConfiguration) {
	change, configuration := &raftpb.ConfChange{}, &pb.ShardConfiguration{}
	check(proto.Unmarshal(entry.Data, change))
	check(proto.Unmarshal(change.Context, configuration))
	configuration.Index = entry.GetIndex()
	return change.GetType(), configuration
}

// observeWrites is called once writes are durable.
func (r *replica) observeWrites(writes []raftlog.Write) {
	h, log := r.history[r.shard], r.log.GetContents()
	r.savedRaftID = log.State.RaftId
	h.lastIndexes[r.savedRaftID] = max(h.lastIndexes[r.savedRaftID], log.State.LastIndex)
	for index := h.getAppliedIndex() + 1; index <= log.State.LastIndex; index++ {
		termCount, _ := slices.BinarySearch(log.History.FirstIndexes, index+1)
		id := entryID{index, log.History.Terms[termCount-1]}
		if saved := h.unapplied[id]; !slices.Contains(saved.raftIDs, r.savedRaftID) {
			saved.raftIDs = append(slices.Clip(saved.raftIDs), r.savedRaftID)
			if configuration := findConfiguration(log, index); configuration.GetIndex() == index {
				saved.configuration = configuration
			}
			h.unapplied[id] = saved
		}
	}
	for _, write := range writes {
		for _, entry := range write.Entries {
			if entry.GetType() != raftpb.EntryConfChange {
				continue
			}
			if kind, configuration := decodeChange(entry); configuration.EpochId == 0 {
				r.reachStage(savedChangeStages[kind], r.server)
			} else {
				h.epochEntryIndex = max(h.epochEntryIndex, entry.GetIndex())
				r.reachStage(epochEntrySaved, r.server)
			}
		}
	}
}

// checkSoleLeader also covers a leader that never commits, which observeLeader does not see.
func (r *replica) checkSoleLeader(message *pb.ReplicaMessage) {
	boots, won := r.history[r.shard].leaderBoots, election{message.Status.EpochId, message.Status.Term}
	if boot, exists := boots[won]; exists && boot != message.FromBoot {
		fail("two leaders: node %d is not the first to win term %d of shard %d", r.node, won.term, r.shard)
	}
	boots[won] = message.FromBoot
}

// checkQuorumRecoveryIsNeeded keeps quorum recoveries from hiding a stall of Raft. Even minority faults can cost a
// quorum, if a disk is lost just as the leader removes another voter that is down.
func (r *replica) checkQuorumRecoveryIsNeeded() {
	if r.hasOnlyMinorityFaults && len(r.history[r.shard].ledTerms) > 0 && r.haveIntactVoters(hasQuorum) {
		fail("needless quorum recovery: node %d proposes an epoch of shard %d, which has a quorum", r.node, r.shard)
	}
}

// checkCommit applies when the first replica applies an entry. A leader counts by the previous configuration until
// it has applied the current one, and it proposes no further change before that.
func (s *Simulation) checkCommit(shard int, entry *raftpb.Entry) {
	h, isChange := s.history[shard], entry.GetType() == raftpb.EntryConfChange
	saved := h.unapplied[entryID{entry.GetIndex(), entry.GetTerm()}]
	if entry.GetIndex() > h.epochEntryIndex && !hasQuorum(h.configuration, saved.isSavedBy) &&
		(isChange || h.configuration.GetEpochId() != 0 || !hasQuorum(h.previousConfiguration, saved.isSavedBy)) {
		fail("commit without a quorum: index %d of shard %d is saved by %v, and the members are %v",
			entry.GetIndex(), shard, saved.raftIDs, h.configuration.GetMembers())
	}
	maps.DeleteFunc(h.unapplied, func(id entryID, _ savedEntry) bool { return id.index == entry.GetIndex() })
	if isChange {
		_, next := decodeChange(entry)
		s.logger.Info("configuration", "shard", shard, "value", next)
		s.checkConfiguration(shard, next)
		h.previousConfiguration, h.configuration = h.configuration, next
	}
}

func (s *Simulation) checkConfiguration(shard int, next *pb.ShardConfiguration) {
	h, voters := s.history[shard], listVoters(next)
	if len(voters)/2 < s.minReplicaCount/2 {
		fail("small quorum: shard %d has %d voters for %d replicas", shard, len(voters), s.minReplicaCount)
	}
	if next.EpochId != 0 {
		if len(h.ledTerms) > 0 {
			s.counts["new epoch"]++
		}
		return
	}
	s.counts["configuration change"]++
	changedCount := len(listVoters(h.configuration))
	for _, voter := range voters {
		if findMember(h.configuration, voter.RaftId).GetIsVoter() {
			changedCount--
			continue
		}
		changedCount++
		if h.lastIndexes[voter.RaftId] < h.configuration.Index {
			fail("early promotion: node %d votes in shard %d before it has saved index %d",
				voter.NodeId, shard, h.configuration.Index)
		}
	}
	if changedCount > 1 {
		fail("disjoint quorums: index %d of shard %d changes %d voters", next.Index, shard, changedCount)
	}
}

// needsNode reports whether the node has a voter that no entry on a quorum removes.
func (h groupHistory) needsNode(nodeID uint64) bool {
	isOnNode := func(member *pb.ShardMember) bool { return member.NodeId == nodeID }
	for _, saved := range h.unapplied {
		if hasQuorum(saved.configuration, saved.isSavedBy) &&
			!slices.ContainsFunc(listVoters(saved.configuration), isOnNode) {
			return false
		}
	}
	return slices.ContainsFunc(listVoters(h.configuration), isOnNode)
}

// checkClusterMap applies when shard 0 commits next. A removed server may be switched off at once.
func (s *Simulation) checkClusterMap(previous, next *pb.ClusterMap) {
	s.logger.Info("cluster map", "value", next)
	if placement.CompareMaps(next, previous) <= 0 {
		fail("stale map: version %d follows version %d", next.Version, previous.Version)
	}
	for _, server := range s.servers {
		if !placement.IsMember(previous, server.id) || placement.IsMember(next, server.id) ||
			next.RecoveryCount != previous.RecoveryCount {
			continue
		}
		for shard, h := range s.history {
			if h.needsNode(server.id) {
				fail("early removal: node %d leaves the cluster while it votes in shard %d", server.id, shard)
			}
		}
	}
}
