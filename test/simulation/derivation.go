package simulation

import (
	"bytes"
	"cmp"
	"slices"

	"outstep/internal/world"
)

// derivation is a run's saved history, extended by the idle steps that follow from it. It applies the rules of
// docs/reference/model-protocol.md to the model's responses, and shares no code with the scoreboard
// or the lockstep reference.
//
// It ignores an agent whose state at a step is unknown. If the scheduler was right to compute a
// step, no such agent can affect it; otherwise the check of the completed run finds the difference.
type derivation struct {
	town  *town
	rules world.Rules
	// records is indexed by agent, then by step. The first savedCounts[agent] are saved.
	records     [][]*agentState
	savedCounts []int
}

// stepKind says whether a step is idle, and if not, why. Each is also a key of Result.Counts.
type stepKind string

const (
	ordinaryStep  stepKind = "step outside a period"
	idleStep      stepKind = "idle step"
	arrivalWake   stepKind = "wake by an arrival"
	publicWake    stepKind = "wake by a public value"
	selectionWake stepKind = "wake by max_neighbors"
)

func (s *Simulation) deriveHistory(t *town, lastStep world.Step) *derivation {
	d := &derivation{town: t, rules: t.spec.GetRules()}
	for agent := range world.AgentIndex(len(t.ids)) {
		saved := s.history.getRecords(t.uid, agent)
		d.records, d.savedCounts = append(d.records, slices.Clip(saved)), append(d.savedCounts, len(saved))
	}
	for step := max(1, s.history.getLowestClock(t)+1); step <= lastStep; step++ {
		for agent, records := range d.records {
			next := world.AgentStep{Agent: world.AgentIndex(agent), Step: step}
			if len(records) == int(step) && d.classifyStep(next) == idleStep {
				d.records[agent] = append(records, records[step-1].deriveNext())
			}
		}
	}
	return d
}

// deriveNext returns the idle step after state, as a resolved read returns it.
func (state *agentState) deriveNext() *agentState {
	period := state.period
	next := &agentState{period: period, Record: world.Record{
		AgentStep: world.AgentStep{Agent: state.Agent, Step: state.Step + 1}, Position: state.Position,
		Public: state.Public, Private: state.Private, IdleStepCount: 1,
		Idle: world.IdlePeriod{SourceStep: period.sourceStep, LastStep: period.lastStep, Wake: world.SelectWake(period.neverWakes)},
	}}
	if index := int(state.Step - period.sourceStep); index < len(period.path) {
		next.Position = period.path[index]
	}
	return next
}

// classifyStep requires the agent's state at the step before.
func (d *derivation) classifyStep(step world.AgentStep) stepKind {
	period := d.records[step.Agent][step.Step-1].period
	if period == nil || step.Step > period.lastStep {
		return ordinaryStep
	} else if period.neverWakes {
		return idleStep
	}
	previousStates := d.findStatesWithinRadius(step.Agent, step.Step-2)
	for _, neighbor := range d.findNeighbors(step.Agent, step.Step-1) {
		rank := slices.IndexFunc(previousStates, func(other *agentState) bool { return other.Agent == neighbor.Agent })
		switch {
		case rank < 0:
			return arrivalWake
		case d.rules.MaxNeighbors > 0 && rank >= d.rules.MaxNeighbors:
			return selectionWake
		case !bytes.Equal(neighbor.Public.Bytes, previousStates[rank].Public.Bytes):
			return publicWake
		}
	}
	return idleStep
}

// findStatesWithinRadius returns the nearest first, with ties in id order.
func (d *derivation) findStatesWithinRadius(agent world.AgentIndex, step world.Step) (found []*agentState) {
	getDistance := func(other *agentState) int64 {
		return d.rules.Metric.GetSquaredDistance(d.records[agent][step].Position, other.Position)
	}
	for other, records := range d.records {
		if other != int(agent) && len(records) > int(step) &&
			getDistance(records[step]) <= d.rules.Radius*d.rules.Radius {
			found = append(found, records[step])
		}
	}
	slices.SortStableFunc(found, func(a, b *agentState) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return found
}

// findNeighbors returns them in id order.
func (d *derivation) findNeighbors(agent world.AgentIndex, step world.Step) []*agentState {
	neighbors := d.findStatesWithinRadius(agent, step)
	if d.rules.MaxNeighbors > 0 {
		neighbors = neighbors[:min(len(neighbors), d.rules.MaxNeighbors)]
	}
	slices.SortFunc(neighbors, func(a, b *agentState) int { return cmp.Compare(a.Agent, b.Agent) })
	return neighbors
}

// listInputStates returns the agent's own state, then its neighbors'.
func (d *derivation) listInputStates(step world.AgentStep) []*agentState {
	return append([]*agentState{d.records[step.Agent][step.Step-1]}, d.findNeighbors(step.Agent, step.Step-1)...)
}

func (d *derivation) computeInputDigest(step world.AgentStep) uint64 {
	var agents []world.Agent
	for _, state := range d.listInputStates(step) {
		agents = append(agents, world.Agent{
			ID: d.town.ids[state.Agent], Position: state.Position,
			Public: state.Public.Bytes, Private: state.Private.Bytes,
		})
	}
	request := world.Request{Run: d.town.name, Step: step.Step, Agent: agents[0], Neighbors: agents[1:]}
	return world.ComputeRequestDigest(&request)
}

// findViolation returns "" if lockstep could have produced a saved state, and otherwise a violation's name.
func (d *derivation) findViolation(saved *agentState) string {
	switch isIdle := d.classifyStep(saved.AgentStep) == idleStep; {
	case isIdle && !saved.IsSpan():
		return "call of an idle step"
	case isIdle:
		expected := d.records[saved.Agent][saved.Step-1].deriveNext()
		if !bytes.Equal(world.AppendRecord(nil, &saved.Record), world.AppendRecord(nil, &expected.Record)) {
			return "wrong idle step"
		}
	case saved.IsSpan():
		return "missed wake"
	case d.computeInputDigest(saved.AgentStep) != saved.InputDigest:
		return "wrong input"
	}
	return ""
}

// checkState prefixes the name of a violation with context.
func (d *derivation) checkState(saved *agentState, context string) {
	if name := d.findViolation(saved); name != "" {
		fail("%s%s: step %d of agent %d of run %d does not follow from the saved history",
			context, name, saved.Step, saved.Agent, d.town.uid)
	}
}

// listSavedStates omits step 0.
func (d *derivation) listSavedStates() (states []*agentState) {
	for agent, records := range d.records {
		states = append(states, records[1:d.savedCounts[agent]]...)
	}
	return states
}

func (d *derivation) checkInputIsSaved(step world.AgentStep) {
	for _, state := range d.listInputStates(step) {
		if int(state.Step) >= d.savedCounts[state.Agent] {
			fail("unsaved input: step %d of agent %d of run %d was called before agent %d had saved the step before",
				step.Step, step.Agent, d.town.uid, state.Agent)
		}
	}
}
