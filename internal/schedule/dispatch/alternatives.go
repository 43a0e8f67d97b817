package dispatch

import "math"

// WindowRule selects an alternative to goodput probing, for comparison: off, aimd, gradient or gradient-long.
var WindowRule string

func getInitialWindow() float64 {
	if WindowRule == "off" {
		return math.MaxFloat32
	}
	return initialWindow
}

// applyAlternativeRule runs at the end of each round.
func (window *window) applyAlternativeRule() {
	window.finishRound()
	latency, wasFull := window.reference.getLatency(), window.reference.wasFull
	switch WindowRule {
	case "aimd": // The loss signal is a call that takes half of the timeout.
		if window.reference.maxLatency > window.timeout/2 {
			window.setLimit(phaseHolding, max(1, window.limit/2))
		} else if wasFull && window.phase == phaseGrowing {
			window.limit *= 2
		} else if wasFull {
			window.limit++
		}
	case "gradient", "gradient-long": // The reference is the lowest mean latency, or a long average.
		if window.heldLatency == 0 {
			window.heldLatency = latency
		} else if WindowRule == "gradient" {
			window.heldLatency = min(window.heldLatency, latency)
		} else {
			window.heldLatency += (latency - window.heldLatency) / 100
		}
		if next := window.limit*min(max(2*window.heldLatency/latency, 0.5), 2) + 1; next < window.limit || wasFull {
			window.limit = next
		}
	}
}
