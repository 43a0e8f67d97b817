// Package scoreboard decides which agent steps may run. It is pure: saved
// states go in, ready agents and their lockstep neighbors come out.
//
// Agent A at clock t is ready for step t+1 when t+1 - lowest clock <= MaxSkew
// and no laggard blocks it. A laggard is an agent B at a clock c < t, and it
// blocks A when
//
//	distance(A at t, B at c) - (t-c)*MaxSpeed <= cutoff
//
// The cutoff is Radius, or the distance of A's k-th nearest known neighbor at t
// once k = MaxNeighbors of them are known. journal/readiness-rule.md has the proofs.
package scoreboard

import "outstep/internal/world"

// Config holds the constants of one run.
type Config struct {
	Rules world.Rules
	// FirstStep is the step of the initial states, and LastStep the last step to compute. No neighbor wakes
	// an agent at step FirstStep+1, so unless the run begins at FirstStep, that step must be saved for every agent.
	FirstStep, LastStep world.Step
}

type phase uint8

const (
	phaseUnchecked    phase = iota // listed in Scoreboard.unchecked
	phaseThrottled                 // listed in the throttled agents of its clock's layer
	phaseBlocked                   // linked into the waiters of its blocker
	phaseAwaitingSave              // linked into the waiters of an agent whose derived state is in its input
	phaseReady                     // listed in Scoreboard.ready
	phaseReleased                  // returned by DrainReady, or at LastStep
)

const noAgent world.AgentIndex = -1

type agentStatus struct {
	state world.State // at clock
	// savedClock <= requestedClock <= clock. The steps above savedClock are derived idle steps, and DrainIdleSteps
	// has returned those up to requestedClock.
	clock, requestedClock, savedClock world.Step
	phase                             phase
	isInSaveQueue                     bool
	// blocker is the laggard that last blocked the agent at this clock, or noAgent.
	blocker world.AgentIndex
	// The agents that wait for one blocker form a doubly linked list.
	firstWaiter, previousWaiter, nextWaiter world.AgentIndex
	waiterCount                             int32
	previousPosition                        world.Position // at clock - 1
	// idle is nil unless it covers the next step. Its Path begins at state.
	idle *world.IdlePeriod
	// Bit i is set if step clock-i was idle in a period that never wakes, and so read no neighbor.
	independentSteps uint64
}

// layer holds one step's states, of every agent whose clock is at least that step.
type layer struct {
	states quadtree
	step   world.Step
	// The numbers of agents whose clock and whose saved clock equal step.
	clockCount, savedClockCount int
	// deferred lists the agents whose first unrequested step is, or was, step+1.
	deferred []world.AgentIndex
	// throttled may also list agents that have since advanced.
	throttled []world.AgentIndex
}

// Scoreboard tracks every agent of one run. It is not safe for concurrent use.
type Scoreboard struct {
	rules               world.Rules
	firstStep, lastStep world.Step
	agents              []agentStatus
	// layers[i] belongs to step lowestSavedClock-1+i, up to the highest clock. Only isWoken reads the first.
	layers                        []*layer
	lowestClock, lowestSavedClock world.Step
	// frontier holds each agent's state at its own clock.
	frontier         quadtree
	unchecked, ready []world.AgentIndex

	unsavedStepCount, deferredCount int
	saveQueue                       []world.AgentIndex

	searchCount uint64           // seeds the traversal order of blocker searches
	nearest     []candidate      // scratch space of findNearest
	neighbors   []world.Neighbor // scratch space
	searchMarks []uint64         // by agent, the searchCount at which isWoken last found it
}

