package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"outstep/internal/pb"
)

// A replica exchanges Raft messages only with peers whose disk it has admitted, so a refusal by either side suffices.

const (
	admissionPending      = pb.Admission_ADMISSION_PENDING
	admissionGranted      = pb.Admission_ADMISSION_GRANTED
	admissionRolledBack   = pb.Admission_ADMISSION_ROLLED_BACK
	admissionWrongCluster = pb.Admission_ADMISSION_WRONG_CLUSTER
	admissionDiverged     = pb.Admission_ADMISSION_DIVERGED
)

func (t *sessionTable) updateAdmission(peer *peer) {
	if admission := t.validatePeer(peer); admission != peer.admission {
		peer.admission, peer.isStatusDue = admission, true
		if admission != admissionGranted {
			t.self.logger.Warn("refusing a peer because of the state of its disk",
				"peer", peer.nodeID, "admission", admission)
		}
	}
}

func (t *sessionTable) validatePeer(peer *peer) pb.Admission {
	history, commit := t.self.log.history, t.self.commit
	switch groupID := getGroupID(history, commit); {
	case groupID != 0 && peer.status.GroupId != 0 && peer.status.GroupId != groupID:
		return admissionWrongCluster
	case peer.admission == admissionDiverged, hasDiverged(history, commit, peer.status):
		return admissionDiverged
	case t.watermarks.isRolledBack(peer):
		return admissionRolledBack
	}
	return admissionGranted
}

// checkRefusals returns an error if this replica must stop because of its own or the peer's admission.
func (t *sessionTable) checkRefusals(peer *peer) error {
	var foreignNodes []uint64
	for _, other := range t.peers {
		if other.admission == admissionWrongCluster {
			foreignNodes = append(foreignNodes, other.nodeID)
		}
	}
	if len(foreignNodes) >= getQuorum(max(len(t.self.placement.Nodes), MinReplicaCount)) {
		return fmt.Errorf("the data directory belongs to a different cluster than those of nodes %v; "+
			"check --data-dir and --peers, or %s", foreignNodes, RebuildAdvice)
	}
	if (peer.admission == admissionDiverged || peer.ownAdmission == admissionDiverged) && !t.outranks(peer) {
		return t.makeDivergenceError(peer)
	}
	return nil
}

// outranks reports whether this replica continues although the peer has diverged. Neither a copied disk nor one that a
// later epoch has left behind can stop a working group.
func (t *sessionTable) outranks(peer *peer) bool {
	isInGroup := t.self.isMember() || t.self.leader != raft.None
	return isInGroup && (!peer.isVoter() || int(peer.status.EpochCount) < len(t.self.log.history.Epochs))
}

func (t *sessionTable) makeDivergenceError(peer *peer) error {
	if int(peer.status.GetEpochCount()) > len(t.self.log.history.Epochs) {
		return fmt.Errorf("the saved history has diverged from that of node %d, which continued from lost or "+
			"restored disks without this server; this data directory may have the only copy of saved steps, so do not "+
			"delete it; choose the history to keep, move away the directories that hold the other, and restart",
			peer.nodeID)
	}
	return fmt.Errorf("the saved history has diverged from that of node %d, "+
		"because a data directory was rolled back or restored; "+
		"choose the history to keep, move away the data directories that hold the other, and restart", peer.nodeID)
}
