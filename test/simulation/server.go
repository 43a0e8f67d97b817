package simulation

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/consensus"
	"outstep/internal/storage/raftlog"
)

const serverCount = consensus.ReplicaCount

type server struct {
	id        uint64
	disk      *vfs.MemFS
	diskDelay time.Duration
	// process is nil while the server is down.
	process *process
}

// process is one run of a server, from start to crash.
type process struct {
	replicas []*replica
	// Events wait until resumeAt, as they do after SIGSTOP.
	resumeAt time.Duration
}

func (s *Simulation) getServer(id uint64) *server {
	return s.servers[id-1]
}

// copySynced returns the disk as it would be after a power loss.
func copySynced(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func (s *Simulation) openLog(server *server, shard int) *raftlog.Log {
	return must(raftlog.Open(server.disk, fmt.Sprintf("/shard-%d-log", shard), int64(s.limits.SegmentBytes)))
}

func (s *Simulation) startServer(server *server) {
	if server.process != nil {
		return
	}
	s.logger.Info("start", "node", server.id)
	server.process = &process{}
	for shard := range s.shardCount {
		server.process.replicas = append(server.process.replicas, s.startReplica(server, shard))
	}
}

// crashServer cuts the server's power. If closesConnections, its peers notice at once.
func (s *Simulation) crashServer(server *server, closesConnections bool) {
	process := server.process
	if process == nil {
		return
	}
	s.logger.Info("crash", "node", server.id)
	server.process, server.disk = nil, copySynced(server.disk)
	for _, replica := range process.replicas {
		replica.close()
	}
	if closesConnections {
		s.reportDisconnect(server)
	}
}

func (s *Simulation) reportDisconnect(server *server) {
	for _, peer := range s.listReplicas() {
		if s.isConnected(server.id, peer.server.id) {
			// The end of a stream follows its last message.
			s.schedule(maxNetworkDelay, func() { peer.handle(func() { peer.core.HandleDisconnect(server.id) }) })
		}
	}
}

// listReplicas returns the replicas of all running servers.
func (s *Simulation) listReplicas() (replicas []*replica) {
	for _, server := range s.servers {
		if server.process != nil {
			replicas = append(replicas, server.process.replicas...)
		}
	}
	return replicas
}

// findLeader returns the leader with the highest term, or nil.
func (s *Simulation) findLeader(shard int) (leader *replica) {
	for _, replica := range s.listReplicas() {
		if replica.shard == shard && replica.status.IsLeading && (leader == nil || replica.status.Term > leader.status.Term) {
			leader = replica
		}
	}
	return leader
}

// visitLogs passes the durable log of each shard of a running or stopped server to visit.
func (s *Simulation) visitLogs(server *server, visit func(shard int, log *raftlog.Log)) {
	for shard := range s.shardCount {
		if server.process != nil {
			visit(shard, server.process.replicas[shard].log)
			continue
		}
		log := s.openLog(server, shard)
		visit(shard, log)
		check(log.Close())
	}
}

// markAsCopy does to a stopped server's disk what a host does when its marker file has changed.
func (s *Simulation) markAsCopy(server *server) {
	s.visitLogs(server, func(_ int, log *raftlog.Log) { check(log.RevokeVote()) })
}

func getStatePath(shard int, generation uint64) string {
	return fmt.Sprintf("/shard-%d-state-%d", shard, generation)
}
