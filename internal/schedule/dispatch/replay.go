package dispatch

import (
	"math/bits"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// Once all other agents wait for a rejected step, an outage of the service and a fault of that step look alike. The
// first must be waited out, and the second must pause the run. So before that pause, a step that has succeeded is
// sent again with its true input, and its result is discarded. In an outage this replay is rejected, and not billed.

// A nearly spent quota admits single calls, so a step is blamed only after this many consecutive successful replays.
const requiredReplayCount = 2

// stepReplay is the state of that test for one run.
type stepReplay struct {
	// candidates were started with Start.KeepsInput. step is the first of them that has succeeded, or zero.
	candidates []world.AgentStep
	step       world.AgentStep
	// firstAttemptCount counts until step is set.
	firstAttemptCount uint
	isDue             bool
	// call is the latest replay, or nil.
	call *call
	// successCount and nextTime, before which no replay starts, are reset by any other success of the run.
	successCount int
	nextTime     time.Duration
}

// keepsInput selects candidates at growing intervals, since the steps that fail are often adjacent.
func (run *Run) keepsInput(started *call) bool {
	replay := &run.replay
	if replay.step.Step != 0 || started.kind != kindOrdinary || run.agents[started.Agent].retry != nil {
		return false
	}
	replay.firstAttemptCount++
	isCandidate := bits.OnesCount(replay.firstAttemptCount) == 1
	if isCandidate {
		replay.candidates = append(replay.candidates, started.AgentStep)
	}
	return isCandidate
}

func (replay *stepReplay) observeSuccess(step world.AgentStep) {
	if slices.Contains(replay.candidates, step) {
		replay.step, replay.candidates = step, nil
	}
	replay.resetResults()
}

func (replay *stepReplay) resetResults() {
	replay.isDue, replay.successCount, replay.nextTime = false, 0, 0
}

// confirmService reports whether the service is known to answer other steps. If not, it may request a replay.
func (replay *stepReplay) confirmService(now time.Duration) bool {
	if replay.successCount >= requiredReplayCount {
		return true
	}
	replay.isDue = replay.step.Step != 0 && now >= replay.nextTime &&
		(replay.call == nil || replay.call.state == callEnded)
	return false
}

// startReplay starts a call that is canceled from the outset, and that its worker treats as an unconfirmed prediction.
func (run *Run) startReplay(now time.Duration) {
	if !run.replay.isDue || !run.hasCapacity() || now < run.limiter.GetNextStartTime() ||
		!run.routes.HasOpenRoute(now, false) {
		return
	}
	route := run.routes.TakeOpenRoute(now, false)
	target := routing.Placement{Route: route, Worker: route.TakeWorker(false)}
	started, start := run.startCall(now, run.replay.step, kindReplay, target)
	// A gateway could answer the step's own idempotency key from its cache.
	start.IsReplay, start.Predicted, start.KeyVariant, start.PreviousError = true, true, uint64(started.id), ""
	run.replay.isDue, run.replay.call = false, started
}

// finishReplay takes the place of attributeOutcome.
func (run *Run) finishReplay(now time.Duration, ended *call, outcome pb.Outcome) {
	switch outcome {
	case pb.Outcome_OUTCOME_CANCELED:
	case pb.Outcome_OUTCOME_SUCCEEDED:
		run.replay.successCount++
		run.dispatcher.pending.Cancels = append(run.dispatcher.pending.Cancels, ended.getAssignment())
	default:
		run.replay.successCount, run.replay.nextTime = 0, now+run.getRejectionTimeout()
	}
}
