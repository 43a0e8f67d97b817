package simulation

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/placement"
)

const diskBytes = 1 << 40

// host drives a placement.Core as package replica does, in virtual time.
type host struct {
	*process
	server *server
	core   *placement.Core

	state       *placement.State
	updateTime  time.Duration
	isUpdateDue bool

	sentReport *pb.NodeReport
	// These are indexed by the sender's node id.
	reportPipes [maxServerID + 1]pipe
	reportTimes [maxServerID + 1]time.Duration

	recordPipe pipe
	isSaving   bool
	diskTimer  placement.DiskTimer
	isProbing  bool
	// proposer has an unfinished proposal of a map, or is nil.
	proposer *replica
}

func (s *Simulation) startHost(server *server) {
	h := &host{process: &process{Simulation: s, node: server.id}, server: server, updateTime: s.now}
	server.config.BootID = uint64(s.now) + 1 // A random draw would change the faults of every seed.
	var err error
	h.core, err = placement.New(server.config, server.disk.record)
	if err != nil {
		h.exit(err)
		return
	}
	server.host = h
	for shard, fs := range server.disk.shards {
		if fs != nil {
			s.startReplica(server, shard)
		}
	}
	h.update()
	s.repeat(placement.UpdateInterval, func() bool {
		if h.isRunning() {
			h.tick()
		}
		return !h.isDead
	})
}

func (h *host) exit(cause error) {
	isRemoval := errors.Is(cause, placement.ErrDecommissioned) || errors.Is(cause, placement.ErrRemoved)
	if !isRemoval || !h.server.wasDecommissioned {
		fail("node %d stopped: %w", h.node, cause)
	}
	h.counts["exit after decommissioning"]++
	h.removeServer(h.server, true)
}

// knowsPeer reports whether a running server has a node's address and accepts its streams.
func (server *server) knowsPeer(id uint64) bool {
	return server.host == nil || placement.IsMember(server.host.state.Report.Map, id)
}

func (server *server) getClusterID() uint64 {
	if server.host == nil {
		return 0
	}
	return server.host.state.Report.Map.GetClusterId()
}

func (h *host) tick() {
	for _, peer := range h.everyServer {
		if peer != h.server && h.now-h.reportTimes[peer.id] > placement.ReportTimeout {
			h.core.ForgetReport(peer.id)
		}
	}
	if h.hasDiskFaults {
		h.probeDisk()
	}
	h.sendReports()
	h.commitMap(nil)
	h.scheduleUpdate()
}

func (h *host) scheduleUpdate() {
	if !h.isUpdateDue {
		h.isUpdateDue = true
		h.runLater(h.drawLogDuration(100*time.Microsecond, 10*time.Millisecond), h.update)
	}
}

// initCluster is the administrator's command, which is repeated until the cluster exists.
func (h *host) initCluster() {
	if h.core.GetMap() != nil || h.core.GetBootstrapNodeID() != h.node || h.findLatestMap() != nil {
		return
	}
	if first, err := h.core.BuildFirstMap(); err == nil {
		h.server.disk.record = &pb.NodeRecord{NodeId: h.node, Map: proto.CloneOf(first)}
		h.core.AdoptMap(first)
	}
}

func (h *host) update() {
	h.initCluster()
	input := placement.Input{
		Elapsed: h.now - h.updateTime, Replicas: map[int]placement.Replica{},
		FreeDiskBytes: diskBytes, TotalDiskBytes: diskBytes, MaxReplicaCount: h.shardCount,
		DiskDelays: h.diskTimer.GetDelays(),
	}
	for _, r := range h.server.listReplicas() {
		input.Replicas[r.shard] = placement.Replica{Status: r.status}
	}
	h.state, h.updateTime, h.isUpdateDue = h.core.Update(input), h.now, false
	if !proto.Equal(h.state.Report, h.sentReport) {
		h.sentReport = h.state.Report
		h.sendReports()
	}
	if !h.isSaving && !h.server.diskGate.isHung {
		h.saveAndApplyState(h.state)
	}
}

