// Package replica runs the Raft groups that are placed on one server. The type parameter M is their state machine.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"outstep/internal/contexts"
	"outstep/internal/filelimit"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/statemachine"
)

// MaxShardCount is the largest Config.ShardCount.
const MaxShardCount = 256

const (
	// handoverTimeout bounds HandOver when no follower can take over.
	handoverTimeout = 2 * time.Second
	// failureStopTimeout bounds the wait for goroutines that a failed disk may have blocked.
	failureStopTimeout = 200 * time.Millisecond
	// A stopping server no longer waits for its disk once a file operation is this old. The first applies if the disk
	// was already reported as hung.
	hungStopTimeout, slowStopTimeout = 2 * time.Second, 10 * time.Second
)

var (
	// ErrNotLeader ends a proposal, which a later leader may still commit.
	ErrNotLeader = consensus.ErrNotLeader
	// ErrUnavailable ends a read barrier that another replica may be able to pass.
	ErrUnavailable = consensus.ErrUnavailable
)

// Config describes one server's part of a cluster.
type Config[M statemachine.StateMachine] struct {
	placement.Config
	Directory string
	// FS defaults to the operating system's.
	FS vfs.FS
	// SetAddresses gets every server of the cluster, before a routing table names a new one. It must not block.
	SetAddresses func(addresses map[uint64]string) error
	// GetConnection accepts any node id.
	GetConnection func(nodeID uint64) Connection
	// DialRemovedServer returns a connection for AnnounceRemoval, which closes when ctx ends.
	DialRemovedServer func(ctx context.Context, nodeID uint64, address string) (Connection, error)
	// Resize is called before the number of servers or local replicas changes, and returns the most replicas that the
	// server can have. It must not block. Its first call precedes OpenStateMachine, and only that one may fail.
	Resize func(serverCount, replicaCount int) (maxReplicaCount int, err error)
	// OpenStateMachine must use fs for all files, so that a hang of any of them is detected.
	OpenStateMachine func(shard int, fs vfs.FS, directory string) (M, error)
	// LoadClusterMap returns the map of the last pb.Command with put_cluster_map that machine has applied, or nil.
	LoadClusterMap func(machine M) (*pb.ClusterMap, error)
	// Limits applies to each local replica. By default they share a fixed budget.
	Limits consensus.Limits
	Tuning Tuning
}

// Tuning holds the thresholds that tests lower. Each zero field selects its default.
type Tuning struct {
	// LogBudgetDivisor divides the byte budgets from which the replicas' limits are computed.
	LogBudgetDivisor       uint64
	TransferBytesPerSecond float64
	// While HoldDirectory has a file hold-M-V, a shard with M members and V voters keeps its configuration.
	HoldDirectory string
}

func (tuning Tuning) isChangeHeld(memberCount, voterCount int) bool {
	if tuning.HoldDirectory == "" {
		return false
	}
	_, err := os.Stat(fmt.Sprintf("%s/hold-%d-%d", tuning.HoldDirectory, memberCount, voterCount))
	return err == nil
}

func (config Config[M]) validate() error {
	for id := range config.Addresses {
		if id == 0 || id > placement.MaxNodeID {
			return fmt.Errorf("node ids must be from 1 to 2^53 - 1, got %d", id)
		}
	}
	switch nodeCount := len(config.Addresses); {
	case nodeCount < placement.MinReplicaCount:
		return fmt.Errorf("a cluster needs at least %d nodes, got %d", placement.MinReplicaCount, nodeCount)
	case config.Addresses[config.NodeID] == "":
		return fmt.Errorf("node id %d is not among the peers", config.NodeID)
	case config.ShardCount < 1 || config.ShardCount > MaxShardCount:
		return fmt.Errorf("the shard count must be from 1 to %d, got %d", MaxShardCount, config.ShardCount)
	}
	return placement.CheckReplicaCount(config.ReplicaCount, placement.MaxReplicaCount)
}

