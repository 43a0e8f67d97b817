package world

import "fmt"

// TrimPath returns the moves of path, which begins at position, that precede its first illegal one.
func (rules Rules) TrimPath(position Position, path Path) (legal Path, moveCount Step) {
	remaining := path
	for ; len(remaining) > 0; moveCount++ {
		next, later := remaining.Follow(position, 1)
		if !rules.Contains(int64(next.X), int64(next.Y)) || !rules.Metric.IsWithin(position, next, rules.MaxSpeed) {
			break
		}
		position, remaining = next, later
	}
	return path[:len(path)-len(remaining)], moveCount
}

// CheckPath returns an error unless a response may declare the path of period at position.
func (rules Rules) CheckPath(position Position, period *IdlePeriod) error {
	if !period.Path.IsValid(position) {
		return fmt.Errorf("idle path: %w", ErrMalformedRecord)
	}
	legal, moveCount := rules.TrimPath(position, period.Path)
	if len(legal) < len(period.Path) {
		return fmt.Errorf("move %d of the idle path leaves the world or exceeds max_speed %d",
			moveCount+1, rules.MaxSpeed)
	}
	if stepCount := period.LastStep - period.SourceStep; moveCount > stepCount {
		return fmt.Errorf("the idle path has %d moves for %d steps", moveCount, stepCount)
	}
	return nil
}
