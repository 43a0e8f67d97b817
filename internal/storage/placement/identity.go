package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// This file decides what happens when servers of two clusters meet.
//
// Servers whose --peers list only each other create a new cluster if all of them start empty and nobody else reaches
// them. They cannot tell a first start from the loss of their disks during a partition. The cluster that they came from
// still contacts them, and the new one is then superseded: it stops serving, and its servers rejoin the older cluster
// unless they hold a run.
//
// The order needs no clock. A founder's directory was empty when its cluster was created. If another cluster lists the
// same node at the same address as having joined, the node did so with an earlier directory, so that cluster is older.
// A server that joined an existing cluster proves no such order. It only follows the founders' reports.
//
// One server that is left over from an abandoned cluster gives the same evidence. So a cluster in which no shard has a
// leader never stops one that holds a run.

const (
	// olderClusterLifetime is how long one contact by an older cluster stays in force. It expires, so that an operator
	// can keep the new cluster by stopping the servers of the older one.
	olderClusterLifetime = 10 * time.Second
	// runReportDelay lets the peers learn of the older cluster and report their runs.
	runReportDelay = ReportTimeout
	// rejoinDelay adds the time to report a run that was being submitted when the cluster stopped serving.
	rejoinDelay = 2 * runReportDelay
)

var (
	// ErrOtherCluster refuses a server that is not at fault, and must keep running.
	ErrOtherCluster = errors.New("belong to different clusters")
	// ErrRejoin stops a server, which must then set its replicas aside and start again as an empty one.
	ErrRejoin = errors.New("this server leaves a cluster that holds no run")
)

// supersession is a server's knowledge of a cluster that is older than its own.
type supersession struct {
	// direct is the cluster that contacted this server when its uptime was contactUptime, or nil.
	direct        *pb.OlderCluster
	contactUptime time.Duration
	// olderNodeIDs has the sender of that contact and the nodes that it heard.
	olderNodeIDs []uint64
	// durationWithoutRun is how long the cluster has been superseded without any known server holding a run.
	durationWithoutRun time.Duration
}

// isSameCluster treats an id of 0, which a migrated cluster has until its first committed map, as unknown.
func isSameCluster(a, b *pb.ClusterMap) bool {
	return (a.ClusterId == 0 || b.ClusterId == 0 || a.ClusterId == b.ClusterId) &&
		proto.Equal(a.InitialLayout, b.InitialLayout)
}

func (c *Core) isFromOtherCluster(report *pb.NodeReport) bool {
	return c.clusterMap != nil && report.GetMap() != nil && !isSameCluster(c.clusterMap, report.Map)
}

func (c *Core) hasLeftCluster(clusterMap *pb.ClusterMap) bool {
	return c.config.LeftClusterID != 0 && c.config.LeftClusterID == clusterMap.GetClusterId()
}

// describeOlderCluster returns nil unless the reports of two servers show that the first one's cluster supersedes that
// of the second. The older cluster must have a running server that never joined the newer one. Otherwise one member
// that was started on an obsolete directory would stop all the others.
func describeOlderCluster(olderID uint64, older *pb.NodeReport, newerID uint64, newer *pb.NodeReport) *pb.OlderCluster {
	if !newer.GetIsFounder() || findServer(older.GetMap(), newerID).GetReportedAddress() != newer.Server.GetAddress() {
		return nil
	}
	outsideIDs := slices.DeleteFunc(sortUnion(older.HeardNodeIds, []uint64{olderID}), func(id uint64) bool {
		return findServer(newer.Map, id).GetReportedAddress() != ""
	})
	if len(outsideIDs) == 0 {
		return nil
	}
	hasLeader := slices.ContainsFunc(slices.Collect(maps.Values(older.Routes)), (*pb.ShardRoute).HasLeader)
	return &pb.OlderCluster{ClusterId: older.Map.GetClusterId(), NodeIds: outsideIDs, HasLeader: hasLeader}
}

// recordOlderCluster reports whether the peer's cluster supersedes this one.
func (c *Core) recordOlderCluster(peerID uint64, report *pb.NodeReport) bool {
	older := describeOlderCluster(peerID, report, c.config.NodeID, c.reports[c.config.NodeID])
	if older != nil && (older.HasLeader || !c.supersession.direct.GetHasLeader()) {
		c.supersession.direct, c.supersession.contactUptime = older, c.uptime
		c.supersession.olderNodeIDs = sortUnion(report.HeardNodeIds, []uint64{peerID})
	}
	return older != nil
}

