package placement

import (
	"fmt"
	"slices"

	"outstep/internal/pb"
)

// Copies of a cluster's data directories have its id and its map. Their servers must not contact the original's, which
// would take their reports and their recoveries for its own.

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
func (c *Core) isRecoveredCopy(clusterMap *pb.ClusterMap) bool {
	return slices.ContainsFunc(clusterMap.GetServers(), func(server *pb.Server) bool {
		return server.MayServeOriginal && IsMember(c.clusterMap, server.Id) && c.isUp(server.Id)
	})
}

// relocatedRecovery is a recovery at new addresses that has removed this server. If its survivors were moved, this
// server has an old history. If they were copied, it must continue. Only hearing one of the originals tells these
// apart, so until then it refuses requests, which destroys nothing.
type relocatedRecovery struct {
	// survivorIDs is pb.NodeRecord.RelocatedSurvivorIds.
	survivorIDs []uint64
	// copiedIDs has the survivors that are proven to be copies. This process ignores their further notices.
	copiedIDs []uint64
}

// recordRelocatedRecovery omits the survivors that are no members here, since this server could never hear them.
func (c *Core) recordRelocatedRecovery(recovered *pb.ClusterMap) {
	var survivorIDs []uint64
	for _, survivor := range listMembers(recovered) {
		if IsMember(c.clusterMap, survivor.Id) {
			survivorIDs = append(survivorIDs, survivor.Id)
		}
	}
	if len(survivorIDs) > 0 && !slices.Equal(survivorIDs, c.relocatedRecovery.copiedIDs) {
		c.relocatedRecovery.survivorIDs = survivorIDs
	}
}

// applyRelocatedRecovery completes state, which has not been published yet.
func (c *Core) applyRelocatedRecovery(state *State) {
	survivorIDs := c.relocatedRecovery.survivorIDs
	if slices.ContainsFunc(survivorIDs, c.isUp) {
		c.relocatedRecovery = relocatedRecovery{copiedIDs: survivorIDs}
	} else if len(survivorIDs) > 0 {
		state.Report.RelocatedSurvivorIds = survivorIDs
		c.refuseRequests(state, fmt.Errorf("this server has stopped serving, because servers %v "+
			"at new addresses have removed it; switch it off, or if those are only a copy, start one of their "+
			"originals, if necessary on an empty data directory", survivorIDs))
	}
}
