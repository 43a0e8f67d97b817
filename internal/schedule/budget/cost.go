package budget

import (
	"cmp"
	"maps"
	"slices"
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
	latency = cmp.Or(report.GetModelLatency(), latency)
	if hasSucceeded {
		ledger.maxSuccessLatency = max(ledger.maxSuccessLatency, latency)
	} else if report.GetOutcome() == pb.Outcome_OUTCOME_CANCELED && report.MayBeBilled() {
		ledger.maxCanceledLatency = max(ledger.maxCanceledLatency, latency)
	}
	for name, sample := range ledger.totals.CostSamples {
		ledger.sampleCost(name, sample, report)
	}
	return usage
}

// Result describes the response to a call. It is zero until the call has been reported.
type Result struct {
	// Usage is the result of ObserveReport.
	Usage map[string]float64
	// Latency is the worker's measurement in microseconds, which is also in the record, and so identifies its call.
	Latency time.Duration
}

// AddAbandonedUsage records the usage of a response for which the dispatcher no longer waits. If its worker
// may still save it, the record would add the usage again, so it is deferred until the step is saved.
func (ledger *Ledger) AddAbandonedUsage(step world.AgentStep, result Result, mayBeSaved bool) {
	switch latency, isSaved := ledger.recordLatencies[step]; {
	case isSaved && latency == result.Latency:
		delete(ledger.recordLatencies, step)
	case mayBeSaved:
		ledger.pendingUsage[step] = append(ledger.pendingUsage[step], result)
	default:
		ledger.addUnsavedUsage(result.Usage)
	}
}

// HasAbandonedCall reports whether an abandoned call may become the record of step.
func (ledger *Ledger) HasAbandonedCall(step world.AgentStep) bool {
	return len(ledger.pendingUsage[step]) > 0
}

// IdentifyRecord follows the save of a step whose calls have all been abandoned. It counts their usage, except that of
// the call with the record's latency.
func (ledger *Ledger) IdentifyRecord(saved world.AgentStep, latency time.Duration) {
	ledger.recordLatencies[saved] = latency
	for _, result := range ledger.pendingUsage[saved] {
		ledger.AddAbandonedUsage(saved, result, false)
	}
	delete(ledger.pendingUsage, saved)
}

// ResolveAbandonedUsage follows the save of a step. It reports whether an abandoned response is presumed to be
// the record, which the first is unless hasOtherResult says that another call of the step has reported a result.
func (ledger *Ledger) ResolveAbandonedUsage(saved world.AgentStep, hasOtherResult bool) (isRecord bool) {
	for _, result := range ledger.pendingUsage[saved] {
		if hasOtherResult || isRecord {
			ledger.addUnsavedUsage(result.Usage)
		} else {
			isRecord = result.Usage != nil
		}
	}
	delete(ledger.pendingUsage, saved)
	return isRecord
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
		if name != pb.CallsUsage {
			pb.AddUsage(totals, name, usage[name], pb.MaxUsageNames)
		}
	}
}
