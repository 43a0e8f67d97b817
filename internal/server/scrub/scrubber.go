// Package scrub finds corrupt replicas before a read does, and hands them to the repair.
//
// Each server verifies the checksums in the files of its own replicas, and compares their content with their digests,
// which reveals wrong data in intact files. Both kinds of pass advance in short steps with pauses between them, and
// keep their cursors across restarts.
package scrub

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/datadir"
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
	// VerifyContent is VerifyFiles for the comparison of a replica with its digests.
	VerifyContent(shard int32, cursor string, maxBytes int64) (next string, readBytes int64, err error)
	// GetDigestReports has an entry for each local replica, by shard.
	GetDigestReports() map[int32]*pb.DigestReport
	// Propose appends command to the log of shard, if this server leads it. It does not wait for the result.
	Propose(shard int32, command *pb.Command)

	LoadScrubState() (*pb.ScrubState, error)
	SaveScrubState(state *pb.ScrubState) error
}

// Config holds the dependencies of one server's Scrubber.
type Config struct {
	NodeID     uint64
	Storage    Storage
	GetRouting func() *pb.Routing
	// GetReplicaCount returns the desired number of replicas of each shard.
	GetReplicaCount func() int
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

// New returns a Scrubber that continues the saved passes once it runs.
func New(config Config) *Scrubber {
	return &Scrubber{config: config, states: loadStateTable(config), requests: newRequestSet()}
}

// Run returns when ctx ends, unless the disk hangs.
func (scrubber *Scrubber) Run(ctx context.Context) {
	go func() {
		for ctx.Err() == nil {
			scrubber.PollServers(ctx, &pb.ScrubRequest{})
			contexts.Sleep(ctx, pollInterval)
		}
	}()
	go scrubber.runMigrations(ctx)
	for ctx.Err() == nil {
		if !scrubber.runRound(ctx) {
			scrubber.sleepUntilRequest(ctx, idleInterval)
		}
	}
}

// A step takes tens of milliseconds: to read files from a network disk, or to decompress content.
const verifiedBytesPerStep, comparedBytesPerStep = 16 << 20, 4 << 20

// stepFunc is a method of Storage that advances a pass.
type stepFunc func(shard int32, cursor string, maxBytes int64) (next string, readBytes int64, err error)

// runRound gives one step to each pass that is due, so a large replica does not delay the others. The order is
// random, so every pass advances even if restarts interrupt every round.
func (scrubber *Scrubber) runRound(ctx context.Context) (hasAdvanced bool) {
	indexes := scrubber.config.Storage.GetAppliedIndexes()
	if !maps.Equal(indexes, scrubber.appliedIndexes) {
		scrubber.appliedIndexes, scrubber.applyTime = indexes, time.Now()
	}
	shards := append(slices.Sorted(maps.Keys(indexes)), NodeFiles)
	scrubber.states.retainTasks(shards)
	for _, index := range rand.Perm(2 * len(shards)) {
		switch shard, storage := shards[index/2], scrubber.config.Storage; {
		case index%2 == 0:
			hasAdvanced = scrubber.runStep(ctx, verifications, shard, storage.VerifyFiles, verifiedBytesPerStep) ||
				hasAdvanced
		case shard != NodeFiles:
			hasAdvanced = scrubber.runStep(ctx, comparisons, shard, storage.VerifyContent, comparedBytesPerStep) ||
				hasAdvanced
		}
	}
	return hasAdvanced
}

// runStep calls step if a pass of the task is due or in progress, and pauses in proportion to its cost. A pass
// continues past corruption, since there may be more.
func (scrubber *Scrubber) runStep(
	ctx context.Context, kind taskKind, shard int32, step stepFunc, maxBytes int64,
) (hasAdvanced bool) {
	task, demand := scrubber.states.copyTask(kind, shard), scrubber.requests.getDemand()
	if isPassDue(task, demand.requestIDs, time.Now()) {
		task.Current = &pb.ScrubPass{RequestIds: demand.requestIDs, StartTime: timestamppb.Now()}
	}
	pass, startTime := task.Current, time.Now()
	if pass == nil || ctx.Err() != nil {
		return false
	}
	next, readBytes, err := step(shard, pass.GetCursor(), maxBytes)
	switch {
	case ctx.Err() != nil: // The server may have released its data directory.
		return false
	case errors.Is(err, datadir.ErrCorrupt):
		pass.CorruptionCause = cmp.Or(pass.CorruptionCause, pb.FormatError(err))
	case err != nil:
		slog.Debug("cannot verify a replica now", "shard", shard, "error", err)
		return false
	}
	pass.Cursor, pass.ReadBytes = next, pass.ReadBytes+uint64(readBytes)
	if next == "" {
		pass.EndTime = timestamppb.Now()
		task.Current, task.Previous = nil, pass
	}
	scrubber.states.storeTask(kind, shard, task)
	duration := computePause(max(time.Since(startTime), minStepCost), demand, time.Since(scrubber.applyTime))
	scrubber.states.saveIfDueWithin(duration)
	scrubber.sleepUntilRequest(ctx, duration)
	return true
}

func (scrubber *Scrubber) sleepUntilRequest(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	contexts.Receive(ctx, scrubber.requests.hasNew)
}
