package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// maxProbability bounds the benefit of a prediction whose laggards have never changed.
	maxProbability = 0.99
	// maxNeighborsPerScan bounds the time and memory that one scan spends on inputs.
	maxNeighborsPerScan = 1 << 20
	// A scan considers no further agent once it has visited maxLaggardsPerScan laggards.
	maxLaggardsPerScan = 1 << 18
)

// predictor is the speculator that starts blocked steps on predicted neighbor states. A
// prediction that proves true becomes the step's ordinary call, so only the others cost anything.
//
// It is off unless Model.PredictionBudget is set, because it costs calls and shows
// the model inputs that may never become true. Turn it on when slots are spare and
// visible states rarely change; journal/prediction.md has the gains.
type predictor struct {
	run *Run
	// credit is the number of discarded predictions that the budget still allows,
	// if every unconfirmed one is discarded.
	credit float64
	// motionModel is nil until a step is saved while prediction is on.
	motionModel *motionModel
	neighbors   []world.Neighbor // scratch space
	// scanCount counts the passes over all agents. A pass takes several scans if they reach maxLaggardsPerScan.
	scanCount uint32
	// nextAgentIndex is where the next scan begins. scanLaggardCount totals the visits of the current one.
	nextAgentIndex, scanLaggardCount int
	// scanNeighborCount totals the neighbors of the current scan's predictions.
	scanNeighborCount int
	// neighborIndexes is the scratch space of prediction.isEqualTo.
	neighborIndexes []int32
}

// prediction identifies a predicted neighbor set. It equals the true set if
// their sizes are equal and the true set contains all of assumed.
type prediction struct {
	neighborCount int
	// assumed holds the predicted neighbors. It holds the known ones too under
	// MaxNeighbors, where an arrival can displace them.
	assumed []world.Neighbor
}

func (predictor *predictor) observeStep(agent world.AgentIndex, state world.State) {
	run := predictor.run
	if run.model.GetPredictionBudget() == 0 {
		return
	}
	if predictor.motionModel == nil {
		predictor.motionModel = &motionModel{rules: run.rules, motions: make([]motion, len(run.agents))}
	}
	predictor.motionModel.recordStep(agent, run.board.GetState(agent), state)
	predictor.credit += run.model.GetPredictionBudget()
}

// observeOutcome does nothing, since only saved states decide whether a prediction is true.
func (*predictor) observeOutcome(time.Duration, *call, pb.Outcome) {}

// predictNeighbors returns the laggards that are predicted to be visible,
// valid until the next call, and the probability that this is exactly right. It
// stops early once the probability is below minProbability.
func (predictor *predictor) predictNeighbors(
	agent world.AgentIndex, minProbability float64,
) (predicted []world.Neighbor, probability float64) {
	board := predictor.run.board
	clock := board.GetClock(agent)
	predicted, probability = predictor.neighbors[:0], maxProbability
	board.VisitLaggards(agent, func(laggard world.AgentIndex) bool {
		predictor.scanLaggardCount++
		state := board.GetState(laggard)
		forecast := predictor.motionModel.predictState(laggard, state.Position, clock-board.GetClock(laggard))
		if board.IsVisible(agent, laggard, forecast.position) {
			state.Position = forecast.position
			predicted = append(predicted, world.Neighbor{Agent: laggard, State: state})
			probability *= forecast.positionProbability * forecast.publicProbability
		} else {
			// Most mispredicted positions are outside Radius too.
			probability *= 1 - (1-forecast.positionProbability)/4
		}
		return probability >= minProbability
	})
	predictor.neighbors = predicted
	return predicted, probability
}

