package pb

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"outstep/internal/world"
)

// CallsUsage is the usage total that counts possibly billed calls. The scheduler
// computes it, and ignores a number of this name in a response.
const CallsUsage = "calls"

// The totals of kind openai whose maximum follows from the settings.
const (
	TokensUsage           = "tokens"
	PromptTokensUsage     = "prompt_tokens"
	CompletionTokensUsage = "completion_tokens"
)

// CachedTokensUsage is the part of PromptTokensUsage that the model server read from its prefix cache.
const CachedTokensUsage = "cached_tokens"

const (
	// MaxUsageNames bounds the totals in a shard's progress and in a ledger.
	MaxUsageNames = 4096
	// OtherUsage is the total of all further names.
	OtherUsage = "(other names)"
)

// AddUsage adds amount to the total of name, or to OtherUsage if name is new and totals has maxNameCount names.
// The total stays finite, so that JSON can encode it.
func AddUsage(totals map[string]float64, name string, amount float64, maxNameCount int) {
	total, exists := totals[name]
	if !exists && len(totals) >= maxNameCount {
		name, total = OtherUsage, totals[OtherUsage]
	}
	totals[name] = max(-math.MaxFloat64, min(total+amount, math.MaxFloat64))
}

// MayBeBilled is false if the model is known not to have executed the call. Reported usage proves that it has.
func (report *CallReport) MayBeBilled() bool {
	if report.GetOutcome() != Outcome_OUTCOME_SUCCEEDED {
		for _, amount := range report.GetUsage() {
			if amount != 0 {
				return true
			}
		}
	}
	switch report.GetOutcome() {
	case Outcome_OUTCOME_UNREACHABLE, Outcome_OUTCOME_REJECTED, Outcome_OUTCOME_INPUT_UNAVAILABLE:
		return false
	case Outcome_OUTCOME_CANCELED, Outcome_OUTCOME_FATAL, Outcome_OUTCOME_INVALID, Outcome_OUTCOME_SUCCEEDED:
		return !report.GetUnbilled()
	default:
		return true
	}
}

// GetModelLatency returns the time that the worker waited for the model service, or 0 if that is unknown.
func (report *CallReport) GetModelLatency() time.Duration {
	return time.Duration(report.GetLatencyMicroseconds()) * time.Microsecond
}

// ComputeUsage returns the run's usage totals, given the sum of its shards' progress. CallsUsage is
// never below the calls billed when the entry was read: for a running run it includes the reservation.
func (run *Run) ComputeUsage(progress *Progress) map[string]float64 {
	usage := map[string]float64{}
	for _, part := range run.listUsageParts(progress) {
		for name, amount := range part {
			usage[name] += amount
		}
	}
	usage[CallsUsage] = float64(run.CountCalls(progress))
	return usage
}

func (run *Run) listUsageParts(progress *Progress) [3]map[string]float64 {
	return [...]map[string]float64{progress.GetUsage(), run.GetUnsavedUsage(), run.GetLedger().GetUnsavedUsage()}
}

// CountRecordedCalls returns the calls whose record is saved, or was until a rewind.
func (progress *Progress) CountRecordedCalls() int64 {
	return progress.GetSavedSteps() - progress.GetIdleSteps() - progress.GetReusedSteps() -
		progress.GetSkippedSteps() + progress.GetRewoundSteps()
}

// CountCalls returns the CallsUsage of ComputeUsage.
func (run *Run) CountCalls(progress *Progress) int64 {
	// Each record proves a call, even if the ledger is absent or was rolled back.
	provenCount := progress.CountRecordedCalls() + int64(run.GetUnsavedUsage()[CallsUsage])
	return max(provenCount, run.GetLedger().GetCalls()+run.GetLedger().GetReservedCalls())
}

// CountUnmeasuredCalls returns the calls that are in flight, or ended without reporting their cost.
func (run *Run) CountUnmeasuredCalls(progress *Progress) int64 {
	measuredCount := progress.CountRecordedCalls() +
		run.GetLedger().GetMeasuredUnsavedCalls() - run.GetLedger().GetUnmeasuredSavedCalls()
	return max(0, run.CountCalls(progress)-max(0, measuredCount))
}

// CountIDs returns the number of agents that the run has had.
func (run *Run) CountIDs(progress *Progress) int {
	return int(run.GetSpec().GetAgentCount() + run.GetSpec().GetInheritedIdCount() + progress.GetBirthCount())
}

// CountLiving returns the number of agents that are not removed.
func (run *Run) CountLiving(progress *Progress) int {
	return int(run.GetSpec().GetAgentCount() + progress.GetBirthCount() - progress.GetRemovalCount())
}

// GetCompleteStep returns the min_step that users see. Without living agents, the shards report the run's last step.
func (run *Run) GetCompleteStep(progress *Progress) world.Step {
	if run.GetSpec().HasBirths() {
		return world.Step(min(progress.GetMinStep(), progress.GetMaxStep()))
	}
	return world.Step(progress.GetMinStep())
}