// New returns a scoreboard in which agent i has states[i] at config.FirstStep.
func New(config Config, states []world.State) *Scoreboard {
	board := &Scoreboard{
		rules:            config.Rules,
		firstStep:        config.FirstStep,
		lastStep:         config.LastStep,
		lowestSavedClock: config.FirstStep,
		searchMarks:      make([]uint64, len(states)),
		agents:           make([]agentStatus, len(states)),
		lowestClock:      config.FirstStep,
		frontier:         newQuadtree(config.Rules),
		unchecked:        make([]world.AgentIndex, len(states)),
	}
	step := config.FirstStep
	first := &layer{
		states: newQuadtree(config.Rules), step: step, clockCount: len(states), savedClockCount: len(states),
	}
	board.layers = []*layer{{step: step - 1}, first}
	for index, state := range states {
		agent := world.AgentIndex(index)
		board.agents[agent] = agentStatus{
			state: state, clock: step, requestedClock: step, savedClock: step, blocker: noAgent, firstWaiter: noAgent,
		}
		board.unchecked[agent] = agent
		board.frontier.insert(entry{state, agent, config.FirstStep})
		first.states.insert(entry{state, agent, config.FirstStep})
	}
	return board
}

// Advance records that the agent's next step was saved with the given state,
// which is at most MaxSpeed from its previous one. The step need not have been
// released, and may exceed the skew limit. Readiness checks are deferred to
// DrainReady, so replaying a history costs only its index updates. The agent must have no unsaved step.
func (board *Scoreboard) Advance(agent world.AgentIndex, state world.State) {
	status := &board.agents[agent]
	status.idle, status.requestedClock = nil, status.clock+1
	board.addState(agent, state)
	board.setSavedClock(agent, status.clock)
}

func (board *Scoreboard) addState(agent world.AgentIndex, state world.State) {
	status := &board.agents[agent]
	added := entry{state, agent, status.clock + 1}
	if added.step > board.GetHighestClock() {
		board.layers = append(board.layers, &layer{states: newQuadtree(board.rules), step: added.step})
	}
	board.getLayer(status.clock).clockCount--
	board.getLayer(added.step).clockCount++
	board.getLayer(added.step).states.insert(added)
	board.frontier.replace(status.state.Position, added)
	board.unsavedStepCount++

	if status.phase == phaseBlocked || status.phase == phaseAwaitingSave {
		board.unlinkWaiter(agent)
	}
	status.previousPosition = status.state.Position
	status.state, status.clock, status.blocker = state, added.step, noAgent
	status.independentSteps <<= 1
	board.markUnchecked(agent)
	board.uncheckWaiters(agent)

	if lowest := board.getLayer(board.lowestClock); lowest.clockCount == 0 {
		board.lowestClock++
		board.requestDeferredStepsOf(lowest)
	}
}

func (board *Scoreboard) setSavedClock(agent world.AgentIndex, step world.Step) {
	status := &board.agents[agent]
	board.getLayer(status.savedClock).savedClockCount--
	board.getLayer(step).savedClockCount++
	board.unsavedStepCount -= int(step - status.savedClock)
	status.savedClock = step
	for board.getLayer(board.lowestSavedClock).savedClockCount == 0 {
		board.dropLowestLayer()
	}
}

func (board *Scoreboard) uncheckWaiters(agent world.AgentIndex) {
	status := &board.agents[agent]
	for waiter := status.firstWaiter; waiter != noAgent; waiter = board.agents[waiter].nextWaiter {
		board.markUnchecked(waiter)
	}
	status.firstWaiter, status.waiterCount = noAgent, 0
}

// DrainReady derives every idle step that it can, and appends the agents whose next step
// has become ready for a call since the previous DrainReady. Each step is returned at most once.
func (board *Scoreboard) DrainReady(buffer []world.AgentIndex) []world.AgentIndex {
	board.checkAgents()
	for _, agent := range board.ready {
		if status := &board.agents[agent]; status.phase == phaseReady {
			status.phase = phaseReleased
			buffer = append(buffer, agent)
		}
	}
	board.ready = board.ready[:0]
	return buffer
}

// checkAgents proceeds in rounds, because a derived step makes further agents unchecked.
func (board *Scoreboard) checkAgents() {
	for count := len(board.unchecked); count > 0; count = len(board.unchecked) {
		for _, agent := range board.unchecked[:count] {
			board.checkAgent(agent)
		}
		board.unchecked = append(board.unchecked[:0], board.unchecked[count:]...)
	}
}

