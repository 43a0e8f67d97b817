package world

import "cmp"

// Position satisfies 0 <= X, Y < MaxCoordinate.
type Position struct{ X, Y int32 }

// Metric selects the distance function.
type Metric uint8

// The supported metrics.
const (
	Euclidean Metric = iota
	Chebyshev
)

// maxDistance exceeds the distance between any two positions, and its square fits in an int64.
const maxDistance = 2 * MaxCoordinate

// GetSquaredDistance returns the exact square of the distance, which is below 2^61.
func (metric Metric) GetSquaredDistance(a, b Position) int64 {
	dx, dy := int64(a.X)-int64(b.X), int64(a.Y)-int64(b.Y)
	if metric == Chebyshev {
		return max(dx*dx, dy*dy)
	}
	return dx*dx + dy*dy
}

// IsWithin reports whether a and b are at most limit apart, for any limit >= 0.
func (metric Metric) IsWithin(a, b Position, limit int64) bool {
	return limit >= maxDistance || metric.GetSquaredDistance(a, b) <= limit*limit
}

// Rules holds the parameters that determine the dependencies between steps.
type Rules struct {
	Width, Height    int64 // 1 to MaxCoordinate
	Radius, MaxSpeed int64 // 0 to MaxCoordinate
	Metric           Metric
	MaxSkew          Step // step s is called only while s - lowest clock <= MaxSkew
	MaxNeighbors     int  // 0 selects every agent within Radius
	Lookahead        Step // the steps that a remote effect takes, at most 64; 0 forbids remote effects
	MessageDelay     Step // the steps that a message takes if that is less than Lookahead, or else 0
	HasBirths        bool // responses may spawn and remove agents
}

// GetMessageDelay returns the steps that a message takes, or 0 if the run has no messages.
func (rules Rules) GetMessageDelay() Step { return cmp.Or(rules.MessageDelay, rules.Lookahead) }

// GetSkewLimit returns the most steps by which a step that is saved may exceed the lowest clock.
func (rules Rules) GetSkewLimit() Step {
	return min(rules.MaxSkew, cmp.Or(rules.GetMessageDelay(), rules.MaxSkew))
}

// AllowsGuesses reports whether only its inbox keeps a call from starting one step above the skew limit.
func (rules Rules) AllowsGuesses() bool {
	return 0 < rules.MessageDelay && rules.MessageDelay < rules.MaxSkew
}

// GetCallLimit is GetSkewLimit for a call that starts, which may be a guess.
func (rules Rules) GetCallLimit() Step {
	if rules.AllowsGuesses() {
		return rules.MessageDelay + 1
	}
	return rules.GetSkewLimit()
}

// Contains reports whether (x, y) lies inside the world.
func (rules Rules) Contains(x, y int64) bool {
	return 0 <= x && x < rules.Width && 0 <= y && y < rules.Height
}

// GetReach returns the inclusive distance within which an agent that is lag
// steps behind could still become a neighbor.
func (rules Rules) GetReach(lag Step) int64 {
	return rules.Radius + int64(lag)*rules.MaxSpeed
}
