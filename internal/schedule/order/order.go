// Package order decides which of a run's ready steps starts next, and on which endpoint and worker.
//
// By default the lowest step goes first, to the next free slot. Two kinds of cache change that. If measurements show
// that the model server caches prompt prefixes, steps run in temporal blocks and agents stay on one endpoint. And if
// an agent's private value is too large to send with each task, the agent stays on the worker that has it.
// The order affects only speed: any order of ready steps gives the same results.
package order

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// Config has what a Queue reads from its run.
type Config struct {
	AgentCount int
	Routes     *routing.Table
	// GetAgent returns state that the caller stores beside its own, so that an event costs one CPU cache miss.
	GetAgent func(world.AgentIndex) *Agent
	// EstimateLastStep returns the step at which the run is expected to complete or exhaust a budget.
	// Blocks end there, so that a run that a budget pauses has spent it on complete snapshots.
	EstimateLastStep func() world.Step
}

// Agent describes an agent's next step, and where the agent's data is cached.
type Agent struct {
	// IsReleased is set by the caller once the step's input is final. ObserveSave clears it.
	IsReleased             bool
	isQueued, wasAttempted bool

	// The other fields outlast the step.

	// FetchesPrivate is set by the caller if a worker that lacks the agent's private value must read it from a shard.
	FetchesPrivate bool
	// HasSucceeded is set by the caller once a call of the agent has succeeded.
	HasSucceeded bool
	affinity     affinity
}

// IsQueued reports whether the step is in the Queue.
func (agent *Agent) IsQueued() bool { return agent.isQueued }

// WasAttempted reports whether the agent has had a call since its latest save.
func (agent *Agent) WasAttempted() bool { return agent.wasAttempted }

// Queue holds the steps that may start, at most one for each agent.
type Queue struct {
	config Config
	// board is nil until SetBoard. The queue only reads it.
	board *scoreboard.Scoreboard
	rules world.Rules

	// The steps are in six parts, listed in order of priority. Each queued step has at least one
	// entry. Entries are validated lazily: one is stale unless its agent is queued for that step.

	// repeats have had a call that failed or was lost, so they are already late.
	repeats []world.AgentStep
	// These steps wait for a busy endpoint or worker. Those of waiting are warm. Those of waitingCold have lower
	// priority than the recent steps in blocks.
	waiting, waitingCold waitList
	// samples start out of turn for the gainSampler.
	samples []world.AgentStep
	// blocks has the other steps up to blocks.GetLastStep, and buckets those above it.
	blocks  blockQueue
	buckets bucketQueue
	// isFillingBlock is set while buckets may still have steps of the latest block.
	isFillingBlock bool
	// byWorker repeats some entries of buckets.
	byWorker workerQueues
	// count is the number of queued steps.
	count        int
	nextTakeTime time.Duration

	sampler   gainSampler
	movePacer movePacer
	// tick is the number of calls started, plus 1. It is the clock by which an LRU cache ages.
	// A mean latency lasts runningCount ticks.
	tick         int64
	runningCount int
	// peakRunningCount is a decaying maximum. When a window shrinks, the steps that wait must not all expire.
	peakRunningCount float64
	allowsBlocks     bool
}

// NewQueue returns an empty queue. It takes no step before SetBoard.
func NewQueue(config Config) *Queue {
	return &Queue{
		config: config, buckets: newBucketQueue(config.AgentCount), tick: 1, allowsBlocks: true,
		byWorker: workerQueues{byHolder: map[*routing.Worker]*workerQueue{}},
	}
}

// SetBoard supplies the agents' clocks and positions.
func (queue *Queue) SetBoard(board *scoreboard.Scoreboard) {
	queue.board, queue.rules = board, board.GetRules()
}

// SetDispatchOrder applies Model.DispatchOrder from the next Take.
func (queue *Queue) SetDispatchOrder(order pb.DispatchOrder) {
	queue.allowsBlocks = order == pb.DispatchOrder_DISPATCH_ORDER_AUTO
}

// SetRunningCount follows each change in the number of the run's calls that occupy a slot.
func (queue *Queue) SetRunningCount(count int) { queue.runningCount = count }

