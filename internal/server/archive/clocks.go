package archive

import (
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// clockTable selects the records of a scan that the archive lacks. A scan may skip a step that is saved meanwhile, and
// yet return its successor, so the table accepts only each agent's next step.
type clockTable struct {
	// byIndex has each agent's last archived step, and is nil in a run with births.
	byIndex []world.Step
	// With births, an index may pass to another agent. byID then has the clocks above minStep.
	byID    map[string]world.Step
	minStep world.Step
}

// newClockTable returns that of an archive with no step above minStep.
func newClockTable(spec *pb.RunSpec, minStep world.Step) *clockTable {
	if spec.HasBirths() {
		return &clockTable{byID: map[string]world.Step{}, minStep: minStep}
	}
	return &clockTable{byIndex: slices.Repeat([]world.Step{minStep}, int(spec.GetAgentCount()))}
}

func (table *clockTable) clone() *clockTable {
	return &clockTable{slices.Clone(table.byIndex), maps.Clone(table.byID), table.minStep}
}

// acceptRecord reports whether record, which begins above minStep, is its agent's next, and if so counts it.
func (table *clockTable) acceptRecord(record *world.Record) (isNext bool) {
	if table.byID == nil {
		if isNext = record.Step == table.byIndex[record.Agent]+1; isNext {
			table.byIndex[record.Agent] = record.GetLastStep()
		}
		return isNext
	}
	clock, isListed := table.byID[string(record.ID)]
	if !isListed {
		clock = table.minStep
	}
	if isNext = record.Step == clock+1 || record.IsBirth() && !isListed; isNext {
		table.byID[string(record.ID)] = record.GetLastStep()
	}
	return isNext
}

// raiseMinStep reports whether every agent has step. With births only a restore can tell, so it assumes that.
func (table *clockTable) raiseMinStep(step world.Step) (isComplete bool) {
	table.minStep = step
	maps.DeleteFunc(table.byID, func(_ string, clock world.Step) bool { return clock <= step })
	return table.byID != nil || slices.Min(table.byIndex) >= step
}

// savedClocks has, by id, the steps that an earlier scan of a run with births has found. A later scan returns all of
// those with all of their children, whereas it may return a newer call without them.
type savedClocks map[string]world.Step

func (clocks savedClocks) addRecord(record *world.Record, _ []byte) error {
	clocks[string(record.ID)] = record.GetLastStep()
	return nil
}

// hasFamily treats a child's first record like the call that has spawned it.
func (clocks savedClocks) hasFamily(record *world.Record) bool {
	if record.IsBirth() {
		return record.Step <= clocks[string(record.Parent)]
	}
	return record.Step <= clocks[string(record.ID)]
}
