// Package dispatch decides which worker makes which model call, and when. It owns the
// life cycle of calls: leases, retries, speculation and the fair sharing of slots between runs.
//
// A step that the scoreboard releases starts once four other packages agree:
//
//	budget     the run may spend another call
//	admission  an endpoint can take another call
//	routing    that endpoint is healthy, and a worker that reaches it has a slot
//	order      the step is the best of the ready ones for that slot
//
// A Dispatcher is soft state and pure: the caller reports events, supplies the
// time as an offset from any fixed instant, and carries out what Decide returns.
// Equal event sequences give equal decisions. It is not safe for concurrent use.
package dispatch

import (
	"math/rand/v2"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/budget"
	"outstep/internal/schedule/routing"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// WorkerID identifies a worker process.
type WorkerID uint64

// CallID identifies one attempt at one step. It is never 0.
type CallID uint64

// Decisions lists what the caller must do.
type Decisions struct {
	Starts []Start
	// Confirms are those of pb.CoordinatorMessage.
	Confirms []Assignment
	Cancels  []Assignment
	Pauses   []Pause
	// LedgerSaves lists the runs for which the caller must save the result of PrepareLedger.
	LedgerSaves []world.RunUID
	// The caller passes each of LostCalls to RequeueCall, once it has reported every step that is saved by now.
	LostCalls []LostCall
	IdleSaves []IdleSave
	// The caller answers each of InputReads with SetKeptInput.
	InputReads []InputRead
	// Extensions are running calls whose timeout begins again.
	Extensions []Assignment
	// The caller withdraws the Starts of AbortedRuns, and unloads them.
	AbortedRuns []world.RunUID
}

// Assignment names a call and the worker that holds it.
type Assignment struct {
	Worker WorkerID
	Call   CallID
}

// Start assigns a call. Unless it is predicted, the caller reads its input from
// the run's scoreboard before it reports the next event.
type Start struct {
	Assignment
	Run world.RunUID
	world.AgentStep
	// URLIndex is the index in Model.Urls of the endpoint to call.
	URLIndex int32
	// ModelAddress is that of pb.Task.
	ModelAddress string
	// KeyVariant is 0, except where the attempt needs its own idempotency key.
	KeyVariant    uint64
	PreviousError string
	// SkipError is that of pb.Task.
	SkipError string
	// Recheck marks a Start that starts no call and takes no slot: it sends the true input to an announced call.
	Recheck            bool
	Predicted, Guessed bool
	// With IsReplay, the caller sends KeptInput. Otherwise it writes the step's input there, unless that is nil.
	IsReplay  bool
	KeptInput *pb.KeptInput
	// These are those of pb.Task.
	ChangesSeed, IsUrgent bool
	// PredictedNeighbors must not be modified.
	PredictedNeighbors []world.Neighbor
}

// Pause reports that the dispatcher has stopped starting a run's calls.
type Pause struct {
	Run world.RunUID
	// Step is the step that failed, or nil if the cause concerns the whole run.
	Step  *world.AgentStep
	Cause string
	// Response is the rejected response, if there was one.
	Response []byte
}

// maxStartsPerDecision bounds the time between two batches of events.
const maxStartsPerDecision = 256

// Dispatcher schedules the calls of all runs on all workers.
type Dispatcher struct {
	// Executor, unless nil, lets the scoreboards of several runs work at once. It affects no decision.
	Executor scoreboard.Executor
	// The zero value selects defaultReportPolicy.
	ReportPolicy ReportPolicy
	// Unless ContainsPanics, every panic reaches the caller.
	ContainsPanics bool

	runs      []*Run
	workers   map[WorkerID]*worker
	cluster   *routing.Cluster
	heldCalls callIndex
	timers    timerHeap
	random    *rand.Rand
	runsByUID map[world.RunUID]*Run
	registry  *budget.Registry
	// nextRound starts at minSaveRoundTime at the earliest.
	nextRound        saveRound
	minSaveRoundTime time.Duration
	drainingWorkers  map[*worker]struct{}
	// cacheHolders has each worker whose cachedValues may not be empty.
	cacheHolders map[WorkerID]*worker
	// endedWorkers has the last session of each worker of registry that has none now.
	endedWorkers map[WorkerID]*worker

	// These belong to activeruns.go. isFullPass describes the latest decision.
	activeRuns, changedRuns           []*Run
	deadlines                         indexedHeap[*runDeadline]
	isFullPass                        bool
	nextFullPassTime, minFullPassTime time.Duration
	queue                             runQueue
	// shares and saveDelay cover all runs as of the latest full pass.
	shares    slotShares
	saveDelay time.Duration
	// roundTripTimeSum has that of its worker for each of Statistics.SlotCount.
	roundTripTimeSum time.Duration
	// speculativeCount is the sum of callCounts.speculative. addedCount counts the calls of AddRun.
	speculativeCount, unpausedCount, addedCount int

	// recheckQueue lists the calls whose recheck is due. Entries are validated lazily.
	recheckQueue                                               []*call
	nextUnsavedScanTime, nextHangScanTime, nextAbandonmentTime time.Duration
	// overtakenCalls wait for the next decision to schedule their cancels.
	overtakenCalls []*call
	// startBatch is empty unless batchesStarts, which is set within startCalls during rounds.
	startBatch    budget.StartBatch
	batchesStarts bool
	// sortedReports is scratch space of FinishCalls.
	sortedReports []callReport
	// holdEndTimes, which may be nil, has the workers whose results were abandoned. It outlasts their sessions.
	holdEndTimes map[WorkerID]time.Duration
	// disconnectedWorkers has the ended sessions with unreportedCalls.
	disconnectedWorkers map[WorkerID]*worker

	lastCallID CallID
	// decisionTime is the time of the latest Decide.
	decisionTime, nextHealthCheckTime time.Duration
	statistics                        Statistics
	// reconnectionDeadline is minReconnectTimeout after a worker last returned with calls. Workers that are
	// reset together queue for the server, so until then an absent one may be next.
	reconnectionDeadline time.Duration
	// Until overloadEndTime, an absent worker may be waiting for overloaded servers.
	overloadEndTime time.Duration
	// pending collects decisions; returned is the buffer that the caller holds.
	pending, returned Decisions
	// truncated is set when Decide stopped at getMaxStartCount or at startLimiter.
	truncated    bool
	startLimiter startLimiter
	burst        startBurst
}

// Statistics covers all runs.
type Statistics struct {
	WorkerCount, SlotCount, BusySlotCount int
	// DemandedSlotCount is the number of slots that the runs could use.
	DemandedSlotCount int
	// LostCallCount counts calls that were given up because their worker left.
	LostCallCount int64
	// StartRateLimit is the number of calls a second that overloaded servers can handle, or 0 without overload.
	StartRateLimit float64
	// ReportInterval is the time for which workers may collect reports without idling a slot.
	ReportInterval time.Duration
}

// New returns a dispatcher without runs or workers. The caller draws seed at random,
// because any stored counter repeats after a rollback. Call ids, which also serve as key
// variants, count up from one of 2^63 origins, so two dispatchers that each issue n
// of them share one with probability n / 2^62.
func New(seed uint64) *Dispatcher {
	return NewWithControllers(seed, admission.NewAdaptive)
}

// NewWithControllers is New with another admission controller. It calls newController for each endpoint.
func NewWithControllers(seed uint64, newController admission.Factory) *Dispatcher {
	random := rand.New(rand.NewPCG(seed, 0))
	return &Dispatcher{
		workers: map[WorkerID]*worker{}, cluster: routing.NewCluster(newController),
		random: random, lastCallID: CallID(random.Int64()), disconnectedWorkers: map[WorkerID]*worker{},
		runsByUID: map[world.RunUID]*Run{}, registry: budget.NewRegistry(), endedWorkers: map[WorkerID]*worker{},
		queue: runQueue{groupsByName: map[string]*group{}}, drainingWorkers: map[*worker]struct{}{},
		cacheHolders: map[WorkerID]*worker{},
	}
}

// GetStatistics returns the current figures of the cluster.
func (dispatcher *Dispatcher) GetStatistics() Statistics { return dispatcher.statistics }

// Decide returns the consequences of the events since its last call. The result
// is valid until its next call.
func (dispatcher *Dispatcher) Decide(now time.Duration) *Decisions {
	dispatcher.decisionTime = now
	dispatcher.scheduleOvertakenCancels(now)
	dispatcher.timers.fireExpired(now)
	dispatcher.startSaveRound(now)
	dispatcher.beginPass(now)
	dispatcher.Executor.Run(len(dispatcher.changedRuns), func(index int) {
		dispatcher.changedRuns[index].drainScoreboard()
	})
	visitRuns(dispatcher.changedRuns, func(run *Run) {
		run.retries.fireTimers(now)
		run.collectReadySteps()
		run.confirmDecidedResults()
		run.requestIdleSave(now)
	})
	dispatcher.recheckUnsavedResults(now)
	dispatcher.startRechecks()
	dispatcher.updateGroups()
	visitRuns(dispatcher.changedRuns, func(run *Run) {
		run.enforceBudgets()
		run.enforceQuotaDelay(now)
	})
	dispatcher.checkEndpoints(now)
	dispatcher.limitSlots(now)
	visitRuns(dispatcher.changedRuns, func(run *Run) {
		run.startReplay(now)
	})
	dispatcher.startCalls(now)
	if !dispatcher.truncated {
		dispatcher.reclaimSlots(now)
		visitRuns(dispatcher.changedRuns, func(run *Run) {
			if run.bypass.isActive {
				run.startLowestSteps(now)
			}
			run.speculation.startCalls(now)
		})
	}
	visitRuns(dispatcher.changedRuns, func(run *Run) {
		run.renewReservation(now)
		run.bottleneckMeter.setBottleneck(now, run.findBottleneck(now))
	})
	dispatcher.updateSaveDelay()
	dispatcher.endPass(now)

	spare := dispatcher.returned
	dispatcher.returned = dispatcher.pending
	dispatcher.pending = Decisions{
		spare.Starts[:0], spare.Confirms[:0], spare.Cancels[:0], spare.Pauses[:0], spare.LedgerSaves[:0],
		spare.LostCalls[:0], spare.IdleSaves[:0], nil, nil, nil,
	}
	return &dispatcher.returned
}

// GetDeadline returns the time at which Decide must be called even if no event
// arrives. It is meaningful directly after Decide, and may lie in the past.
func (dispatcher *Dispatcher) GetDeadline() (deadline time.Duration, ok bool) {
	startLimiter := &dispatcher.startLimiter
	if dispatcher.truncated && startLimiter.allowsStart(dispatcher.decisionTime) ||
		len(dispatcher.recheckQueue) > 0 ||
		len(dispatcher.nextRound.sessions) > 0 && dispatcher.minSaveRoundTime <= dispatcher.decisionTime {
		return 0, true
	}
	deadline, ok = dispatcher.timers.getEarliest()
	addDeadline := func(candidate time.Duration, applies bool) {
		if applies && (!ok || candidate < deadline) {
			deadline, ok = candidate, true
		}
	}
	addDeadline(startLimiter.nextStartTime+startGroupInterval, dispatcher.truncated)
	addDeadline(dispatcher.minSaveRoundTime, len(dispatcher.nextRound.sessions) > 0)
	addDeadline(dispatcher.getFullPassTime(), !dispatcher.isFullPass)
	if len(dispatcher.deadlines) > 0 {
		addDeadline(dispatcher.deadlines[0].time, true)
	}
	for _, run := range dispatcher.changedRuns {
		runDeadline := run.getDeadline()
		addDeadline(runDeadline, runDeadline != noDeadline)
	}
	return deadline, ok
}

// startCalls fills the free slots, and then lets tasks wait at the workers.
func (dispatcher *Dispatcher) startCalls(now time.Duration) {
	for _, run := range dispatcher.changedRuns {
		dispatcher.queue.updateRun(now, run)
	}
	dispatcher.truncated, dispatcher.batchesStarts = false, dispatcher.GetRoundInterval() > 0
	maxCount := dispatcher.getMaxStartCount()
	startCount := dispatcher.startQueuedCalls(now, false, maxCount)
	if !dispatcher.truncated && dispatcher.allowsPrefetch() {
		dispatcher.startQueuedCalls(now, true, maxCount-startCount)
	}
	if dispatcher.batchesStarts {
		dispatcher.batchesStarts = false
		dispatcher.startBatch.Apply(dispatcher.Executor.Run)
	}
}

func (dispatcher *Dispatcher) startQueuedCalls(now time.Duration, isPrefetch bool, maxCount int) (startCount int) {
	defer dispatcher.queue.restoreSkipped(now)
	for startCount < maxCount {
		run := dispatcher.selectRun(now, isPrefetch)
		if run == nil {
			return startCount
		}
		if !dispatcher.startLimiter.allowsStart(now) {
			break
		}
		run.activate()
		for run.startQueuedCall(now, isPrefetch) {
			startCount++
			dispatcher.startLimiter.countStart(now)
			dispatcher.countBurstStart(run)
			if startCount == maxCount || !dispatcher.startLimiter.allowsStart(now) ||
				!dispatcher.hasCapacity(isPrefetch) || !dispatcher.continuesBurst(now, isPrefetch) {
				break
			}
		}
		dispatcher.queue.updateRun(now, run)
	}
	dispatcher.truncated = true
	return startCount
}

func (run *Run) startQueuedCall(now time.Duration, isPrefetch bool) (isStarted bool) {
	defer run.ContainPanic()
	step, target, measurement := run.ready.Take(now, isPrefetch)
	if target.Worker == nil {
		return false
	}
	target, ok := run.placeRetry(now, step.Agent, target, isPrefetch)
	if !ok {
		return false
	}
	started, _ := run.startCall(now, step, kindOrdinary, target)
	if started.endpoint != nil {
		started.measurement = measurement
	}
	run.bypass.admittedTime, run.bypass.isActive, run.bypass.startCount = now, false, 0
	return true
}

// hasCapacity reports whether a worker has a free slot, or with isPrefetch, can take a waiting task.
func (dispatcher *Dispatcher) hasCapacity(isPrefetch bool) bool {
	if isPrefetch {
		return dispatcher.cluster.HasPrefetchCapacity()
	}
	return dispatcher.cluster.HasFreeSlot()
}

func (dispatcher *Dispatcher) selectRun(now time.Duration, isPrefetch bool) *Run {
	switch {
	case !dispatcher.hasCapacity(isPrefetch):
		return nil
	case dispatcher.continuesBurst(now, isPrefetch):
		return dispatcher.burst.run
	default:
		return dispatcher.queue.selectRun(now, isPrefetch)
	}
}
