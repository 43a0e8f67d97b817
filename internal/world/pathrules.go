package world

import "fmt"

// TrimPath returns the moves of the period's path that precede its first illegal one. position is that at SourceStep.
func (rules Rules) TrimPath(position Position, period *IdlePeriod) (legal Path, moveCount Step) {
	path, remaining := period.Path, period.Path
	for ; len(remaining) > 0; moveCount++ {
		next, later := remaining.Follow(position, 1)
		hasLegalSpeed := rules.AllowsTravel(period, moveCount+1) ||
			rules.Metric.IsWithin(position, next, rules.MaxSpeed)
		if !hasLegalSpeed || !rules.Contains(int64(next.X), int64(next.Y)) {
			break
		}
		position, remaining = next, later
	}
	return path[:len(path)-len(remaining)], moveCount
}

// AllowsTravel reports whether the move of step SourceStep+offset may exceed MaxSpeed. It appears in the inputs of
// the next step, which must be at least Lookahead steps after the response that declared it.
func (rules Rules) AllowsTravel(period *IdlePeriod, offset Step) bool {
	return rules.Lookahead > 0 && period.NeverWakes() && period.ElapsedStepCount+offset+1 >= rules.Lookahead
}

// CheckPath returns an error unless a response may declare the path of period at position.
func (rules Rules) CheckPath(position Position, period *IdlePeriod) error {
	if !period.Path.IsValid(position) {
		return fmt.Errorf("idle path: %w", ErrMalformedRecord)
	}
	legal, moveCount := rules.TrimPath(position, period)
	if len(legal) < len(period.Path) {
		return fmt.Errorf("move %d of the idle path leaves the world or exceeds max_speed %d",
			moveCount+1, rules.MaxSpeed)
	}
	if stepCount := period.LastStep - period.SourceStep; moveCount > stepCount {
		return fmt.Errorf("the idle path has %d moves for %d steps", moveCount, stepCount)
	}
	return nil
}