// handleOtherCluster returns the refusal for a peer of another cluster. It blames the peer only if that should be a
// server of this cluster.
func (c *Core) handleOtherCluster(peerID uint64, report *pb.NodeReport) error {
	isPeerOlder := c.recordOlderCluster(peerID, report)
	isPeerNewer := describeOlderCluster(c.config.NodeID, c.reports[c.config.NodeID], peerID, report) != nil
	switch {
	case isPeerOlder, isPeerNewer, !IsMember(c.clusterMap, peerID):
	case c.wasFoundingRepeated(peerID, report.Map):
		c.stopCause = ErrRejoin
	default:
		return fmt.Errorf("the data directory of node %d belongs to a different cluster than that of node %d; "+
			"check --data-dir and --peers", peerID, c.config.NodeID)
	}
	return c.newOtherClusterError(peerID)
}

func (c *Core) newOtherClusterError(peerID uint64) error {
	return fmt.Errorf("nodes %d and %d %w", peerID, c.config.NodeID, ErrOtherCluster)
}

// wasFoundingRepeated reports whether the peer created this server's map, lost it in a crash before any shard
// existed, and has created another.
func (c *Core) wasFoundingRepeated(peerID uint64, peerMap *pb.ClusterMap) bool {
	layout := c.clusterMap.InitialLayout
	return c.isFounder && c.clusterMap.Version == 0 && len(c.bootstrappedShards) == 0 &&
		peerID == layout.NodeIds[0] && proto.Equal(layout, peerMap.InitialLayout)
}

// HandleRemovalNotice takes the report of a server in whose map this node id is removed.
func (c *Core) HandleRemovalNotice(senderID uint64, report *pb.NodeReport) {
	switch {
	case c.isFromOtherCluster(report):
		c.recordOlderCluster(senderID, report)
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

// updateSupersession completes state, which has not been published yet, with the effects of an older cluster.
func (c *Core) updateSupersession(state *State, holdsRun bool, elapsed time.Duration) {
	if c.uptime-c.supersession.contactUptime > olderClusterLifetime {
		c.supersession.direct = nil
	}
	state.Report.IsFounder, state.Report.OlderCluster = c.isFounder, c.supersession.direct
	state.Report.HoldsRun = holdsRun
	var older *pb.OlderCluster
	for _, id := range slices.Sorted(maps.Keys(c.reports)) {
		if reported := c.reports[id].GetOlderCluster(); older == nil || reported.GetHasLeader() {
			older = reported
		}
		holdsRun = holdsRun || c.reports[id].GetHoldsRun()
	}
	isServing := !older.GetHasLeader() && c.supersession.durationWithoutRun <= runReportDelay
	if older == nil || holdsRun || isServing && c.hasUnreachableMember() {
		c.supersession.durationWithoutRun = 0
	} else {
		c.supersession.durationWithoutRun += elapsed
	}
	state.OlderCluster = older
	if older == nil || isServing {
		return
	}
	c.refuseRequests(state, newSupersededError(older, holdsRun))
	if c.supersession.durationWithoutRun > rejoinDelay {
		state.Err = ErrRejoin
	}
}

func (c *Core) refuseRequests(state *State, refusal error) {
	state.Refusal = refusal
	// A table without a cluster id or a leader makes the workers leave.
	emptyRoutes := slices.Repeat([]*pb.ShardRoute{{}}, c.config.ShardCount)
	state.Routing = &pb.Routing{NodeId: c.config.NodeID, Shards: emptyRoutes}
}

// hasUnreachableMember reports whether a server, which may hold a run, is running in neither cluster.
func (c *Core) hasUnreachableMember() bool {
	return slices.ContainsFunc(listMembers(c.clusterMap), func(server *pb.Server) bool {
		return c.reports[server.Id] == nil && !slices.Contains(c.supersession.olderNodeIDs, server.Id)
	})
}

func newSupersededError(older *pb.OlderCluster, holdsRun bool) error {
	advice := "It holds no run, so its servers are returning to the older cluster"
	if holdsRun {
		advice = fmt.Sprintf("It holds a run, and nothing was deleted. To use it again, for example for a backup, "+
			"stop servers %v. To return its servers to the older cluster, move their data directories away and "+
			"restart them", older.NodeIds)
	}
	return fmt.Errorf("this cluster has stopped serving, because it was created on the empty disks of servers "+
		"of the older cluster %d, whose servers %v still run. %s", older.ClusterId, older.NodeIds, advice)
}