// CheckMaxAgents returns an error if the run has had more ids than max_agents.
func (run *Run) CheckMaxAgents(progress *Progress) error {
	spec := run.GetSpec()
	if count := run.CountIDs(progress); spec.HasBirths() && count > int(spec.GetMaxAgents()) {
		return fmt.Errorf("the run has had %d agents, but max_agents is %d; raise it and submit the scenario again",
			count, spec.GetMaxAgents())
	}
	return nil
}

// CheckBudgets returns an error that names the first budget that allows no further call, or max_agents.
func (run *Run) CheckBudgets(progress *Progress) error {
	for _, name := range slices.Sorted(maps.Keys(run.GetSpec().GetModel().GetBudget())) {
		if spending := run.ComputeSpending(name, progress); spending.IsExhausted() {
			return errors.New(spending.FormatExhaustion())
		}
	}
	return run.CheckMaxAgents(progress)
}

// Spending compares one usage total with its budget.
type Spending struct {
	Name string
	// Limit is 0 without a budget.
	Limit float64
	// MaxCost is the most that one call can cost, or 0 if that is unknown. With it, the budget is never exceeded.
	MaxCost float64
	// Total is what the measured calls reported.
	Total float64
	// RerunTotal is what verification has spent or reserved besides.
	RerunTotal float64
	// Surcharge is what the unmeasured calls may have cost above MaxCost, because they started under a higher one.
	Surcharge float64
	// IsReported is false until a response has contained Name.
	IsReported bool
	// A call is measured if its cost is known.
	MeasuredCallCount, UnmeasuredCallCount int64
	// Sample is nil until a response arrives under a budget for Name.
	Sample *CostSample
}

// ComputeSpending returns the state of the budget for one usage name: the higher of two counts. The records include
// the costs whose reports a crash has lost, but only the reports show which responses lack the name.
func (run *Run) ComputeSpending(name string, progress *Progress) Spending {
	return run.ComputeRecordedSpending(name, progress).SelectHigherCount()
}

// SelectHigherCount turns a result of ComputeRecordedSpending into that of ComputeSpending.
func (spending Spending) SelectHigherCount() Spending {
	fromRecords, fromReports := spending, spending.RecountFromReports()
	// Sums of the same fractions differ with their order.
	const minDifferenceInCalls = 1e-6
	if fromReports.EstimateTotal()-fromRecords.EstimateTotal() > minDifferenceInCalls*fromRecords.GetUnknownCost() {
		return fromReports
	}
	return fromRecords
}

// ComputeRecordedSpending is ComputeSpending for the totals of ComputeUsage alone, in which every record is measured.
func (run *Run) ComputeRecordedSpending(name string, progress *Progress) Spending {
	spending := Spending{Name: name, Limit: run.GetSpec().GetModel().GetBudget()[name]}
	spending.RerunTotal = run.GetReruns().ComputeTotal(name)
	callCount := run.CountCalls(progress)
	if name == CallsUsage {
		spending.Total, spending.IsReported, spending.MeasuredCallCount = float64(callCount), true, callCount
		return spending
	}
	for _, part := range run.listUsageParts(progress) {
		if amount, ok := part[name]; ok {
			spending.Total, spending.IsReported = spending.Total+amount, true
		}
	}
	spending.Sample = run.GetLedger().GetCostSamples()[name]
	if maxCost := run.GetSpec().GetModel().getMaxCost(name); maxCost > 0 {
		spending.MaxCost = max(maxCost, spending.Sample.GetHighestCost()) // A response may disprove the setting.
	}
	spending.UnmeasuredCallCount = run.CountUnmeasuredCalls(progress)
	spending.MeasuredCallCount = callCount - spending.UnmeasuredCallCount
	spending.IsReported = spending.IsReported || spending.Sample.GetReportedCosts().GetTotal() > 0
	return spending
}

// RecountFromReports replaces the counts of the records with those of Sample, in which a call is measured only if its
// report showed its cost for Name.
func (spending Spending) RecountFromReports() Spending {
	sample, callCount := spending.Sample, spending.MeasuredCallCount+spending.UnmeasuredCallCount
	if reported := sample.GetReportedCosts(); reported != nil {
		measuredCount, lostTotal := float64(reported.GetCallCount()), spending.Total-reported.GetTotal()
		if spending.MaxCost == 0 && lostTotal > 0 {
			// The mean may be too low for the lost reports. So their recorded total counts, for the fewest calls.
			measuredCount += math.Round(lostTotal / sample.GetHighestCost())
		} else {
			spending.Total = reported.GetTotal()
		}
		spending.MeasuredCallCount = int64(min(measuredCount, float64(callCount)))
		spending.Surcharge = reported.GetSurcharge()
	}
	spending.UnmeasuredCallCount = callCount - spending.MeasuredCallCount
	if spending.MaxCost > 0 {
		spending.MeasuredCallCount -= sample.GetUnreportedCount()
		spending.UnmeasuredCallCount += sample.GetUnreportedCount()
		spending.Surcharge += spending.GetMaxCostReduction() * float64(spending.UnmeasuredCallCount)
	}
	return spending
}

// GetMaxCostReduction returns how far the settings have lowered MaxCost since the ledger last recorded it.
func (spending Spending) GetMaxCostReduction() float64 {
	return max(0, spending.Sample.GetMaxCost()-spending.MaxCost)
}

