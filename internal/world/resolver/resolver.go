// Package resolver turns a stream of records in stored form into one record for each agent and step. It is pure.
//
// A stream is ordered by step, then agent, with a span at its first step. Its first step is self-contained: it has
// each of the stream's agents, with whole values. A value that the stream omits stays nil.
// In a run with births, later steps may add and remove agents, and each step is visited in id order, resolved.
package resolver

import (
	"bytes"
	"fmt"

	"outstep/internal/world"
)

// Resolver holds each agent's latest state. It is unusable after an error.
type Resolver struct {
	visit     func(*world.Record) error
	firstStep world.Step
	agents    []agentState
	// The next record to visit is that of agents[nextIndex] at step, or the first of the next step.
	step      world.Step
	nextIndex int
	visited   world.Record
	// population takes the records that have an id.
	population population
}

type agentState struct {
	agent world.AgentIndex
	// clock is the last step of the agent's latest record.
	clock                   world.Step
	publicStep, privateStep world.Step
	// position is that of the last visited step, and idle.Path holds the moves after it.
	position world.Position
	idle     world.IdlePeriod
}

// New returns a resolver that passes resolved records to visit, by step and then agent. A record and its bytes are
// valid only until visit returns.
func New(firstStep world.Step, visit func(*world.Record) error) *Resolver {
	var latestValues []agentValues
	var deltaBuffer []byte
	resolver := NewExpander(firstStep, visit)
	resolver.visit = func(record *world.Record) error {
		if record.Step == firstStep {
			latestValues = append(latestValues, agentValues{private: world.Value{Step: record.Private.Step}})
		}
		latest := &latestValues[resolver.nextIndex-1]
		latest.resolvePublic(record)
		latest.resolveAttributes(record, record.Step == firstStep)
		if record.IsSpan() {
			record.Idle.Path = nil
		}
		if err := latest.resolvePrivate(record, &deltaBuffer); err != nil {
			return err
		}
		return visit(record)
	}
	return resolver
}

// NewExpander is like New, but only expands spans. It leaves the values in stored form, and likewise the path of an
// idle step at firstStep.
func NewExpander(firstStep world.Step, visit func(*world.Record) error) *Resolver {
	return &Resolver{visit: visit, firstStep: firstStep, step: firstStep, population: population{
		visit: visit, firstStep: firstStep, step: firstStep, members: map[world.AgentIndex]*member{},
	}}
}

// AddRecord visits the idle steps that precede record, and then its first step. It does not retain record.
func (resolver *Resolver) AddRecord(record *world.Record) error {
	if record.ID != nil {
		return resolver.population.addRecord(record)
	}
	state, err := resolver.advanceTo(record)
	if err != nil {
		return err
	}
	resolver.nextIndex++
	state.clock, state.publicStep, state.privateStep = record.GetLastStep(), record.Public.Step, record.Private.Step
	resolver.visited = *record
	if record.IdleStepCount > 1 {
		state.position, state.idle = record.Position, record.Idle
		state.idle.Path = bytes.Clone(record.Idle.Path)
		resolver.visited.IdleStepCount, resolver.visited.Idle.Path = 1, nil
	}
	return resolver.visit(&resolver.visited)
}

// Finish visits the remaining idle steps up to lastStep, inclusive.
func (resolver *Resolver) Finish(lastStep world.Step) error {
	if len(resolver.population.members) > 0 {
		return resolver.population.finishSteps(lastStep)
	}
	return resolver.visitIdleSteps(world.AgentStep{Step: lastStep + 1})
}

// advanceTo returns the state that record continues.
func (resolver *Resolver) advanceTo(record *world.Record) (*agentState, error) {
	count := len(resolver.agents)
	if record.Step == resolver.firstStep && resolver.step == resolver.firstStep &&
		(count == 0 || resolver.agents[count-1].agent < record.Agent) {
		resolver.agents = append(resolver.agents, agentState{agent: record.Agent})
		return &resolver.agents[count], nil
	}
	if err := resolver.visitIdleSteps(record.AgentStep); err != nil {
		return nil, err
	}
	if count == 0 || resolver.getNextKey() != record.AgentStep ||
		resolver.agents[resolver.nextIndex].clock >= record.Step {
		return nil, fmt.Errorf("step %d of agent %d is repeated, out of order or without a predecessor",
			record.Step, record.Agent)
	}
	state := &resolver.agents[resolver.nextIndex]
	if record.IsSpan() && (record.Public.Step != state.publicStep || record.Private.Step != state.privateStep) {
		return nil, fmt.Errorf("step %d of agent %d is idle, but does not keep its values", record.Step, record.Agent)
	}
	return state, nil
}

func (resolver *Resolver) getNextKey() world.AgentStep {
	if resolver.nextIndex == len(resolver.agents) {
		resolver.step, resolver.nextIndex = resolver.step+1, 0
	}
	return world.AgentStep{Agent: resolver.agents[resolver.nextIndex].agent, Step: resolver.step}
}

// visitIdleSteps visits the steps below limit, all of which must belong to spans.
func (resolver *Resolver) visitIdleSteps(limit world.AgentStep) error {
	if len(resolver.agents) == 0 {
		return nil
	}
	for key := resolver.getNextKey(); key.Compare(limit) < 0; key = resolver.getNextKey() {
		state := &resolver.agents[resolver.nextIndex]
		if state.clock < key.Step {
			return fmt.Errorf("step %d of agent %d is missing", key.Step, key.Agent)
		}
		resolver.nextIndex++
		state.position, state.idle.Path = state.idle.Path.Follow(state.position, 1)
		resolver.visited = world.Record{
			AgentStep: key, Position: state.position, Public: world.Value{Step: state.publicStep},
			Private: world.Value{Step: state.privateStep}, IdleStepCount: 1, Idle: state.idle,
		}
		resolver.visited.Idle.Path = nil
		if err := resolver.visit(&resolver.visited); err != nil {
			return err
		}
	}
	return nil
}
