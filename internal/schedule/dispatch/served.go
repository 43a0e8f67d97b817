package dispatch

import (
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// A failure of all steps is an outage if one of the run's URLs has ever served it, and otherwise most likely a
// wrong setting. The ledger lists those URLs.

// wasServedBy presumes that all URLs have served a run that has records, but whose ledger lists none.
func (run *Run) wasServedBy(route routing.Route) bool {
	return run.servedURLs[route.URLHash] ||
		len(run.servedURLs) == 0 && run.ledger.GetProgress().CountRecordedCalls() > 0
}

func (run *Run) hasBeenServed() bool { return slices.ContainsFunc(run.routes.List(), run.wasServedBy) }

func importServedURLs(ledger *pb.Ledger) map[uint64]bool {
	served := map[uint64]bool{}
	for _, hash := range ledger.GetServedUrls() {
		served[hash] = true
	}
	return served
}

func (run *Run) exportServedURLs() []uint64 { return slices.Sorted(maps.Keys(run.servedURLs)) }

// pauseUnservedRun takes a failure of a run that none of its URLs has served, or whose workers lack a setting. It
// needs no witness, but waits until the step has tried every URL and several workers, and until no
// earlier call can still succeed.
func (run *Run) pauseUnservedRun(
	now time.Duration, retry *retryState, failed *call, report *pb.CallReport, pause Pause,
) {
	if isBilledFailure(report) {
		run.retries.unserved.AddFailure(now)
	}
	minCount := minOwnFailureCount
	if report.GetOutcome() == pb.Outcome_OUTCOME_FATAL {
		minCount = 1
	} else {
		pause.Cause = formatFailures(now, retry, report)
	}
	isEarlier := func(other *call) bool {
		return other.run == run && other.state == callRunning && other.id <= retry.firstFailureID
	}
	untriedCount := 0
	for _, worker := range run.dispatcher.workers {
		if slices.ContainsFunc(worker.calls, isEarlier) {
			return
		} else if worker.SlotCount > 0 && worker.lastFailure.time < retry.FirstTime {
			untriedCount++
		}
	}
	hasTriedWorkers := untriedCount == 0 || retry.billed.FailureCount >= maxFailureCount
	timeout, stepCount := run.model.GetRetryTimeout().AsDuration(), min(run.countAgents(), maxFailureCount)
	// An open breaker spreads its probes over many steps.
	hasLasted := run.hasTimeoutLimit(now, retry) ||
		run.retries.unserved.HasLasted(now, maxFailureCount*stepCount, timeout)
	// A fork that has reused its other steps, or a run with a new URL, may have had no other step to try.
	if replay := run.replay.call; len(run.replay.inputs) > 0 &&
		(replay == nil || replay.state != callEnded || replay.startTime < retry.FirstTime) {
		if retry.own.endpoint != nil && retry.FailureCount >= routing.FailureThreshold {
			run.requestReplay(now, retry)
		}
		return
	}
	if isBilledFailure(report) && hasLasted || isPermanent(report) && retry.billed.FailureCount >= minCount &&
		hasTriedWorkers && !run.hasUntriedRequest(now, retry) {
		run.requestPause(pause)
	}
}
