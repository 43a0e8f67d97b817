package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// Run is the scheduling state of one run. It starts calls once it is loaded and
// started, while it is not paused.
type Run struct {
	dispatcher *Dispatcher
	uid        world.RunUID
	model      *pb.Model
	rules      world.Rules
	// board is nil until Load.
	board           *scoreboard.Scoreboard
	started, paused bool

	agents      []agentState
	ready       readyQueue
	readyBuffer []world.AgentIndex
	// delayedAgents holds the agents whose next step is in a backoff.
	delayedAgents map[world.AgentIndex]bool

	runningCallCount, attachedCallCount int
	// canceledCallCount counts the running calls that are canceled.
	canceledCallCount         int
	consecutiveRejectionCount int
	// nextStartTime is the earliest start that the rate limit and backoff allow.
	nextStartTime time.Duration
	lastCallID    CallID

	savedStepCount           int64
	savedUsage, unsavedUsage map[string]float64
	firstStep, lastStep      world.Step
	statistics               RunStatistics

	extra      extraCalls
	hedging    hedging
	predicting predicting
}

// AddRun registers a run, so that announced calls of it are adopted.
func (dispatcher *Dispatcher) AddRun(uid world.RunUID, spec *pb.RunSpec) *Run {
	run := &Run{
		dispatcher: dispatcher, uid: uid, model: spec.GetModel(),
		agents:        make([]agentState, spec.GetAgentCount()),
		ready:         newReadyQueue(int(spec.GetAgentCount())),
		delayedAgents: map[world.AgentIndex]bool{},
		unsavedUsage:  map[string]float64{},
		firstStep:     world.Step(spec.GetFirstStep()),
		lastStep:      world.Step(spec.GetSteps()),
	}
	dispatcher.runs = append(dispatcher.runs, run)
	return run
}

// RemoveRun cancels the run's calls and forgets it.
func (dispatcher *Dispatcher) RemoveRun(run *Run) {
	for agent := range run.agents {
		for call := range run.listCalls(world.AgentIndex(agent)) {
			run.detachCall(call)
			dispatcher.cancelCall(call)
		}
	}
	dispatcher.runs = slices.DeleteFunc(dispatcher.runs, func(other *Run) bool { return other == run })
}

func (dispatcher *Dispatcher) findRun(uid world.RunUID) *Run {
	for _, run := range dispatcher.runs {
		if run.uid == uid {
			return run
		}
	}
	return nil
}

// Load hands over a scoreboard on which DrainReady has not been called. Its clocks
// may differ. From then on the run is its only owner.
func (run *Run) Load(board *scoreboard.Scoreboard) {
	run.board, run.rules = board, board.GetRules()
	for agent := range world.AgentIndex(len(run.agents)) {
		run.savedStepCount += int64(board.GetClock(agent) - run.firstStep)
		run.settleCalls(world.AgentStep{Agent: agent, Step: board.GetClock(agent)})
	}
}

// Start allows calls, after Load. To repeat no call, the caller first lets every
// worker announce its calls, and then reports every step saved up to that moment.
func (run *Run) Start() { run.started = true }

// SetModel replaces the run's limits, timeouts and budgets.
func (run *Run) SetModel(model *pb.Model) {
	if model.GetMaxCallsPerSecond() != run.model.GetMaxCallsPerSecond() {
		run.nextStartTime = 0
	}
	run.model = model
}

// Pause stops new calls. Ordinary calls in flight continue.
func (run *Run) Pause() {
	run.paused = true
	run.dropExtraCalls(func(*call) bool { return true })
}

// Resume undoes a pause and resets the failure counts of every step.
func (run *Run) Resume() {
	if !run.paused {
		return
	}
	run.paused = false
	for agent := range run.agents {
		if retry := run.agents[agent].retry; retry != nil {
			retry.failureCount, retry.billedFailureCount, retry.invalidCount = 0, 0, 0
		}
	}
}

func (run *Run) requestPause(step *world.AgentStep, cause string, response []byte) {
	if !run.paused {
		run.Pause()
		pauses := &run.dispatcher.pending.Pauses
		*pauses = append(*pauses, Pause{Run: run.uid, Step: step, Cause: cause, Response: response})
	}
}

// Advance reports that the agent's next step was saved with the given state.
func (run *Run) Advance(agent world.AgentIndex, state world.State) {
	run.dequeueStep(agent)
	run.trainPredictor(agent, state)
	run.board.Advance(agent, state)
	if run.started {
		// Steps that are replayed before the start earned their credit under an earlier dispatcher.
		run.hedging.earnCredit(run.model.GetHedgeBudget())
		run.predicting.credit += run.model.GetPredictionBudget()
	}
	run.savedStepCount++
	delete(run.delayedAgents, agent)
	run.agents[agent] = agentState{calls: run.agents[agent].calls}
	run.settleCalls(world.AgentStep{Agent: agent, Step: run.board.GetClock(agent)})
}

// settleCalls ends the agent's calls up to a saved step. A record does not name
// its call, so a finished call is presumed to have produced it.
func (run *Run) settleCalls(saved world.AgentStep) {
	var winner *call
	for call := range run.listCalls(saved.Agent) {
		if call.Step == saved.Step && call.kind != kindPrediction && (winner == nil || call.finished) {
			winner = call
		}
	}
	for call := range run.listCalls(saved.Agent) {
		if call.Step > saved.Step {
			continue
		}
		run.detachCall(call)
		if call != winner && call.Step == saved.Step {
			run.discardCall(call)
		}
		run.dispatcher.cancelCall(call)
	}
}
