// Package replica runs the Raft groups that are placed on one server. The type parameter M is their state machine.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"outstep/internal/filelimit"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

// MaxShardCount is the largest Config.ShardCount.
const MaxShardCount = 256

const (
	// handoverTimeout bounds HandOver when no follower can take over.
	handoverTimeout = 2 * time.Second
	// failureStopTimeout bounds the wait for goroutines that a failed disk may have blocked.
	failureStopTimeout = 200 * time.Millisecond
)

var (
	// ErrNotLeader ends a proposal, which a later leader may still commit.
	ErrNotLeader = consensus.ErrNotLeader
	// ErrUnavailable ends a read barrier that another replica may be able to pass.
	ErrUnavailable = consensus.ErrUnavailable
)

// Config describes one server's part of a cluster.
type Config[M statemachine.StateMachine] struct {
	NodeID uint64
	// NodeIDs lists every node, in any order.
	NodeIDs    []uint64
	ShardCount int
	Directory  string
	// FS defaults to the operating system's.
	FS               vfs.FS
	GetConnection    func(nodeID uint64) Connection
	OpenStateMachine func(shard int, directory string) (M, error)
	// Limits applies to each local replica. By default they share a fixed budget.
	Limits consensus.Limits
}

func (config Config[M]) validate() error {
	switch ids := config.NodeIDs; {
	case len(ids) < consensus.MinReplicaCount:
		return fmt.Errorf("a cluster needs at least %d nodes, got %d", consensus.MinReplicaCount, len(ids))
	case ids[0] == 0 || ids[len(ids)-1] >= 1<<53:
		return fmt.Errorf("node ids must be from 1 to 2^53 - 1, got %v", ids)
	case !slices.Contains(ids, config.NodeID):
		return fmt.Errorf("node id %d is not among the peers %v", config.NodeID, ids)
	case config.ShardCount < 1 || config.ShardCount > MaxShardCount:
		return fmt.Errorf("the shard count must be from 1 to %d, got %d", MaxShardCount, config.ShardCount)
	}
	return nil
}

func divideBudget(localShardCount int) consensus.Limits {
	divide := func(bytes uint64) uint64 { return max(bytes/uint64(max(localShardCount, 1)), 2<<20) }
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

// Host runs the replicas that are placed on one server.
type Host[M statemachine.StateMachine] struct {
	config    Config[M]
	layout    *pb.ClusterLayout
	placement []replicaSet
	directory *datadir.Directory
	// groups is indexed by shard, with nil for the shards placed elsewhere.
	groups      []*Group[M]
	localGroups []*Group[M]
	links       *peerLinks
	reporter    *reporter[M]

	transferLimiter *transferLimiter

	// failure ends with the first fatal error as its cause.
	failure context.Context
	fail    context.CancelCauseFunc
}

// Open locks and loads the data directory. Run must follow, and releases it.
func Open[M statemachine.StateMachine](config Config[M]) (*Host[M], error) {
	config.NodeIDs = slices.Compact(slices.Sorted(slices.Values(config.NodeIDs)))
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.FS == nil {
		config.FS = vfs.Default
	}
	shards := ListLocalShards(config.NodeID, config.NodeIDs, config.ShardCount)
	if config.Limits == (consensus.Limits{}) {
		config.Limits = divideBudget(len(shards))
	}
	h := &Host[M]{
		config:    config,
		layout:    &pb.ClusterLayout{NodeIds: config.NodeIDs, ShardCount: int32(config.ShardCount)},
		placement: placeShards(config.NodeIDs, config.ShardCount),
		groups:    make([]*Group[M], config.ShardCount),
	}
	h.links = &peerLinks{
		nodeID: config.NodeID, layout: h.layout, getConnection: config.GetConnection, refusals: map[uint64]time.Time{},
	}
	h.transferLimiter = newTransferLimiter()
	h.failure, h.fail = context.WithCancelCause(context.Background())
	loaded := make(chan error, 1)
	go func() {
		if err := h.load(shards); err != nil {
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

// ListLocalShards returns the shards that have a replica on nodeID.
func ListLocalShards(nodeID uint64, nodeIDs []uint64, shardCount int) []int {
	var shards []int
	for shard, replicas := range placeShards(slices.Sorted(slices.Values(nodeIDs)), shardCount) {
		if slices.Contains(replicas[:], nodeID) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (h *Host[M]) load(shards []int) (err error) {
	if h.directory, err = datadir.Open(h.config.FS, h.config.Directory); err != nil {
		return err
	}
	record, isCopy, err := h.checkIdentity()
	if err != nil {
		return err
	}
	if err := h.directory.UpgradeFormat(); err != nil {
		return err
	}
	h.reporter = newReporter(h, record)
	for _, shard := range shards {
		group := newGroup(h, shard)
		h.groups[shard], h.localGroups = group, append(h.localGroups, group)
		if err := group.open(isCopy); err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return h.replaceMarker(record)
}

func (h *Host[M]) closeStorage() (err error) {
	for _, group := range h.localGroups {
		err = errors.Join(err, group.close())
	}
	if h.directory != nil {
		err = errors.Join(err, h.directory.Close())
	}
	return err
}

// Register adds the service through which the other servers reach this one.
// Its streams end only with their connections, so stop the server with Stop.
func (h *Host[M]) Register(server *grpc.Server) {
	rpc.RegisterReplicationServiceServer(server, &service[M]{host: h})
}

// Run runs the replicas until ctx ends or a fatal error occurs, which it
// returns. It closes the state machines and releases the data directory.
func (h *Host[M]) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.failure, cancel)()

	var goroutines sync.WaitGroup
	start := func(run func(context.Context) error) {
		goroutines.Go(func() {
			if err := run(ctx); err != nil {
				h.Fail(err)
			}
		})
	}
	h.reporter.start(start)
	for _, group := range h.localGroups {
		goroutines.Go(func() { group.run(ctx) })
	}
	closed := make(chan error, 1)
	go func() {
		goroutines.Wait()
		closed <- h.closeStorage()
	}()
	return h.awaitResult(closed)
}

// startFunc runs a function in a goroutine of Host.Run. Its error is fatal.
type startFunc func(run func(context.Context) error)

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
	for _, group := range h.localGroups {
		group.events.push((*consensus.Core).Drain)
	}
	for _, group := range h.localGroups {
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

// IsReady reports whether every local replica is caught up, voting and in a quorum.
func (h *Host[M]) IsReady() bool {
	return !slices.ContainsFunc(h.localGroups, func(group *Group[M]) bool { return !group.view.Load().IsReady })
}

// GetRouting returns the immutable routes of all shards, and a channel that is
// closed when they change.
func (h *Host[M]) GetRouting() (*pb.Routing, <-chan struct{}) {
	table := h.reporter.table.Load()
	return table.routing, table.replaced
}

// GetGroup returns the local replica of a shard, or nil if there is none.
func (h *Host[M]) GetGroup(shard int) *Group[M] {
	if shard < 0 || shard >= len(h.groups) {
		return nil
	}
	return h.groups[shard]
}
