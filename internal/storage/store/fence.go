package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// MaxLineageLength is the number of latest generations that a shard keeps for a run.
const MaxLineageLength = 1024

var errClosed = errors.New("run is closed, because it was canceled")

// fence decides which generation may save records of a run. It is an immutable value.
//
// A record may be saved only if its input is the saved history. The generation names the
// coordinator that built the input from that history, and a rollback of the shard must
// revoke it, although the rolled-back state shows no trace of one. But a rollback restarts
// the replicas, so the next entry has a later term than every entry that survived, the
// last OpenRun included. A run is therefore open only in the term of its last OpenRun.
//
// The seal is thus a function of two terms of the log, and a new term writes nothing to
// any run. Both terms are at or after the run's first OpenRun, so replicas agree on the seal
// whatever index they had reached when they left format 1, which stored no term.
type fence struct {
	lineage *pb.Lineage
	// openTerm is the term of the last OpenRun that took effect, or 0 after a rewind.
	openTerm uint64
}

// getLast returns nil for an empty lineage.
func (fence fence) getLast() *pb.Generation {
	if generations := fence.lineage.GetGenerations(); len(generations) > 0 {
		return generations[len(generations)-1]
	}
	return nil
}

func (fence fence) getGeneration() uint64 { return fence.getLast().GetId() }

func (fence fence) isSealed(term uint64) bool {
	return fence.getLast() != nil && fence.openTerm != term
}

func (fence fence) checkGeneration(generation uint64) error {
	if current := fence.getGeneration(); generation != current {
		return fmt.Errorf("%w: received %016x, expected %016x", ErrWrongGeneration, generation, current)
	}
	return nil
}

func (fence fence) checkOpen(generation, term uint64) error {
	err := fence.checkGeneration(generation)
	if err == nil && fence.getLast().GetClosed() {
		return errClosed
	}
	if err == nil && fence.isSealed(term) {
		return ErrSealed
	}
	return err
}

func appendGeneration(lineage *pb.Lineage, generation *pb.Generation) *pb.Lineage {
	added := &pb.Generation{Id: generation.GetId(), MinStep: generation.GetMinStep()}
	generations := append(slices.Clip(lineage.GetGenerations()), added)
	excess := max(0, len(generations)-MaxLineageLength)
	return &pb.Lineage{Generations: generations[excess:], Truncated: lineage.GetTruncated() || excess > 0}
}

// editLastGeneration returns a copy of lineage, which must not be empty.
func editLastGeneration(lineage *pb.Lineage, edit func(last *pb.Generation)) *pb.Lineage {
	generations := slices.Clone(lineage.GetGenerations())
	last := proto.CloneOf(generations[len(generations)-1])
	edit(last)
	generations[len(generations)-1] = last
	return &pb.Lineage{Generations: generations, Truncated: lineage.GetTruncated()}
}

// markHasRecords returns lineage itself, unless the mark is new.
func markHasRecords(lineage *pb.Lineage) *pb.Lineage {
	last := fence{lineage: lineage}.getLast()
	if last == nil || last.GetHasRecords() {
		return lineage
	}
	return editLastGeneration(lineage, func(last *pb.Generation) { last.HasRecords = true })
}

// mayReopen is false for a repeated or overtaken command, and if the shard has lost a reopening that requested lists.
func (run *run) mayReopen(requested *pb.Generation) bool {
	number := run.pending.getLast().GetReopeningNumber()
	// The reopenings in the log of a format 2 store all have the number 0.
	isNew := number < requested.GetReopeningNumber() || number == 0
	return isNew && requested.FindReopeningAfter(run.shard, number) == nil
}

// extendReopenings relies on the coordinator only appending to the list.
func extendReopenings(generation *pb.Generation, reopenings []*pb.Reopening) {
	if len(reopenings) > len(generation.GetReopenings()) {
		generation.Reopenings = reopenings
	}
}

func (update *update) putReopenings(command *pb.PutReopenings) error {
	return update.modifyFence(command.GetRunUid(), func(run *run) bool {
		return run.pending.getGeneration() == command.GetGeneration()
	}, func(run *run) error {
		run.pending.lineage = editLastGeneration(run.pending.lineage, func(last *pb.Generation) {
			extendReopenings(last, command.GetReopenings())
		})
		return nil
	})
}

