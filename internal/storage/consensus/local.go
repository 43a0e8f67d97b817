package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// localReplica is the state that all parts of a Core share. Each adds to output. Only the Core changes the other
// fields, unless their comment names a part.
type localReplica struct {
	nodeID, bootID uint64
	limits         Limits
	placement      Placement
	logger         *slog.Logger
	random         *rand.Rand
	output         Output

	tick       int
	now        time.Duration
	isDraining bool
	// See suspension.go.
	diskState   DiskState
	isSuspended bool
	// isStateLost holds from HandleStateMachineLoss until the applier has installed a checkpoint.
	isDamaged, isStateLost bool
	// unlogged is a committed entry of which the lost state machine may have the only copy. It becomes zero once a
	// leader is known, since that has every committed entry.
	unlogged position

	// raftID identifies this disk for as long as it has lost no vote or acknowledged entry.
	raftID uint64
	// retiredIDs is as in pb.ReplicaState. It is replaced, never modified.
	retiredIDs []*pb.RetiredID
	// node is nil during a restart of Raft or a suspension, and after a halt or a removal.
	node *raft.RawNode
	// These fields mirror node as of its latest Ready. vote and leader are Raft ids.
	term, vote, commit uint64
	leader             uint64
	leaderNodeID       uint64
	raftState          raft.StateType
	// configuration is the one that node uses, which lags the committed one until that is applied. It may be nil.
	configuration *pb.ShardConfiguration

	// logWriter changes log and durableSequence; see pb.ReplicaState.sequence.
	log             *logView
	durableSequence uint64
}

// drawRaftID avoids the node ids that migrated logs use, and the highest values, which the library reserves.
func (r *localReplica) drawRaftID() uint64 {
	return 1<<62 | r.random.Uint64()>>2
}

func (r *localReplica) isLeader() bool {
	return r.raftState == raft.StateLeader
}

func (r *localReplica) isVoter() bool {
	return findMember(r.configuration, r.raftID).GetIsVoter()
}

func (r *localReplica) getCommittedConfiguration() *pb.ShardConfiguration {
	return r.log.findConfiguration(r.commit)
}

// isMember reports whether the replica's own log shows it as a voter or learner. A leader sends entries only to members
// of an applied configuration, so the entry that adds a replica always arrives as committed.
func (r *localReplica) isMember() bool {
	return findMember(r.getCommittedConfiguration(), r.raftID) != nil
}

// step passes a message to Raft, whose only errors say that it ignored the message.
func (r *localReplica) step(message *raftpb.Message) (isAccepted bool) {
	return r.node != nil && r.node.Step(message) == nil
}

func (r *localReplica) proposeEntries(entries ...*raftpb.Entry) (isAccepted bool) {
	return r.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.raftID), Entries: entries})
}

// failOnError stops the replica at the next TakeOutput, unless err is nil.
func (r *localReplica) failOnError(err error) {
	if err != nil {
		r.output.Err = errors.Join(r.output.Err, err)
	}
}
