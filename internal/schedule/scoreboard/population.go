package scoreboard

import (
	"maps"
	"slices"

	"outstep/internal/world"
)

// Births need no new wait. Follow an unsaved state backward, passing from a child's first state to its parent's state
// one step earlier, until a saved state of a living agent. Each link is at most MaxSpeed long, so that ancestor is a
// laggard wherever its descendant could be, and the bounds of history.go hold for descendants too. This requires that
// a child is added before its parent advances. A removed agent is no laggard: it leaves the frontier and the counts of
// the layers, and the archive has its remaining states.
//
// An index holds one agent at a time. It becomes vacant once no search can read that agent's last state, which is
// when the lowest saved clock is two steps higher. So memory follows the living agents.

type lifePhase uint8

const (
	lifeVacant lifePhase = iota
	lifeLiving
	lifeRemoved
)

type life struct {
	id string
	// firstStep is at least Config.FirstStep. The last step of a removed agent is its clock.
	firstStep world.Step
	phase     lifePhase
}

// population is empty in a run without births.
type population struct {
	// lives is indexed by agent, and indexes has each one that is not vacant.
	lives   []life
	indexes map[string]world.AgentIndex
	// removals lists the removed agents by their last step. An item is stale if its index was reused early.
	removals        map[world.Step][]world.AgentIndex
	livingCount     int
	lastRemovalStep world.Step
	// lastEarlyReuse is the latest birth into an index whose previous agent a search could still read, and
	// earlyReuseClock the lowest clock that the saved steps must have reached for that.
	lastEarlyReuse  world.AgentStep
	earlyReuseClock world.Step
	naming
}

func newPopulation(config *Config) population {
	added := population{
		lives: make([]life, len(config.IDs)), indexes: make(map[string]world.AgentIndex, len(config.IDs)),
		removals: map[world.Step][]world.AgentIndex{}, lastRemovalStep: -1,
		naming: naming{namesOfUnknown: map[string]nameUse{}},
	}
	for agent, id := range config.IDs {
		if id != "" {
			added.lives[agent], added.indexes[id] = life{id, config.FirstStep, lifeLiving}, world.AgentIndex(agent)
		}
	}
	added.livingCount = len(added.indexes)
	return added
}

// HasBirths reports whether Config.IDs was set.
func (board *Scoreboard) HasBirths() bool { return board.lives != nil }

// CountIndexes returns the bound of all agent indexes.
func (board *Scoreboard) CountIndexes() int { return len(board.agents) }

// CountLiving returns the number of agents that are not removed.
func (board *Scoreboard) CountLiving() int {
	if board.lives == nil {
		return len(board.agents)
	}
	return board.livingCount
}

// IsLiving reports whether the index holds an agent that is not removed.
func (board *Scoreboard) IsLiving(agent world.AgentIndex) bool {
	return board.lives == nil || int(agent) < len(board.lives) && board.lives[agent].phase == lifeLiving
}

// GetID returns the id of the latest agent with this index, in a run with births.
func (board *Scoreboard) GetID(agent world.AgentIndex) string { return board.lives[agent].id }

// FindAgent returns the index of an agent that is living, or whose last state a search may still read.
func (board *Scoreboard) FindAgent(id []byte) (agent world.AgentIndex, ok bool) {
	agent, ok = board.indexes[string(id)]
	return agent, ok
}

// GetReuseStep returns the step below which an agent's last step must be for a child to take its index.
func (board *Scoreboard) GetReuseStep() world.Step { return board.lowestSavedClock - 1 }

// ReserveIndexes makes every index below count valid.
func (board *Scoreboard) ReserveIndexes(count int) {
	if count <= len(board.agents) {
		return
	}
	board.agents, board.lives, board.indexedCount = Extend(board.agents, count), Extend(board.lives, count), count
	board.attributes, board.remoteStatuses = Extend(board.attributes, count), Extend(board.remoteStatuses, count)
	if count := (count + 63) / 64; len(board.dueMessages) > 0 {
		for step, words := range board.dueMessages {
			board.dueMessages[step] = Extend(words, count)
		}
	}
}

// Extend appends zero values until table has at least length elements. A nil table, which is unused, stays nil.
func Extend[Table ~[]Element, Element any](table Table, length int) Table {
	if table == nil || length <= len(table) {
		return table
	}
	return append(table, make(Table, length-len(table))...)
}

