package simulation

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// stage is a moment in a move or a quorum recovery. Most last for a millisecond, so a fault at a random time would miss
// them.
type stage string

const (
	mapProposed          stage = "map proposed"
	mapCommitted         stage = "map committed"
	learnerSaved         stage = "addition of a learner saved"
	checkpointRequested  stage = "checkpoint requested"
	checkpointFetched    stage = "checkpoint fetched"
	promotionSaved       stage = "promotion saved"
	handoverStarted      stage = "handover started"
	removalSaved         stage = "removal saved"
	configurationApplied stage = "configuration applied"
	replicaDeleted       stage = "replica deleted"

	proposerNamed   stage = "proposer named"
	epochProposed   stage = "epoch proposed"
	epochAccepted   stage = "epoch accepted"
	epochEntrySaved stage = "epoch entry saved"
)

var (
	changeStages = []stage{
		mapProposed, mapCommitted, learnerSaved, checkpointFetched, promotionSaved, handoverStarted, removalSaved,
		configurationApplied, replicaDeleted,
	}
	recoveryStages = []stage{proposerNamed, epochProposed, epochAccepted, epochEntrySaved, configurationApplied}

	savedChangeStages = map[raftpb.ConfChangeType]stage{
		raftpb.ConfChangeAddLearnerNode: learnerSaved,
		raftpb.ConfChangeAddNode:        promotionSaved,
		raftpb.ConfChangeRemoveNode:     removalSaved,
	}
)

func (s *Simulation) reachStage(reached stage, actor *server) {
	s.lastActors[reached] = actor
}

// runUntilStage returns the next server to reach the stage, or nil.
func (s *Simulation) runUntilStage(awaited stage, timeout time.Duration) *server {
	delete(s.lastActors, awaited)
	s.runUntil(timeout, func() bool { return s.lastActors[awaited] != nil })
	return s.lastActors[awaited]
}

// interruptAtStage injects cause and runs until the stage. It returns the server that has reached it, another, or nil.
func (s *Simulation) interruptAtStage(cause fault, awaited stage) *server {
	if !s.injectFault(cause, drawElement(s, s.servers)) {
		return nil
	}
	actor := s.runUntilStage(awaited, 3*time.Second)
	if actor == nil {
		return nil
	}
	s.counts["fault after "+string(awaited)]++
	if s.drawBool(0.7) {
		s.runFor(s.drawLogDuration(10*time.Microsecond, 20*time.Millisecond))
	}
	if s.drawBool(0.4) {
		return drawElement(s, s.servers)
	}
	return actor
}

const relayedVoteEvent = "relayed vote"

func (r *replica) observeMessage(message *pb.ReplicaMessage) {
	switch status := message.Status; {
	case message.Relayed.GetTo() == message.To:
		vote := message.Relayed.Raft
		if raftpb.MessageType(vote.GetType()) == raftpb.MsgVoteResp && !vote.Reject {
			r.counts[relayedVoteEvent]++
		}
	case status.GetIsLeader():
		r.checkSoleLeader(message)
	case status.GetAcceptedEpochId() != 0:
		r.reachStage(epochAccepted, r.server)
	case status.GetProposedEpochId() != 0:
		r.checkQuorumRecoveryIsNeeded()
		r.checkVolumesAreAwaited()
		r.reachStage(epochProposed, r.server)
	case status.GetProposer() != 0:
		r.reachStage(proposerNamed, r.server)
	case raftpb.MessageType(message.Raft.GetType()) == raftpb.MsgTimeoutNow:
		r.reachStage(handoverStarted, r.server)
	}
}