func (update *update) closeRun(command *pb.CloseRun) error {
	return update.modifyFence(command.GetRunUid(), func(run *run) bool {
		return run.pending.getGeneration() == command.GetGeneration()
	}, func(run *run) error {
		run.pending.lineage = editLastGeneration(run.pending.lineage, func(last *pb.Generation) { last.Closed = true })
		return nil
	})
}

// addBranchPoint records that a rollback may have preceded the reopening, so that the steps above the shard's lowest
// clock may be saved a second time.
func (run *run) addBranchPoint(last *pb.Generation) {
	step := int32(run.pending.table.lowest) + 1
	isReplaced := func(point *pb.Reopening) bool { return point.GetFirstUnsavedStep() == step }
	last.BranchPoints = append(slices.DeleteFunc(last.GetBranchPoints(), isReplaced),
		&pb.Reopening{Shard: int32(run.shard), Number: last.GetReopeningNumber(), FirstUnsavedStep: step})
}

func (update *update) openRun(command *pb.OpenRun) error {
	generation := command.GetGeneration()
	isReopening := generation.GetId() == command.GetPreviousGeneration()
	return update.modifyFence(command.GetRunUid(), func(run *run) bool {
		return run.pending.getGeneration() == command.GetPreviousGeneration() &&
			run.pending.savedSteps >= command.GetMinSavedSteps() && (!isReopening || run.mayReopen(generation))
	}, func(run *run) error {
		if isReopening {
			run.pending.lineage = editLastGeneration(run.pending.lineage, func(last *pb.Generation) {
				last.ReopeningNumber = generation.GetReopeningNumber()
				extendReopenings(last, generation.GetReopenings())
				if command.GetStoresBranchPoint() && run.pending.isSealed(update.term) {
					run.addBranchPoint(last)
				}
			})
		} else {
			run.pending.lineage = appendGeneration(run.pending.lineage, generation)
		}
		run.pending.openTerm = update.term
		if lastStep := world.Step(command.GetLastStep()); lastStep > run.lastStep {
			return update.extendRun(run, lastStep)
		}
		return nil
	})
}

// signalFenceChange requires Store.mutex.
func (run *run) signalFenceChange() {
	close(run.fenceChanged)
	run.fenceChanged = make(chan struct{})
}

// CheckSave returns ErrWrongGeneration or ErrSealed if the shard would now discard a
// record of this generation that the run may still need. It returns nil if the run is
// open for the generation, has all steps of that generation, is closed or does not exist.
//
// A batch may be acknowledged if the leader passes this check both before it proposes
// the batch and after it has applied it. The proposal is applied in the leader's term or
// not at all, and within a term a run that ceases to be open for a generation has moved
// to another for good. So the run was open when the batch was applied.
func (store *Store) CheckSave(uid world.RunUID, generation uint64) error {
	return ignoreMissingRun(store.inspectRun(uid, func(run *run) error {
		return run.checkSave(generation, store.appliedTerm)
	}))
}

// WaitUntilUnsealed is CheckSave, but returns ErrSealed only once ctx has ended.
func (store *Store) WaitUntilUnsealed(ctx context.Context, uid world.RunUID, generation uint64) error {
	return ignoreMissingRun(store.useRun(uid, func(run *run) error {
		for {
			store.mutex.Lock()
			changed, err := run.fenceChanged, run.checkSave(generation, store.appliedTerm)
			store.mutex.Unlock()
			if !errors.Is(err, ErrSealed) {
				return err
			}
			if err := store.waitForSignal(ctx, run, changed, err); err != nil {
				return err
			}
		}
	}))
}

func (run *run) checkSave(generation, appliedTerm uint64) error {
	err := run.published.checkOpen(generation, appliedTerm)
	if err != nil && !errors.Is(err, errClosed) && !run.hasAllStepsOf(generation) {
		return fmt.Errorf("shard %d refuses records of run %s: %w", run.shard, run.uid, err)
	}
	return nil
}

// hasAllStepsOf is false for a generation that the shard has lost in a rollback, which may have a higher last step.
func (run *run) hasAllStepsOf(generation uint64) bool {
	hasID := func(listed *pb.Generation) bool { return listed.GetId() == generation }
	return run.hasAllSteps() && (generation == 0 || slices.ContainsFunc(run.published.lineage.GetGenerations(), hasID))
}

func ignoreMissingRun(err error) error {
	if errors.Is(err, ErrRunNotFound) {
		return nil
	}
	return err
}
