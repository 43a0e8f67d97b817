package scoreboard

import "outstep/internal/world"

// SetStepCap throttles every agent at step, as the skew limit does at its own. Steps that are released or derived
// already stay so, which makes it cheap to call for every step. world.MaxStep removes the cap, and Delegate needs that.
func (board *Scoreboard) SetStepCap(step world.Step) { board.stepCap = step }

// GetStepCap returns the argument of the latest SetStepCap, or world.MaxStep.
func (board *Scoreboard) GetStepCap() world.Step { return board.stepCap }
