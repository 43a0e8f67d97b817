package placement

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

var (
	// ErrNotMember refuses a server that an operator may still add.
	ErrNotMember = errors.New("is not a member of the cluster")
	// ErrRemoved refuses a server permanently. The refusal should carry the map, for the server's AdoptMap.
	ErrRemoved = errors.New("was removed from the cluster")
	// ErrOtherCluster refuses a server that is not at fault, and must keep running.
	ErrOtherCluster = errors.New("belong to different clusters")
)

func newRemovalError(id uint64) error {
	return fmt.Errorf("node %d %w; to use its machine again, add it under a new id with an empty data directory. "+
		"After `cluster recover`, keep the old directory, which may hold steps that no other server has",
		id, ErrRemoved)
}

// HandleReport records a peer's report until ForgetReport, or returns the reason to refuse the peer.
func (c *Core) HandleReport(peerID uint64, report *pb.NodeReport) error {
	c.ForgetReport(peerID)
	c.recordOutsider(peerID, report)
	if c.isFromOtherCluster(report) && IsMember(c.clusterMap, peerID) {
		return fmt.Errorf("the data directory of node %d belongs to a different cluster than that of node %d; "+
			"check --data-dir and --peers", peerID, c.config.NodeID)
	}
	if c.isFromOtherCluster(report) || c.isRecoveredCopy(report.GetMap()) {
		return fmt.Errorf("nodes %d and %d %w", peerID, c.config.NodeID, ErrOtherCluster)
	}
	if err := c.checkSettings(peerID, report); err != nil {
		return err
	}
	if !isRemoved(findServer(c.clusterMap, peerID)) {
		c.AdoptMap(report.GetMap())
	}
	switch server := findServer(c.clusterMap, peerID); {
	case c.clusterMap != nil && server == nil:
		return fmt.Errorf("node %d %w; add it with `outstep cluster add`", peerID, ErrNotMember)
	case isRemoved(server):
		return newRemovalError(peerID)
	}
	c.reports[peerID] = report
	return nil
}

// isSameCluster treats an id of 0, which a migrated cluster has until its first committed map, as unknown.
func isSameCluster(a, b *pb.ClusterMap) bool {
	return (a.ClusterId == 0 || b.ClusterId == 0 || a.ClusterId == b.ClusterId) &&
		proto.Equal(a.InitialLayout, b.InitialLayout)
}

func (c *Core) isFromOtherCluster(report *pb.NodeReport) bool {
	return c.clusterMap != nil && report.GetMap() != nil && !isSameCluster(c.clusterMap, report.Map)
}

// HandleRemovalNotice takes the report of a server in whose map this node id is removed. An empty server ignores it,
// since it serves nothing and may be meant for a new cluster.
func (c *Core) HandleRemovalNotice(senderID uint64, report *pb.NodeReport) {
	switch {
	case c.clusterMap == nil || c.isFromOtherCluster(report):
	case findServer(report.GetMap(), c.config.NodeID).GetMayServeOriginal():
		c.recordRelocatedRecovery(report.Map)
	case !c.isFromCopy(senderID, report):
		c.AdoptMap(report.GetMap())
	}
}

// listRemovedAddresses returns the targets of removal notices. Every member sends them, since any link may be broken.
func (c *Core) listRemovedAddresses() map[uint64]string {
	addresses := map[uint64]string{}
	for _, server := range c.clusterMap.GetServers() {
		if !isRemoved(server) || server.ReportedAddress == "" {
			continue
		}
		address := server.Address
		if !server.MayServeOriginal {
			address = c.chooseAddress(server)
		}
		if address != "" {
			addresses[server.Id] = address
		}
	}
	return addresses
}

// GetReport returns a peer's valid report, or nil.
func (c *Core) GetReport(peerID uint64) *pb.NodeReport { return c.reports[peerID] }

// ForgetReport is called when a peer's stream has ended, or has sent nothing for ReportTimeout.
func (c *Core) ForgetReport(peerID uint64) { delete(c.reports, peerID) }

// GetMap returns the latest cluster map, or nil until the server has joined a cluster.
func (c *Core) GetMap() *pb.ClusterMap { return c.clusterMap }

// AdoptMap replaces the cluster map if candidate is a later one of the same cluster.
func (c *Core) AdoptMap(candidate *pb.ClusterMap) {
	previous, self := c.clusterMap, findServer(candidate, c.config.NodeID)
	if self == nil || CompareMaps(candidate, previous) <= 0 || len(candidate.Shards) != c.config.ShardCount ||
		previous != nil && !isSameCluster(previous, candidate) {
		return
	}
	c.clusterMap = candidate
	switch {
	case !isRemoved(self) || c.stopCause != nil:
	case previous != nil && previous.RecoveryCount == candidate.RecoveryCount:
		c.stopCause = ErrDecommissioned
	default:
		c.stopCause = newRemovalError(self.Id)
	}
}

// checkSettings compares command lines only until there is a map, since --peers does not follow later changes.
func (c *Core) checkSettings(peerID uint64, report *pb.NodeReport) error {
	switch ownMap, peerMap := c.clusterMap, report.GetMap(); {
	case ownMap == nil && peerMap == nil:
		if own, peer := resolveLayout(c.layout), resolveLayout(report.GetLayout()); !proto.Equal(own, peer) {
			return fmt.Errorf("node %d has %s, but node %d has %s",
				c.config.NodeID, describeLayout(own), peerID, describeLayout(peer))
		}
	case ownMap == nil:
		return checkLayout(peerMap, c.config.NodeID, c.layout)
	case peerMap == nil:
		return checkLayout(ownMap, peerID, report.GetLayout())
	}
	return nil
}

func describeLayout(layout *pb.ClusterLayout) string {
	return fmt.Sprintf("node ids %v, --shards %d and --replicas %d",
		layout.NodeIds, layout.ShardCount, layout.ReplicaCount)
}

// checkLayout checks a node's command line. That with which the cluster was created stays valid.
func checkLayout(clusterMap *pb.ClusterMap, nodeID uint64, layout *pb.ClusterLayout) error {
	initial := clusterMap.GetInitialLayout()
	if layout.GetShardCount() != initial.GetShardCount() {
		return fmt.Errorf("the cluster has --shards %d, but node %d has --shards %d; these settings cannot change",
			initial.GetShardCount(), nodeID, layout.GetShardCount())
	}
	if !slices.Contains([]int32{0, initial.GetReplicaCount(), clusterMap.ReplicaCount}, layout.GetReplicaCount()) {
		return fmt.Errorf("the cluster has %d replicas of each shard, but node %d has --replicas %d; "+
			"omit the flag, which only applies to a new cluster", clusterMap.ReplicaCount, nodeID, layout.ReplicaCount)
	}
	return nil
}
