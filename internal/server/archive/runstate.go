package archive

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

var errBacklog = errors.New("its records are still being copied")

// runState decides when a run's next increment is due.
type runState struct {
	// entry is the last visible one. deletion is nil unless the cluster keeps the run only for the archive.
	entry    *pb.Run
	deletion *pb.PendingDeletion
	// chain is nil until it has been loaded.
	chain *chain
	// The archive has everything that was saved before syncTime.
	syncTime, dueTime time.Time
	err               error
	isWriting         bool
	// isFinal is set if the run has ended or is deleted, and the archive lacks nothing.
	// It lasts until entry changes.
	isFinal bool
}

// setEntry makes an increment due at once if the run has stopped or changed in a way that a user waits for. The catalog
// had the previous entry at previousTime.
func (state *runState) setEntry(entry *pb.Run, previousTime time.Time) {
	deletion := entry.GetPendingDeletion()
	entry.ControlRequestIds, entry.PendingDeletion = nil, nil
	if deletion != nil {
		entry.State = deletion.GetPreviousState()
	}
	isNewDeletion := deletion != nil && state.deletion == nil
	if state.isFinal && (isNewDeletion || !proto.Equal(state.entry, entry)) {
		state.isFinal, state.syncTime, state.dueTime = proto.Equal(state.entry, entry), previousTime, time.Time{}
	}
	if isNewDeletion || entry.GetState() != state.entry.GetState() ||
		entry.GetRewindGeneration() != state.entry.GetRewindGeneration() {
		state.dueTime = time.Time{}
	}
	state.entry, state.deletion = entry, deletion
}

// isDone reports whether the run needs nothing until its entry changes.
func (state *runState) isDone() bool { return state.isFinal && state.deletion == nil }

// canBeDropped reports whether the run is deleted and needs no further access to the archive.
func (state *runState) canBeDropped() bool {
	return state.isFinal && state.deletion != nil && !state.deletion.GetPurges()
}

func (state *runState) getSyncTime() time.Time {
	if state.isDone() {
		return time.Now()
	}
	return state.syncTime
}

func (state *runState) describeDelay() error {
	cause := cmp.Or(state.err, errBacklog)
	if state.deletion != nil {
		return fmt.Errorf("deleted run %q, whose records `outstep delete %s` would discard: %w",
			state.entry.GetName(), world.RunUID(state.entry.GetUid()).FormatKeptID(), cause)
	}
	return fmt.Errorf("run %q: %w", state.entry.GetName(), cause)
}

// describeDeletionProblem takes the archive's own problem, or "".
func (state *runState) describeDeletionProblem(outage string) string {
	_, isInconsistent := errors.AsType[*api.Error](state.err)
	switch {
	case state.deletion == nil || state.canBeDropped():
		return ""
	case outage == "" && (isInconsistent || time.Since(state.syncTime) > maxAge):
		return cmp.Or(state.err, errBacklog).Error()
	}
	return outage
}

// describeRollback returns "" unless the run would compute steps again that the archive has.
func (state *runState) describeRollback() string {
	if state.chain == nil || state.chain.head == nil || state.chain.head.GetLongerHistory() == nil ||
		state.deletion != nil || !state.entry.IsActive() {
		return ""
	}
	return fmt.Sprintf("run %q has lost steps in a rollback, but the archive has those up to %d; "+
		"to keep them, delete the run and restore it from the archive",
		state.entry.GetName(), state.chain.head.GetLongerHistory().GetMinStep())
}

func (state *runState) describeChain() *pb.ArchivedStep {
	if state.chain == nil {
		return &pb.ArchivedStep{IsLoading: true}
	}
	head, run := state.chain.head, state.chain.run
	return &pb.ArchivedStep{Step: int32(head.getMinStep()), RewindGeneration: run.GetRewindGeneration()}
}

// compareUrgency puts the active runs first, since a new leader must check every ended one too.
func compareUrgency(a, b *runState) int {
	isUnchecked := func(state *runState) bool { return state.chain == nil && !state.entry.IsActive() }
	switch {
	case isUnchecked(a) == isUnchecked(b):
		return a.dueTime.Compare(b.dueTime)
	case isUnchecked(a):
		return 1
	}
	return -1
}
