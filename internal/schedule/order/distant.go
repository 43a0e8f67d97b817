package order

import (
	"math"
	"time"

	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// takeDistantStep dequeues a step that tests a failing route. Steps that fail by themselves are often adjacent, as
// those of one role in an agents file are, so it prefers agents that the golden ratio spreads over the whole run.
func (queue *Queue) takeDistantStep(now time.Duration, probed routing.Route, isPrefetch bool) (world.AgentStep, bool) {
	const maxCandidateCount = 16
	for offset := range int64(maxCandidateCount) {
		_, fraction := math.Modf(float64(queue.tick%(1<<20)*maxCandidateCount+offset) * math.Phi)
		agent := world.AgentIndex(fraction * float64(queue.board.CountIndexes()))
		if state := queue.config.GetAgent(agent); state.isQueued && !state.wasAttempted {
			queue.Remove(state)
			return world.AgentStep{Agent: agent, Step: queue.board.GetClock(agent) + 1}, true
		}
	}
	return queue.takeProbeStep(now, probed, isPrefetch)
}
