package fork

import (
	"bytes"
	"slices"
	"strings"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

func canWake(agent world.Agent) bool { return agent.Idle != nil && !agent.Idle.NeverWakes() }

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
func (snapshot *Snapshot) wakeAgents(rules world.Rules, agents []world.Agent) {
	positions := make([]world.Position, len(agents))
	// unchangedAgents has the origin's index of each agent with its previous public value, and else -1.
	unchangedAgents := slices.Repeat([]world.AgentIndex{-1}, len(agents))
	compareID := func(agent world.Agent, id string) int { return strings.Compare(agent.ID, id) }
	for index, agent := range agents {
		positions[index] = agent.Position
		originIndex, exists := slices.BinarySearchFunc(snapshot.Agents, agent.ID, compareID)
		if exists && bytes.Equal(agent.Public, snapshot.previousPublics[originIndex]) {
			unchangedAgents[index] = world.AgentIndex(originIndex)
		}
	}
	previousGrid := lockstep.NewGrid(snapshot.originRules, snapshot.previousPositions)
	currentGrid := lockstep.NewGrid(rules, positions)
	var previous, current []world.AgentIndex
	isNew := func(neighbor world.AgentIndex) bool {
		_, wasNeighbor := slices.BinarySearch(previous, unchangedAgents[neighbor])
		return !wasNeighbor
	}
	for index, agent := range agents {
		if !canWake(agent) {
			continue
		}
		originIndex, _ := slices.BinarySearchFunc(snapshot.Agents, agent.ID, compareID) // A new agent is not idle.
		previous = previousGrid.FindNeighbors(previous, world.AgentIndex(originIndex))
		current = currentGrid.FindNeighbors(current, world.AgentIndex(index))
		if slices.ContainsFunc(current, isNew) {
			agents[index].Idle = nil
		}
	}
}
