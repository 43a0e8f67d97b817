package coordinator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"outstep/internal/schedule/dispatch"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// eventQueueLength bounds both memory and the events handled between two decisions.
const eventQueueLength = 256

// coordinator lives for at most one term of shard 0.
type coordinator struct {
	Config
	ctx        context.Context
	stop       context.CancelCauseFunc
	tasks      sync.WaitGroup
	group      *replica.Group
	term       uint64
	shardCount int
	startTime  time.Time

	catalog catalog
	roster  *roster
	// workersAnnounced is closed once every worker of the previous roster has
	// announced its calls or has timed out.
	workersAnnounced chan struct{}

	// events run on the loop goroutine, which alone uses the fields below.
	events             chan func()
	now                time.Duration
	dispatcher         *dispatch.Dispatcher
	runs               map[world.RunUID]*activeRun
	sessions           map[dispatch.WorkerID]*session
	drainingSessions   map[*session]struct{}
	unannouncedWorkers map[dispatch.WorkerID]struct{}
	barriers           barrierSet
	valueBudgets       valueBudgets
	publishedMetrics   dispatch.Statistics
}

func newCoordinator(ctx context.Context, stop context.CancelCauseFunc, config Config, term uint64) *coordinator {
	routing, _ := config.Host.GetRouting()
	return &coordinator{
		Config: config, ctx: ctx, stop: stop, term: term,
		group: config.Host.GetGroup(0), shardCount: len(routing.GetShards()), startTime: time.Now(),
		workersAnnounced:   make(chan struct{}),
		events:             make(chan func(), eventQueueLength),
		dispatcher:         dispatch.New(rand.Uint64()),
		runs:               map[world.RunUID]*activeRun{},
		sessions:           map[dispatch.WorkerID]*session{},
		drainingSessions:   map[*session]struct{}{},
		unannouncedWorkers: map[dispatch.WorkerID]struct{}{},
		valueBudgets:       valueBudgets{public: publicByteBudget, private: privateByteBudget},
	}
}

// restoreState reads the catalog and roster. The local store is current, because
// leadership is reported only after an entry of the term has been applied.
func (coordinator *coordinator) restoreState() error {
	stateMachine, ok := coordinator.group.GetStateMachine()
	if !ok {
		return errNotCoordinator
	}
	localStore := stateMachine.(*store.Store)
	runs, err := localStore.ListRuns()
	if err != nil {
		return err
	}
	roster, err := localStore.GetRoster()
	if err != nil {
		return err
	}
	coordinator.restoreRoster(roster)
	coordinator.restoreCatalog(runs)
	coordinator.tasks.Go(coordinator.monitorDisks)
	return nil
}

func (coordinator *coordinator) runLoop() {
	defer coordinator.publishMetrics(dispatch.Statistics{})
	timer := time.NewTimer(0)
	defer timer.Stop()
	for coordinator.ctx.Err() == nil {
		event := func() {}
		select {
		case event = <-coordinator.events:
		case <-timer.C:
		case <-coordinator.ctx.Done():
			return
		}
		coordinator.now = time.Since(coordinator.startTime)
		event()
		for range len(coordinator.events) {
			(<-coordinator.events)()
		}
		coordinator.executeDecisions(coordinator.dispatcher.Decide(coordinator.now))
		coordinator.endDrainedSessions()
		coordinator.publishMetrics(coordinator.dispatcher.GetStatistics())
		if deadline, ok := coordinator.dispatcher.GetDeadline(); ok {
			timer.Reset(deadline - time.Since(coordinator.startTime))
		}
		loopBusySeconds.Add((time.Since(coordinator.startTime) - coordinator.now).Seconds())
	}
}

func (coordinator *coordinator) executeDecisions(decisions *dispatch.Decisions) {
	for _, start := range decisions.Starts {
		coordinator.sessions[start.Worker].outbox.addTask(coordinator.runs[start.Run].buildTask(start))
	}
	startedCalls.Add(float64(len(decisions.Starts)))
	// Unlike starts, these may have been decided before their session ended.
	for _, confirm := range decisions.Confirms {
		if session := coordinator.sessions[confirm.Worker]; session != nil {
			session.outbox.addConfirm(confirm.Call)
		}
	}
	for _, cancel := range decisions.Cancels {
		if session := coordinator.sessions[cancel.Worker]; session != nil {
			session.outbox.addCancel(cancel.Call)
		}
	}
	for _, uid := range decisions.LedgerSaves {
		// The run may have been deleted, and any other error stops the coordinator.
		coordinator.tasks.Go(func() { _ = coordinator.editRun(uid, coordinator.putRunWithLedger) })
	}
	for _, pause := range decisions.Pauses {
		if run := coordinator.runs[pause.Run]; run != nil {
			reason := run.formatPauseReason(pause)
			coordinator.tasks.Go(func() { _ = coordinator.pauseRun(pause.Run, reason, pause.Response) })
		}
	}
}

// postEvent queues event for the loop. It is dropped if the coordinator stops.
func (coordinator *coordinator) postEvent(event func()) {
	select {
	case coordinator.events <- event:
	case <-coordinator.ctx.Done():
	}
}

// executeEvent runs event on the loop and waits for it. After an error, event
// may still be running, so the caller must not read what it writes.
func (coordinator *coordinator) executeEvent(event func()) error {
	done := make(chan struct{})
	coordinator.postEvent(func() {
		event()
		close(done)
	})
	return coordinator.waitFor(done)
}

func (coordinator *coordinator) waitFor(signal <-chan struct{}) error {
	if waitForSignal(coordinator.ctx, signal) != nil {
		return errNotCoordinator
	}
	return nil
}
