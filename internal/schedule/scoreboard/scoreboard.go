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
// once k = MaxNeighbors of them are known. Only agents in A's room count there, but a laggard in
// any room blocks. So does one that A follows, at any distance (follows.go). Lookahead
// and MessageDelay (guesses.go)
// lower MaxSkew, so that messages (messages.go) and moves above MaxSpeed (travel.go)
// are known in time. Agents may be born and removed (population.go). docs/internals/readiness.md has the proofs.
//
// Advance only records a step. DrainReady then updates the index (index.go) and checks
// the affected agents (check.go), both in tiles that can run in parallel (tile.go).
// That work can also be delegated to regions on other servers (delegation.go). mode.go shows the transitions.
package scoreboard

import "outstep/internal/world"

// Config holds the constants of one run.
type Config struct {
	Rules world.Rules
	// FirstStep is the step of the initial states, and LastStep the last step to compute. No neighbor wakes
	// an agent at step FirstStep+1, so unless the run begins at FirstStep, that step must be saved for every agent.
	FirstStep, LastStep world.Step
	Execution           Execution
	// KeepsHistories keeps every state from the lowest clock on, so NeedsReload is never true.
	KeepsHistories bool
	// IDs is nil unless the run has births. It is indexed like the initial states, with "" for a vacant index.
	IDs []string
}

const noAgent world.AgentIndex = -1

// agentStatus fills two cache lines. A search for another agent's neighbors reads only the first.
type agentStatus struct {
	history
	// idlePath is nil, or holds the moves of the idle period after clock.
	idlePath *world.Path
	// Bit i is set if step clock-i was idle in a period that ignores neighbors.
	independentSteps uint64
	// The steps above clock and up to lastIdleStep are idle unless the agent wakes.
	lastIdleStep world.Step
	// savedClock <= requestedClock <= clock. The steps above savedClock are derived idle steps, and DrainIdleSteps
	// has returned those up to requestedClock.
	requestedClock, savedClock world.Step
	// outOfReachStep is the highest step at which a search found no laggard within reach (history.go).
	outOfReachStep world.Step
	// archivedStep is the last step that an entry of the archive covers.
	archivedStep world.Step
	// The agents that wait for one blocker form a doubly linked list.
	blocker, firstWaiter, previousWaiter, nextWaiter world.AgentIndex
	waitReason                                       waitReason
	wake                                             world.Wake
	isOutdated, isInSaveQueue                        bool
}

func newAgentStatus(step world.Step, state world.State) agentStatus {
	return agentStatus{
		history: newHistory(step, state), requestedClock: step, savedClock: step, archivedStep: step - 1,
		firstWaiter: noAgent,
	}
}

// Scoreboard tracks every agent of one run. It is not safe for concurrent use, except as AppendNeighbors describes.
type Scoreboard struct {
	mode                mode
	rules               world.Rules
	firstStep, lastStep world.Step
	stepCap             world.Step
	agents              []agentStatus
	// layers[i] belongs to step lowestSavedClock-1+i, up to the highest clock. Only isWoken reads the first.
	layers                        []layer
	lowestClock, lowestSavedClock world.Step
	// frontier is the spatial index of each agent's latest states.
	frontier quadtree
	// outdated has the indexed location of each agent that has saved a step since the frontier's last update.
	outdated []location
	// Only the agents below indexedCount are in the index and can be checked. That is all if mode.hasCompleteIndex.
	indexedCount int
	// untrimmedStepCount is the number of records since the histories were last trimmed in modeLoading.
	untrimmedStepCount int

	// attributes has each agent's latest version. Both slices are nil until an agent needs an element.
	attributes     []attributeVersion
	remoteStatuses []remoteStatus
	dueMessages    dueMessages
	retention
	population
	guessing

	// The queues are ordered by clock, and an item is stale once its agent has advanced.
	// An agent that the skew limit throttles stays in unchecked, or in travelers if it is one.
	unchecked, travelers stepQueue[location]
	ready                stepQueue[world.AgentIndex]

	// Only the agents in strip are checked. It is wholeWorld except in modeRegion.
	strip strip
	// observer is nil unless mode.hasRegions.
	observer changeObserver
	neighborLists
	// blockerChain is the latest result of scanForBlockers.
	blockerChain []location

	idleSaves
	tiling
}

