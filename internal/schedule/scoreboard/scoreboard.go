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
	// FirstStep is the step of the initial states, and LastStep the last step to compute.
	FirstStep, LastStep world.Step
}

type phase uint8

const (
	phaseUnchecked phase = iota // listed in Scoreboard.unchecked
	phaseThrottled              // listed in the throttled agents of its clock's layer
	phaseBlocked                // linked into the waiters of its blocker
	phaseReleased               // returned by DrainReady, or at LastStep
)

const noAgent world.AgentIndex = -1

type agentStatus struct {
	state world.State // at clock
	clock world.Step
	phase phase
	// blocker is the laggard that last blocked the agent at this clock, or noAgent.
	blocker world.AgentIndex
	// The agents that wait for one blocker form a doubly linked list.
	firstWaiter, previousWaiter, nextWaiter world.AgentIndex
	waiterCount                             int32
}

// layer holds one step's states, of every agent whose clock is at least that step.
type layer struct {
	states quadtree
	// clockCount is the number of agents whose clock equals the step.
	clockCount int
	// throttled may also list agents that have since advanced.
	throttled []world.AgentIndex
}

// Scoreboard tracks every agent of one run. It is not safe for concurrent use.
type Scoreboard struct {
	rules    world.Rules
	lastStep world.Step
	agents   []agentStatus
	// layers[i] belongs to step lowestClock+i, up to the highest clock.
	layers      []*layer
	lowestClock world.Step
	// frontier holds each agent's state at its own clock.
	frontier  quadtree
	unchecked []world.AgentIndex

	searchCount uint64      // seeds the traversal order of blocker searches
	nearest     []candidate // scratch space of findNearest
}

// New returns a scoreboard in which agent i has states[i] at config.FirstStep.
func New(config Config, states []world.State) *Scoreboard {
	board := &Scoreboard{
		rules:       config.Rules,
		lastStep:    config.LastStep,
		agents:      make([]agentStatus, len(states)),
		lowestClock: config.FirstStep,
		frontier:    newQuadtree(config.Rules),
		unchecked:   make([]world.AgentIndex, len(states)),
	}
	first := &layer{states: newQuadtree(config.Rules), clockCount: len(states)}
	board.layers = []*layer{first}
	for index, state := range states {
		agent := world.AgentIndex(index)
		board.agents[agent] = agentStatus{state: state, clock: config.FirstStep, blocker: noAgent, firstWaiter: noAgent}
		board.unchecked[agent] = agent
		board.frontier.insert(entry{state, agent, config.FirstStep})
		first.states.insert(entry{state, agent, config.FirstStep})
	}
	return board
}

// Advance records that the agent's next step was saved with the given state,
// which is at most MaxSpeed from its previous one. The step need not have been
// released, and may exceed the skew limit. Readiness checks are deferred to
// DrainReady, so replaying a history costs only its index updates.
func (board *Scoreboard) Advance(agent world.AgentIndex, state world.State) {
	status := &board.agents[agent]
	saved := entry{state, agent, status.clock + 1}
	if saved.step > board.GetHighestClock() {
		board.layers = append(board.layers, &layer{states: newQuadtree(board.rules)})
	}
	board.getLayer(status.clock).clockCount--
	board.getLayer(saved.step).clockCount++
	board.getLayer(saved.step).states.insert(saved)
	board.frontier.replace(status.state.Position, saved)

	if status.phase == phaseBlocked {
		board.unlinkWaiter(agent)
	}
	status.state, status.clock, status.blocker = state, saved.step, noAgent
	board.markUnchecked(agent)
	for waiter := status.firstWaiter; waiter != noAgent; waiter = board.agents[waiter].nextWaiter {
		board.markUnchecked(waiter)
	}
	status.firstWaiter, status.waiterCount = noAgent, 0

	if board.layers[0].clockCount == 0 {
		board.dropLowestLayer()
	}
}

// DrainReady appends the agents whose next step has become ready since the
// previous call. Each step is returned at most once.
func (board *Scoreboard) DrainReady(buffer []world.AgentIndex) []world.AgentIndex {
	for _, agent := range board.unchecked {
		status := &board.agents[agent]
		if status.clock >= board.lastStep {
			status.phase = phaseReleased
		} else if status.clock-board.lowestClock >= board.rules.MaxSkew {
			status.phase = phaseThrottled
			current := board.getLayer(status.clock)
			current.throttled = append(current.throttled, agent)
		} else if blocker := board.findBlocker(agent); blocker != noAgent {
			board.linkWaiter(agent, blocker)
		} else {
			status.phase = phaseReleased
			buffer = append(buffer, agent)
		}
	}
	board.unchecked = board.unchecked[:0]
	return buffer
}

// GetRules returns the rules of the run.
func (board *Scoreboard) GetRules() world.Rules { return board.rules }

// GetClock returns the agent's highest saved step.
func (board *Scoreboard) GetClock(agent world.AgentIndex) world.Step {
	return board.agents[agent].clock
}

// GetState returns the agent's state at its clock.
func (board *Scoreboard) GetState(agent world.AgentIndex) world.State {
	return board.agents[agent].state
}

// GetLowestClock returns the lowest clock of any agent.
func (board *Scoreboard) GetLowestClock() world.Step { return board.lowestClock }

// GetHighestClock returns the highest clock of any agent.
func (board *Scoreboard) GetHighestClock() world.Step {
	return board.lowestClock + world.Step(len(board.layers)-1)
}

func (board *Scoreboard) getLatestEntry(agent world.AgentIndex) entry {
	status := &board.agents[agent]
	return entry{status.state, agent, status.clock}
}

func (board *Scoreboard) getLayer(step world.Step) *layer {
	return board.layers[step-board.lowestClock]
}

func (board *Scoreboard) dropLowestLayer() {
	board.layers[0] = nil
	board.layers = board.layers[1:]
	board.lowestClock++
	step := board.lowestClock + board.rules.MaxSkew - 1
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

func (board *Scoreboard) linkWaiter(agent, blocker world.AgentIndex) {
	status, next := &board.agents[agent], board.agents[blocker].firstWaiter
	status.phase, status.blocker = phaseBlocked, blocker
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
