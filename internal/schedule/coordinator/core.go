// Package coordinator makes every decision of the leader of shard 0: which workers it
// waits for, when a run's history may be continued, and how runs change state.
//
// A Core has no goroutine, clock or socket. Its driver passes in events, calls Decide,
// performs the I/O that the output lists, and reports the results as further events.
// Equal configurations and events give equal outputs. The server and the simulation
// are its two drivers.
//
// Only the catalog and the roster are replicated. The rest is rebuilt by each Core, and
// a deposed one is harmless: load.go shows why it cannot cause a wrong record, and
// roster.go why its successor repeats no call.
package coordinator

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// Config is the state of shard 0 after every entry of earlier coordinators.
type Config struct {
	// Seed is random. A term would not do, because a rollback reuses terms.
	Seed       uint64
	ShardCount int
	Runs       []*pb.Run
	Roster     *pb.Roster
	Logger     *slog.Logger
	// A run has a standby once its Mirror would hold StandbyStepCount steps. 0 selects defaultStandbyStepCount.
	StandbyStepCount int64
	// The zero value selects defaultRegionPolicy.
	RegionPolicy RegionPolicy
	PathPolicy   PathPolicy
	ReportPolicy dispatch.ReportPolicy
	// FailedRuns is optional. It is the result of ListFailedRuns for this server's previous Core.
	FailedRuns map[world.RunUID]string
	// With ContainsPanics, a panic in one run's scheduling reloads only that run. Tests leave it unset, to see it.
	ContainsPanics bool
	// Execution is that of every scoreboard. Its Executor also builds tasks and spans.
	Execution scoreboard.Execution
	// GetNeighborBuffer, unless nil, returns an empty slice that becomes the Neighbors of one Task.
	// The Executor's tasks call it.
	GetNeighborBuffer func() []world.Neighbor
}

// Core coordinates for at most one term. Its time begins at 0. It is not safe for concurrent use.
type Core struct {
	shardCount int
	logger     *slog.Logger
	random     *rand.Rand
	now        time.Duration
	output     Output
	// needsDecision is set if the dispatcher has had an event after its latest decision.
	needsDecision bool

	execution         scoreboard.Execution
	getNeighborBuffer func() []world.Neighbor

	catalog    *catalog.Catalog
	dispatcher *dispatch.Dispatcher
	// groups has those of the roster. They are replaced, never modified.
	groups map[string]*pb.Group
	// runs has every running or paused run.
	runs             map[world.RunUID]*activeRun
	advancedRuns     []*activeRun
	reusingRuns      []*activeRun
	valueBudgets     valueBudgets
	pathPolicy       PathPolicy
	standbyStepCount int64

	runsWithHeldResults, reloadingRuns, abortedRuns []*activeRun
	// loadingRuns has each run whose load has begun and has no result, and may have others.
	loadingRuns map[*activeRun]struct{}
	// canceledResults are held results that the next Output cancels.
	canceledResults []dispatch.Assignment

	// largeRuns may have regions, on regionNodes.
	largeRuns    []*activeRun
	regionNodes  []uint64
	regionPolicy RegionPolicy

	// cappedRuns have a step cap that can change without an event.
	cappedRuns []*activeRun

	requestState
	controlState
	rosterState
	sessionState
	barrierState
	ledgerState
	inputRequestState
	roundState
}

// New returns a Core that continues the unfinished operations of earlier coordinators.
func New(config Config) *Core {
	core := &Core{
		execution: config.Execution, getNeighborBuffer: config.GetNeighborBuffer,
		shardCount: config.ShardCount, logger: config.Logger, random: rand.New(rand.NewPCG(config.Seed, 1)),
		catalog: catalog.New(config.Runs), dispatcher: dispatch.New(config.Seed),
		runs: map[world.RunUID]*activeRun{}, loadingRuns: map[*activeRun]struct{}{},
		valueBudgets: newValueBudgets(config.PathPolicy), pathPolicy: config.PathPolicy,
		standbyStepCount: cmp.Or(config.StandbyStepCount, defaultStandbyStepCount),
		requestState:     requestState{operations: map[OperationID]*operation{}},
		controlState: controlState{initialVersion: config.Seed,
			deletedRequestKeys: config.Roster.GetDeletedRequestKeys(), admittedCounts: map[string]uint64{}},
		rosterState: newRosterState(config.Roster), ledgerState: newLedgerState(config.Roster),
		barrierState: barrierState{pendingBarriers: map[dispatch.WorkerID]*workerBarriers{}},
		sessionState: newSessionState(), regionPolicy: cmp.Or(config.RegionPolicy, defaultRegionPolicy),
	}
	core.dispatcher.Executor, core.dispatcher.ReportPolicy = config.Execution.Executor, config.ReportPolicy
	core.dispatcher.ContainsPanics = config.ContainsPanics
	core.activeInputKeys = map[inputRequestKey]bool{}
	core.restoreGroups(config.Roster)
	var completedUIDs []world.RunUID
	for _, uid := range core.catalog.ListUIDs() {
		switch entry := core.catalog.Get(uid); {
		case entry.IsActive():
			core.activateRun(entry)
			if cause := config.FailedRuns[uid]; cause != "" {
				core.refuseFailedRun(core.runs[uid], cause)
			}
		case !entry.IsVisible():
			core.dropRun(uid, func() {})
		case entry.GetState() == pb.RunState_RUN_STATE_COMPLETED:
			completedUIDs = append(completedUIDs, uid)
		}
	}
	for uid, standby := range core.standbyRuns {
		if core.runs[uid] == nil || !hasEqualLimits(standby.GetSpec(), core.catalog.Get(uid).GetSpec()) {
			core.removeStandby(uid)
		}
	}
	core.auditCompletedRuns(completedUIDs)
	return core
}

