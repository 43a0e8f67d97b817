package simulation

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

const (
	// maxNetworkDelay applies to every message that suffers no fault.
	maxNetworkDelay = 600 * time.Microsecond
	// Servers are the nodes from 1, and the workers' machines follow them.
	maxNode = maxServerID + maxWorkerCount
)

// network carries streams and Raft messages. To the latter it is harsher than TCP: it also duplicates
// and reorders them, and delivers some long after their sender or recipient has restarted.
type network struct {
	networkFaults
	// sockets includes every open one.
	sockets []*socket
	// lastSenders has the latest sender of each type of Raft message.
	lastSenders [raftpb.MsgForgetLeader]*server
	// onSend, unless nil, sees each message of a replica, even one that is lost.
	onSend func(shard int, message *pb.ReplicaMessage)
}

type networkFaults struct {
	// isCut is indexed by the nodes of sender and recipient.
	isCut [maxNode + 1][maxNode + 1]bool
	// faultRate is the probability of each of loss, duplication and a long delay.
	faultRate float64
	// isDropped, unless nil, selects further messages to lose.
	isDropped func(*pb.ReplicaMessage) bool
}

func (n *network) isolate(id uint64) {
	for other := range n.isCut {
		n.isCut[id][other], n.isCut[other][id] = true, true
	}
}

func (n *network) isConnected(a, b uint64) bool {
	return a == b || !n.isCut[a][b] && !n.isCut[b][a]
}

func (s *Simulation) sendMessage(shard int, message *pb.ReplicaMessage) {
	s.record(message.From, message.To, message.Sequence)
	s.record(uint64(message.Raft.GetType()), message.Raft.GetTerm(), message.Raft.GetIndex())
	s.lastSenders[message.Raft.GetType()] = s.getServer(message.From)
	if s.onSend != nil {
		s.onSend(shard, message)
	}
	if s.isCut[message.From][message.To] || s.drawBool(s.faultRate) || s.isDropped != nil && s.isDropped(message) {
		return
	}
	if !s.getServer(message.From).knowsPeer(message.To) {
		return
	}
	clusterID := s.getServer(message.From).getClusterID()
	for isSent := false; !isSent || s.drawBool(s.faultRate); isSent = true {
		delay := s.drawNetworkDelay()
		if s.drawBool(s.faultRate) {
			delay = s.drawLogDuration(time.Millisecond, 4*time.Second)
		}
		s.schedule(delay, func() {
			recipient := s.getServer(message.To)
			if recipient.getClusterID() != clusterID {
				return
			}
			if replica := recipient.getReplica(shard); replica != nil && recipient.knowsPeer(message.From) {
				replica.handle(func() { replica.core.HandleMessage(message) })
			}
		})
	}
}

func (s *Simulation) drawNetworkDelay() time.Duration {
	return s.drawDuration(100*time.Microsecond, maxNetworkDelay)
}
