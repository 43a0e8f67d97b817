package placement

import (
	"slices"
	"time"

	"outstep/internal/pb"
)

// A quorum recovery continues from the greatest log that it sees, so it must see every log. The local map cannot say
// where those are: it may be arbitrarily old, and empty servers take theirs from whichever peer they reach. So every
// server of which this one has heard counts as a holder until it reports otherwise, or is removed.

// listPossibleHolders returns the servers that report a replica of the shard, and the silent ones.
func (c *Core) listPossibleHolders(index int, unmappedIDs []uint64) []uint64 {
	nodeIDs := slices.Clone(unmappedIDs)
	for _, server := range c.clusterMap.Servers {
		if !isRemoved(server) && !c.lacksReplica(server.Id, index) {
			nodeIDs = append(nodeIDs, server.Id)
		}
	}
	return nodeIDs
}

// lacksReplica reports whether the server itself says that it has no replica of the shard.
func (c *Core) lacksReplica(id uint64, shard int) bool {
	report := c.getServerReport(id)
	_, hasReplica := report.GetReplicaBytes()[int32(shard)]
	return report != nil && !hasReplica
}

// ListUnmappedIDs returns the nodes that a later map may have added: those that the local map lacks, that a server's
// command line or a worker names, and that have not answered as outsiders.
func (c *Core) ListUnmappedIDs() []uint64 {
	namedIDs := slices.Clone(c.evidence.serverIDs[c.clusterMap.GetClusterId()])
	var outsiderIDs []uint64
	for _, report := range c.reports {
		namedIDs = append(namedIDs, report.Layout.GetNodeIds()...)
		outsiderIDs = append(outsiderIDs, report.OutsiderIds...)
	}
	for _, id := range c.listOutsiderIDs() {
		if report := c.outsiders[id].report; report.GetMap() == nil {
			namedIDs = append(namedIDs, report.GetLayout().GetNodeIds()...)
			outsiderIDs = append(outsiderIDs, id)
		}
	}
	return sortUnion(slices.DeleteFunc(namedIDs, func(id uint64) bool {
		return findServer(c.clusterMap, id) != nil || slices.Contains(outsiderIDs, id)
	}))
}

type outsiderContact struct {
	uptime time.Duration
	report *pb.NodeReport
}

// recordOutsider notes a peer outside the map that has no data of this cluster. Its reports are refused, so the note
// lasts until its next attempt is overdue.
func (c *Core) recordOutsider(peerID uint64, report *pb.NodeReport) {
	if c.clusterMap != nil && findServer(c.clusterMap, peerID) == nil &&
		(report.GetMap() == nil || c.isFromOtherCluster(report)) {
		c.outsiders[peerID] = outsiderContact{c.uptime, report}
	} else {
		delete(c.outsiders, peerID)
	}
}

func (c *Core) listOutsiderIDs() (nodeIDs []uint64) {
	for id, contact := range c.outsiders {
		if c.uptime-contact.uptime <= ReportTimeout {
			nodeIDs = append(nodeIDs, id)
		}
	}
	return sortUnion(nodeIDs)
}