// Handle processes one event. Its consequences are in the next Output.
func (core *Core) Handle(now time.Duration, event Event) {
	core.now = now
	switch event.(type) {
	case StepsReceived, MessageReceived:
	default:
		core.observeNewProgress()
	}
	event.applyTo(core)
	core.unloadAbortedRuns()
}

// Decide returns the consequences of the events since its last call. Calling it once
// for many events batches their messages. Output.Tasks is valid until the next call.
func (core *Core) Decide(now time.Duration) Output {
	core.now, core.needsDecision = now, false
	core.finishRoundIfDue()
	core.observeNewProgress()
	core.expireAbsentWorkers()
	core.expireBarriers()
	core.updateReusableSteps()
	core.resolveHeldResults()
	core.updateRegions()
	core.executeDecisions(core.dispatcher.Decide(now))
	core.unloadAbortedRuns()
	core.startReloads()
	core.startLookups()
	core.unloadAbortedRuns()
	core.updateWatchedCaps()
	core.answerInputRequests()
	core.endDrainedSessions()
	core.sendBarriers()
	core.saveRoster()
	output := core.output
	core.output = Output{Tasks: output.Tasks[:0]}
	return output
}

// GetDeadline returns the time at which Decide must be called even if no event arrives.
// It is meaningful directly after Decide, and may lie in the past.
func (core *Core) GetDeadline() (deadline time.Duration, ok bool) {
	if core.needsDecision {
		return 0, true
	}
	deadline, ok = core.addPaceDeadlines(core.dispatcher.GetDeadline())
	if len(core.absentWorkers) > 0 && (!ok || core.nextExpiry < deadline) {
		deadline, ok = core.nextExpiry, true
	}
	if len(core.pendingBarriers) > 0 && (!ok || core.barrierDeadline < deadline) {
		deadline, ok = core.barrierDeadline, true
	}
	if core.hasCollectedEvents() && (!ok || core.nextRoundTime < deadline) {
		deadline, ok = core.nextRoundTime, true
	}
	return deadline, ok
}

func (core *Core) executeDecisions(decisions *dispatch.Decisions) {
	for _, uid := range decisions.AbortedRuns {
		core.abortedRuns = append(core.abortedRuns, core.runs[uid])
	}
	core.buildTasks(decisions.Starts)
	core.output.MaxSaveDelay = core.dispatcher.GetSaveDelay()
	core.output.ReportInterval = core.dispatcher.GetStatistics().ReportInterval
	core.output.Confirms = core.addressCalls(decisions.Confirms)
	core.output.Extensions = core.addressCalls(decisions.Extensions)
	core.output.Cancels = core.addressCalls(append(core.canceledResults, decisions.Cancels...))
	core.canceledResults = core.canceledResults[:0]
	for _, pause := range decisions.Pauses {
		if run := core.runs[pause.Run]; run != nil {
			core.pauseRun(run, run.formatPauseReason(pause), pause.Response)
		}
	}
	for _, save := range decisions.IdleSaves {
		if run := core.runs[save.Run]; run != nil && !run.isAborted() {
			core.saveIdleSteps(run, save.Steps)
		}
	}
	core.confirmLosses(decisions.LostCalls)
	core.readKeptInputs(decisions.InputReads)
	core.saveLedgers(decisions.LedgerSaves)
}

// addressCalls omits the calls whose session has ended since they were decided.
func (core *Core) addressCalls(assignments []dispatch.Assignment) (calls []SessionCall) {
	for _, assignment := range assignments {
		if session := core.workerSessions[assignment.Worker]; session != nil {
			calls = append(calls, SessionCall{session.id, assignment.Call})
		}
	}
	return calls
}