func (board *Scoreboard) checkAgent(agent world.AgentIndex) {
	status := &board.agents[agent]
	if status.phase = phaseReleased; status.clock >= board.lastStep {
		return
	}
	if status.clock-board.lowestSavedClock >= board.rules.MaxSkew {
		status.phase = phaseThrottled
		current := board.getLayer(status.clock)
		current.throttled = append(current.throttled, agent)
		return
	}
	if status.idle == nil || !status.idle.NeverWakes {
		if blocker := board.findBlocker(agent); blocker != noAgent {
			board.linkWaiter(agent, blocker, phaseBlocked)
			return
		}
		if status.idle != nil && board.isWoken(agent) {
			status.idle = nil
		}
	}
	if status.idle != nil {
		board.deriveStep(agent)
	} else if unsaved := board.requestInput(agent); unsaved != noAgent {
		board.linkWaiter(agent, unsaved, phaseAwaitingSave)
	} else {
		status.phase = phaseReady
		board.ready = append(board.ready, agent)
	}
}

// GetRules returns the rules of the run.
func (board *Scoreboard) GetRules() world.Rules { return board.rules }

// GetSavedClock returns the agent's highest saved step.
func (board *Scoreboard) GetSavedClock(agent world.AgentIndex) world.Step {
	return board.agents[agent].savedClock
}

// GetClock returns the agent's highest step that is saved or derived.
func (board *Scoreboard) GetClock(agent world.AgentIndex) world.Step {
	return board.agents[agent].clock
}

// GetState returns the agent's state at its clock.
func (board *Scoreboard) GetState(agent world.AgentIndex) world.State {
	return board.agents[agent].state
}

// GetLowestClock returns the lowest clock of any agent.
func (board *Scoreboard) GetLowestClock() world.Step { return board.lowestClock }

// GetLowestSavedClock returns the highest step that is saved for every agent.
func (board *Scoreboard) GetLowestSavedClock() world.Step { return board.lowestSavedClock }

// GetHighestClock returns the highest clock of any agent.
func (board *Scoreboard) GetHighestClock() world.Step {
	return board.lowestSavedClock + world.Step(len(board.layers)-2)
}

func (board *Scoreboard) getLatestEntry(agent world.AgentIndex) entry {
	status := &board.agents[agent]
	return entry{status.state, agent, status.clock}
}

func (board *Scoreboard) getLayer(step world.Step) *layer {
	return board.layers[step-board.lowestSavedClock+1]
}

func (board *Scoreboard) dropLowestLayer() {
	board.layers[0] = nil
	board.layers = board.layers[1:]
	board.lowestSavedClock++
	step := board.lowestSavedClock + board.rules.MaxSkew - 1
	if step > board.GetHighestClock() {
		return
	}
	unthrottled := board.getLayer(step)
	for _, agent := range unthrottled.throttled {
		if board.agents[agent].clock == step {
			board.markUnchecked(agent)
		}
	}
	unthrottled.throttled = nil
}

func (board *Scoreboard) markUnchecked(agent world.AgentIndex) {
	if status := &board.agents[agent]; status.phase != phaseUnchecked {
		status.phase = phaseUnchecked
		board.unchecked = append(board.unchecked, agent)
	}
}

func (board *Scoreboard) linkWaiter(agent, blocker world.AgentIndex, waiting phase) {
	status, next := &board.agents[agent], board.agents[blocker].firstWaiter
	status.phase, status.blocker = waiting, blocker
	status.previousWaiter, status.nextWaiter = noAgent, next
	if next != noAgent {
		board.agents[next].previousWaiter = agent
	}
	board.agents[blocker].firstWaiter = agent
	board.agents[blocker].waiterCount++
}

func (board *Scoreboard) unlinkWaiter(agent world.AgentIndex) {
	status := &board.agents[agent]
	board.agents[status.blocker].waiterCount--
	if status.previousWaiter == noAgent {
		board.agents[status.blocker].firstWaiter = status.nextWaiter
	} else {
		board.agents[status.previousWaiter].nextWaiter = status.nextWaiter
	}
	if status.nextWaiter != noAgent {
		board.agents[status.nextWaiter].previousWaiter = status.previousWaiter
	}
}