// RecordMaxCosts raises each CostSample.MaxCost to that of the settings. It precedes a change of the settings.
func (run *Run) RecordMaxCosts() {
	for name, sample := range run.GetLedger().GetCostSamples() {
		sample.MaxCost = max(sample.GetMaxCost(), run.GetSpec().GetModel().getMaxCost(name))
	}
}

// HasMaxCost reports whether a budget for name is exact.
func (model *Model) HasMaxCost(name string) bool { return model.getMaxCost(name) > 0 }

// getMaxCost returns the most that the settings allow one call to add to a total, or 0 if they do not bound it.
func (model *Model) getMaxCost(name string) float64 {
	if declared := model.GetMaxUsagePerCall()[name]; declared > 0 || model.GetKind() != ModelKind_MODEL_KIND_OPENAI {
		return declared
	}
	switch options := model.GetOpenai(); name {
	case CompletionTokensUsage:
		if !slices.Contains(options.GetOmitFields(), options.ResolveMaxTokensField()) {
			return float64(options.GetMaxTokens())
		}
	case TokensUsage:
		prompt, completion := model.getMaxCost(PromptTokensUsage), model.getMaxCost(CompletionTokensUsage)
		if prompt > 0 && completion > 0 {
			return prompt + completion
		}
	}
	return 0
}

// ResolveMaxTokensField returns MaxTokensField or its default.
func (options *OpenAI) ResolveMaxTokensField() string {
	return cmp.Or(options.GetMaxTokensField(), "max_completion_tokens")
}

// ComputeTotal returns what the reruns have spent or reserved of one budget.
func (reruns *Reruns) ComputeTotal(name string) float64 {
	total := reruns.GetUsage()[name]
	for _, reservation := range reruns.GetReservations() {
		total += reservation.GetAllowances()[name]
	}
	return total
}

// GetMeanCost returns the mean cost of the measured calls.
func (spending Spending) GetMeanCost() float64 {
	if spending.Name == CallsUsage {
		return 1
	}
	return max(spending.Total, 0) / float64(max(spending.MeasuredCallCount, 1))
}

// GetUnknownCost returns what a call of unknown cost is charged: MaxCost, or else a mean. The calls that are
// in flight or time out are mostly the slow, paid ones, so that mean leaves out the free steps.
func (spending Spending) GetUnknownCost() float64 {
	if spending.MaxCost > 0 {
		return spending.MaxCost
	}
	return max(spending.GetMeanCost(), spending.Sample.GetTotal()/float64(max(spending.Sample.GetResponseCount(), 1)))
}

// EstimateTotal returns all that counts against Limit.
func (spending Spending) EstimateTotal() float64 {
	return spending.Total + spending.RerunTotal + spending.Surcharge + spending.getCancellationSurcharge() +
		spending.GetUnknownCost()*float64(spending.UnmeasuredCallCount)
}

func (spending Spending) getCancellationSurcharge() float64 {
	canceledCount := min(spending.Sample.GetCanceledCount(), spending.UnmeasuredCallCount)
	return max(0, spending.Sample.GetHighestCost()-spending.GetUnknownCost()) * float64(canceledCount)
}

// IsExhausted reports whether the budget allows no further call.
func (spending Spending) IsExhausted() bool { return spending.IsExhaustedAt(spending.EstimateTotal()) }

// IsExhaustedAt reports whether the budget would allow no further call once total was spent.
func (spending Spending) IsExhaustedAt(total float64) bool {
	// roundingMargin admits the call that reaches Limit exactly, although a sum of fractions is inexact.
	const roundingMargin = 1e-9
	switch {
	case spending.Limit <= 0:
		return false
	case spending.Name == CallsUsage:
		return total+1 > spending.Limit
	case spending.MaxCost > 0:
		return total+spending.MaxCost*(1-roundingMargin) > spending.Limit
	default:
		return total >= spending.Limit
	}
}

// FormatExhaustion describes an exhausted budget.
func (spending Spending) FormatExhaustion() string {
	formatAmount := func(amount float64) string { return strconv.FormatFloat(amount, 'f', -1, 64) }
	text := fmt.Sprintf("the budget for %s is reached: %s of %s",
		spending.Name, formatAmount(spending.Total), formatAmount(spending.Limit))
	if spending.UnmeasuredCallCount > 0 {
		text += fmt.Sprintf(", plus %d calls of unknown cost", spending.UnmeasuredCallCount)
		if spending.getCancellationSurcharge() > 0 {
			text += fmt.Sprintf(" (%d canceled ones count at the highest cost)", spending.Sample.GetCanceledCount())
		} else if spending.MaxCost == 0 {
			text += ", each counted at the mean"
		} else if spending.Surcharge > 0 {
			text += " (counted at the maximum under which each started)"
		}
	}
	if spending.RerunTotal > 0 {
		text += ", plus " + formatAmount(spending.RerunTotal) + " for verify --rerun"
	}
	if spending.MaxCost > 0 {
		text += "; a call may cost up to " + formatAmount(spending.MaxCost)
	}
	return text
}
