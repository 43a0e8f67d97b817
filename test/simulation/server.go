package simulation

import (
	"slices"
	"time"

	"outstep/internal/storage/consensus"
	"outstep/internal/storage/placement"
)

// fixedServerCount is the size of the cluster before firstMembershipSeed.
const fixedServerCount = consensus.MinReplicaCount

type server struct {
	id        uint64
	disk      disk
	diskDelay time.Duration
	diskGate  diskGate
	// replicas is indexed by shard, and nil while the server is down. It has nil for a shard that the server lacks.
	replicas []*replica
	// regionHost is nil before firstRegionSeed, and while the server is down.
	regionHost *regionHost

	// These are set from firstMembershipSeed on. host is nil while the server is down.
	config            placement.Config
	host              *host
	wasDecommissioned bool
}

// createServer returns a stopped server with an empty disk and the next id.
func (s *Simulation) createServer() *server {
	created := &server{id: uint64(len(s.everyServer) + 1), disk: s.newDisk(), diskDelay: healthyDiskDelay}
	s.servers, s.everyServer = append(slices.Clip(s.servers), created), append(s.everyServer, created)
	return created
}

// removeServer stops a server and discards its disk.
func (s *Simulation) removeServer(removed *server, closesConnections bool) {
	s.logger.Info("server is gone", "node", removed.id)
	s.recordLogLoss()
	s.crashServer(removed, closesConnections)
	s.servers, removed.disk = s.listOtherServers(removed), s.newDisk()
}

func (s *Simulation) listOtherServers(excluded ...*server) []*server {
	return slices.DeleteFunc(slices.Clone(s.servers), func(other *server) bool {
		return slices.Contains(excluded, other)
	})
}

func (s *Simulation) getServer(id uint64) *server {
	return s.everyServer[id-1]
}

func (s *Simulation) isGone(id uint64) bool {
	return !slices.Contains(s.servers, s.getServer(id))
}

func (s *Simulation) startServer(server *server) {
	if server.replicas != nil || s.isGone(server.id) {
		return
	}
	if server.diskGate.isHung {
		server.diskGate.runOperation(func() { s.startServer(server) })
		return
	}
	s.logger.Info("start", "node", server.id)
	if s.hasRegions {
		server.regionHost = &regionHost{&process{Simulation: s, node: server.id}, map[uint64]*hostedRegion{}}
	}
	server.replicas = make([]*replica, s.shardCount)
	if s.hasMembershipChanges {
		s.startHost(server)
		return
	}
	for shard := range s.shardCount {
		s.startReplica(server, shard)
	}
}

// getReplica returns nil if the server is down or has no replica of the shard.
func (server *server) getReplica(shard int) *replica {
	if server.replicas == nil {
		return nil
	}
	return server.replicas[shard]
}

func (server *server) listReplicas() []*replica {
	return slices.DeleteFunc(slices.Clone(server.replicas), func(r *replica) bool { return r == nil })
}

func (server *server) pauseFor(duration time.Duration) {
	for _, replica := range server.listReplicas() {
		replica.pauseFor(duration)
	}
	if server.host != nil {
		server.host.pauseFor(duration)
	}
	if server.regionHost != nil {
		server.regionHost.pauseFor(duration)
	}
}

// crashServer cuts the server's power. If closesConnections, its peers notice at once.
func (s *Simulation) crashServer(server *server, closesConnections bool) {
	if server.replicas == nil {
		return
	}
	s.logger.Info("crash", "node", server.id)
	if server.host != nil {
		server.host.kill(closesConnections)
	}
	if server.regionHost != nil {
		server.regionHost.kill(closesConnections)
		server.regionHost = nil
	}
	replicas := server.listReplicas()
	server.replicas, server.host, server.disk = nil, nil, server.disk.copySynced()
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
	for _, peer := range s.listOtherServers(server) {
		if h := peer.host; h != nil && s.isConnected(server.id, peer.id) {
			h.runLater(maxNetworkDelay, func() { h.forgetReport(server.id) })
		}
	}
}

// listReplicas returns the replicas of all running servers.
func (s *Simulation) listReplicas() (replicas []*replica) {
	for _, server := range s.servers {
		replicas = append(replicas, server.listReplicas()...)
	}
	return replicas
}

// findLeader returns the leader with the highest term, or nil.
func (s *Simulation) findLeader(shard int) (leader *replica) {
	for _, server := range s.servers {
		r := server.getReplica(shard)
		if r != nil && r.status.IsLeading && (leader == nil || r.status.Term > leader.status.Term) {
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

// drawReplica returns nil if it draws a server that is down or has no replica of the shard.
func (s *Simulation) drawReplica(shard int) *replica {
	return drawElement(s, s.servers).getReplica(shard)
}

func (s *Simulation) areReplicasCurrent() bool {
	return !slices.ContainsFunc(s.listReplicas(), func(r *replica) bool {
		return !r.status.IsReady || r.isDamaged() || r.mayLackKey() ||
			r.machine.GetAppliedIndex() < s.history[r.shard].getAppliedIndex()
	})
}
