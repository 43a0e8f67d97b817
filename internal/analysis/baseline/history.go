package baseline

import (
	"math"

	"outstep/internal/world"
)

// historyDecay is the weight that a sample keeps after each step; see journal/gpu-model.md for other values.
const historyDecay = 0.65

// durationHistory predicts which agents are slow from their earlier calls, which is all that a real lockstep knows.
type durationHistory struct {
	// agents[i] sums the logarithms of the durations of agent i, with decaying weights. total sums those of all calls.
	agents []weightedSum
	total  weightedSum
}

type weightedSum struct{ sum, weight float64 }

// startStep must precede the other methods in each step.
func (history *durationHistory) startStep(agentCount int) {
	if history.agents == nil {
		history.agents = make([]weightedSum, agentCount)
	}
	for index, samples := range history.agents {
		history.agents[index] = weightedSum{historyDecay * samples.sum, historyDecay * samples.weight}
	}
}

// addSample takes durations in any one unit.
func (history *durationHistory) addSample(agent world.AgentIndex, duration float64) {
	logarithm := math.Log1p(duration)
	for _, samples := range [...]*weightedSum{&history.agents[agent], &history.total} {
		samples.sum += logarithm
		samples.weight++
	}
}

// estimateLogDuration counts the mean of all calls as one further sample of the agent.
func (history *durationHistory) estimateLogDuration(agent world.AgentIndex) float64 {
	samples := history.agents[agent]
	return (samples.sum + history.total.sum/max(1, history.total.weight)) / (samples.weight + 1)
}
