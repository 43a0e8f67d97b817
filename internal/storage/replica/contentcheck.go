package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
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
)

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
	// transferCount keeps the result valid for a round that begins before the previous one has ended here.
	transferCount int
	usedAt        time.Time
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
	} else if check.mismatch != nil && !allowsMismatch {
		check.cursor, check.mismatch = check.mismatch.Start, nil
	}
	comparison := &statemachine.Comparison{Cursor: check.cursor, BeforeRestore: func(keyCount int) error {
		g.recordDamage(fmt.Errorf("the store %w: it lacks %d keys that a peer has", datadir.ErrCorrupt, keyCount))
		return source.renewRepairID(g.host.config.FS)
	}}
	clients, _ := g.listRepairSources()
	for _, client := range clients {
		comparison.Peers = append(comparison.Peers, newComparedPeer(ctx, client, allowsMismatch))
	}
	for {
		err := source.state.CompareContent(ctx, comparison)
		check.cursor, check.usedAt = comparison.Cursor, time.Now()
		if mismatch, isMismatch := errors.AsType[statemachine.MismatchError](err); isMismatch {
			check.mismatch = cmp.Or(check.mismatch, &mismatch)
			check.disputedEnds[string(mismatch.Start)] = mismatch.End
			if allowsMismatch {
				continue
			}
		}
		if err != nil {
			return false, fmt.Errorf("verify the content of a checkpoint: %w", err)
		}
		check.transferCount++
		return check.mismatch != nil, nil
	}
}

// newComparedPeer returns a reader that fails at once after its first timeout, or if isUrgent and it has been slow.
func newComparedPeer(ctx context.Context, client rpc.ReplicationServiceClient, isUrgent bool) statemachine.PageReader {
	var excessDuration time.Duration
	hasTimedOut := false
	return func(request *pb.PageRequest) (*pb.Page, error) {
		if hasTimedOut || isUrgent && excessDuration > comparedPageTimeout {
			return nil, context.DeadlineExceeded
		}
		ctx, cancel := context.WithTimeout(ctx, comparedPageTimeout)
		defer cancel()
		startTime := time.Now()
		page, err := client.ReadPage(ctx, request)
		excessDuration += time.Since(startTime) - maxUrgentPageDuration
		hasTimedOut = status.Code(err) == codes.DeadlineExceeded
		return page, err
	}
}

func (check *contentCheck) listDisputedRanges() (ranges []*pb.KeyRange) {
	check.mutex.Lock()
	defer check.mutex.Unlock()
	for start, end := range check.disputedEnds {
		ranges = append(ranges, &pb.KeyRange{Start: []byte(start), End: end})
	}
	return ranges
}

// retainDisputedValues writes the replica's own values over those of a fetched state machine. Either may be the only
// correct one, so the difference must remain until a scrub or the operator decides it.
func (g *Group[M]) retainDisputedValues(ctx context.Context, fetched M, manifest *pb.CheckpointManifest) error {
	current := g.machines.getCurrent()
	if len(manifest.DisputedRanges) == 0 || !isInHistory(current, manifest.History) {
		return nil
	}
	for _, keys := range manifest.DisputedRanges {
		err := fetched.CompareContent(ctx, &statemachine.Comparison{
			Cursor: keys.Start, End: keys.End, CopiesPeerValues: true, Peers: []statemachine.PageReader{current.ReadPage},
			BeforeRestore: func(keyCount int) error {
				g.logger.Warn("kept values that differ in a checkpoint; run `outstep cluster scrub`", "keys", keyCount)
				return nil
			},
		})
		// Metadata is valid only at its own index, so it remains only in the replaced state machine.
		if _, isMetadata := errors.AsType[statemachine.MismatchError](err); err != nil && !isMetadata {
			return err
		}
	}
	return fetched.Flush()
}

func (check *contentCheck) finishTransfer() {
	check.mutex.Lock()
	defer check.mutex.Unlock()
	check.transferCount--
	check.usedAt = time.Now()
}
