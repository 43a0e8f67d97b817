package budget

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// noUsage is the usage of a call that is known to add nothing to the totals.
var noUsage = map[string]float64{}

// ObserveReport records the cost of a call that took latency, and returns its usage, which is nil if unknown.
// usage is the result for an earlier report of the same call, or nil.
//
// The usage of a success is not added to the totals. It arrives with the progress once
// the record is saved, and otherwise the caller passes it to AddAbandonedUsage.
func (ledger *Ledger) ObserveReport(
	workerID uint64, report *pb.CallReport, latency time.Duration, usage map[string]float64,
) map[string]float64 {
	hasSucceeded := report.GetOutcome() == pb.Outcome_OUTCOME_SUCCEEDED
	isCompletion := ledger.entry.Spec.Model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI
	switch {
	case !report.MayBeBilled():
		ledger.addCalls(workerID, -1)
	case len(report.GetUsage()) > 0:
		usage = report.GetUsage()
	case hasSucceeded:
		usage = noUsage
		// A service may answer without its language model, but no completion is free.
		if isCompletion {
			ledger.totals.UnmeasuredSavedCalls++
			ledger.hasChanges = true
		}
	}
	timeout := ledger.entry.Spec.Model.GetTimeout()
	if usage != nil {
		ledger.consecutiveTimeoutCount = 0
	} else if report.GetOutcome() == pb.Outcome_OUTCOME_FAILED && latency >= timeout.AsDuration()/2 {
		ledger.consecutiveTimeoutCount++
	}
	if !hasSucceeded {
		ledger.addUnsavedUsage(usage)
	}
	if len(usage) > 0 || hasSucceeded && !isCompletion {
		ledger.sampleCosts(report, latency, isCompletion)
	}
	return usage
}

// sampleCosts adds a response to the sample of each budget.
func (ledger *Ledger) sampleCosts(report *pb.CallReport, latency time.Duration, isCompletion bool) {
	for name, sample := range ledger.totals.CostSamples {
		switch amount, isReported := report.GetUsage()[name]; {
		case amount > 0:
			if ledger.wereUnreportedResponsesFree(name, sample) {
				sample.UnreportedCount = 0
			}
			sample.AddPaidResponse(amount, latency)
		case isReported:
		case isCompletion, sample.MayBePaid(report.GetHasContent(), latency):
			sample.UnreportedCount++
		}
	}
}

// wereUnreportedResponsesFree decides about sample.UnreportedCount when a response reports a cost for name.
func (ledger *Ledger) wereUnreportedResponsesFree(name string, sample *pb.CostSample) bool {
	model := ledger.entry.Spec.Model
	if model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI {
		return strings.HasPrefix(name, "cache") // Some servers omit a count of cached tokens when it is 0.
	}
	// Before the first paid response, no latency identified the free steps. An exact budget cannot rest on a guess.
	return sample.ResponseCount == 0 && model.GetMaxUsagePerCall()[name] == 0
}

// selectCostSamples leaves exactly one sample for each of names, except pb.CallsUsage.
func (ledger *Ledger) selectCostSamples(names []string) {
	selected := map[string]*pb.CostSample{}
	for _, name := range names {
		if name != pb.CallsUsage {
			selected[name] = cmp.Or(ledger.totals.CostSamples[name], &pb.CostSample{})
		}
	}
	ledger.totals.CostSamples = selected
}

// AddAbandonedUsage records the usage of a response for which the dispatcher no longer waits. If its worker
// may still save it, the record would add the usage again. So the first such usage of each step is deferred until
// ResolveAbandonedUsage.
func (ledger *Ledger) AddAbandonedUsage(step world.AgentStep, usage map[string]float64, mayBeSaved bool) {
	if mayBeSaved && usage != nil && ledger.pendingUsage[step] == nil {
		ledger.pendingUsage[step] = usage
	} else {
		ledger.addUnsavedUsage(usage)
	}
}

// ResolveAbandonedUsage follows the save of a step. It reports whether an abandoned response is presumed to be
// the record, which it is unless hasOtherResult says that another call of the step has reported a result.
func (ledger *Ledger) ResolveAbandonedUsage(saved world.AgentStep, hasOtherResult bool) (isRecord bool) {
	usage := ledger.pendingUsage[saved]
	if usage == nil {
		return false
	}
	delete(ledger.pendingUsage, saved)
	if hasOtherResult {
		ledger.addUnsavedUsage(usage)
	}
	return !hasOtherResult
}

// addUnsavedUsage records the cost of a call that produced no record, unless it is unknown.
func (ledger *Ledger) addUnsavedUsage(usage map[string]float64) {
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
