package dispatch

import (
	"cmp"
	"slices"
	"time"

	"outstep/internal/world"
)

const (
	// maxProbability bounds the benefit of a prediction whose laggards have never changed.
	maxProbability = 0.99
	// maxNeighborsPerScan bounds the time and memory that one scan spends on inputs.
	maxNeighborsPerScan = 1 << 20
)

// predicting starts blocked steps on guessed neighbor states. A prediction that
// proves true becomes the step's ordinary call, so only the others cost anything.
//
// It is off unless Model.PredictionBudget is set, because it costs calls and shows
// the model inputs that may never become true. Turn it on when slots are spare and
// visible states rarely change; journal/prediction.md has the gains.
type predicting struct {
	// credit is the number of discarded predictions that the budget still allows,
	// if every unconfirmed one is discarded.
	credit float64
	// predictor is nil until a step is saved while prediction is on.
	predictor *predictor
	neighbors []world.Neighbor // scratch space
	// scanNeighborCount totals the neighbors of the current scan's predictions.
	scanNeighborCount int
}

// prediction identifies a predicted neighbor set. It equals the true set if
// their sizes are equal and the true set contains all of assumed.
type prediction struct {
	neighborCount int
	// assumed holds the guessed neighbors. It holds the known ones too under
	// MaxNeighbors, where an arrival can displace them.
	assumed []world.Neighbor
}

func (run *Run) trainPredictor(agent world.AgentIndex, next world.State) {
	if run.model.GetPredictionBudget() == 0 {
		return
	}
	if run.predicting.predictor == nil {
		run.predicting.predictor = &predictor{motions: make([]motion, len(run.agents))}
	}
	run.predicting.predictor.recordStep(agent, run.board.GetState(agent), next)
}

// guessNeighbors returns the laggards that are predicted to be within Radius,
// valid until the next call, and the probability that this is exactly right. It
// stops early once the probability is below minProbability.
func (run *Run) guessNeighbors(agent world.AgentIndex, minProbability float64) (guesses []world.Neighbor, probability float64) {
	board, rules := run.board, &run.rules
	clock, center := board.GetClock(agent), board.GetState(agent).Position
	guesses, probability = run.predicting.neighbors[:0], maxProbability
	board.VisitLaggards(agent, func(laggard world.AgentIndex) bool {
		state := board.GetState(laggard)
		position, positionProbability, publicProbability := run.predicting.predictor.predictPosition(rules, laggard, state.Position, clock-board.GetClock(laggard))
		if rules.Metric.IsWithin(center, position, rules.Radius) {
			state.Position = position
			guesses = append(guesses, world.Neighbor{Agent: laggard, State: state})
			probability *= positionProbability * publicProbability
		} else {
			// Most wrong positions are out of sight too.
			probability *= 1 - (1-positionProbability)/4
		}
		return probability >= minProbability
	})
	run.predicting.neighbors = guesses
	return guesses, probability
}

func (run *Run) collectPredictions() {
	run.predicting.scanNeighborCount = 0
	if run.model.GetPredictionBudget() == 0 || run.predicting.credit < 1 || run.predicting.predictor == nil {
		return
	}
	threshold := max(run.getThreshold(run.model.GetPredictionBudget(), run.predicting.credit), run.getSlotThreshold())
	for index := range run.agents {
		agent, state := world.AgentIndex(index), &run.agents[index]
		if state.released || state.calls != nil {
			continue
		}
		// Searching for laggards is costly, so agents with more slack are considered less often.
		skew := run.getNextStep(agent) - run.board.GetLowestClock()
		if skew > run.rules.MaxSkew || run.getNextStep(agent) > run.lastStep || uint32(run.extra.scanCount+index)%uint32(max(1, skew/2)) != 0 {
			continue
		}
		weight := run.getCriticality(agent)
		// The benefit is the weight times the odds of a hit.
		minProbability := threshold / (threshold + weight)
		if minProbability > maxProbability {
			continue
		}
		if _, probability := run.guessNeighbors(agent, minProbability); probability >= minProbability {
			run.extra.candidates = append(run.extra.candidates, candidate{agent, kindPrediction, weight * probability / (1 - probability)})
		}
	}
}

func (run *Run) startPrediction(now time.Duration, agent world.AgentIndex) {
	// Workers hold unconfirmed results in memory, so there are no more than slots.
	if run.predicting.credit < 1 || len(run.extra.calls) >= run.dispatcher.statistics.SlotCount ||
		run.predicting.scanNeighborCount >= maxNeighborsPerScan {
		return
	}
	guesses, _ := run.guessNeighbors(agent, 0)
	run.predicting.neighbors = run.board.AppendNeighbors(guesses, agent)
	neighbors := slices.Clone(run.predicting.neighbors)
	if limit := run.rules.MaxNeighbors; limit > 0 {
		metric, center := run.rules.Metric, run.board.GetState(agent).Position
		slices.SortFunc(neighbors, func(a, b world.Neighbor) int {
			return cmp.Or(cmp.Compare(metric.GetSquaredDistance(center, a.Position), metric.GetSquaredDistance(center, b.Position)), cmp.Compare(a.Agent, b.Agent))
		})
		neighbors = neighbors[:min(len(neighbors), limit)]
		guesses = neighbors
	}
	started, start := run.startExtraCall(now, agent, kindPrediction)
	started.prediction = &prediction{neighborCount: len(neighbors), assumed: slices.Clone(guesses)}
	start.Predicted, start.PredictedNeighbors = true, neighbors
	run.predicting.credit--
	run.predicting.scanNeighborCount += len(neighbors)
	run.statistics.PredictionCount++
}

// cancelDisprovedPredictions frees slots early, and lets their steps be predicted again.
func (run *Run) cancelDisprovedPredictions() {
	run.dropExtraCalls(func(call *call) bool {
		return call.kind == kindPrediction && slices.ContainsFunc(call.prediction.assumed, func(assumed world.Neighbor) bool {
			return run.board.GetClock(assumed.Agent) >= call.Step-1 && !run.board.HasState(call.Step-1, assumed)
		})
	})
}

// resolvePrediction confirms or drops the prediction of a step that has just been released.
func (run *Run) resolvePrediction(agent world.AgentIndex) {
	for call := range run.listCalls(agent) {
		if call.kind != kindPrediction {
			continue
		}
		run.predicting.neighbors = run.board.AppendNeighbors(run.predicting.neighbors[:0], agent)
		if !call.prediction.isEqualTo(run.predicting.neighbors) {
			run.dropExtraCall(call)
			continue
		}
		run.promoteCall(call)
		run.dispatcher.pending.Confirms = append(run.dispatcher.pending.Confirms, Assignment{call.worker.id, call.id})
		run.predicting.credit++
		run.statistics.PredictionHitCount++
	}
}

// isEqualTo compares public values by version, since equal versions have equal bytes.
func (prediction *prediction) isEqualTo(neighbors []world.Neighbor) bool {
	for _, assumed := range prediction.assumed {
		if !slices.ContainsFunc(neighbors, func(actual world.Neighbor) bool {
			return actual.Agent == assumed.Agent && actual.Position == assumed.Position && actual.Public.Step == assumed.Public.Step
		}) {
			return false
		}
	}
	return len(neighbors) == prediction.neighborCount
}
