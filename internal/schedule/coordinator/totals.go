package coordinator

import (
	"outstep/internal/pb"
	"outstep/internal/world"
)

// totalsTable sums the counters of all agents at the steps that unsaved calls read.
type totalsTable struct {
	spec *pb.RunSpec
	// changes has, for each step above completeStep, the difference from the step before, by index in counter_names.
	changes map[world.Step][]int64
	// sums is that of completeStep.
	sums         map[string]int64
	completeStep world.Step
	// recent is indexed by step, modulo its length. Its elements are immutable.
	recent [world.MaxSkew]world.Counters
}

func newTotalsTable(spec *pb.RunSpec, firstStep world.Step) *totalsTable {
	return &totalsTable{
		spec: spec, changes: map[world.Step][]int64{}, sums: map[string]int64{}, completeStep: firstStep - 1,
	}
}

// replaceCounters records that an agent's counters change at step.
func (table *totalsTable) replaceCounters(step world.Step, previous, current world.Counters) {
	names, changes := table.spec.GetCounterNames(), table.changes[step]
	if changes == nil {
		changes = make([]int64, len(names))
		table.changes[step] = changes
	}
	addCounters := func(counters world.Counters, sign int64) {
		index := 0
		for name, amount := range counters.All() {
			for index < len(names) && names[index] != string(name) {
				index++
			}
			if index < len(names) {
				changes[index] += sign * amount
			}
		}
	}
	addCounters(previous, -1)
	addCounters(current, 1)
}

// completeSteps computes the totals of the steps up to lowestClock, which every agent has saved.
func (table *totalsTable) completeSteps(lowestClock world.Step) {
	for table.completeStep < lowestClock {
		table.completeStep++
		for index, change := range table.changes[table.completeStep] {
			table.sums[table.spec.GetCounterNames()[index]] += change
		}
		delete(table.changes, table.completeStep)
		table.recent[table.completeStep%world.MaxSkew] = world.EncodeCounters(table.sums)
	}
}

func (table *totalsTable) getTotals(step world.Step) world.Counters {
	if step < world.Step(table.spec.GetFirstStep()) {
		return table.spec.FindEarlierTotals(step)
	}
	return table.recent[step%world.MaxSkew]
}
