package placement

import (
	"fmt"
	"slices"
	"time"

	"outstep/internal/pb"
)

// Copies of a cluster's data directories have its id and its map. Their servers must not contact the original's, which
// would take their reports and their recoveries for its own.

// originalTimeout is how long a server that relocated ones have removed waits to hear one of their originals.
const originalTimeout = 5 * time.Second

// isRelocated reports whether --peers names several servers at addresses that the map does not know, and no member
// at a known one. The other addresses in the map may then lead to the cluster that these servers copy.
func (c *Core) isRelocated() bool {
	movedCount := 0
	for _, server := range c.clusterMap.GetServers() {
		switch address := c.config.Addresses[server.Id]; {
		case address == "" || server.ReportedAddress == "":
		case address == server.Address || address == server.ReportedAddress:
			if !isRemoved(server) {
				return false
			}
		default:
			movedCount++
		}
	}
	return movedCount > 1
}

// mayBelongToOriginal reports whether nothing but a possibly copied map links this server to the node.
func (c *Core) mayBelongToOriginal(id uint64) bool {
	return c.config.Addresses[id] == "" && c.reports[id] == nil && c.isRelocated()
}

// chooseAddress returns the address at which to dial server, or "" if the only known one may be the original's.
func (c *Core) chooseAddress(server *pb.Server) string {
	given, reported := c.config.Addresses[server.Id], c.getServerReport(server.Id).GetAddress()
	switch {
	case given != "" || c.mayBelongToOriginal(server.Id):
		return given
	case server.Address == "" || reported != server.ReportedAddress && c.isRelocated():
		return reported
	}
	return server.Address
}

// isFromCopy reports whether this server also hears the sender's node id from another address.
func (c *Core) isFromCopy(senderID uint64, report *pb.NodeReport) bool {
	heard := c.getServerReport(senderID)
	return heard != nil && heard.Address != report.GetServer().GetAddress()
}

// isRecoveredCopy reports whether a recovery at new addresses has removed a server that is up in this cluster.
// A survivor that has missed the recovery may hear such a server too, but is no original.
func (c *Core) isRecoveredCopy(clusterMap *pb.ClusterMap) bool {
	if id := c.config.NodeID; c.getRecoveryAddress(clusterMap, id) == c.config.Addresses[id] {
		return false
	}
	return slices.ContainsFunc(clusterMap.GetServers(), func(server *pb.Server) bool {
		return server.MayServeOriginal && IsMember(c.clusterMap, server.Id) && c.isUp(server.Id)
	})
}

// getRecoveryAddress returns the address at which a node took part in a recovery that the local map lacks, or "".
func (c *Core) getRecoveryAddress(recovered *pb.ClusterMap, id uint64) string {
	if c.getRecoveryID(recovered) == 0 {
		return ""
	}
	return findServer(recovered, id).GetRecoveryAddress()
}

// relocatedRecovery is a recovery at new addresses that has removed this server. If its survivors were moved, this
// server has an old history. If they were copied, it must continue. Only hearing one of the originals tells these
// apart. Until then it refuses requests, and after originalTimeout it exits, neither of which destroys anything.
type relocatedRecovery struct {
	// survivorIDs is pb.NodeRecord.RelocatedSurvivorIds.
	survivorIDs []uint64
	// recovered is the map in the latest notice to this process, or nil.
	recovered                           *pb.ClusterMap
	firstNoticeUptime, lastNoticeUptime time.Duration
	// originalID, unless 0, is a survivor whose original this process has heard.
	originalID uint64
}

// getRecoveryID returns the id of a recovery that the local map lacks. It is 0 if a decommission caused the notice.
func (c *Core) getRecoveryID(recovered *pb.ClusterMap) uint64 {
	if recovered.GetRecoveryCount() <= c.clusterMap.GetRecoveryCount() {
		return 0
	}
	return recovered.RecoveryId
}

// isProvenCopy reports whether an earlier proof covers this map. That of one recovery does not cover another, since a
// real one may follow a rehearsal at the same addresses.
func (c *Core) isProvenCopy(recovered *pb.ClusterMap) bool {
	if recoveryID := c.getRecoveryID(recovered); recoveryID != 0 {
		return slices.Contains(c.copyRecoveryIDs, recoveryID)
	}
	return IsMember(recovered, c.relocatedRecovery.originalID)
}

// recordRelocatedRecovery omits the survivors that are no members here, since this server could never hear them.
func (c *Core) recordRelocatedRecovery(recovered *pb.ClusterMap) {
	var survivorIDs []uint64
	recovery := &c.relocatedRecovery
	for _, survivor := range listMembers(recovered) {
		if IsMember(c.clusterMap, survivor.Id) {
			survivorIDs = append(survivorIDs, survivor.Id)
		}
	}
	if len(survivorIDs) == 0 || c.isProvenCopy(recovered) {
		return
	}
	if recovery.recovered == nil {
		recovery.firstNoticeUptime = c.uptime
	}
	recovery.survivorIDs, recovery.recovered, recovery.lastNoticeUptime = survivorIDs, recovered, c.uptime
}

// applyRelocatedRecovery completes state, which has not been published yet.
func (c *Core) applyRelocatedRecovery(state *State) {
	recovery := c.relocatedRecovery
	if len(recovery.survivorIDs) == 0 {
		return
	}
	for _, id := range recovery.survivorIDs {
		address := c.getServerReport(id).GetAddress()
		if c.isUp(id) && address != "" && address != c.getRecoveryAddress(recovery.recovered, id) {
			if recoveryID := c.getRecoveryID(recovery.recovered); recoveryID != 0 {
				c.copyRecoveryIDs = sortUnion(c.copyRecoveryIDs, []uint64{recoveryID})
			}
			c.relocatedRecovery = relocatedRecovery{originalID: id}
			return
		}
	}
	state.Report.RelocatedSurvivorIds = recovery.survivorIDs
	// A table without a cluster id or a leader makes the workers leave.
	emptyRoutes := slices.Repeat([]*pb.ShardRoute{{}}, c.config.ShardCount)
	state.Routing = &pb.Routing{NodeId: c.config.NodeID, Shards: emptyRoutes}
	state.Refusal = fmt.Errorf("this server has stopped serving, because it %w by servers %v "+
		"at new addresses; switch it off, or if those are only a copy, first start one of their "+
		"originals, if necessary on an empty data directory", ErrRemoved, recovery.survivorIDs)
	if recovery.lastNoticeUptime-recovery.firstNoticeUptime >= originalTimeout &&
		!slices.ContainsFunc(recovery.survivorIDs, c.isUp) {
		state.Err = state.Refusal
	}
}