// Host runs the replicas that are placed on one server.
type Host[M statemachine.StateMachine] struct {
	config     Config[M]
	directory  *datadir.Directory
	links      *peerLinks
	reporter   *reporter[M]
	groups     *groupManager[M]
	controller *controller[M]

	transferLimiter *transferLimiter
	diskMonitor     diskMonitor

	foundDamageCount, repairedDamageCount atomic.Uint64

	// failure ends with the first fatal error as its cause.
	failure context.Context
	fail    context.CancelCauseFunc
}

// Open locks and loads the data directory. Run must follow, and releases it.
func Open[M statemachine.StateMachine](config Config[M]) (*Host[M], error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.FS == nil {
		config.FS = vfs.Default
	}
	config.BootID = max(rand.Uint64(), 1)
	h := &Host[M]{config: config, transferLimiter: newTransferLimiter(config.Tuning.TransferBytesPerSecond)}
	h.config.FS = timedFS{config.FS, &h.diskMonitor}
	h.links = &peerLinks{
		nodeID: config.NodeID, getConnection: config.GetConnection, getState: h.getState,
		adoptMap: func(clusterMap *pb.ClusterMap) { h.reporter.adoptMap(clusterMap) }, refusals: map[uint64]refusal{},
	}
	h.groups, h.controller = newGroupManager(h), newController(h)
	h.failure, h.fail = context.WithCancelCause(context.Background())
	loaded := make(chan error, 1)
	go func() {
		if err := h.load(); err != nil {
			loaded <- errors.Join(err, h.closeStorage())
		}
		close(loaded)
	}()
	if err := h.awaitResult(loaded); err != nil {
		return nil, err
	}
	return h, nil
}

// awaitResult waits for an operation that may never end if the disk fails.
func (h *Host[M]) awaitResult(result <-chan error) error {
	var err error
	select {
	case err = <-result:
	case <-h.failure.Done():
		select {
		case err = <-result:
		case <-time.After(failureStopTimeout):
		}
	}
	if h.failure.Err() != nil {
		err = context.Cause(h.failure)
	}
	if errors.Is(err, datadir.ErrCorrupt) || pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w; %s", err, consensus.RebuildAdvice)
	}
	if err == nil || errors.Is(err, errRefusedByMajority) {
		return err
	}
	return fmt.Errorf("data directory %s: %w", h.config.Directory, filelimit.AnnotateError(err))
}

func (h *Host[M]) load() (err error) {
	h.directory, err = datadir.Open(h.config.FS, h.config.Directory)
	if err != nil {
		return err
	}
	identity, err := h.loadIdentity()
	if err != nil {
		return err
	}
	h.reporter, err = newReporter(h, identity.core, identity.shards)
	if err != nil {
		return err
	}
	if err := h.upgradeFormat(identity.shards); err != nil {
		return err
	}
	return h.groups.load(identity)
}

func (h *Host[M]) closeStorage() (err error) {
	for _, group := range h.groups.getCurrent() {
		err = errors.Join(err, group.close())
	}
	if h.directory != nil {
		err = errors.Join(err, h.directory.Close())
	}
	return err
}

// Register adds the services through which the other servers reach this one.
// Their streams end only with their connections, so stop the server with Stop.
func (h *Host[M]) Register(server *grpc.Server) {
	rpc.RegisterReplicationServiceServer(server, &service[M]{host: h})
	rpc.RegisterClusterServiceServer(server, h.controller)
}

