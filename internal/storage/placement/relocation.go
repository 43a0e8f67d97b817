package placement

import (
	"fmt"
	"time"

	"outstep/internal/pb"
)

// Copies of a cluster's data directories have its id and its map. Their servers must not contact the original's, which
// would take their reports and their recoveries for its own.

// isRelocated reports whether --peers names several members, and each at an address that the map does not know. The
// other addresses in the map may then lead to the cluster from which these servers were copied.
func (c *Core) isRelocated() bool {
	movedCount := 0
	for _, server := range listMembers(c.clusterMap) {
		switch address := c.config.Addresses[server.Id]; {
		case address == "" || server.ReportedAddress == "":
		case address == server.Address || address == server.ReportedAddress:
			return false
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

// relocatedRecovery is a recovery at new addresses that has removed this server. If its survivors were moved, this
// server has an old history. If they were copied, it must continue. Only hearing one of the originals tells these
// apart, so until then it refuses requests, which destroys nothing.
type relocatedRecovery struct {
	// clusterMap is from the latest removal notice, or nil.
	clusterMap   *pb.ClusterMap
	noticeUptime time.Duration
	isCopy       bool
}

// applyRelocatedRecovery completes state, which has not been published yet.
func (c *Core) applyRelocatedRecovery(state *State) {
	recovery := &c.relocatedRecovery
	if recovery.clusterMap == nil || c.uptime-recovery.noticeUptime > olderClusterLifetime {
		*recovery = relocatedRecovery{}
		return
	}
	var addresses []string
	for _, survivor := range listMembers(recovery.clusterMap) {
		recovery.isCopy = recovery.isCopy || c.isUp(survivor.Id)
		addresses = append(addresses, survivor.Address)
	}
	if !recovery.isCopy {
		c.refuseRequests(state, fmt.Errorf("this server has stopped serving, because `cluster recover` on %v has "+
			"removed it; switch it off, or if those servers are only a copy, stop them or start their originals",
			addresses))
	}
}
