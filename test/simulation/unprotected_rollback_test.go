package simulation

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// rollbackCheckTimeout is the documented time for which a starting replica waits for its peers, less two ticks.
const rollbackCheckTimeout = 1450 * time.Millisecond

// rollbackWatcher detects the trigger of the known bug in journal/bugs/reverted-disk-voted.md: a replica on a reverted
// disk sends Raft messages under its old Raft id, because its wait for a peer that it has not heard has timed out.
// Or no peer has a durable watermark of the lost writes, its wait for the election of a peer with a greater log has
// timed out, and it votes for a lesser one before any leader.
type rollbackWatcher struct {
	*Simulation
	// revertedRaftIDs is indexed by shard.
	revertedRaftIDs map[int][]uint64
	// isDetectable is indexed by shard and Raft id.
	isDetectable map[[2]uint64]bool
	// startTimes and heardNodes are indexed by boot id.
	startTimes map[uint64]time.Duration
	heardNodes map[uint64][]uint64
	hasLeader  map[uint64]bool
	// lastEntries has the term and index in each node's latest status, by shard.
	lastEntries map[int]map[uint64][]uint64
	hasTrigger  bool
}

func (w *rollbackWatcher) observeSend(shard int, message *pb.ReplicaMessage) {
	boot := message.FromBoot
	if _, exists := w.startTimes[boot]; !exists {
		w.startTimes[boot] = w.now
	}
	if message.ToBoot != 0 && !slices.Contains(w.heardNodes[boot], message.To) {
		w.heardNodes[boot] = append(w.heardNodes[boot], message.To)
	}
	if status := message.Status; status != nil {
		if w.lastEntries[shard] == nil {
			w.lastEntries[shard] = map[uint64][]uint64{}
		}
		w.lastEntries[shard][message.From] = []uint64{status.LastTerm, status.LastIndex}
	}
	if message.Raft == nil || !slices.Contains(w.revertedRaftIDs[shard], message.FromRaftId) {
		return
	}
	var candidate uint64
	switch raftpb.MessageType(message.Raft.GetType()) {
	case raftpb.MsgVote:
		candidate = message.From
	case raftpb.MsgVoteResp:
		if !message.Raft.GetReject() {
			candidate = message.To
		}
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		w.hasLeader[boot] = true
	default:
	}
	isGreater := func(last []uint64) bool { return slices.Compare(last, w.lastEntries[shard][candidate]) > 0 }
	votesForLesserLog := candidate != 0 && !w.hasLeader[boot] &&
		!w.isDetectable[[2]uint64{uint64(shard), message.FromRaftId}] &&
		slices.ContainsFunc(slices.Collect(maps.Values(w.lastEntries[shard])), isGreater)
	if (len(w.heardNodes[boot]) < fixedServerCount-1 || votesForLesserLog) &&
		w.now-w.startTimes[boot] >= rollbackCheckTimeout {
		w.hasTrigger = true
	}
}

// revertDisk is rollBackSilently without the healing of the network and the ban on faults.
func (w *rollbackWatcher) revertDisk(s *Simulation, target *server) bool {
	for shard := range s.shardCount {
		isRolledBack := func(other *server) bool { return s.isRolledBack(other, shard) }
		if slices.ContainsFunc(s.listOtherServers(target), isRolledBack) {
			return false // Two disks are a majority.
		}
	}
	if !s.replaceDisk(target, s.backups[target.id]) {
		return false
	}
	s.markAsRolledBack(target)
	for shard, raftID := range target.disk.rolledBackRaftIDs {
		w.revertedRaftIDs[shard] = append(w.revertedRaftIDs[shard], raftID)
		old := s.readLog(target, shard).State
		isLater := func(known *pb.PeerWatermark) bool { return known.RaftId == raftID && known.Sequence > old.Sequence }
		w.isDetectable[[2]uint64{uint64(shard), raftID}] = slices.ContainsFunc(s.listOtherServers(target),
			func(other *server) bool {
				return slices.ContainsFunc(s.readLog(other, shard).State.Watermarks, isLater)
			})
	}
	return s.disturbAnyServer()
}

// Any snapshot returns among any faults. Only a seed that has reached the known bug's trigger may fail.
func TestSeedsWithUnprotectedRollbacks(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount {
		t.Run(strconv.FormatUint(*firstSeed+offset, 10), func(t *testing.T) {
			t.Parallel()
			w := &rollbackWatcher{
				revertedRaftIDs: map[int][]uint64{}, startTimes: map[uint64]time.Duration{},
				heardNodes: map[uint64][]uint64{}, hasLeader: map[uint64]bool{},
				lastEntries: map[int]map[uint64][]uint64{}, isDetectable: map[[2]uint64]bool{},
			}
			_, err := runScript(*firstSeed+offset, getLog(), func(s *Simulation) {
				w.Simulation, s.onSend = s, w.observeSend
				s.injectFaults(faultDuration, transientFaults, func() *server {
					s.injectFault(fault{"unprotected rollback", w.revertDisk}, drawElement(s, s.servers))
					return s.interruptElection()
				})
			})
			if err != nil && w.hasTrigger {
				t.Skipf("known bug: %v", err)
			}
			require.NoError(t, err)
		})
	}
}