// Run runs the replicas until ctx ends, the server is decommissioned, or a fatal error
// occurs, which it returns. It closes the state machines and releases the data directory.
// After a fatal error it waits at most failureStopTimeout for that, so the process must then exit.
func (h *Host[M]) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.failure, cancel)()

	var goroutines sync.WaitGroup
	for _, run := range []func(context.Context) error{
		h.reporter.run, h.groups.run, h.controller.run, h.announceRemovals,
	} {
		goroutines.Go(func() {
			defer cancel()
			if err := run(ctx); err != nil {
				h.Fail(err)
			}
		})
	}
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitorCtx, stopMonitors := context.WithCancel(context.Background())
	defer stopMonitors()
	monitors.Go(func() { h.diskMonitor.runClock(monitorCtx, h.reporter.isStale) })
	monitors.Go(func() { h.failHungStop(monitorCtx, ctx) })
	goroutines.Go(func() { h.diskMonitor.runProbes(ctx, h.directory.WriteProbe) })
	closed := make(chan error, 1)
	go func() {
		goroutines.Wait()
		h.groups.goroutines.stopAll()
		closed <- h.closeStorage()
	}()
	return h.awaitResult(closed)
}

// failHungStop fails the server if its disk hangs after runCtx has ended. That loses nothing, like a crash.
func (h *Host[M]) failHungStop(ctx, runCtx context.Context) {
	for contexts.Sleep(ctx, placement.DiskProbeInterval) {
		timeout := slowStopTimeout
		if h.GetServerReport().GetIsDiskHung() {
			timeout = hungStopTimeout
		}
		if runCtx.Err() != nil && h.diskMonitor.getDelays().Pending >= timeout {
			h.Fail(fmt.Errorf("the disk has not responded for %v, so the server exits without it", timeout))
		}
	}
}

// Fail stops every replica and makes Run return err, unless an error came before.
func (h *Host[M]) Fail(err error) {
	h.fail(err)
}

// HandOver moves the leadership of every shard to another server, where one can
// take it. This server then seeks no leadership until it is restarted.
func (h *Host[M]) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	defer context.AfterFunc(h.failure, cancel)()
	for _, group := range h.groups.drainAll() {
		// The successor may need this replica's vote, so wait until it has won.
		for view := group.view.Load(); !view.IsDrained; view = group.view.Load() {
			select {
			case <-view.replaced:
			case <-ctx.Done():
				slog.Warn("stopping without a handover of leadership", "shard", group.shard)
				return
			}
		}
	}
}

func (h *Host[M]) getState() *placement.State { return h.reporter.state.Load() }

// getLimits returns the current share of each local replica.
func (h *Host[M]) getLimits() consensus.Limits {
	if h.config.Limits != (consensus.Limits{}) {
		return h.config.Limits
	}
	divisor := uint64(max(h.getState().ExpectedReplicaCount, 1)) * max(h.config.Tuning.LogBudgetDivisor, 1)
	divide := func(bytes uint64) uint64 { return max(bytes/divisor, 2<<20) }
	return consensus.Limits{
		MessageBytes:   512 << 10,
		InflightBytes:  divide(24 << 20),
		BacklogBytes:   divide(96 << 20),
		CacheBytes:     divide(64 << 20),
		UnflushedBytes: divide(192 << 20),
		RetainedBytes:  divide(1 << 30),
		SegmentBytes:   divide(16 << 20),
	}
}

// IsReady reports whether the server has joined its cluster, its disk responds, and each replica
// that is not moving in or out is caught up, voting and in a quorum.
func (h *Host[M]) IsReady() bool {
	state := h.getState()
	if state.Refusal != nil || state.MayLackReplicas {
		return false
	}
	return placement.IsServerReady(state.Report, h.config.NodeID, func(shard int) bool {
		group := h.GetGroup(shard)
		return group != nil && group.view.Load().IsReady && !group.hasUnconfirmedContent()
	})
}

// GetServerReport returns what the server last told its peers about itself. It does not use the disk.
func (h *Host[M]) GetServerReport() *pb.ServerReport { return h.getState().Report.Server }

// GetRouting returns the immutable routes of all shards, and a channel that is
// closed when they change.
func (h *Host[M]) GetRouting() (*pb.Routing, <-chan struct{}) { return h.reporter.table.load() }

// GetGroup returns the local replica of a shard, or nil if there is none now.
func (h *Host[M]) GetGroup(shard int) *Group[M] { return h.groups.getCurrent()[shard] }
