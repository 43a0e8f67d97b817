package simulation

import (
	"bytes"
	"cmp"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// derivation is a run's saved history, extended by the idle steps that follow from it. It applies the rules of
// docs/reference/model-protocol.md to the model's responses, and shares no code with the scoreboard
// or the lockstep reference.
//
// It ignores an agent whose state at a step is unknown. If the scheduler was right to compute a
// step, no such agent can affect it; otherwise the check of the completed run finds the difference.
type derivation struct {
	town                    *town
	rules                   world.Rules
	firstStep, messageDelay world.Step
	// records is indexed by agent, then by step. The first savedCounts[agent] are saved.
	records      [][]*agentState
	savedCounts  []int
	paramChanges []*pb.ParamChange
	// mailboxes is indexed by agent. An element is nil until it is needed.
	mailboxes   []*mailbox
	inputs      []*pb.ExternalInput
	inputQueues map[world.AgentIndex]*inputQueue
}

// stepKind says whether a step is idle, and if not, why. Each is also a key of Result.Counts.
type stepKind string

const (
	ordinaryStep  stepKind = "step outside a period"
	idleStep      stepKind = "idle step"
	arrivalWake   stepKind = "wake by an arrival"
	publicWake    stepKind = "wake by a public value"
	selectionWake stepKind = "wake by max_neighbors"
	messageWake   stepKind = "wake by a message"
)

func (s *Simulation) deriveHistory(t *town, lastStep world.Step) *derivation {
	d := &derivation{town: t, rules: t.spec.GetRules(), firstStep: s.firstStep, messageDelay: s.getMessageDelay()}
	d.mailboxes = make([]*mailbox, len(t.ids))
	d.inputs, d.inputQueues = s.listInputs(t), map[world.AgentIndex]*inputQueue{}
	d.paramChanges = s.history[0].catalog[t.uid].GetSpec().GetParamChanges()
	for agent := range world.AgentIndex(len(t.ids)) {
		saved := s.history.getRecords(t.uid, agent)
		d.records, d.savedCounts = append(d.records, slices.Clip(saved)), append(d.savedCounts, len(saved))
	}
	for step := max(s.firstStep+1, s.history.getLowestClock(t)+1); step <= lastStep; step++ {
		for agent, records := range d.records {
			next := world.AgentStep{Agent: world.AgentIndex(agent), Step: step}
			if len(records) == int(step) && !isRemoved(records) && d.classifyStep(next) == idleStep {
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
		ID: state.ID, Public: state.Public, Private: state.Private, IdleStepCount: 1,
		Attributes: state.Attributes, InboxBacklog: state.InboxBacklog,
		Idle: period.encode(), Inputs: state.Inputs,
	}}
	if index := int(state.Step - period.sourceStep); index < len(period.path) {
		next.Position = period.path[index]
	}
	return next
}

// classifyStep requires the agent's state at the step before.
func (d *derivation) classifyStep(step world.AgentStep) stepKind {
	period := d.records[step.Agent][step.Step-1].period
	switch {
	case period == nil || step.Step > period.lastStep:
		return ordinaryStep
	case period.wake != world.WakeNever && len(d.listDueMessages(step)) > 0:
		return messageWake
	case period.wake != world.WakeNever && len(d.listDueInputs(step)) > 0:
		return inputWake
	case period.wake != world.WakeOnChange || step.Step == d.firstStep+1:
		return idleStep
	}
	previousNeighbors := d.findNeighbors(step.Agent, step.Step-2)
	for _, neighbor := range d.findNeighbors(step.Agent, step.Step-1) {
		previous := d.records[neighbor.Agent][step.Step-2]
		switch wasNeighbor := slices.Contains(previousNeighbors, previous); {
		case !wasNeighbor && slices.Contains(d.findStatesWithinRadius(step.Agent, step.Step-2), previous):
			return selectionWake
		case !wasNeighbor:
			return arrivalWake
		case !bytes.Equal(neighbor.Public.Bytes, previous.Public.Bytes):
			return publicWake
		}
	}
	return idleStep
}

// findStatesWithinRadius returns those in the agent's room, the nearest first, with ties in id order.
func (d *derivation) findStatesWithinRadius(agent world.AgentIndex, step world.Step) (found []*agentState) {
	getDistance := func(other *agentState) int64 {
		return d.rules.Metric.GetSquaredDistance(d.records[agent][step].Position, other.Position)
	}
	for other, records := range d.records {
		if other != int(agent) && getState(records, step) != nil &&
			getDistance(records[step]) <= d.rules.Radius*d.rules.Radius &&
			records[step].isInRoomOf(d.records[agent][step]) {
			found = append(found, records[step])
		}
	}
	slices.SortFunc(found, func(a, b *agentState) int {
		return cmp.Or(cmp.Compare(getDistance(a), getDistance(b)), d.compareIDs(a, b))
	})
	return found
}

func (d *derivation) compareIDs(a, b *agentState) int {
	return cmp.Compare(d.town.ids[a.Agent], d.town.ids[b.Agent])
}

func (d *derivation) findNearestStates(agent world.AgentIndex, step world.Step) []*agentState {
	states := d.findStatesWithinRadius(agent, step)
	return states[:min(len(states), cmp.Or(d.rules.MaxNeighbors, len(states)))]
}

// findNeighbors returns them in id order.
func (d *derivation) findNeighbors(agent world.AgentIndex, step world.Step) []*agentState {
	neighbors := d.appendFollowedStates(d.findNearestStates(agent, step), d.records[agent][step])
	slices.SortFunc(neighbors, d.compareIDs)
	return neighbors
}

// listInputStates returns the agent's own state, then its neighbors'.
func (d *derivation) listInputStates(step world.AgentStep) []*agentState {
	return append([]*agentState{d.records[step.Agent][step.Step-1]}, d.findNeighbors(step.Agent, step.Step-1)...)
}

func (d *derivation) buildRequest(step world.AgentStep) *world.Request {
	var agents []world.Agent
	for _, state := range d.listInputStates(step) {
		agents = append(agents, world.Agent{
			ID: d.town.ids[state.Agent], Position: state.Position,
			Public: state.Public.Bytes, Private: state.Private.Bytes,
		})
	}
	request := &world.Request{Run: d.town.name, Step: step.Step, Agent: agents[0], Neighbors: agents[1:]}
	d.addRemoteInput(request, step)
	due := d.listDueInputs(step)
	request.Inputs = due[:min(len(due), world.MaxDueInputCount)]
	return request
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
	case world.ComputeRequestDigest(d.buildRequest(saved.AgentStep)) != saved.InputDigest:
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

// listSavedStates omits the first one of each agent.
func (d *derivation) listSavedStates() (states []*agentState) {
	for agent, records := range d.records {
		for step := int(d.firstStep) + 1; step < d.savedCounts[agent]; step++ {
			if records[step-1] != nil {
				states = append(states, records[step])
			}
		}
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
