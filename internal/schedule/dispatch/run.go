package dispatch

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/budget"
	"outstep/internal/schedule/order"
	"outstep/internal/schedule/routing"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// Run is the scheduling state of one run. It starts calls once it is loaded and
// started, while it is not paused.
type Run struct {
	// finalStep is that of the spec, whereas a pause step lowers lastStep.
	finalStep           world.Step
	dispatcher          *Dispatcher
	uid                 world.RunUID
	model               *pb.Model
	timeout             time.Duration // of one call
	rules               world.Rules
	agentCount          int32
	hasBirths           bool
	firstStep, lastStep world.Step
	// board is nil until Load.
	board           *scoreboard.Scoreboard
	savedStepCount  int64
	started, paused bool
	// abortCause is set from Abort until Unload.
	abortCause error
	// These are set while the run is in Dispatcher.activeRuns and changedRuns. RemoveRun sets isChanged for good.
	isActive, isChanged bool
	deadline            runDeadline
	queued              queuedRun
	group               *group
	priority            int32
	// isUrgent is set by markUrgentRuns.
	isUrgent bool
	// sequenceNumber is the order of AddRun.
	sequenceNumber int
	// calls has those whose state isHeld.
	calls   []*call
	effects sharedEffects
	// roundReports is scratch space of sortReportsByRun.
	roundReports []callReport

	// agents is nil until Load, or until a worker announces one of them.
	agents      []agentState
	readyBuffer []world.AgentIndex
	callCounts  callCounts
	lastCallID  CallID
	// maxSlotCount is an inclusive bound of callCounts.running for new calls. See limitSlots.
	maxSlotCount int
	// wasUncontended is set if the run has been running while no run had a working endpoint.
	wasUncontended bool
	// Until hangEndTime, the run borrows no slot that another one can use. See preemptHungCalls.
	hangEndTime time.Duration
	// disconnectedCalls holds the attached calls that no worker holds.
	disconnectedCalls map[*call]struct{}
	// unreportedCallCount counts the run's calls in any worker.unreportedCalls.
	unreportedCallCount int

	ready  *order.Queue
	routes *routing.Table
	// servedURLs has the routing.Route.URLHash of each URL that has ever served the run.
	servedURLs map[uint64]bool
	// inheritedLimits is from the ledger of an earlier dispatcher.
	inheritedLimits map[uint64]*pb.EndpointLimits
	// inheritedRouteVersion is that of the routes which have got those limits.
	inheritedRouteVersion int32
	// inheritedVariants has the first key variant of each step in Ledger.KeyVariants of an earlier dispatcher.
	inheritedVariants map[world.AgentStep]uint64
	ledger            *budget.Ledger
	ledgerWaiters     []ledgerWaiter
	limiter           budget.RateLimiter

	bypass      windowBypass
	retries     retryTable
	replay      stepReplay
	stallTrial  stallTrial
	speculation speculation
	reuse       reuseQueue
	idleSaves   idleSaves
	undecided   undecidedResults
	guesses     guessTable
	stepCapState

	// These serve the run's status and metrics.
	statistics      RunStatistics
	bottleneckMeter bottleneckMeter
	callCounters    callCounters
	failures        failureLog
}

type callCounts struct {
	// running counts the calls that occupy a slot. canceled and speculative are disjoint parts of it.
	running, canceled, speculative int
	// saving counts the other calls that end without a further call, by a save or a timeout.
	saving int
	// attached counts the calls whose state isAttached.
	attached int
}

// AddRun registers the run of a catalog entry, so that announced calls of it are adopted.
func (dispatcher *Dispatcher) AddRun(entry *pb.Run) *Run {
	spec := entry.GetSpec()
	run := &Run{
		dispatcher: dispatcher, uid: world.RunUID(entry.GetUid()), agentCount: spec.GetAgentCount(),
		firstStep: world.Step(spec.GetFirstStep()), lastStep: world.Step(spec.GetSteps()),
		finalStep: world.Step(spec.GetSteps()), hasBirths: spec.HasBirths(),
		retries: newRetryTable(), disconnectedCalls: map[*call]struct{}{},
		maxSlotCount:      math.MaxInt,
		routes:            dispatcher.cluster.AddTable(),
		inheritedVariants: importKeyVariants(entry.GetLedger()),
		servedURLs:        importServedURLs(entry.GetLedger()),
		inheritedLimits:   entry.GetLedger().GetEndpointLimits(),
	}
	run.ledger = dispatcher.registry.AddLedger(entry, run.activate)
	run.createQueues()
	if input := entry.GetLedger().GetKeptInput(); input != nil {
		run.replay.inputs = []*pb.KeptInput{input}
	}
	dispatcher.addedCount++
	dispatcher.unpausedCount++
	run.deadline.run, run.sequenceNumber = run, dispatcher.addedCount
	run.group, run.priority = dispatcher.queue.getGroup(spec.GetGroupName()), spec.GetPriority()
	run.ledger.JoinGroup(run.group.budget)
	dispatcher.runs = append(dispatcher.runs, run)
	run.SetModel(spec.GetModel())
	dispatcher.runsByUID[run.uid] = run
	for _, id := range slices.Sorted(maps.Keys(dispatcher.cacheHolders)) {
		dispatcher.adoptCachedValues(dispatcher.cacheHolders[id])
	}
	return run
}

