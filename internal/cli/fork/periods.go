package fork

import (
	"bytes"
	"slices"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

// canWake reports whether a neighbor can wake agent. The fork's scheduler tests the carried messages itself.
func canWake(agent world.Agent) bool {
	return agent.Idle != nil && agent.Idle.Wake == world.WakeOnChange
}

// TrimIdlePeriods ends the periods that do not continue in a fork with these rules and initial agents.
// It returns the number that it has ended before a move that the rules forbid.
//
// The fork has no input before that of its first step, so its scheduler cannot make that step's wake test. This
// function makes it instead, by comparing the origin's input for the snapshot's step with the fork's input for the
// next step.
func (snapshot *Snapshot) TrimIdlePeriods(rules world.Rules, agents []world.Agent) (shortenedCount int) {
	if snapshot.previousPositions != nil {
		snapshot.wakeAgents(rules, agents)
	}
	for index := range agents {
		agent := &agents[index]
		if agent.Idle == nil {
			continue
		}
		period := *agent.Idle
		if rules.Lookahead == 0 {
			period.ElapsedStepCount = 0
		}
		if path, moveCount := rules.TrimPath(agent.Position, &period); len(path) < len(period.Path) {
			period.Path, period.LastStep = path, snapshot.step+moveCount
			shortenedCount++
		}
		agent.Idle = nil
		if period.Covers(snapshot.step + 1) {
			agent.Idle = &period
		}
	}
	return shortenedCount
}

// wakeAgents matches neighbors by id, since additions and removals shift the indexes.
func (snapshot *Snapshot) wakeAgents(rules world.Rules, agents world.SortedAgents) {
	attributes := make([]world.Attributes, len(agents))
	positions := make([]world.Position, len(agents))
	// unchangedAgents has the origin's index of each agent with its previous public value, and else -1.
	unchangedAgents := slices.Repeat([]world.AgentIndex{-1}, len(agents))
	for index, agent := range agents {
		positions[index] = agent.Position
		attributes[index], _ = agent.Attributes.Encode(agents.FindIndex) // Edits.Apply leaves no unknown id.
		originIndex, exists := world.SortedAgents(snapshot.Agents).FindIndex(agent.ID)
		if exists && bytes.Equal(agent.Public, snapshot.previousPublics[originIndex]) {
			unchangedAgents[index] = originIndex
		}
	}
	previousGrid := lockstep.NewGrid(snapshot.originRules, snapshot.previousPositions).
		WithAttributes(snapshot.previousAttributes)
	currentGrid := lockstep.NewGrid(rules, positions).WithAttributes(attributes)
	var previous, current []world.AgentIndex
	isNew := func(neighbor world.AgentIndex) bool {
		_, wasNeighbor := slices.BinarySearch(previous, unchangedAgents[neighbor])
		return !wasNeighbor
	}
	for index, agent := range agents {
		if !canWake(agent) {
			continue
		}
		originIndex, _ := world.SortedAgents(snapshot.Agents).FindIndex(agent.ID) // A new agent is not idle.
		previous = previousGrid.FindNeighbors(previous, originIndex)
		current = currentGrid.FindNeighbors(current, world.AgentIndex(index))
		if slices.ContainsFunc(current, isNew) {
			agents[index].Idle = nil
		}
	}
}
