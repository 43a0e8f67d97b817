package scoreboard

import (
	"sort"

	"outstep/internal/world"
)

// Few past states are ever read. Let agent B be *out of reach* at step c: no laggard can reach its state there.
// For an agent A with clock a <= t < c, the triangle inequality gives
//
//	distance(A at t, B at t) >= distance(A at a, B at c) - (t-a)*MaxSpeed - (c-t)*MaxSpeed > Radius
//
// So no input that remains to be built has a state of B below c, and a wake test reads at most its position at c-1.
// An agent is normally out of reach before each step, so three states suffice at any skew. More are kept for one that
// advances within a laggard's reach: in a period that never wakes, under MaxNeighbors, or while a run is loaded.
//
// The inequality requires that neither agent makes a fast move. A's are derived before B is checked, and B does not
// count as out of reach while it has a recent one (travel.go). follows.go covers readers at any distance.

// history holds an agent's states, run-length encoded.
type history struct {
	// states[i] lasts from firstSteps[i] until the step before firstSteps[i-1], and states[0] until clock.
	states     [3]world.State
	firstSteps [3]world.Step
	clock      world.Step
	// older is nil, or lists the states before firstSteps[2] in ascending order.
	older *[]pastState
}

type pastState struct {
	world.State
	firstStep world.Step
}

func newHistory(step world.Step, state world.State) history {
	return history{[3]world.State{state, state, state}, [3]world.Step{step, step, step}, step, nil}
}

// addStep advances the clock by one step. It may discard a state below outOfReachStep-1, and trim must follow.
func (history *history) addStep(state world.State, outOfReachStep world.Step) {
	history.clock++
	if state != history.states[0] {
		history.pushState(state, outOfReachStep)
	}
}

// pushState begins a state at the clock, which must exceed firstSteps[0].
func (history *history) pushState(state world.State, outOfReachStep world.Step) {
	states, firstSteps := &history.states, &history.firstSteps
	if firstSteps[1] >= outOfReachStep && firstSteps[2] < firstSteps[1] {
		if history.older == nil {
			history.older = new(make([]pastState, 0, 4))
		}
		*history.older = append(*history.older, pastState{states[2], firstSteps[2]})
	}
	states[0], states[1], states[2] = state, states[0], states[1]
	firstSteps[0], firstSteps[1], firstSteps[2] = history.clock, firstSteps[0], firstSteps[1]
}

// trim discards the states below outOfReachStep-1, and the inline public values below outOfReachStep.
func (history *history) trim(outOfReachStep world.Step) {
	for index := 1; index < len(history.states); index++ {
		if history.firstSteps[index-1] <= outOfReachStep {
			history.states[index].Public = nil
		}
	}
	if history.older == nil {
		return
	}
	if history.firstSteps[2] < outOfReachStep {
		history.older = nil
		return
	}
	for older := history.older; len(*older) > 1 && (*older)[1].firstStep < outOfReachStep; {
		(*older)[0], *older = pastState{}, (*older)[1:]
	}
}

// getRecentState returns the state at a step from firstSteps[1] to clock.
func (history *history) getRecentState(step world.Step) *world.State {
	return &history.states[getSignBit(int64(step-history.firstSteps[0]))]
}

// findState returns the state at a step of at most clock, or nil if it was discarded.
func (history *history) findState(step world.Step) *world.State {
	if step >= history.firstSteps[1] {
		return history.getRecentState(step)
	}
	if step >= history.firstSteps[2] {
		return &history.states[2]
	}
	if history.older == nil || step < (*history.older)[0].firstStep {
		return nil
	}
	older := *history.older
	return &older[sort.Search(len(older), func(index int) bool { return older[index].firstStep > step })-1].State
}