// New returns a scoreboard in which agent i has states[i] at config.FirstStep.
func New(config Config, states []world.State) *Scoreboard {
	board := newEmptyScoreboard(config, len(states), config.FirstStep)
	if config.IDs != nil {
		board.population = newPopulation(&config)
	}
	board.countAgents(config.FirstStep, board.CountLiving())
	board.insertAgents(states)
	return board
}

func newEmptyScoreboard(config Config, agentCount int, lowestClock world.Step) *Scoreboard {
	canGuess := config.Rules.AllowsGuesses()
	config.Rules.MaxSkew = config.Rules.GetSkewLimit()
	board := &Scoreboard{
		guessing: guessing{canGuess: canGuess},
		rules:    config.Rules, firstStep: config.FirstStep, lastStep: config.LastStep, strip: wholeWorld,
		lowestClock: lowestClock, lowestSavedClock: lowestClock, stepCap: world.MaxStep,
		agents: make([]agentStatus, agentCount), indexedCount: agentCount, frontier: newQuadtree(config.Rules),
		layers: []layer{{archive: newArchive(config.Rules)}}, tiling: newTiling(config.Execution),
		dueMessages: dueMessages{}, retention: retention{keepsHistories: config.KeepsHistories},
	}
	board.travelers.firstStep = lowestClock
	board.unchecked.firstStep, board.ready.firstStep, board.deferred.firstStep = lowestClock, lowestClock, lowestClock
	board.addLayers(lowestClock)
	return board
}

// Advance records that the agent's next step was saved with the given state, which is at most MaxSpeed
// from its previous one. The step need not have been released, and may exceed the skew limit.
// The agent must have no unsaved step.
func (board *Scoreboard) Advance(agent world.AgentIndex, state world.State) {
	status := &board.agents[agent]
	previous, kind := status.states[0].Position, changeCall
	if state.Public == status.states[0].Public {
		kind = changeMove
	}
	board.markOutdated(agent)
	board.unlinkWaiter(agent)
	status.addStep(state, board.getRetainedStep(status))
	status.trim(board.getRetainedStep(status))
	status.independentSteps <<= 1
	status.endIdlePeriod()
	board.moveClock(status.clock-1, status.clock)
	board.setSavedClock(status, status.clock)
	board.setNeighborList(agent, nil)
	board.notifyObserver(kind, agent, previous)
}

// changeObserver learns of each change that a saved record causes. previous is the agent's position before it.
type changeObserver interface {
	observeChange(kind changeKind, agent world.AgentIndex, previous world.Position)
	observeDueMessage(due world.AgentStep)
}

func (board *Scoreboard) notifyObserver(kind changeKind, agent world.AgentIndex, previous world.Position) {
	if board.observer != nil {
		board.observer.observeChange(kind, agent, previous)
	}
}

// GetRules returns the rules of the run, with MaxSkew lowered to Rules.GetSkewLimit.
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
	return board.agents[agent].states[0]
}

// GetLowestClock returns the lowest clock of any agent.
func (board *Scoreboard) GetLowestClock() world.Step { return board.lowestClock }

// GetLowestSavedClock returns the highest step that is saved for every agent.
func (board *Scoreboard) GetLowestSavedClock() world.Step { return board.lowestSavedClock }

// GetHighestClock returns the highest clock of any agent.
func (board *Scoreboard) GetHighestClock() world.Step {
	return board.lowestSavedClock + world.Step(len(board.layers)-2)
}

// getThrottledClock returns the lowest clock whose next step the skew limit or the step cap forbids.
func (board *Scoreboard) getThrottledClock() world.Step {
	skewLimit := board.lowestSavedClock + board.rules.MaxSkew
	return min(skewLimit, board.stepCap)
}

// getStepLimit returns the highest step that may now be released or derived.
func (board *Scoreboard) getStepLimit() world.Step {
	return min(board.lastStep, board.getThrottledClock())
}

// getOutOfReachStep returns the highest step at which the agent is known to be out of reach.
// An agent at the lowest clock always is, since it has no laggards.
func (board *Scoreboard) getOutOfReachStep(status *agentStatus) world.Step {
	return max(status.outOfReachStep, board.lowestClock)
}

func (board *Scoreboard) getLocation(agent world.AgentIndex) location {
	status := &board.agents[agent]
	return location{status.states[0].Position, agent, status.clock}
}

// getPastLocation requires a step from getOutOfReachStep-1 to the agent's clock.
func (board *Scoreboard) getPastLocation(agent world.AgentIndex, step world.Step) location {
	return location{board.agents[agent].findState(step).Position, agent, step}
}
