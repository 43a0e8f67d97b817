// Package placement decides which servers form a cluster and where each shard has its replicas.
// docs/internals/replication.md has an overview, and planChanges applies the rules.
//
// Each server has one Core, which has no goroutine, clock, file or socket. Its driver passes in the peers' reports,
// calls Update with the state of the local replicas, and makes the server match the returned State.
//
// The cluster map only says where replicas should be. Each Raft group gets there by its own configuration changes, so
// a stale map can delay a move but cannot lose a committed entry.
package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
)

const (
	// UpdateInterval is the longest time between two calls of Update, and between two reports to a peer.
	UpdateInterval = 250 * time.Millisecond
	// ReportTimeout is how long a report is valid.
	ReportTimeout = 1500 * time.Millisecond
	// DefaultHealingDelay outlasts a restart. A longer outage costs little, since a return cancels the moves.
	DefaultHealingDelay = time.Minute
)

// ErrDecommissioned stops a running server whose replicas have all moved away.
var ErrDecommissioned = errors.New("this server has been decommissioned")

// Config has a server's command line.
type Config struct {
	NodeID uint64
	// Addresses has this server and its initial peers, by node id. They override the addresses in the cluster map.
	Addresses  map[uint64]string
	ShardCount int
	// ReplicaCount is 0 to accept the count of an existing cluster, and the default for a new one.
	ReplicaCount int
	Zone         string
	// HealingDelay is the downtime after which a server's replicas are rebuilt elsewhere. 0 means never.
	HealingDelay time.Duration
	// QuorumRecoveryDelay is how long after its start a server waits before a quorum recovery of an existing shard.
	// Meanwhile workers, and members that are neither in Addresses nor in its map, can reach it.
	QuorumRecoveryDelay time.Duration
	// BootID is random, not 0, and new at each start. It identifies a cluster that this server creates or recovers.
	BootID uint64
	// LoopbackID is as in pb.Routing.
	LoopbackID uint64
}

// Input is what a server observes about itself.
type Input struct {
	// Elapsed is the time since the previous Update.
	Elapsed time.Duration
	// Replicas has every replica on this server, by shard.
	Replicas                      map[int]Replica
	FreeDiskBytes, TotalDiskBytes uint64
	DiskDelays                    DiskDelays
	// MaxReplicaCount is the number of replicas for which the server has file descriptors.
	MaxReplicaCount int
	// CorruptionCount is as in pb.ServerReport.
	CorruptionCount uint64
}

// Replica describes a local replica.
type Replica struct {
	consensus.Status
	SizeBytes uint64
	// Damage is nil unless the replica is corrupt.
	Damage error
	// PendingCheck is as in pb.ServerReport.UnverifiedShards, or empty.
	PendingCheck string
}

// State is what a server should store, run and announce. It is immutable.
type State struct {
	// Report goes to every other node in Addresses. The fields that it shares with the NodeRecord
	// must be durable before RequiredShards and Placements take effect.
	Report  *pb.NodeReport
	Routing *pb.Routing
	// Addresses has every server of the cluster, by node id.
	Addresses map[uint64]string
	// RemovedAddresses has the removed servers to which this one sends its report, for their HandleRemovalNotice.
	RemovedAddresses map[uint64]string
	// MayLackReplicas holds from a start on an empty directory until no shard misses what that may have stored.
	MayLackReplicas bool
	// Refusal, unless nil, is the answer to every request, because a recovery may have removed this server.
	Refusal error
	// RequiredShards lists the replicas to create, unless they exist. A replica is deleted only when its own status
	// has IsRemoved, because the map may be stale.
	RequiredShards []int
	// Placements has an entry for each required or existing replica, by shard.
	Placements map[int]consensus.Placement
	// DiskState goes to every local replica at once, even while the NodeRecord cannot be saved.
	DiskState consensus.DiskState
	// ExpectedReplicaCount is the number of replicas among which to divide memory and file descriptors.
	ExpectedReplicaCount int
	// Err, unless nil, stops the server once the map is durable.
	Err error
}

