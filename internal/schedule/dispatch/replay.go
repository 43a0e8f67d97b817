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
// first must be waited out, and the second must pause the run. The first of these rules that applies decides:
//
//  1. New steps have succeeded between the step's rejections for longer than a rate limit lasts, and none has failed
//     since. It is at fault.
//  2. A step that has succeeded is sent again with its true input, and its result is discarded. In an outage
//     this replay is rejected, and not billed.
//  3. No input is kept, as after a failover, or a cache answers the replay. The step is at fault if it is the suspect,
//     or if rule 1 lacks only the duration. The latter also applies if the service refuses replays.
const (
	// A nearly spent quota admits single calls, so rule 2 needs this many consecutive successful replays.
	requiredReplayCount = 2
	// A replay is answered by a cache if it is this many times as fast as both its original and the mean call.
	minCacheSpeedup = 8
)

// keptStep is zero, or has succeeded in originalLatency.
type keptStep struct {
	step            world.AgentStep
	originalLatency time.Duration
}

// stepReplay is the state of that test for one run.
type stepReplay struct {
	// candidates were started with Start.KeepsInput. The first that succeed for two agents take turns after a
	// failed replay, since the service may reject every step of one agent.
	candidates []world.AgentStep
	keptStep
	alternative keptStep
	// suspect, unless zero, was rejected while calls that began no earlier succeeded. The ledger has it too.
	suspect world.AgentStep
	// firstAttemptCount counts until alternative is set.
	firstAttemptCount uint
	isDue             bool
	// call is the latest replay, or nil.
	call *call
	// These four are reset by any other success of the run. No replay starts before nextTime.
	successCount int
	isCached     bool
	nextTime     time.Duration
	// isRefused is set if the service has answered a replay with an error that concerns its body.
	isRefused bool
}

// keepsInput selects candidates at growing intervals, since the steps that fail are often adjacent.
func (run *Run) keepsInput(started *call) bool {
	replay := &run.replay
	if replay.alternative.step.Step != 0 || started.kind != kindOrdinary || run.agents[started.Agent].retry != nil {
		return false
	}
	replay.firstAttemptCount++
	isCandidate := bits.OnesCount(replay.firstAttemptCount) == 1
	if isCandidate {
		replay.candidates = append(replay.candidates, started.AgentStep)
	}
	return isCandidate
}

func (replay *stepReplay) observeSuccess(step world.AgentStep, latency time.Duration) {
	switch {
	case !slices.Contains(replay.candidates, step):
	case replay.step.Step == 0:
		replay.keptStep = keptStep{step, latency}
	case replay.step.Agent != step.Agent:
		replay.alternative, replay.candidates = keptStep{step, latency}, nil
	}
	replay.resetResults()
}

func (replay *stepReplay) resetResults() {
	replay.isDue, replay.isCached, replay.successCount, replay.nextTime = false, false, 0, 0
	replay.isRefused = false
}

// collectEvidence follows each rejection of a step.
func (run *Run) collectEvidence(now time.Duration, retry *retryState, isCausedByStep bool) {
	if run.retries.newestSuccessStartTime >= retry.overtakenTime {
		retry.overtakenCount, retry.overtakenTime = retry.overtakenCount+1, now
	}
	hasLaterSuccess := retry.overtakenCount > 0 || run.retries.lastSuccessTime > retry.overtakenTime
	isRefuted := run.replay.nextTime > 0
	if isCausedByStep && hasLaterSuccess && !isRefuted && run.callCounts.running+run.ready.Len() == 0 {
		run.saveSuspect(retry.step)
	}
}

// saveSuspect keeps an earlier suspect that is still unsaved.
func (run *Run) saveSuspect(step world.AgentStep) {
	if run.exportSuspect() == nil {
		run.replay.suspect = step
		run.ledger.RequireSave()
	}
}

func (replay *stepReplay) importSuspect(saved *pb.RejectedStep) {
	replay.suspect = world.AgentStep{Agent: world.AgentIndex(saved.GetAgent()), Step: world.Step(saved.GetStep())}
}

func (run *Run) exportSuspect() *pb.RejectedStep {
	suspect := run.replay.suspect
	if suspect.Step == 0 || run.board != nil && suspect.Step != run.getNextStep(suspect.Agent) {
		return nil
	}
	return &pb.RejectedStep{Agent: int32(suspect.Agent), Step: int32(suspect.Step)}
}

// confirmStepFault reports whether a step's rejections are no outage. If that is unknown, it may request a replay.
func (run *Run) confirmStepFault(now time.Duration, retry *retryState, isCausedByStep bool) bool {
	isOvertaken := isCausedByStep && retry.overtakenCount >= routing.FailureThreshold
	switch replay := &run.replay; {
	case isOvertaken && (retry.overtakenTime-retry.firstStartTime >= maxRateLimitDuration || replay.isRefused):
		return true
	case !isCausedByStep && 2*len(run.retries.states) > int(run.agentCount): // Most steps are rejected.
		return false
	case replay.successCount >= requiredReplayCount:
		run.saveSuspect(retry.step)
		return true
	case replay.step.Step == 0 || replay.isCached:
		return isOvertaken || retry.step == replay.suspect
	default:
		replay.isDue = now >= replay.nextTime && (replay.call == nil || replay.call.state == callEnded)
		return false
	}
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
func (run *Run) finishReplay(now time.Duration, ended *call, report *pb.CallReport) {
	switch report.GetOutcome() {
	case pb.Outcome_OUTCOME_CANCELED:
	case pb.Outcome_OUTCOME_SUCCEEDED:
		expectedLatency := min(run.replay.originalLatency, time.Duration(ended.endpoint.GetMeanLatency()))
		run.replay.isCached = minCacheSpeedup*(now-ended.startTime) < expectedLatency
		if !run.replay.isCached {
			run.replay.successCount++
		}
		run.dispatcher.pending.Cancels = append(run.dispatcher.pending.Cancels, ended.getAssignment())
	default:
		run.replay.successCount, run.replay.nextTime = 0, now+run.getRejectionTimeout()
		run.replay.suspect = world.AgentStep{}
		run.replay.isRefused = report.GetOutcome() == pb.Outcome_OUTCOME_INVALID ||
			report.GetHttpStatus() == statusConflict || report.GetHttpStatus() == minServerErrorStatus
		if run.replay.alternative.step.Step != 0 {
			run.replay.keptStep, run.replay.alternative = run.replay.alternative, run.replay.keptStep
		}
		run.ledger.RequireSave()
	}
}