func (h *host) saveAndApplyState(state *placement.State) {
	report, saved := state.Report, h.server.disk.record
	if report.Map == saved.GetMap() && slices.Equal(report.BootstrappedShards, saved.GetBootstrappedShards()) {
		h.applyState(state)
		return
	}
	h.isSaving = true
	h.sendToDisk(h.server, &h.recordPipe, h.server.diskDelay, func() {
		h.whenRunning(func() {
			h.server.disk.record = &pb.NodeRecord{
				NodeId: h.node, Map: report.Map, BootstrappedShards: report.BootstrappedShards,
			}
			h.isSaving = false
			h.applyState(state)
			h.scheduleUpdate()
		})
	})
}

func (h *host) applyState(state *placement.State) {
	if state.Err != nil {
		h.exit(state.Err)
		return
	}
	for _, shard := range state.RequiredShards {
		if h.server.replicas[shard] == nil {
			h.logger.Info("creating a replica", "node", h.node, "shard", shard)
			h.startReplica(h.server, shard)
			h.scheduleUpdate()
		}
	}
	for _, r := range h.server.listReplicas() {
		if r.status.IsRemoved {
			h.deleteReplica(r)
		} else if assigned, exists := state.Placements[r.shard]; exists {
			r.handle(func() { r.core.SetPlacement(assigned) })
		}
	}
}

func (h *host) deleteReplica(r *replica) {
	h.logger.Info("deleting a replica", "node", h.node, "shard", r.shard)
	h.counts["deleted replica"]++
	if h.history[r.shard].needsNode(h.node) {
		fail("early deletion: node %d deletes its replica of shard %d, in which it still votes", h.node, r.shard)
	}
	r.crash(true)
	h.server.replicas[r.shard], h.server.disk.shards[r.shard] = nil, nil
	h.reachStage(replicaDeleted, h.server)
	h.scheduleUpdate()
}

// sendReports delivers the reports to each process in order, as a stream does.
func (h *host) sendReports() {
	for _, peer := range h.servers {
		recipient, report := peer.host, h.sentReport
		_, hasAddress := h.state.Addresses[peer.id]
		if !hasAddress || recipient == nil || recipient == h || h.isCut[h.node][peer.id] {
			continue
		}
		delay := h.drawNetworkDelay()
		if h.drawBool(h.faultRate) {
			delay += h.drawDuration(0, retransmissionDelay)
		}
		recipient.reportPipes[h.node].send(h.Simulation, delay, func() {
			recipient.whenRunning(func() { recipient.handleReport(h, report) })
		})
	}
}

func (h *host) handleReport(sender *host, report *pb.NodeReport) {
	h.record(sender.node, h.node, report.Map.GetVersion())
	h.reportTimes[sender.node] = h.now
	if h.core.GetReport(sender.node) != report {
		h.scheduleUpdate()
	}
	err := h.core.HandleReport(sender.node, report)
	switch clusterMap := h.core.GetMap(); {
	case errors.Is(err, placement.ErrNotMember), errors.Is(err, placement.ErrRemoved):
		if h.isConnected(h.node, sender.node) {
			sender.runLater(h.drawNetworkDelay(), func() { sender.adoptMap(clusterMap) })
		}
	case errors.Is(err, placement.ErrOtherCluster),
		clusterMap != nil && report.Map != nil && clusterMap.ClusterId != report.Map.ClusterId:
		h.counts["report from another cluster"]++
	case clusterMap != nil || report.Map != nil: // Empty servers with different command lines refuse each other.
		check(err)
	}
}

func (h *host) forgetReport(peerID uint64) {
	h.core.ForgetReport(peerID)
	h.scheduleUpdate()
}

func (h *host) adoptMap(clusterMap *pb.ClusterMap) {
	h.core.AdoptMap(clusterMap)
	h.scheduleUpdate()
}

// commitMap applies an operator's change, or with nil the automatic ones, if the server leads shard 0.
func (h *host) commitMap(change *pb.MembershipChange) {
	leader := h.server.replicas[0]
	if leader == nil || !leader.status.IsLeading || h.proposer == leader {
		return
	}
	next, err := h.core.ProposeMap(leader.status, must(leader.machine.GetClusterMap()), change)
	if err != nil || next == nil {
		return
	}
	h.proposer = leader
	h.reachStage(mapProposed, h.server)
	command := &pb.Command{Kind: &pb.Command_PutClusterMap{PutClusterMap: next}}
	leader.propose(leader.status.Term, encodeCommand(command), func(err error) {
		h.proposer = nil
		if err == nil {
			h.reachStage(mapCommitted, h.server)
			h.adoptMap(next)
		}
	})
}
