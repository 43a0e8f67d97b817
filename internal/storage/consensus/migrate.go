package consensus

import (
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

// migrateLog converts a log of data directory 2, which the next write makes permanent. Such a shard has three fixed
// voters whose Raft ids are their node ids, and each state names the two peers. A replica that was recovering may have
// forgotten its promises, so it gets no Raft id.
func migrateLog(contents raftlog.Contents, nodeID uint64) raftlog.Contents {
	if len(contents.State.LegacyPeers) == 0 {
		return contents
	}
	state, history := proto.CloneOf(contents.State), proto.CloneOf(contents.History)
	members := []*pb.ShardMember{{RaftId: nodeID, NodeId: nodeID, IsVoter: true}}
	for _, peer := range state.LegacyPeers {
		members = append(members, &pb.ShardMember{RaftId: peer.RaftId, NodeId: peer.RaftId, IsVoter: true})
	}
	history.Configurations = []*pb.ShardConfiguration{{Members: members}}
	state.Watermarks = state.LegacyPeers
	if state.LegacyIsVoter {
		state.RaftId = nodeID
	}
	contents.State, contents.History = state, history
	return contents
}
