package placement

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
)

// stableUptime ends an outage. A server that crashes sooner after each start counts as staying down.
const stableUptime = 5 * time.Second

// liveness is tracked by every server, so that a new leader of shard 0 need not start counting again.
type liveness struct {
	// isUp holds if this server hears the other, or hears a third that does, and the other is reachable and its disk
	// does not hang.
	isUp bool
	// downtime excludes the time in which shard 0 cannot commit, since this server may then be the one that is cut off.
	uptime, downtime time.Duration
	// failureCount is the number of times that the server has gone down since it was last up for stableUptime.
	failureCount int
}

func (c *Core) updateLiveness(elapsed time.Duration) {
	isHeard := map[uint64]bool{c.config.NodeID: true}
	for _, report := range c.reports {
		for _, id := range report.HeardNodeIds {
			isHeard[id] = true
		}
	}
	updated, canCommitMap := map[uint64]liveness{}, c.canCommitMap()
	for _, server := range listMembers(c.clusterMap) {
		entry := c.liveness[server.Id]
		if entry.isUp {
			entry.uptime += elapsed
		} else if canCommitMap {
			entry.downtime += elapsed
		}
		if entry.uptime >= stableUptime {
			entry.downtime, entry.failureCount = 0, 0
		}
		wasUp := entry.isUp
		entry.isUp = isHeard[server.Id] && !c.hasHungDisk(server.Id) && !c.isUnreachable(server.Id)
		if wasUp && !entry.isUp {
			entry.uptime = 0
			entry.failureCount++
		}
		updated[server.Id] = entry
	}
	c.liveness = updated
}

// canCommitMap reports whether shard 0 has a leader and a quorum of disks. A leader outlasts the latter.
func (c *Core) canCommitMap() bool {
	route, hungCount := c.getRoute(0), 0
	for _, id := range route.GetVoters() {
		if c.hasHungDisk(id) {
			hungCount++
		}
	}
	return route.GetLeader() != 0 && hungCount <= (len(route.GetVoters())-1)/2
}

func (c *Core) isUp(id uint64) bool { return c.liveness[id].isUp }

// isUnreachable reports whether a peer sends reports but receives none, as with a wrong address or certificate.
// That includes a minority of peers that hear only each other.
func (c *Core) isUnreachable(id uint64) bool {
	sourceIDs := []uint64{id}
	for index := 0; index < len(sourceIDs); index++ {
		report := c.reports[sourceIDs[index]]
		if report == nil || id == c.config.NodeID || slices.Contains(report.HeardNodeIds, c.config.NodeID) {
			return false
		}
		for _, heardID := range report.HeardNodeIds {
			if !slices.Contains(sourceIDs, heardID) {
				sourceIDs = append(sourceIDs, heardID)
			}
		}
	}
	return len(sourceIDs) == 1 || 2*len(sourceIDs) < len(c.reports)
}

// isCrashLooping reports whether a server has failed again soon after a return, and has not been stable since.
func (c *Core) isCrashLooping(id uint64) bool { return c.liveness[id].failureCount > 1 }

// hasFailed reports whether a server has been down for long enough to rebuild its replicas, or was declared lost.
func (c *Core) hasFailed(id uint64) bool {
	return !IsMember(c.clusterMap, id) ||
		!c.isUp(id) && c.config.HealingDelay > 0 && c.liveness[id].downtime >= c.config.HealingDelay
}

// GetHealth returns this server's view of the cluster.
func (c *Core) GetHealth() *pb.ClusterHealth {
	health := &pb.ClusterHealth{
		Map: c.clusterMap, HealDelay: durationpb.New(c.config.HealingDelay), CapacityProblems: c.listCapacityProblems(),
	}
	for _, server := range listMembers(c.clusterMap) {
		entry := &pb.ServerHealth{Id: server.Id, IsUp: c.isUp(server.Id), Report: c.getServerReport(server.Id)}
		if !entry.IsUp {
			entry.Downtime = durationpb.New(c.liveness[server.Id].downtime)
		}
		entry.UnheardIds = c.listUnheardIDs(server.Id)
		health.Servers = append(health.Servers, entry)
	}
	return health
}

// listUnheardIDs returns pb.ServerHealth.UnheardIds.
func (c *Core) listUnheardIDs(id uint64) (nodeIDs []uint64) {
	report := c.reports[id]
	for _, other := range listMembers(c.clusterMap) {
		if report != nil && other.Id != id && !slices.Contains(report.HeardNodeIds, other.Id) &&
			min(c.liveness[id].uptime, c.liveness[other.Id].uptime) >= ReportTimeout {
			nodeIDs = append(nodeIDs, other.Id)
		}
	}
	return nodeIDs
}
