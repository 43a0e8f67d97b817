package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

const (
	// contentCheckLifetime is the idle time after which a contentCheck starts again. The rounds and retries of one
	// transfer follow each other sooner.
	contentCheckLifetime = 10 * time.Second
	// comparedPageTimeout is the most that a silent peer adds to a request for a checkpoint.
	comparedPageTimeout = 2 * time.Second
	// maxUrgentPageDuration is the mean duration of a page above which a peer no longer delays an urgent copy.
	maxUrgentPageDuration = 20 * time.Millisecond
	// voterWaitTimeout is how long live voters that supply no page may delay the copies for learners. Their disks may
	// hang, and such a copy is the only way to replace them.
	voterWaitTimeout = 15 * time.Second
)

// errTooFewVoters cancels a comparison, whose cursor then stays at the page that was not compared.
var errTooFewVoters = errors.New("too few other voters answer for a comparison")

// contentCheck compares all of a state machine with the live replicas before it is copied. The checksums of its files
// show neither a wrong value nor a missing key, and the copies may replace the replicas that have the correct one.
type contentCheck struct {
	mutex sync.Mutex
	// cursor is the lowest key that has not been compared. It outlasts a transfer that times out.
	cursor []byte
	// mismatch is the first one below cursor, or nil.
	mismatch *statemachine.MismatchError
	// disputedEnds has the end of each page that has had a mismatch, by its start.
	disputedEnds map[string][]byte
	// comparedIDs has the nodes that have supplied every page below cursor.
	comparedIDs []uint64
	// transferCount keeps the result valid for a round that begins before the previous one has ended here.
	transferCount int
	usedAt        time.Time
	// voterFailureTime is when the live voters first failed to supply a page, or zero.
	voterFailureTime time.Time
}

// isReplacingVoterInConflict reports whether the shard lacks a voter, and the operator has been told that its replicas
// differ. Emptying the distrusted server is the remedy for that, so it must get a copy.
func (g *Group[M]) isReplacingVoterInConflict() (isReplacing bool) {
	if g.host.HasConflict(g.shard) {
		replicaCount := int(g.host.getState().Report.GetMap().GetReplicaCount())
		g.callCore(func(core *consensus.Core) { isReplacing = core.CountLiveVoters() < replicaCount })
	}
	return isReplacing
}

