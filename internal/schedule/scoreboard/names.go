package scoreboard

import (
	"iter"
	"maps"
	"slices"

	"outstep/internal/world"
)

// In a run with births, a record names agents by id, and a saved name is valid. An id that the scoreboard does not
// know is therefore that of an agent that is long removed, or that of a child whose birth is saved on a shard whose
// steps arrive later. The id has the child's first step, so the second case ends when the lowest clock reaches that.
// Once a load has every saved step, a name in the second case proves that the birth was lost.

type naming struct {
	initialIDs world.AgentIDs
	// namesOfUnknown has the uses, during a load, of ids that were possibly unborn.
	namesOfUnknown map[string]nameUse
}

// nameUse is a saved step that names an agent, and the step up to which it needs that agent's states, or 0.
type nameUse struct {
	dependent  world.AgentStep
	neededStep world.Step
}

// SetInitialIDs takes the sorted ids with which a run with births began. It must precede the first search.
func (board *Scoreboard) SetInitialIDs(ids world.AgentIDs) { board.initialIDs = ids }

// MayBeUnborn reports whether an id that FindAgent does not know can still arrive by AddChild.
func (board *Scoreboard) MayBeUnborn(id []byte) bool {
	if firstStep, _ := world.ParseChildID(string(id)); firstStep <= board.lowestClock {
		return false
	}
	_, isInitial := board.initialIDs.FindIndex(string(id))
	return !isInitial
}

// RequireName lets FindMissingDependency check that an id which a saved step names was not lost.
func (board *Scoreboard) RequireName(id []byte, dependent world.AgentStep) {
	board.addNameUse(id, nameUse{dependent: dependent})
}

func (board *Scoreboard) addNameUse(id []byte, use nameUse) {
	if _, isKnown := board.FindAgent(id); isKnown || board.mode != modeLoading || !board.MayBeUnborn(id) {
		return
	}
	if previous, exists := board.namesOfUnknown[string(id)]; !exists || use.neededStep > previous.neededStep {
		board.namesOfUnknown[string(id)] = use
	}
}

// trimNameUses discards the uses that the lowest clock has satisfied.
func (board *Scoreboard) trimNameUses() {
	maps.DeleteFunc(board.namesOfUnknown, func(_ string, use nameUse) bool {
		return use.dependent.Step <= board.lowestClock
	})
}

// findLostBirthDependency is the part of FindMissingDependency that only a run with births needs.
func (board *Scoreboard) findLostBirthDependency() (dependent world.AgentStep, laggard world.AgentIndex, found bool) {
	if board.livingCount == 0 {
		return world.AgentStep{}, noAgent, false
	}
	if board.lowestSavedClock < board.earlyReuseClock {
		return board.lastEarlyReuse, board.frontier.root.findLowest(), true
	}
	for _, id := range slices.Sorted(maps.Keys(board.namesOfUnknown)) {
		use := board.namesOfUnknown[id]
		switch agent, isKnown := board.indexes[id]; {
		case !isKnown && board.MayBeUnborn([]byte(id)):
			return use.dependent, board.frontier.root.findLowest(), true
		case isKnown && board.IsLiving(agent) && board.GetClock(agent) < use.neededStep:
			return use.dependent, agent, true
		}
	}
	return world.AgentStep{}, noAgent, false
}

// listFollowed yields the known agents in follows, except those whose last step is below step.
func (board *Scoreboard) listFollowed(follows world.Follows, step world.Step) iter.Seq[world.AgentIndex] {
	return func(yield func(world.AgentIndex) bool) {
		for agent := range follows.All() {
			if !yield(agent) {
				return
			}
		}
		for id := range follows.IDs() {
			agent, isKnown := board.FindAgent(id)
			if isKnown && (board.IsLiving(agent) || board.GetClock(agent) >= step) && !yield(agent) {
				return
			}
		}
	}
}

func (board *Scoreboard) containsAgent(follows world.Follows, agent world.AgentIndex) bool {
	for followed := range follows.All() {
		if followed >= agent {
			return followed == agent
		}
	}
	for id := range follows.IDs() {
		if string(id) == board.lives[agent].id {
			return true
		}
	}
	return false
}

// findUnbornBlocker returns an agent at the lowest clock if follows has a child that may be unborn, or else noAgent.
func (board *Scoreboard) findUnbornBlocker(follows world.Follows) world.AgentIndex {
	for id := range follows.IDs() {
		if _, isKnown := board.FindAgent(id); !isKnown && board.livingCount > 0 && board.MayBeUnborn(id) {
			return board.frontier.root.findLowest()
		}
	}
	return noAgent
}
