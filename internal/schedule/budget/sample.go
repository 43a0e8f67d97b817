package budget

import (
	"maps"
	"slices"
	"strings"

	"outstep/internal/pb"
)

// This file maintains the pb.CostSample of each budget.

// RunningCall is a call whose report is outstanding.
type RunningCall struct {
	ID uint64
	// MayBeSaved is set if the progress may already include its record.
	MayBeSaved bool
}

type surchargeKey struct {
	name   string
	callID uint64
}

// selectCostSamples leaves a sample for each of names, except pb.CallsUsage. That of a removed budget stays if it was
// exact, so that the calls of unknown cost still count if it is added again.
func (ledger *Ledger) selectCostSamples(names []string) {
	samples := maps.Collect(maps.All(ledger.totals.CostSamples))
	maps.DeleteFunc(samples, func(name string, sample *pb.CostSample) bool {
		return sample.GetMaxCost() == 0 && !slices.Contains(names, name)
	})
	for _, name := range names {
		if name != pb.CallsUsage && samples[name] == nil {
			samples[name] = &pb.CostSample{}
		}
	}
	ledger.totals.CostSamples = samples
}

// updateReportedCosts starts the count of each new budget from the records. If a maximum cost has fallen, it adds the
// difference to the surcharge for each call whose cost is unknown by now.
func (ledger *Ledger) updateReportedCosts(runningCalls []RunningCall) {
	for name, sample := range ledger.totals.CostSamples {
		spending := ledger.entry.ComputeRecordedSpending(name, ledger.progress)
		if sample.ReportedCosts == nil {
			sample.ReportedCosts = &pb.ReportedCosts{Total: spending.Total, CallCount: spending.MeasuredCallCount}
			for _, call := range runningCalls {
				if call.MayBeSaved { // Counted twice, it would hide a call of unknown cost.
					sample.ReportedCosts.CallCount--
				}
			}
		}
		if spending.MaxCost == 0 {
			continue
		}
		if reduction := spending.GetMaxCostReduction(); reduction > 0 {
			for _, call := range runningCalls {
				ledger.surcharges[surchargeKey{name, call.ID}] += reduction
			}
		}
		sample.ReportedCosts.Surcharge = spending.RecountFromReports().Surcharge
		sample.MaxCost = spending.MaxCost
	}
}

// sampleCost adds a report to the sample of one budget. A worker reports each call at most once.
func (ledger *Ledger) sampleCost(name string, sample *pb.CostSample, report *pb.CallReport) {
	key := surchargeKey{name, report.GetCallId()}
	surcharge := ledger.surcharges[key]
	delete(ledger.surcharges, key)
	addCosts := func(callCount int64, amount, refund float64) {
		if reported := sample.ReportedCosts; reported != nil {
			reported.CallCount += callCount
			reported.Total += amount
			reported.Surcharge = max(0, reported.Surcharge-refund)
			ledger.hasChanges = true
		}
	}
	model := ledger.entry.Spec.Model
	isCompletion, isExact := model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI, model.HasMaxCost(name)
	hasSucceeded, hasUsage := report.GetOutcome() == pb.Outcome_OUTCOME_SUCCEEDED, len(report.GetUsage()) > 0
	// A service may answer without its language model, but an exact budget cannot rest on a guess.
	mayBeFree := hasSucceeded && !isCompletion && !isExact
	switch amount, isReported := report.GetUsage()[name]; {
	case !report.MayBeBilled():
		addCosts(0, 0, surcharge)
	case amount > 0:
		sample.AddPaidResponse(amount)
		if isCompletion && strings.HasPrefix(name, "cache") {
			sample.UnreportedCount = 0 // Some servers omit a count of cached tokens when it is 0.
		}
		addCosts(1, amount, surcharge)
	case isReported, mayBeFree && report.IsEmpty():
		addCosts(1, 0, surcharge)
	case hasUsage, hasSucceeded && !isCompletion:
		sample.UnreportedCount++
		addCosts(1, 0, 0)
	case report.GetOutcome() == pb.Outcome_OUTCOME_CANCELED:
		sample.CanceledCount++
		ledger.hasChanges = true
	}
}
