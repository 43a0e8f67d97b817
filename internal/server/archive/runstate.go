package archive

import (
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// runState decides when a run's next increment is due.
type runState struct {
	entry *pb.Run
	// chain is nil until it has been loaded.
	chain *chain
	// The archive has everything that was saved before syncTime.
	syncTime, dueTime time.Time
	err               error
	isWriting         bool
	// isFinal is set if the run has ended and the archive lacks nothing. It lasts until entry changes.
	isFinal bool
}

// setEntry makes an increment due at once if the run has stopped or changed in a way that a user waits for.
func (state *runState) setEntry(entry *pb.Run) {
	if state.isFinal && !proto.Equal(state.entry, entry) {
		state.isFinal, state.syncTime, state.dueTime = false, time.Now(), time.Time{}
	}
	if entry.GetState() != state.entry.GetState() || entry.GetRewindGeneration() != state.entry.GetRewindGeneration() {
		state.dueTime = time.Time{}
	}
	state.entry = entry
}

func (state *runState) getSyncTime() time.Time {
	if state.isFinal {
		return time.Now()
	}
	return state.syncTime
}

func (state *runState) describeChain() *pb.ArchivedStep {
	if state.chain == nil {
		return &pb.ArchivedStep{IsLoading: true}
	}
	head, run := state.chain.head, state.chain.run
	archived := &pb.ArchivedStep{Step: int32(head.getMinStep()), RewindGeneration: run.GetRewindGeneration()}
	if head.GetCoveredSteps() >= 0 {
		archived.State, archived.Steps = run.GetState(), run.GetSpec().GetSteps()
	}
	return archived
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
