package dispatch

import (
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// A *guess* is a call for an uncertain step (scoreboard/guesses.go), on the inbox that is known so far. The step is not
// released, so nothing else starts or saves it, and no other call reads the result. Each message that becomes due at
// the step passes through WakeAt, which cancels the guess. So one that remains when its step becomes certain had the
// true input, and becomes the step's ordinary call. A step has at most one guess. journal/guessed-inboxes.md has the
// gains.
//
// Guesses are off unless Model.HasNoSideEffects is set, because the model sees inputs that may never become true.

type guessTable struct {
	// isUsed stays set once the scoreboard has been allowed guesses.
	isUsed bool
	// agents has those whose next step is ready but uncertain, which is step. The first queuedCount have been queued.
	agents      []world.AgentIndex
	step        world.Step
	queuedCount int
	// confirmed has the results that the latest certain step has confirmed, until they are saved.
	confirmed []*call
	// failures has the guesses that have failed, whose inbox may yet prove right.
	failures map[world.AgentIndex]failedGuess
	// holdsInbox is nil if every task has its inbox.
	holdsInbox func(world.AgentIndex) bool
}

type failedGuess struct {
	time   time.Duration
	call   *call
	report *pb.CallReport
	cause  failureCause
}

// SetInboxCheck follows Load. A worker that reads an inbox from the shards could see a message that a rollback then
// removes unnoticed, so a guess needs holdsInbox to be true.
func (run *Run) SetInboxCheck(holdsInbox func(world.AgentIndex) bool) {
	run.guesses.holdsInbox = holdsInbox
}

// UsesGuesses reports whether the scoreboard must keep its index. It requires Load.
func (run *Run) UsesGuesses() bool {
	return run.guesses.isUsed || run.model.GetHasNoSideEffects() && run.board.CanGuess()
}

func (run *Run) isUncertain(step world.Step) bool {
	return run.board != nil && step > run.board.GetLastCertainStep()
}

// WakeAt is scoreboard.Scoreboard.WakeAt, and must be called for every message.
func (run *Run) WakeAt(agent world.AgentIndex, step world.Step) {
	run.board.WakeAt(agent, step)
	if step == run.guesses.step {
		run.cancelGuess(agent)
	}
}

// releaseCertainSteps precedes the use of the scoreboard's new ready steps.
func (run *Run) releaseCertainSteps() {
	guesses := &run.guesses
	if len(guesses.agents) == 0 || run.isUncertain(guesses.step) {
		return
	}
	guesses.confirmed = nil
	for _, agent := range guesses.agents {
		if run.getNextStep(agent) == guesses.step && run.IsLiving(agent) {
			run.acceptCertainStep(agent)
			if failed, exists := guesses.failures[agent]; exists && run.agents[agent].IsReleased {
				run.ready.Remove(&run.agents[agent].Agent)
				run.retryStep(failed.time, failed.call, failed.report, failed.cause)
			}
		}
	}
	guesses.agents, guesses.queuedCount, guesses.step, guesses.failures = guesses.agents[:0], 0, 0, nil
}

// acceptCertainStep discards the guess of a step that has become reusable, whose lookup may decide otherwise.
func (run *Run) acceptCertainStep(agent world.AgentIndex) {
	if run.reuse.covers(run.guesses.step) {
		run.ready.Remove(&run.agents[agent].Agent)
		run.cancelGuess(agent)
	}
	run.acceptReadyStep(agent)
}

func (run *Run) cancelGuess(agent world.AgentIndex) {
	delete(run.guesses.failures, agent)
	for call := range run.listCalls(agent) {
		if call.kind == kindGuess {
			run.cancelCall(call)
		}
	}
}

// confirmGuess follows the release of the call's step.
func (run *Run) confirmGuess(call *call) {
	run.promoteCall(call)
	if call.state != callDisconnected { // Its worker's next session announces it, if it ever arrived.
		run.dispatcher.pending.Confirms = append(run.dispatcher.pending.Confirms, call.getAssignment())
	}
	run.statistics.PredictionHitCount++
	// With a longer delay, the messages of these results are not due at the next guesses' step.
	if call.state == callSucceeded && run.rules.MessageDelay == 1 {
		run.guesses.confirmed = append(run.guesses.confirmed, call)
	}
}

// queueGuesses waits for the confirmed results, since a guess would miss all of their messages.
func (run *Run) queueGuesses() {
	guesses := &run.guesses
	if !guesses.isUsed && run.board != nil && run.UsesGuesses() && run.board.HasIndex() {
		guesses.isUsed = true
		run.board.AllowGuesses()
	}
	for len(guesses.confirmed) > 0 && guesses.confirmed[0].state != callSucceeded {
		guesses.confirmed = guesses.confirmed[1:]
	}
	if len(guesses.confirmed) > 0 {
		return
	}
	for _, agent := range guesses.agents[guesses.queuedCount:] {
		// After a rollback, a worker can have announced a call for the step before its agent reached it.
		state := &run.agents[agent]
		if run.getNextStep(agent) == guesses.step && !state.WasAttempted() && !run.reuse.covers(guesses.step) &&
			!state.IsQueued() && state.calls == nil && run.IsLiving(agent) {
			run.ready.Push(agent)
		}
	}
	guesses.queuedCount = len(guesses.agents)
}

// mayGuess reports whether a queued step that is not released may start now. If not, it waits until it is certain.
func (run *Run) mayGuess(agent world.AgentIndex) bool {
	holdsInbox := run.guesses.holdsInbox
	return run.model.GetHasNoSideEffects() && (holdsInbox == nil || holdsInbox(agent)) &&
		(len(run.model.GetBudget()) == 0 || run.hasBudgetSurplus())
}

// deferFailure takes the failure of a call for an uncertain step. That of an announced call is not counted at all,
// since its inbox is unknown.
func (run *Run) deferFailure(now time.Duration, failed *call, report *pb.CallReport, cause failureCause) {
	if failed.kind != kindGuess {
		return
	}
	if run.guesses.failures == nil {
		run.guesses.failures = map[world.AgentIndex]failedGuess{}
	}
	run.guesses.failures[failed.Agent] = failedGuess{now, failed, proto.CloneOf(report), cause}
}

// forgetGuessesAbove requires that no guess above lastStep has started.
func (run *Run) forgetGuessesAbove(lastStep world.Step) {
	guesses := &run.guesses
	if guesses.step <= lastStep {
		return
	}
	for _, agent := range guesses.agents {
		run.ready.Remove(&run.agents[agent].Agent)
	}
	guesses.agents, guesses.queuedCount, guesses.step = nil, 0, 0
}
