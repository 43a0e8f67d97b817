package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
)

// noUsage is the usage of a call that is known to add nothing to the totals.
var noUsage = map[string]float64{}

// recordCost processes the report of a call whose state does not reflect it yet.
func (run *Run) recordCost(now time.Duration, call *call, report *pb.CallReport) {
	ledger, hasSucceeded := &run.ledger, report.GetOutcome() == pb.Outcome_OUTCOME_SUCCEEDED
	isCompletion := run.model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI
	if call.isAdopted && report.MayBeBilled() {
		ledger.deductBilledCall(call.worker)
	}
	switch {
	case !report.MayBeBilled():
		ledger.addCalls(call.worker, -1)
	case len(report.GetUsage()) > 0:
		call.usage = report.GetUsage()
	case hasSucceeded:
		call.usage = noUsage
		// A service may answer without its language model, but no completion is free.
		if isCompletion {
			ledger.totals.UnmeasuredSavedCalls++
			ledger.hasChanges = true
		}
	}
	if !hasSucceeded {
		ledger.addUnsavedUsage(call.usage)
	} else if call.state == callCanceled {
		run.recordAbandonedResult(call)
	}
	if len(call.usage) > 0 || hasSucceeded && !isCompletion {
		run.sampleCosts(report, now-call.startTime)
	}
}

const (
	// A response is free if it takes less than freeLatencyShare of the latency of the paid ones.
	freeLatencyShare = 0.25
	// paidLatencyWindow is the number of responses that their average covers.
	paidLatencyWindow = 64
)

// sampleCosts adds a response to the sample of each budget.
//
// A response without the budget's name is a free step, or comes from a service that has stopped
// reporting. No count tells these apart, since a whole town may sleep for a thousand steps. But
// a language model takes time and produces content, so a response that lacks either is free. The
// others are of unknown cost, until a paid response shows that the service still reports.
func (run *Run) sampleCosts(report *pb.CallReport, latency time.Duration) {
	for name, sample := range run.ledger.totals.CostSamples {
		switch amount, isReported := report.GetUsage()[name]; {
		case amount > 0:
			if sample.ResponseCount > 0 { // before that, no latency identified the free steps
				sample.ResponseCount += sample.UnreportedCount
			}
			sample.Total, sample.ResponseCount, sample.UnreportedCount = sample.Total+amount, sample.ResponseCount+1, 0
			weight := 1 / float64(min(sample.ResponseCount, paidLatencyWindow))
			sample.PaidLatencySeconds += weight * (latency.Seconds() - sample.PaidLatencySeconds)
		case !isReported && report.GetHasContent() && latency.Seconds() >= freeLatencyShare*sample.PaidLatencySeconds:
			sample.UnreportedCount++
		}
	}
}

// selectCostSamples leaves exactly one sample for each of names, except pb.CallsUsage.
func (ledger *ledger) selectCostSamples(names []string) {
	selected := map[string]*pb.CostSample{}
	for _, name := range names {
		if name != pb.CallsUsage {
			selected[name] = cmp.Or(ledger.totals.CostSamples[name], &pb.CostSample{})
		}
	}
	ledger.totals.CostSamples = selected
}

// recordAbandonedResult records the cost of a response for which the dispatcher no longer waits. Its worker
// may save it all the same, and the record has its usage too. So one such usage a step waits for settleCalls.
func (run *Run) recordAbandonedResult(call *call) {
	mayBeSaved := !call.kind.isSpeculative() && (run.board == nil || call.Step > run.board.GetClock(call.Agent))
	if pending := run.ledger.pendingUsage; mayBeSaved && call.usage != nil && pending[call.AgentStep] == nil {
		pending[call.AgentStep] = call.usage
	} else {
		run.ledger.addUnsavedUsage(call.usage)
	}
}

// addUnsavedUsage records the cost of a call that produced no record, unless it is unknown.
func (ledger *ledger) addUnsavedUsage(usage map[string]float64) {
	if usage == nil {
		return
	}
	ledger.totals.MeasuredUnsavedCalls++
	ledger.hasChanges = true
	totals := ledger.totals.UnsavedUsage
	for _, name := range slices.Sorted(maps.Keys(usage)) {
		if _, exists := totals[name]; exists || name != pb.CallsUsage && len(totals) < maxUnsavedUsageNames {
			totals[name] += usage[name]
		}
	}
}

// maxUnsavedUsageNames bounds the size of a catalog entry.
const maxUnsavedUsageNames = 256
