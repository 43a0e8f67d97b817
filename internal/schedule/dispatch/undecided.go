package dispatch

import (
	"slices"

	"outstep/internal/world"
)

// A result that names a child is saved only after the scoreboard has that child's birth, or every step that could have
// it (calltable/names.go). Those steps are below the result's, so the wait cannot deadlock.

// undecidedResults has the results of a run that wait for that. An item is stale unless its call isUndecided.
type undecidedResults struct {
	items []undecidedResult
	// The items need another check if isOutdated, or once the lowest clock exceeds checkedClock.
	isOutdated   bool
	checkedClock world.Step
	// childIDs has the ids that the items await.
	childIDs map[string]bool
}

type undecidedResult struct {
	call     *call
	childIDs []string
}

// MarkUndecided reports that the call's result depends on whether the children exist. It is confirmed or canceled.
func (dispatcher *Dispatcher) MarkUndecided(id WorkerID, callID CallID, childIDs []string) {
	switch call := dispatcher.findCall(id, callID); {
	case call == nil || call.state != callSucceeded:
		dispatcher.pending.Cancels = append(dispatcher.pending.Cancels, Assignment{id, callID})
	case call.kind == kindOrdinary: // Otherwise its generation is revoked, and the report follows the recheck again.
		call.run.activate()
		call.run.setUndecided(call, true)
		if result := (undecidedResult{call, childIDs}); !call.run.confirmIfDecided(result) {
			call.run.undecided.items = append(call.run.undecided.items, result)
		}
	}
}

func (run *Run) setUndecided(call *call, isUndecided bool) {
	run.dispatcher.countCall(call, -1)
	call.isUndecided = isUndecided
	run.dispatcher.countCall(call, 1)
}

// confirmIfDecided reports whether the result has stopped waiting.
func (run *Run) confirmIfDecided(result undecidedResult) bool {
	if !result.call.isUndecided || result.call.state != callSucceeded {
		return true
	}
	for _, id := range result.childIDs {
		if _, isKnown := run.board.FindAgent([]byte(id)); !isKnown && run.board.MayBeUnborn([]byte(id)) {
			if run.undecided.childIDs == nil {
				run.undecided.childIDs = map[string]bool{}
			}
			run.undecided.childIDs[id] = true
			return false
		}
	}
	run.setUndecided(result.call, false)
	run.dispatcher.pending.Confirms = append(run.dispatcher.pending.Confirms, result.call.getAssignment())
	return true
}

func (run *Run) confirmDecidedResults() {
	undecided := &run.undecided
	if len(undecided.items) > 0 && (undecided.isOutdated || run.board.GetLowestClock() > undecided.checkedClock) {
		undecided.isOutdated, undecided.checkedClock, undecided.childIDs = false, run.board.GetLowestClock(), nil
		undecided.items = slices.DeleteFunc(undecided.items, run.confirmIfDecided)
	}
}

// awaitsOtherCalls reports whether the call has a result that may not be saved until further calls have started. Its
// cost is known, so it is not in flight, and neither a pause nor its worker's drain waits for it.
func (call *call) awaitsOtherCalls() bool {
	return call.state == callSucceeded && (call.isUndecided || call.kind == kindGuess)
}
