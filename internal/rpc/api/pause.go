package api

import (
	"fmt"
	"strconv"

	"outstep/internal/world"
)

// ParsePauseStep parses the parameter at_step of a pause. It returns 0 for "none".
func ParsePauseStep(text string) (world.Step, error) {
	if text == "none" {
		return 0, nil
	}
	step, err := strconv.Atoi(text)
	if err != nil || step < 1 || step > world.MaxStep {
		return 0, fmt.Errorf("must be a step from 1 to %d, or none; got %.50q", world.MaxStep, text)
	}
	return world.Step(step), nil
}