// Len returns the number of queued steps.
func (queue *Queue) Len() int { return queue.count }

// Push adds the agent's next step, which must not be queued.
func (queue *Queue) Push(agent world.AgentIndex) {
	state, step := queue.config.GetAgent(agent), world.AgentStep{Agent: agent, Step: queue.board.GetClock(agent) + 1}
	switch {
	case state.wasAttempted:
		queue.repeats = append(queue.repeats, step)
	case queue.needsSample(step):
		queue.pushSample(step)
	default:
		queue.pushInOrder(step)
	}
	state.isQueued = true
	queue.count++
}

// Remove removes the agent's step if it is queued.
func (queue *Queue) Remove(agent *Agent) {
	if agent.isQueued {
		agent.isQueued = false
		queue.count--
	}
}

// Measurement is kept with a call from Take until ObserveReport. Other calls have the zero value.
type Measurement struct {
	// pair is set if the gainSampler measures the call.
	pair *callPair
	// isMove is set if the call's worker must fetch the private value.
	isMove bool
	// expectsHit is set if a recently called agent keeps its endpoint inside a block. An agent that has waited
	// longer is at the edge of the sweep, and would miss with any number of concurrent calls.
	expectsHit bool
	// isFirstCall is set if the agent has had no earlier call that a server could have cached.
	isFirstCall bool
}

// CanTake is false while the queued steps wait for the endpoints or workers that have their data.
func (queue *Queue) CanTake(now time.Duration, isPrefetch bool) bool {
	if now < queue.nextTakeTime {
		return false
	}
	held, allowsMove := queue.selectHolder(now, isPrefetch)
	return held != nil || allowsMove
}

// Take removes a step, and selects its endpoint and worker. The caller must start the call.
// It requires a queued step, CanTake, and an open route or a due probe.
// If every step should wait for a busy endpoint, the placement is zero, and CanTake is false until time advances.
func (queue *Queue) Take(now time.Duration, isPrefetch bool) (world.AgentStep, routing.Placement, Measurement) {
	step, target := queue.placeStep(now, isPrefetch)
	if target.Worker == nil {
		queue.nextTakeTime = now + 1
		return step, target, Measurement{}
	}
	state := queue.config.GetAgent(step.Agent)
	isMove := state.FetchesPrivate && state.affinity.workers[0] != target.Worker
	if isMove {
		queue.countMove(now, state.affinity.workers[0])
	}
	measurement := queue.measureCall(now, step, state, target.Route)
	measurement.isMove, measurement.isFirstCall = isMove, state.affinity.lastUseTick == 0
	return step, target, measurement
}

// ObserveAttempt processes every new call: taken, speculative or announced by a worker.
// A nil endpoint leaves the agent's affinity as it is.
func (queue *Queue) ObserveAttempt(step world.AgentStep, endpoint *routing.Endpoint, worker *routing.Worker) {
	state := queue.config.GetAgent(step.Agent)
	state.wasAttempted = true
	if state.isQueued && step.Step == queue.board.GetClock(step.Agent)+1 {
		queue.Remove(state)
	}
	if endpoint == nil {
		return
	}
	affinity, routes := queue.getAffinity(step.Agent, state), queue.config.Routes.List()
	affinity.addWorker(worker, step.Step)
	affinity.lastUseTick = queue.tick
	isUsed := func(other routing.Route) bool { return other.Endpoint == endpoint }
	if !isUsed(routes[affinity.lastIndex]) {
		affinity.lastIndex = int32(max(0, slices.IndexFunc(routes, isUsed)))
	}
}

// CountStart follows ObserveAttempt, unless the call was announced.
func (queue *Queue) CountStart() {
	const decayLatencyCount = 64
	queue.tick++
	decay := max(1, queue.peakRunningCount/float64(queue.runningCount+1)) / decayLatencyCount
	queue.peakRunningCount = max(float64(queue.runningCount), queue.peakRunningCount-decay)
}

