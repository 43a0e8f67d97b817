// Package reuse finds the steps of a fork whose request equals its origin's, and builds their records.
//
// It scans the origin in stored form, a few steps ahead of the fork, and compares each input with the origin's states
// one by one. A digest only ever proves that two values differ. journal/reuse.md compares the alternatives.
package reuse

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

const (
	// concurrency lookups run at once, most of which only compare, while some wait for a point read.
	concurrency = 16
	// A batch answers no further lookup once its records have maxResultBytes.
	maxResultBytes = 16 << 20
	// readAheadSteps spreads the cost of opening a scan.
	readAheadSteps = 32
	// defaultWindowBytes holds all steps that a town of 20,000 agents can need at once.
	defaultWindowBytes = 256 << 20
	// An origin whose shards answer, but whose records stay unreadable for readTimeout, is skipped for skipDuration.
	readTimeout, skipDuration = 30 * time.Second, 10 * time.Minute
)

var errHistoryChanged = errors.New("the origin's history changed during a read")

// Reader is the part of *query.Cluster that lookups use.
type Reader interface {
	GetShardCount() int
	GetAgentIDs(ctx context.Context, uid world.RunUID) ([]string, error)
	GetShardLineage(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error)
	GetRecordOfLife(
		ctx context.Context, run *pb.Run, life query.Life, step world.Step, wait time.Duration,
	) (*world.Record, error)
	ScanSelection(ctx context.Context, run *pb.Run, request *api.ScanRequest, visit world.RecordVisitor) error
	ReadMessages(
		ctx context.Context, run *pb.Run, lastStep world.Step, cursors ...*pb.MailboxKey,
	) (*pb.MessageList, error)
	ReadMessagesTo(
		ctx context.Context, run *pb.Run, recipientID string, lastStep world.Step, cursor world.MessageKey,
	) (*pb.MessageList, error)
	FindLife(ctx context.Context, run *pb.Run, id string, lastStep world.Step, wait time.Duration) (query.Life, error)
	ReadTotals(ctx context.Context, run *pb.Run, firstStep, lastStep world.Step) ([]world.Counters, error)
}

// matcher serves the batches of one load of a fork, one at a time.
type matcher struct {
	reader      Reader
	windowBytes int
	// window is nil until the first read and after an error.
	window *window
	// failureTime is that of the first of the consecutive failed reads, or zero.
	failureTime, skipDeadline time.Time
	isOriginUnusable          bool

	// These belong to the current batch.
	batch   *coordinator.LookupBatch
	hasRead atomic.Bool
	// bornIDs has the children that the fork is known to have.
	bornIDs sync.Map
}

// history identifies the origin's saved steps. A step can be saved again with another result only in a new opening.
type history struct {
	uid      uint64
	lastStep int32
	openings []pb.Opening
	progress *pb.Progress
}

// LookUp answers a batch. The result carries the cache for the next batch even after an error.
func LookUp(ctx context.Context, reader Reader, batch *coordinator.LookupBatch) (coordinator.LookupResult, error) {
	current, ok := batch.Cache.(*matcher)
	if !ok {
		current = &matcher{reader: reader, windowBytes: defaultWindowBytes}
	}
	current.batch = batch
	current.hasRead.Store(false)
	current.bornIDs.Clear()
	result, err := current.answerBatch(ctx)
	if err != nil {
		// The window assumes that the records which it has built are saved, so it is discarded with them.
		current.window, result = nil, coordinator.LookupResult{}
	}
	current.batch, result.Cache = nil, current
	return result, err
}

// answerBatch requires an equal history before and after its reads, so that a window never mixes two histories.
// What a window already holds needs no check: those responses were given to those requests.
func (matcher *matcher) answerBatch(ctx context.Context) (result coordinator.LookupResult, err error) {
	lookups := matcher.batch.Lookups
	highestStep := lookups[len(lookups)-1].Step
	if matcher.window != nil {
		matcher.window.dropFrames(matcher.batch.LowestClock)
	}
	if matcher.window == nil || matcher.window.lastStep < highestStep {
		current, historyErr := matcher.readHistory(ctx)
		if historyErr != nil {
			return result, historyErr
		}
		result.StepLimit, err = matcher.extendWindow(ctx, current, highestStep)
	}
	if err == nil {
		result.Answers, result.StepLimit, err = matcher.answerLookups(ctx, result.StepLimit)
	}
	if !matcher.hasRead.Load() {
		return result, err
	}
	switch current, historyErr := matcher.readHistory(ctx); {
	case historyErr != nil:
		return result, historyErr
	case matcher.window != nil && !matcher.window.belongsTo(current):
		return result, errHistoryChanged
	}
	matcher.observeRead(err)
	return result, err
}

// observeRead sets skipDeadline once reads have failed for readTimeout, so a damaged origin does not stall the fork.
func (matcher *matcher) observeRead(err error) {
	switch {
	case err == nil:
		matcher.failureTime = time.Time{}
	case matcher.failureTime.IsZero():
		matcher.failureTime = time.Now()
	case time.Since(matcher.failureTime) > readTimeout:
		slog.Warn("the origin is unreadable, so the fork calls the model", "run", matcher.batch.Fork.GetName(),
			"duration", skipDuration, "error", err)
		matcher.failureTime, matcher.skipDeadline = time.Time{}, time.Now().Add(skipDuration)
	}
}