// RemoveRun cancels the run's calls and forgets it. It may be added again with its latest prepared ledger.
func (dispatcher *Dispatcher) RemoveRun(run *Run) {
	if dispatcher.findRun(run.uid) != run {
		return
	}
	for _, agent := range run.listAgentsWithCalls() {
		for call := range run.listCalls(agent) {
			run.cancelCall(call)
		}
	}
	dispatcher.registry.RemoveLedger(run.uid)
	run.ledger.LeaveGroup()
	delete(dispatcher.runsByUID, run.uid)
	run.releaseWaiters(math.MaxUint64)
	dispatcher.unlistRun(run)
	dispatcher.cluster.RemoveTable(run.routes)
	dispatcher.burst = startBurst{}
}

func (dispatcher *Dispatcher) findRun(uid world.RunUID) *Run { return dispatcher.runsByUID[uid] }

// Start allows calls, after Load. To repeat no call, the caller first lets every
// worker announce its calls, and then reports every step saved up to that moment.
func (run *Run) Start() {
	if run.started || run.abortCause != nil {
		return
	}
	run.started = true
	run.activate()
	run.ledger.Start()
}

func (run *Run) isRunning() bool { return run.started && !run.paused }

func (run *Run) getRemainingStepCount() int64 {
	return int64(run.lastStep-run.firstStep)*int64(run.countAgents()) - run.savedStepCount
}

// SetModel replaces the run's limits, timeouts and budgets.
func (run *Run) SetModel(model *pb.Model) {
	run.activate()
	run.dispatcher.queue.moveRun(run, run.group, model)
	run.speculation.applyBudgets(run.model, model)
	if model.GetVersion() != run.model.GetVersion() || !proto.Equal(model.GetOpenai(), run.model.GetOpenai()) {
		run.restartChains()
	}
	run.model = model
	run.timeout = cmp.Or(model.GetTimeout().AsDuration(), defaultTimeout)
	routeVersion := run.routes.GetVersion()
	run.routes.SetModel(model)
	if run.routes.GetVersion() != routeVersion {
		run.retries.retryAfterTimers.fireExpired(math.MaxInt64) // placeRetry still applies each to its endpoint.
		run.dispatcher.nextHealthCheckTime, run.retries.unserved = 0, routing.Breaker{}
		clear(run.retries.quotaDelay.endTimes)
	}
	run.ready.SetDispatchOrder(model.GetDispatchOrder())
	run.limiter.SetModel(model)
	run.ledger.SetModel(model, run.listRunningCalls()...)
}

// Pause stops new calls. Ordinary calls in flight continue.
func (run *Run) Pause() {
	run.setPaused(true)
	run.speculation.cancelCalls()
	run.routes.CloseBreakers()
	run.routes.SetPaused(true)
}

// Resume undoes a pause and resets the failure counts of every step.
func (run *Run) Resume() {
	if !run.paused {
		return
	}
	run.setPaused(false)
	run.routes.SetPaused(false)
	run.cancelRetryAfter()
	run.ledger.Resume()
	run.restartChains()
	run.resetFailures()
}

func (run *Run) setPaused(isPaused bool) {
	run.activate()
	switch isListed := run.queued.lane != nil; {
	case isListed && isPaused && !run.paused:
		run.dispatcher.unpausedCount--
	case isListed && !isPaused && run.paused:
		run.dispatcher.unpausedCount++
	}
	run.paused = isPaused
}

func (run *Run) requestPause(pause Pause) {
	if !run.paused {
		run.Pause()
		pause.Run = run.uid
		run.dispatcher.pending.Pauses = append(run.dispatcher.pending.Pauses, pause)
	}
}

// Advance reports that the agent's next step was saved with the given state.
func (run *Run) Advance(agent world.AgentIndex, state world.State) {
	run.AdvanceWithLatency(agent, state, 0)
}

// AdvanceWithLatency is Advance for a record with that world.Record.Latency, which is 0 if unknown.
func (run *Run) AdvanceWithLatency(agent world.AgentIndex, state world.State, latency time.Duration) {
	run.activate()
	if !run.isWithheld(agent) { // Only a call earns credit for extra calls.
		run.speculation.observeStep(agent, state)
	}
	run.board.Advance(agent, state)
	run.savedStepCount++
	previous := &run.agents[agent]
	if previous.retry != nil {
		run.retries.remove(agent, previous.retry)
		previous.retry = nil
	}
	run.ready.ObserveSave(&previous.Agent, previous.calls != nil)
	if latency > 0 {
		run.identifyRecord(world.AgentStep{Agent: agent, Step: run.board.GetClock(agent)}, latency)
	}
	run.settleCalls(agent)
}