// checkContent completes the contentCheck of source. Nothing tells which of two different values is correct, so a
// mismatch is an error unless allowsMismatch. finishTransfer must follow a success.
func (g *Group[M]) checkContent(
	ctx context.Context, source *machine[M], allowsMismatch bool,
) (isDisputed bool, _ error) {
	check := &source.contentCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if check.transferCount == 0 && time.Since(check.usedAt) > contentCheckLifetime {
		check.cursor, check.mismatch, check.disputedEnds = nil, nil, map[string][]byte{}
		check.voterFailureTime = time.Time{}
	} else if check.mismatch != nil && !allowsMismatch {
		check.cursor, check.mismatch = check.mismatch.Start, nil
	}
	nodeIDs, hasIntactSource := g.listRepairSources()
	if check.cursor == nil {
		check.comparedIDs = slices.Clone(nodeIDs)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	comparison, peers := g.newComparison(source, check.cursor), map[uint64]*comparedPeer{}
	for _, nodeID := range nodeIDs {
		peers[nodeID] = &comparedPeer{client: g.getClient(nodeID), isUrgent: allowsMismatch}
		comparison.Peers = append(comparison.Peers, peers[nodeID].newPageReader(ctx))
	}
	// A learner's promotion needs another live voter anyway, so its copy waits for one. It needs no page of that voter,
	// so the wait for pages is bounded, and is omitted if the live voters are damaged.
	voterIDs := g.listOtherVoters()
	hasLiveVoter := countCommonNodes(voterIDs, nodeIDs) > 0
	hasWaitExpired := !check.voterFailureTime.IsZero() && time.Since(check.voterFailureTime) > voterWaitTimeout
	if !allowsMismatch && len(voterIDs) > 0 && (!hasLiveVoter || hasIntactSource && !hasWaitExpired) {
		watchVoters(peers, voterIDs, func() { cancel(errTooFewVoters) })
	}
	for {
		err := source.state.CompareContent(ctx, comparison)
		check.comparedIDs = slices.DeleteFunc(check.comparedIDs, func(nodeID uint64) bool {
			return peers[nodeID] == nil || peers[nodeID].hasFailed
		})
		check.cursor, check.usedAt = comparison.Cursor, time.Now()
		if mismatch, isMismatch := errors.AsType[statemachine.MismatchError](err); isMismatch {
			check.mismatch = cmp.Or(check.mismatch, &mismatch)
			check.disputedEnds[string(mismatch.Start)] = mismatch.End
			if allowsMismatch {
				continue
			}
		}
		if hasLiveVoter && check.voterFailureTime.IsZero() && errors.Is(context.Cause(ctx), errTooFewVoters) {
			check.voterFailureTime = time.Now()
		}
		if err != nil {
			return false, fmt.Errorf("verify the content of a checkpoint: %w", cmp.Or(context.Cause(ctx), err))
		}
		check.transferCount++
		return check.mismatch != nil, nil
	}
}

// newComparison returns a comparison without peers that records each restoration of keys in target.
func (g *Group[M]) newComparison(target *machine[M], cursor []byte) *statemachine.Comparison {
	return &statemachine.Comparison{Cursor: cursor, BeforeRestore: func(keyCount int) error {
		g.recordDamage(fmt.Errorf("the store %w: it lacks %d keys that a peer has", datadir.ErrCorrupt, keyCount))
		return target.renewRepairID(g.host.config.FS)
	}}
}

func (g *Group[M]) listOtherVoters() []uint64 {
	isSelf := func(nodeID uint64) bool { return nodeID == g.host.config.NodeID }
	return slices.DeleteFunc(slices.Clone(g.view.Load().Voters), isSelf)
}

func countCommonNodes(nodeIDs, otherIDs []uint64) (count int) {
	for _, nodeID := range nodeIDs {
		if slices.Contains(otherIDs, nodeID) {
			count++
		}
	}
	return count
}

// watchVoters calls onAllFailed once each of voterIDs has failed or is not in peers.
func watchVoters(peers map[uint64]*comparedPeer, voterIDs []uint64, onAllFailed func()) {
	var failureCount atomic.Int64
	countFailure := func() {
		if failureCount.Add(1) == int64(len(voterIDs)) {
			onAllFailed()
		}
	}
	for _, nodeID := range voterIDs {
		if peer := peers[nodeID]; peer != nil {
			peer.onFailure = countFailure
		} else {
			countFailure()
		}
	}
}

// comparedPeer fails at once after its first timeout, or if isUrgent and it has been slow.
type comparedPeer struct {
	client                 rpc.ReplicationServiceClient
	isUrgent               bool
	excessDuration         time.Duration
	hasTimedOut, hasFailed bool
	// onFailure, unless nil, is called at the first failure.
	onFailure func()
}

func (peer *comparedPeer) newPageReader(ctx context.Context) statemachine.PageReader {
	return func(request *pb.PageRequest) (*pb.Page, error) {
		page, err := peer.readPage(ctx, request)
		if err != nil && !peer.hasFailed && peer.onFailure != nil {
			peer.onFailure()
		}
		peer.hasFailed = peer.hasFailed || err != nil
		return page, err
	}
}

func (peer *comparedPeer) readPage(ctx context.Context, request *pb.PageRequest) (*pb.Page, error) {
	if peer.hasTimedOut || peer.isUrgent && peer.excessDuration > comparedPageTimeout {
		return nil, context.DeadlineExceeded
	}
	ctx, cancel := context.WithTimeout(ctx, comparedPageTimeout)
	defer cancel()
	startTime := time.Now()
	page, err := peer.client.ReadPage(ctx, request)
	peer.excessDuration += time.Since(startTime) - maxUrgentPageDuration
	peer.hasTimedOut = status.Code(err) == codes.DeadlineExceeded
	return page, err
}

// describeResult sets the fields of manifest from which the receiver knows what it must compare by itself.
func (check *contentCheck) describeResult(manifest *pb.CheckpointManifest) {
	check.mutex.Lock()
	defer check.mutex.Unlock()
	manifest.ComparedNodeIds = slices.Clone(check.comparedIDs)
	for start, end := range check.disputedEnds {
		manifest.DisputedRanges = append(manifest.DisputedRanges, &pb.KeyRange{Start: []byte(start), End: end})
	}
}

func (check *contentCheck) finishTransfer() {
	check.mutex.Lock()
	defer check.mutex.Unlock()
	check.transferCount--
	check.usedAt = time.Now()
}
