package pb

import "cmp"

// DefaultGroup is the group of a run whose spec names none.
const DefaultGroup = "default"

// GetGroupName never returns "".
func (spec *RunSpec) GetGroupName() string { return cmp.Or(spec.GetGroup(), DefaultGroup) }

// IsVisibleToGroup reports whether a token with group covers the run. One without a group covers all.
func (run *Run) IsVisibleToGroup(group string) bool {
	return group == "" || run.GetSpec().GetGroupName() == group
}

// ComputeGroupUsage returns what the run counts against the budgets of its group. progress is nil once it has ended.
func (run *Run) ComputeGroupUsage(progress *Progress) map[string]float64 {
	usage := map[string]float64{}
	for name := range run.ComputeUsage(progress) {
		usage[name] = run.ComputeSpending(name, progress).EstimateTotal()
	}
	for name, amount := range run.GetFinalUsage() {
		if progress == nil {
			usage[name] = amount + run.GetReruns().ComputeTotal(name)
		}
	}
	return usage
}

// RecordFinalUsage keeps the totals that only the shards have, in a copy of an entry that ends.
func (run *Run) RecordFinalUsage(progress *Progress) {
	run.FinalUsage = run.ComputeGroupUsage(progress)
	for name := range run.FinalUsage {
		run.FinalUsage[name] -= run.GetReruns().ComputeTotal(name)
	}
	delete(run.FinalUsage, CallsUsage) // The ledger has it.
}