// AddChild records that a child's first state was saved. It must precede the Advance of the parent to that step.
// It reports false if that contradicts the steps so far.
func (board *Scoreboard) AddChild(first world.AgentStep, id string, state world.State) bool {
	agent, step := first.Agent, first.Step
	board.ReserveIndexes(int(agent) + 1)
	status := &board.agents[agent]
	if _, isKnown := board.indexes[id]; isKnown || board.IsLiving(agent) || step <= board.lowestClock {
		return false
	}
	if status.isOutdated {
		board.updateFrontier()
	}
	if board.lives[agent].phase == lifeRemoved {
		// A load takes each shard at its own pace. The reuse proves that the others are far enough.
		if board.mode != modeLoading {
			return false
		}
		if clock := status.clock + 2; clock > board.earlyReuseClock {
			board.lastEarlyReuse, board.earlyReuseClock = first, clock
		}
		board.vacateIndex(agent)
	}
	*status = newAgentStatus(step, state)
	status.outOfReachStep = step - 1
	board.lives[agent], board.indexes[id] = life{id, step, lifeLiving}, agent
	board.livingCount++
	board.countAgents(step, 1)
	added := board.buildEntry(agent)
	board.frontier.insert(&added)
	if board.mode != modeLoading {
		board.enqueueChecks([]location{added.location})
	}
	return true
}

// RemoveAgent declares that the agent's clock is its last step. It must follow New or Advance, and SetAttributes.
func (board *Scoreboard) RemoveAgent(agent world.AgentIndex) {
	step := board.GetClock(agent)
	board.markOutdated(agent)
	board.lives[agent].phase = lifeRemoved
	board.removals[step] = append(board.removals[step], agent)
	board.livingCount--
	board.lastRemovalStep = max(board.lastRemovalStep, step)
	for _, words := range board.dueMessages {
		words[agent/64] &^= 1 << (agent % 64)
	}
	board.countAgents(step, -1)
}

func (board *Scoreboard) isRemovedAt(agent world.AgentIndex, step world.Step) bool {
	return board.lives[agent].phase == lifeRemoved && board.GetClock(agent) == step
}

// vacateIndexes frees the agents with this last step.
func (board *Scoreboard) vacateIndexes(lastStep world.Step) {
	for _, agent := range board.removals[lastStep] {
		if board.isRemovedAt(agent, lastStep) {
			board.vacateIndex(agent)
		}
	}
	delete(board.removals, lastStep)
}

// vacateIndex keeps the location, by which a pending update finds the agent's entry in the frontier.
func (board *Scoreboard) vacateIndex(agent world.AgentIndex) {
	status := &board.agents[agent]
	delete(board.indexes, board.lives[agent].id)
	board.lives[agent].phase = lifeVacant
	status.history = newHistory(status.clock, world.State{Position: status.states[0].Position})
	if board.attributes != nil {
		board.attributes[agent] = attributeVersion{}
	}
	if board.remoteStatuses != nil {
		board.remoteStatuses[agent] = remoteStatus{}
	}
}

func (board *Scoreboard) appendRemovedAgents(buffer []location) []location {
	for _, step := range slices.Sorted(maps.Keys(board.removals)) {
		for _, agent := range board.removals[step] {
			if board.isRemovedAt(agent, step) {
				buffer = append(buffer, board.getLocation(agent))
			}
		}
	}
	return buffer
}

// getFirstStep returns the lowest step at which the scoreboard has had a state of the agent.
func (board *Scoreboard) getFirstStep(agent world.AgentIndex) world.Step {
	if board.lives == nil {
		return board.firstStep
	}
	return board.lives[agent].firstStep
}

// getLastChangeStep returns a step above which every agent has the state and the neighbors of the step before.
func (board *Scoreboard) getLastChangeStep() world.Step {
	if board.lives == nil {
		return board.frontier.root.highestChangeStep
	}
	// Under MaxNeighbors, a removal lets a farther agent into the next step's neighbors.
	return max(board.frontier.root.highestChangeStep, board.lastRemovalStep+1)
}

// precedes reports whether a comes before b in id order. Either may be world.MaxAgentCount, which follows all agents.
func (board *Scoreboard) precedes(a, b world.AgentIndex) bool {
	if board.lives == nil || max(a, b) == world.MaxAgentCount {
		return a < b
	}
	return board.lives[a].id < board.lives[b].id
}
