package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// getLast returns the zero value for an empty slice.
func getLast[T any](items []T) (last T) {
	if len(items) > 0 {
		last = items[len(items)-1]
	}
	return last
}

func findConfiguration(history *pb.LogHistory, index uint64) *pb.ShardConfiguration {
	return getLast(history.Configurations[:pb.CountUpTo(history.Configurations, index)])
}

func makeSnapshot(history *pb.LogHistory, index uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: makeConfState(findConfiguration(history, index)), Index: &index, Term: new(history.FindTerm(index)),
	}}
}

// getGroupID returns the id of the epoch that created the shard, once a quorum has committed an entry in it. A shard
// of data directory 2 has no such epoch, but its first term is random.
func getGroupID(history *pb.LogHistory, commit uint64) uint64 {
	if pb.CountUpTo(history.Epochs, 1) == 0 {
		return history.FindTerm(min(commit, 1))
	}
	if commit > 1 {
		return history.Epochs[0].Id
	}
	return 0
}

// hasDiverged reports whether a peer's log belongs to another branch than the log that history and commit describe.
// Of two replicas, the one with more epochs or else the higher commit index can tell.
//
// Raft takes two entries of equal term and index to be equal. That holds within an epoch. But a disk that was absent
// from a quorum recovery may hold entries in terms that the new epoch uses again, or committed entries that it
// replaces.
func hasDiverged(history *pb.LogHistory, commit uint64, peer *pb.ReplicaStatus) bool {
	epochs, count := history.Epochs, int(peer.EpochCount)
	switch {
	case count > len(epochs):
		return false
	case getLast(epochs[:count]).GetId() != peer.EpochId:
		return true
	case count < len(epochs) && (peer.CommitIndex >= epochs[count].Index || peer.LastTerm >= epochs[count].Term):
		return true
	}
	return peer.CommitIndex <= commit && peer.CommitTerm != history.FindTerm(peer.CommitIndex)
}
