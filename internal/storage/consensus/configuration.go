package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// The library switches to a configuration when its entry is applied, not when it is appended. That is safe as long as
// no candidate is two changes behind its own log, because only the quorums of consecutive configurations intersect:
//
//  1. A leader appends change k+1 only after it has applied change k, so every append that carries k+1 also carries a
//     commit index of at least k.
//  2. logWriter stores the commit index in the same frame as the entries, so a restart keeps that knowledge.
//  3. The library does not campaign while a committed change is unapplied. It finds those by their entry type, which
//     placeholders therefore keep (logread.go).
//
// The state machine is not synced and knows nothing of members. The log's history has every configuration that an
// applied index can be under, and travels with each checkpoint.

func getQuorum(voterCount int) int {
	return voterCount/2 + 1
}

// findMember returns nil if configuration, which may be nil, does not list raftID.
func findMember(configuration *pb.ShardConfiguration, raftID uint64) *pb.ShardMember {
	for _, member := range configuration.GetMembers() {
		if member.RaftId == raftID {
			return member
		}
	}
	return nil
}

// hasQuorum reports whether matches holds for a majority of the voters.
func hasQuorum(configuration *pb.ShardConfiguration, matches func(voter *pb.ShardMember) bool) bool {
	voterCount, matchCount := 0, 0
	for _, member := range configuration.GetMembers() {
		if member.IsVoter {
			voterCount++
			if matches(member) {
				matchCount++
			}
		}
	}
	return matchCount >= getQuorum(voterCount)
}

func makeConfState(configuration *pb.ShardConfiguration) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range configuration.GetMembers() {
		if member.IsVoter {
			state.Voters = append(state.Voters, member.RaftId)
		} else {
			state.Learners = append(state.Learners, member.RaftId)
		}
	}
	return state
}

// countChangedMembers returns 1 for consecutive configurations. A log that continues from its state machine may lack
// those in between.
func countChangedMembers(previous, next *pb.ShardConfiguration) (count int) {
	for _, member := range previous.Members {
		if findMember(next, member.RaftId) == nil {
			count++
		}
	}
	for _, member := range next.Members {
		known := findMember(previous, member.RaftId)
		if known == nil {
			count++
		}
		if known.GetIsVoter() != member.IsVoter { // A new voter was first added as a learner.
			count++
		}
	}
	return count
}

// describeChange returns the change, of one member, that leads from previous to next.
func describeChange(previous, next *pb.ShardConfiguration) *raftpb.ConfChange {
	for _, member := range previous.Members {
		if changed := findMember(next, member.RaftId); changed == nil {
			return &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &member.RaftId}
		} else if changed.IsVoter && !member.IsVoter {
			return &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &member.RaftId}
		}
	}
	return &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &getLast(next.Members).RaftId}
}

// encodeChange returns an entry without index and term.
func encodeChange(change *raftpb.ConfChange, next *pb.ShardConfiguration) (entry *raftpb.Entry, err error) {
	entry = &raftpb.Entry{Type: raftpb.EntryConfChange.Enum()}
	change.Context, err = proto.Marshal(next)
	if err == nil {
		entry.Data, err = proto.Marshal(change)
	}
	return entry, err
}

func decodeConfiguration(entry *raftpb.Entry) (*pb.ShardConfiguration, error) {
	change, configuration := &raftpb.ConfChange{}, &pb.ShardConfiguration{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = proto.Unmarshal(change.Context, configuration)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the configuration in entry %d: %w", entry.GetIndex(), err)
	}
	configuration.Index, configuration.Term = entry.GetIndex(), entry.GetTerm()
	return configuration, nil
}