func (predictor *predictor) appendCandidates(_ time.Duration, candidates []candidate) []candidate {
	run := predictor.run
	if run.model.GetPredictionBudget() == 0 || predictor.credit < 1 {
		return candidates
	}
	firstIndex := predictor.nextAgentIndex
	if firstIndex == 0 {
		predictor.scanCount++
	}
	predictor.nextAgentIndex, predictor.scanLaggardCount, predictor.scanNeighborCount = 0, 0, 0
	threshold := run.speculation.getThreshold(run.model.GetPredictionBudget(), predictor.credit)
	for index := firstIndex; index < len(run.agents); index++ {
		if predictor.scanLaggardCount >= maxLaggardsPerScan {
			predictor.nextAgentIndex = index
			break
		}
		agent, state := world.AgentIndex(index), &run.agents[index]
		if state.IsReleased || state.calls != nil || run.getNextStep(agent) > run.lastStep || run.board.IsIdle(agent) ||
			run.reuse.covers(run.getNextStep(agent)) || run.isWithheld(agent) || !run.IsLiving(agent) {
			continue
		}
		// Searching for laggards is costly, so agents with more slack are considered less often.
		skew := run.getNextStep(agent) - run.board.GetLowestSavedClock()
		if skew > run.rules.GetSkewLimit() || run.getNextStep(agent) > run.getStepCap() ||
			(predictor.scanCount+uint32(index))%uint32(max(1, skew/2)) != 0 {
			continue
		}
		weight := run.getCriticality(agent)
		// The benefit is the weight times the odds of a hit.
		minProbability := threshold / (threshold + weight)
		if minProbability > maxProbability {
			continue
		}
		if _, probability := predictor.predictNeighbors(agent, minProbability); probability >= minProbability {
			candidates = append(candidates, candidate{predictor, agent, weight * probability / (1 - probability)})
		}
	}
	return candidates
}

func (predictor *predictor) startCall(now time.Duration, agent world.AgentIndex) {
	run := predictor.run
	// Workers hold unconfirmed results in memory, so there are no more than slots.
	if predictor.credit < 1 || len(run.speculation.calls) >= run.dispatcher.statistics.SlotCount ||
		predictor.scanNeighborCount >= maxNeighborsPerScan {
		return
	}
	assumed, _ := predictor.predictNeighbors(agent, 0)
	predictor.neighbors = run.board.AppendNeighbors(assumed, agent)
	neighbors := slices.Clone(predictor.neighbors)
	if run.rules.MaxNeighbors > 0 {
		neighbors = run.board.ApplyMaxNeighbors(agent, neighbors)
		assumed = neighbors
	}
	started, start := run.speculation.startCall(now, agent, kindPrediction)
	started.prediction = &prediction{neighborCount: len(neighbors), assumed: slices.Clone(assumed)}
	start.Predicted, start.PredictedNeighbors = true, neighbors
	predictor.credit--
	predictor.scanNeighborCount += len(neighbors)
	run.statistics.PredictionCount++
}

func (predictor *predictor) resolveCall(call *call) {
	run := predictor.run
	if !run.isReleased(call.AgentStep) {
		// An early cancellation frees the slot, and lets the step be predicted again.
		if slices.ContainsFunc(call.prediction.assumed, func(assumed world.Neighbor) bool {
			return run.board.GetClock(assumed.Agent) >= call.Step-1 && !run.board.HasState(call.Step-1, assumed)
		}) {
			run.cancelCall(call)
		}
		return
	}
	predictor.neighbors = run.board.AppendNeighbors(predictor.neighbors[:0], call.Agent)
	if predictor.neighborIndexes == nil {
		predictor.neighborIndexes = make([]int32, len(run.agents))
	}
	if !call.prediction.isEqualTo(predictor.neighbors, predictor.neighborIndexes) {
		run.cancelCall(call)
		return
	}
	run.promoteCall(call)
	run.dispatcher.pending.Confirms = append(run.dispatcher.pending.Confirms, call.getAssignment())
	predictor.credit++
	run.statistics.PredictionHitCount++
}

// isEqualTo compares public values by version, since equal versions have equal bytes.
// indexes has an element of any value for each agent, and makes the comparison linear in the size of a crowd.
func (prediction *prediction) isEqualTo(neighbors []world.Neighbor, indexes []int32) bool {
	for index, actual := range neighbors {
		indexes[actual.Agent] = int32(index)
	}
	for _, assumed := range prediction.assumed {
		index := int(indexes[assumed.Agent])
		if index >= len(neighbors) {
			return false
		}
		actual := neighbors[index]
		if actual.Agent != assumed.Agent || actual.Position != assumed.Position ||
			actual.Public.Step != assumed.Public.Step {
			return false
		}
	}
	return len(neighbors) == prediction.neighborCount
}
