package scoreboard

import (
	"maps"
	"math/bits"
	"slices"

	"outstep/internal/world"
)

// dueMessages maps a step above the lowest saved clock to a bitset of the agents for which a message becomes due.
// A call delivers what is due, and a period that never wakes ends in a call, so only that one step can be woken.
type dueMessages map[world.Step][]uint64

func (due dueMessages) contains(agent world.AgentIndex, step world.Step) bool {
	words := due[step]
	return words != nil && words[agent/64]>>(agent%64)&1 == 1
}

// WakeAt declares that a message becomes due for the agent at step, or stays due after its call at step-1. That step
// is then a call, unless it is in a period that never wakes. WakeAt must follow the Advance of the record that causes
// it before the next DrainReady or FindMissingDependency. A step of at most the agent's clock has no effect.
func (board *Scoreboard) WakeAt(agent world.AgentIndex, step world.Step) {
	if step <= board.lowestSavedClock || board.dueMessages.contains(agent, step) {
		return
	}
	if board.dueMessages[step] == nil {
		board.dueMessages[step] = make([]uint64, (len(board.agents)+63)/64)
	}
	board.dueMessages[step][agent/64] |= 1 << (agent % 64)
	if board.allowsGuesses && step == board.GetClock(agent)+1 {
		board.unparkAgent(agent)
	}
	if board.observer != nil {
		board.observer.observeDueMessage(world.AgentStep{Agent: agent, Step: step})
	}
}

// findLastUnwokenStep returns the step before the next one at which a message is due, or else limit.
// None may be due at current.step+1.
func (due dueMessages) findLastUnwokenStep(current location, limit world.Step) world.Step {
	step := current.step + 1
	for step < limit && !due.contains(current.agent, step+1) {
		step++
	}
	return step
}

// visitAll proceeds in ascending order.
func (due dueMessages) visitAll(visit func(world.AgentStep)) {
	for _, step := range slices.Sorted(maps.Keys(due)) {
		for index, word := range due[step] {
			for ; word != 0; word &= word - 1 {
				visit(world.AgentStep{Agent: world.AgentIndex(64*index + bits.TrailingZeros64(word)), Step: step})
			}
		}
	}
}
