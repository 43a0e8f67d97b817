// Package scrub finds corrupt replicas before a read does, and hands them to the repair.
//
// Each server verifies the checksums in the files of its own replicas. The leader of each shard compares checksums of
// the content of its replicas, which reveals wrong data in intact files. Both kinds of pass advance in short steps with
// pauses between them, and keep their cursors across restarts and changes of leader.
package scrub

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
)

// NodeFiles is the shard number for the files that belong to no replica.
const NodeFiles = -1

// idleInterval separates the rounds in which no pass has advanced.
const idleInterval = 500 * time.Millisecond

// Storage is a server's data directory. Its methods report corruption with an error that wraps datadir.ErrCorrupt, and
// have then begun the repair. After any other error, the call may be repeated.
type Storage interface {
	// GetAppliedIndexes has an entry for each local replica, by shard.
	GetAppliedIndexes() map[int32]uint64
	// VerifyFiles reads about maxBytes of a replica, or the NodeFiles. The first cursor and the last next are empty.
	// After corruption, next is past the damaged file.
	VerifyFiles(shard int32, cursor string, maxBytes int64) (next string, readBytes int64, err error)
	// ComputeChecksum is as in rpc.ScrubService.
	ComputeChecksum(ctx context.Context, request *pb.ChecksumRequest) (*pb.ChecksumResponse, error)
	// RebuildReplica stops the reads of a replica whose content is wrong, and replaces it by a copy of another.
	// It does nothing if the reported store has been replaced already.
	RebuildReplica(report *pb.DivergenceReport)

	LoadScrubState() (*pb.ScrubState, error)
	SaveScrubState(state *pb.ScrubState) error
}

// Config holds the dependencies of one server's Scrubber.
type Config struct {
	NodeID     uint64
	Storage    Storage
	GetRouting func() *pb.Routing
	// GetAddresses returns an entry for each current node.
	GetAddresses func() map[uint64]string
	// GetClient accepts any node id, NodeID included.
	GetClient func(nodeID uint64) rpc.ScrubServiceClient
}

// Scrubber runs the passes of one server, and serves rpc.ScrubService.
type Scrubber struct {
	rpc.UnimplementedScrubServiceServer
	config   Config
	states   *stateTable
	requests *requestSet

	// These belong to the goroutine of Run. applyTime is when appliedIndexes last changed.
	appliedIndexes map[int32]uint64
	applyTime      time.Time
}

// New returns a Scrubber that continues the saved passes once it runs. Call it before the replicas serve reads, since
// it resumes the rebuilds that a restart has interrupted.
func New(config Config) *Scrubber {
	states := loadStateTable(config)
	for _, report := range states.getOwnState().GetDivergences() {
		config.Storage.RebuildReplica(report)
	}
	return &Scrubber{config: config, states: states, requests: newRequestSet()}
}

// Run returns when ctx ends, unless the disk hangs.
func (scrubber *Scrubber) Run(ctx context.Context) {
	go func() {
		for ctx.Err() == nil {
			scrubber.PollServers(ctx, &pb.ScrubRequest{})
			contexts.Sleep(ctx, pollInterval)
		}
	}()
	for ctx.Err() == nil {
		if !scrubber.runRound(ctx) {
			scrubber.sleepUntilRequest(ctx, idleInterval)
		}
	}
}

// HasConflict reports whether the cluster's status says that the replicas of shard differ, and that none is rebuilt.
func (scrubber *Scrubber) HasConflict(shard int) bool {
	return scrubber.states.copyTask(comparisons, int32(shard)).GetConflict() != ""
}

// IsDisputed reports whether this server's replica of shard has been in a conflict, and has not agreed with the others
// since. That outlasts the conflict if the replica has been replaced, for example while its server was down.
func (scrubber *Scrubber) IsDisputed(shard int) bool {
	task := scrubber.states.copyTask(comparisons, int32(shard))
	return slices.Contains(task.GetDisputedNodeIds(), scrubber.config.NodeID)
}

// stepFunc advances task.Current. cost is the time that all servers together have spent, or 0 if nothing was done.
type stepFunc func(ctx context.Context, shard int32, task *pb.ScrubTask) (cost time.Duration, isComplete bool)

// runRound gives one step to each pass that is due, so a large replica does not delay the others. The order is
// random, so every pass advances even if restarts interrupt every round.
func (scrubber *Scrubber) runRound(ctx context.Context) (hasAdvanced bool) {
	indexes := scrubber.config.Storage.GetAppliedIndexes()
	if !maps.Equal(indexes, scrubber.appliedIndexes) {
		scrubber.appliedIndexes, scrubber.applyTime = indexes, time.Now()
	}
	shards := append(slices.Sorted(maps.Keys(indexes)), NodeFiles)
	scrubber.states.retainVerifications(shards)
	for _, index := range rand.Perm(2 * len(shards)) {
		var cost time.Duration
		if shard := shards[index/2]; index%2 == 0 {
			cost = scrubber.runStep(ctx, verifications, shard, scrubber.verifyFiles)
		} else if scrubber.isLeader(shard) {
			cost = scrubber.runStep(ctx, comparisons, shard, scrubber.compareRange)
		}
		hasAdvanced = hasAdvanced || cost > 0
	}
	return hasAdvanced
}

func (scrubber *Scrubber) isLeader(shard int32) bool {
	return shard != NodeFiles && scrubber.config.GetRouting().GetShards()[shard].GetLeader() == scrubber.config.NodeID
}

// runStep calls step if a pass of the task is due or in progress, and pauses in proportion to its cost.
func (scrubber *Scrubber) runStep(ctx context.Context, kind taskKind, shard int32, step stepFunc) time.Duration {
	task, demand := scrubber.states.copyTask(kind, shard), scrubber.requests.getDemand()
	if isPassDue(task, demand.requestIDs, time.Now()) {
		task.Current = &pb.ScrubPass{
			RequestIds: demand.requestIDs, StartTime: timestamppb.Now(),
			// A request must not hide what the interrupted pass has found.
			DivergenceCauses: task.GetCurrent().GetDivergenceCauses(), StoreIds: task.GetCurrent().GetStoreIds(),
		}
	}
	if task.Current == nil || ctx.Err() != nil {
		return 0
	}
	cost, isComplete := step(ctx, shard, task)
	if ctx.Err() != nil { // The server may have released its data directory.
		return 0
	}
	if isComplete {
		task.Current.EndTime = timestamppb.Now()
		task.Current, task.Previous = nil, task.Current
	}
	scrubber.states.storeTask(kind, shard, task)
	demand.isFast = demand.isFast || isUrgent(task)
	duration := computePause(cost, demand, time.Since(scrubber.applyTime))
	scrubber.states.saveIfDueWithin(duration)
	scrubber.sleepUntilRequest(ctx, duration)
	return cost
}

func (scrubber *Scrubber) sleepUntilRequest(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	contexts.Receive(ctx, scrubber.requests.hasNew)
}
