package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/consensus"
	"outstep/internal/storage/raftlog"
)

const serverCount = consensus.MinReplicaCount

type server struct {
	id        uint64
	disk      disk
	diskDelay time.Duration
	// replicas is indexed by shard, and nil while the server is down.
	replicas []*replica
}

// disk has a file system for each shard. So one shard can be rolled back
// alone, as it can in a cluster in which it has its own servers.
type disk []*vfs.MemFS

func (s *Simulation) newDisk() (empty disk) {
	for range s.shardCount {
		empty = append(empty, vfs.NewCrashableMem())
	}
	return empty
}

// copySynced returns the disk as it would be after a power loss.
func (d disk) copySynced() (copied disk) {
	for _, fs := range d {
		copied = append(copied, fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	return copied
}

func (s *Simulation) getServer(id uint64) *server {
	return s.servers[id-1]
}

func (s *Simulation) openLog(server *server, shard int) *raftlog.Log {
	return must(raftlog.Open(server.disk[shard], "/log", int64(s.limits.SegmentBytes)))
}

func (s *Simulation) startServer(server *server) {
	if server.replicas != nil {
		return
	}
	s.logger.Info("start", "node", server.id)
	for shard := range s.shardCount {
		server.replicas = append(server.replicas, s.startReplica(server, shard))
	}
}

func (server *server) pauseFor(duration time.Duration) {
	for _, replica := range server.replicas {
		replica.pauseFor(duration)
	}
}

// crashServer cuts the server's power. If closesConnections, its peers notice at once.
func (s *Simulation) crashServer(server *server, closesConnections bool) {
	replicas := server.replicas
	if replicas == nil {
		return
	}
	s.logger.Info("crash", "node", server.id)
	server.replicas, server.disk = nil, server.disk.copySynced()
	for _, replica := range replicas {
		replica.crash(closesConnections)
	}
	if closesConnections {
		s.reportDisconnect(server)
	}
}

func (s *Simulation) reportDisconnect(server *server) {
	for _, peer := range s.listReplicas() {
		if s.isConnected(server.id, peer.node) {
			// The end of a stream follows its last message.
			s.schedule(maxNetworkDelay, func() { peer.handle(func() { peer.core.HandleDisconnect(server.id) }) })
		}
	}
}

// listReplicas returns the replicas of all running servers.
func (s *Simulation) listReplicas() (replicas []*replica) {
	for _, server := range s.servers {
		replicas = append(replicas, server.replicas...)
	}
	return replicas
}

// findLeader returns the leader with the highest term, or nil.
func (s *Simulation) findLeader(shard int) (leader *replica) {
	for _, server := range s.servers {
		if server.replicas == nil {
			continue
		}
		if r := server.replicas[shard]; r.status.IsLeading && (leader == nil || r.status.Term > leader.status.Term) {
			leader = r
		}
	}
	return leader
}

// drawLeader is findLeader with a routing table that may be stale, and so may name a deposed leader.
func (s *Simulation) drawLeader(shard int) *replica {
	if r := s.drawReplica(shard); r != nil && r.status.IsLeading {
		return r
	}
	return s.findLeader(shard)
}

// drawReplica returns nil if it draws a server that is down.
func (s *Simulation) drawReplica(shard int) *replica {
	if server := drawElement(s, s.servers); server.replicas != nil {
		return server.replicas[shard]
	}
	return nil
}

func (s *Simulation) areReplicasCurrent() bool {
	return !slices.ContainsFunc(s.listReplicas(), func(r *replica) bool {
		return !r.status.IsReady || r.machine.GetAppliedIndex() < s.history[r.shard].getAppliedIndex()
	})
}

// visitLog passes the durable log of a shard of a running or stopped server to visit.
func (s *Simulation) visitLog(server *server, shard int, visit func(*raftlog.Log)) {
	if server.replicas != nil && !server.replicas[shard].isDead {
		visit(server.replicas[shard].log)
		return
	}
	log := s.openLog(server, shard)
	visit(log)
	check(log.Close())
}

// markAsCopy does to a stopped server's disk what a host does when its marker file has changed.
func (s *Simulation) markAsCopy(server *server) {
	for shard := range s.shardCount {
		s.visitLog(server, shard, func(log *raftlog.Log) { check(log.RetireRaftID()) })
	}
}

func getStatePath(stateNumber uint64) string {
	return fmt.Sprintf("/state-%d", stateNumber)
}