// Core is one server's knowledge of its cluster. It is not safe for concurrent use.
type Core struct {
	config Config
	layout *pb.ClusterLayout
	// clusterMap is nil until the server has joined a cluster.
	clusterMap         *pb.ClusterMap
	bootstrappedShards []int32
	stopCause          error
	evidence           workerEvidence
	// mayLackReplicas is as in State.
	mayLackReplicas bool

	relocatedRecovery relocatedRecovery
	// copyRecoveryIDs is as in pb.NodeRecord.
	copyRecoveryIDs []uint64

	// reports has the valid report of each peer, and this server's own as of the last Update.
	reports map[uint64]*pb.NodeReport
	uptime  time.Duration
	// outsiders has the latest contact of each node in pb.NodeReport.OutsiderIds.
	outsiders map[uint64]outsiderContact
	// liveness has an entry for each member, as of the last Update.
	liveness map[uint64]liveness
}

// New returns the Core of a server whose data directory has record. It refuses a config that contradicts record.
func New(config Config, record *pb.NodeRecord) (*Core, error) {
	c := &Core{
		config: config,
		layout: &pb.ClusterLayout{
			NodeIds:    slices.Sorted(maps.Keys(config.Addresses)),
			ShardCount: int32(config.ShardCount), ReplicaCount: int32(config.ReplicaCount),
		},
		clusterMap: record.GetMap(), bootstrappedShards: record.GetBootstrappedShards(),
		reports: map[uint64]*pb.NodeReport{}, outsiders: map[uint64]outsiderContact{},
		evidence: newWorkerEvidence(), mayLackReplicas: record.GetMap() == nil,
	}
	c.relocatedRecovery.survivorIDs, c.copyRecoveryIDs = record.GetRelocatedSurvivorIds(), record.GetCopyRecoveryIds()
	if c.clusterMap == nil && record.GetLayout() != nil {
		c.clusterMap = c.migrateLayout(record.Layout)
	}
	switch {
	case c.clusterMap == nil:
		return c, nil
	case record.NodeId != config.NodeID:
		return nil, fmt.Errorf("it belongs to node %d, but this server has --id %d; these settings cannot change",
			record.NodeId, config.NodeID)
	case !IsMember(c.clusterMap, config.NodeID):
		return nil, newRemovalError(config.NodeID)
	}
	return c, checkLayout(c.clusterMap, config.NodeID, c.layout)
}

// migrateLayout returns the map of a cluster of format 2, which always had three replicas.
func (c *Core) migrateLayout(old *pb.ClusterLayout) *pb.ClusterMap {
	layout := &pb.ClusterLayout{NodeIds: old.NodeIds, ShardCount: old.ShardCount, ReplicaCount: MinReplicaCount}
	return newInitialMap(layout, func(id uint64) *pb.ServerReport {
		return &pb.ServerReport{Address: c.config.Addresses[id]}
	})
}

// Update must follow every other call that changes the Core, and every change of a local replica.
func (c *Core) Update(input Input) *State {
	// A process that was paused has not observed its peers meanwhile.
	elapsed := min(input.Elapsed, 2*UpdateInterval)
	c.uptime += elapsed
	own := c.buildReport(input)
	c.reports[c.config.NodeID], c.bootstrappedShards = own, own.BootstrappedShards
	c.updateLiveness(elapsed)
	c.updateReadiness(own, input.Replicas)
	c.dropObsoleteEvidence()

	state := &State{Report: own, Routing: c.buildRouting(), Addresses: c.listAddresses(), Err: c.stopCause}
	state.Placements, state.RequiredShards = c.assignReplicas(input.Replicas)
	state.DiskState = classifyDisk(own.Server.IsDiskHung, input.DiskDelays)
	state.ExpectedReplicaCount = max(len(state.Placements), c.getEvenShare())
	state.RemovedAddresses = c.listRemovedAddresses()
	state.MayLackReplicas = c.mayLackReplicas
	c.applyRelocatedRecovery(state)
	own.CopyRecoveryIds = c.copyRecoveryIDs
	return state
}

func (c *Core) listAddresses() map[uint64]string {
	if c.clusterMap == nil {
		return c.config.Addresses
	}
	addresses := map[uint64]string{}
	for _, server := range listMembers(c.clusterMap) {
		if address := c.chooseAddress(server); address != "" {
			addresses[server.Id] = address
		}
	}
	return addresses
}

// getEvenShare returns the least number of replicas that a server of a balanced cluster has.
func (c *Core) getEvenShare() int {
	if c.clusterMap == nil {
		return c.config.ShardCount * max(c.config.ReplicaCount, MinReplicaCount) / len(c.config.Addresses)
	}
	replicaCount := int(c.clusterMap.ReplicaCount)
	return c.config.ShardCount * replicaCount / max(countActiveServers(c.clusterMap), replicaCount)
}