// readHistory returns nil if the origin is unusable. An error means that a shard, which the fork needs too, is down.
func (matcher *matcher) readHistory(ctx context.Context) (*history, error) {
	if time.Now().Before(matcher.skipDeadline) {
		return nil, nil
	}
	origin := matcher.batch.Origin
	shards, inconsistency, err := query.CompareLineages(origin.GetSpec(), func() ([]*pb.Progress, error) {
		return query.ReadLineages(ctx, matcher.reader, matcher.reader.GetShardCount(), world.RunUID(origin.GetUid()))
	})
	if err != nil && status.Code(err) != codes.NotFound {
		matcher.failureTime = time.Time{}
		return nil, err
	}
	wasUnusable := matcher.isOriginUnusable
	matcher.isOriginUnusable = err != nil || inconsistency != nil
	if matcher.isOriginUnusable {
		if !wasUnusable {
			slog.Warn("the origin is deleted or awaits a rewind, so the fork calls the model",
				"run", matcher.batch.Fork.GetName(), "origin", origin.GetName())
		}
		return nil, nil
	}
	current := &history{uid: origin.GetUid(), lastStep: origin.GetSpec().GetSteps(), progress: pb.SumProgress(shards)}
	for _, progress := range shards {
		current.openings = append(current.openings, progress.GetOpening())
	}
	return current, nil
}

// belongsTo reports whether current has every step of the window, and no other up to its last step.
func (window *window) belongsTo(current *history) bool {
	previous := window.history
	if current == nil || current.uid != previous.uid || current.lastStep != previous.lastStep ||
		!slices.Equal(current.openings, previous.openings) {
		return false
	}
	addedCount := current.progress.GetSavedSteps() - previous.progress.GetSavedSteps()
	return addedCount == 0 || addedCount > 0 && window.lastStep <= world.Step(previous.progress.GetMinStep())
}

// extendWindow reads up to highestStep. It returns the window's last step if that is limited by memory, and else 0.
func (matcher *matcher) extendWindow(
	ctx context.Context, current *history, highestStep world.Step,
) (stepLimit world.Step, err error) {
	batch := matcher.batch
	if matcher.window != nil && !matcher.window.belongsTo(current) {
		matcher.window = nil
	}
	if current == nil {
		return 0, nil
	}
	// Above min_step, a scan of an advancing run can return a call without one of its neighbors.
	availableStep := world.Step(current.progress.GetMinStep())
	isCanceled := batch.Origin.GetState() == pb.RunState_RUN_STATE_CANCELED
	if batch.IsOriginPaused {
		availableStep = world.Step(current.progress.GetMaxStep())
	} else if isCanceled {
		// Up to the skew limit, every message, total and travel in an input was declared by min_step.
		availableStep += batch.Origin.GetSpec().GetRules().GetSkewLimit()
		availableStep = min(availableStep, world.Step(current.progress.GetMaxStep()))
	}
	if availableStep < batch.Lookups[0].Step {
		return 0, nil
	}
	if matcher.window == nil {
		matcher.hasRead.Store(true)
		ids, err := matcher.reader.GetAgentIDs(ctx, world.RunUID(current.uid))
		if err != nil {
			return 0, err
		}
		matcher.window = newWindow(batch, ids, matcher.windowBytes)
		if isCanceled { // The window needs a state of every agent.
			firstStep := min(matcher.window.firstStep, world.Step(current.progress.GetMinStep()))
			matcher.window.firstStep, matcher.window.lastStep = firstStep, firstStep-1
		}
	}
	window, requiredStep := matcher.window, min(highestStep, availableStep)
	window.history = current
	if window.lastStep < requiredStep && !window.isFull() {
		matcher.hasRead.Store(true)
		err = window.readSteps(ctx, matcher.reader, batch.Origin, min(highestStep+readAheadSteps, availableStep))
	}
	if window.lastStep < requiredStep {
		return window.lastStep, err
	}
	return 0, err
}

// answerLookups also returns stepLimit, lowered below the first lookup that waits for the fork's lowest clock.
func (matcher *matcher) answerLookups(
	ctx context.Context, stepLimit world.Step,
) ([]coordinator.Answer, world.Step, error) {
	lookups := matcher.batch.Lookups
	answers, isUndecided := make([]coordinator.Answer, len(lookups)), make([]bool, len(lookups))
	matches, err := matcher.compareRemoteInputs(ctx)
	if err != nil {
		return nil, 0, err
	}
	var nextIndex, resultBytes atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(concurrency, len(lookups)) {
		group.Go(func() error {
			for resultBytes.Load() < maxResultBytes {
				index := int(nextIndex.Add(1) - 1)
				if index >= len(lookups) || stepLimit != 0 && lookups[index].Step > stepLimit {
					break
				}
				answer, err := matcher.findRecord(ctx, &lookups[index], matches[index])
				if isUndecided[index] = errors.Is(err, errUndecidedName); isUndecided[index] {
					continue
				} else if err != nil {
					return err
				}
				answers[index] = answer
				answers[index].IsFinal = true
				resultBytes.Add(int64(len(answer.Record)))
			}
			return nil
		})
	}
	err = group.Wait()
	if index := slices.Index(isUndecided, true); index >= 0 {
		stepLimit = lookups[index].Step - 1
	}
	return answers, stepLimit, err
}