// fillsEndpoint reports whether the run's throughput follows that of an endpoint that is near its limit. With a small
// share of the endpoint's calls, it follows the other runs instead.
func (queue *Queue) fillsEndpoint() bool {
	const maxRunCount = 16
	isNearLimit, runningCount := false, 0
	for _, route := range queue.config.Routes.List() {
		isNearLimit = isNearLimit || 2*float64(route.RunningCount) >= route.GetLimits().MaxRunningCount
		runningCount += route.RunningCount
	}
	return isNearLimit && maxRunCount*queue.runningCount >= runningCount
}

// ObserveReport processes the end of a call that occupied its slot for slotTime, which may be only an estimate.
func (queue *Queue) ObserveReport(
	step world.AgentStep, measurement Measurement, report *pb.CallReport, slotTime time.Duration, isSlotTimeExact bool,
) {
	if report.GetOutcome() == pb.Outcome_OUTCOME_SUCCEEDED {
		trial := &queue.sampler.trial
		trial.addCall(step.Step, trialCall{
			callTime: float64(slotTime) / float64(queue.runningCount+1), modelLatency: report.GetModelLatency(),
			isLimited: trial.lastStep > 0 && queue.fillsEndpoint(),
		}, queue.config.AgentCount)
		if measurement.pair != nil {
			_, hasCachedCount := report.GetUsage()[pb.CachedTokensUsage]
			if hasCachedCount || report.GetUsage()[pb.PromptTokensUsage] > 0 { // An instant response reports neither.
				queue.sampler.reportsCachedTokens, queue.sampler.omitsCachedTokens = hasCachedCount, !hasCachedCount
			}
			queue.sampler.addPairedResult(step, measurement.pair, newCallResult(report, slotTime), queue.runningCount)
		}
		if measurement.expectsHit {
			queue.sampler.activeShare.AddSample(newCallResult(report, 0).getCachedShare(), latencyWindow)
		}
	}
	queue.movePacer.observeReport(report, slotTime, isSlotTimeExact, measurement.isMove)
}

// WasEvicted reports whether a call that a block should have kept warm found less than half of the usual
// share of its prompt cached. It is false for a server that does not report cached tokens.
func (queue *Queue) WasEvicted(measurement Measurement, report *pb.CallReport) bool {
	return measurement.expectsHit && report.GetUsage()[pb.PromptTokensUsage] > 0 &&
		newCallResult(report, 0).getCachedShare() < queue.sampler.activeShare.Value/2
}

// ExcludesEviction reports whether the server reports cached tokens, and the call hit or was its agent's first.
func (measurement Measurement) ExcludesEviction(report *pb.CallReport) bool {
	_, hasCachedCount := report.GetUsage()[pb.CachedTokensUsage]
	return hasCachedCount && (measurement.isFirstCall || 2*newCallResult(report, 0).getCachedShare() > 1)
}

// ObserveSave resets the agent for its next step. hadCall is false if the step was saved without a known call.
func (queue *Queue) ObserveSave(agent *Agent, hadCall bool) {
	queue.Remove(agent)
	agent.IsReleased, agent.wasAttempted = false, false
	if hadCall {
		agent.affinity.lastUseTick = queue.tick
	}
}

// Statistics describes the mechanisms of a Queue.
type Statistics struct {
	// CacheGain is (cold - warm) / (cold + warm) in PairCount pairs of calls or in a trial, or 0 unless significant.
	CacheGain                     float64
	PairCount                     int
	HasFoundCache, IsFillingBlock bool
	// LastBlockStep is the last step of the latest block, or 0.
	LastBlockStep world.Step
	// WaitListLength counts the entries of steps that wait for a busy endpoint or worker.
	WaitListLength int
}

// GetStatistics affects no decision.
func (queue *Queue) GetStatistics() Statistics {
	return Statistics{
		CacheGain: queue.sampler.getGain(), PairCount: queue.sampler.estimator.CountPairs(),
		HasFoundCache: queue.sampler.hasFoundCache, IsFillingBlock: queue.isFillingBlock,
		LastBlockStep: queue.blocks.GetLastStep(), WaitListLength: len(queue.waiting.all) + len(queue.waitingCold.all),
	}
}
