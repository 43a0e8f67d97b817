package coordinatorserver

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/server/query"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
)

// The events handled between two decisions are bounded in number, and in time because one can have thousands of steps.
const (
	// The queue holds the whole backlog of workers' messages, so that the wait in it measures an overload of the loop.
	// Those messages have no records, and each task gets one report of at most 5 KiB, so the slots bound their size.
	actionQueueLength = 32 << 10
	// A feed's message of up to maxSmallFeedBytes is queued like them, since many runs send hundreds during one round.
	maxSmallFeedBytes = 4 << 10
	// maxLargeActionCount bounds the other actions, whose total size the slots do not limit.
	maxLargeActionCount = 256
	// Events get as long as the previous decision took, if that is more. Decisions would otherwise displace them.
	maxHandleDuration = 4 * time.Millisecond
)

// driver runs one Core, for at most one term of shard 0.
type driver struct {
	ctx        context.Context
	stop       context.CancelCauseFunc
	group      *replica.Handle[*store.Store]
	cluster    *query.Cluster
	standbys   *standbySet
	term       uint64
	shardCount int
	lastID     atomic.Uint64
	staging    stagingSpace
	// announcements has those that wait for the loop.
	announcements pendingAnnouncements

	maxDirectSessionCount int
	// workerCount is the size of the roster, so it is right from the first session after a failover.
	workerCount atomic.Int64
	// reportInterval has the latest dispatch.Statistics.ReportInterval.
	reportInterval atomic.Int64

	// The replica's goroutine must not wait for the loop, so it only counts the applied commands.
	appliedCommandCount atomic.Int64
	commandApplied      contexts.Signal

	// largeActions has an element for each queued action of postAction.
	largeActions chan struct{}
	// priorityActions overtake actions; see postPriorityAction.
	priorityActions chan func()

	// actions run on the loop's goroutine, which alone uses the fields below.
	actions          chan func()
	core             *coordinator.Core
	now              time.Duration
	sessions         map[coordinator.SessionID]*session
	operations       map[coordinator.OperationID]context.CancelFunc
	replies          map[coordinator.RequestID]chan<- coordinator.Reply
	pacer            messagePacer
	publishedMetrics dispatch.Statistics
	execution        scoreboard.Execution
	// receivers is scratch space of distributeTasks.
	receivers []*session
}

// newDriver reads the catalog and roster. The local store is current, because leadership is
// reported only after an entry of the term has been applied.
func (service *Service) newDriver(ctx context.Context, stop context.CancelCauseFunc, term uint64) (*driver, error) {
	driver := &driver{
		ctx: ctx, stop: stop, group: service.group, cluster: service.cluster, standbys: service.standbys, term: term,
		shardCount: len(service.cluster.GetRouting().GetShards()), execution: service.tuning.getExecution(),
		commandApplied: contexts.NewSignal(), actions: make(chan func(), actionQueueLength),
		largeActions: make(chan struct{}, maxLargeActionCount),
		sessions:     map[coordinator.SessionID]*session{},
		operations:   map[coordinator.OperationID]context.CancelFunc{},
		replies:      map[coordinator.RequestID]chan<- coordinator.Reply{},
	}
	driver.priorityActions = make(chan func(), maxLargeActionCount)
	driver.staging.stagedBytes = make([]atomic.Int64, driver.shardCount)
	// An earlier driver of the same term may have left unapplied commands, which precede this empty one.
	if err := driver.applyCommand(ctx, nil); err != nil {
		return nil, err
	}
	localStore, ok := driver.group.GetStateMachine()
	if !ok {
		return nil, errNotCoordinator
	}
	runs, err := localStore.ListRuns()
	if err != nil {
		return nil, err
	}
	roster, err := localStore.GetRoster()
	if err != nil {
		return nil, err
	}
	driver.core = coordinator.New(coordinator.Config{
		Seed: rand.Uint64(), ShardCount: driver.shardCount, Runs: runs, Roster: roster, Logger: slog.Default(),
		StandbyStepCount: service.tuning.StandbyStepCount, RegionPolicy: service.tuning.RegionPolicy,
		PathPolicy: service.tuning.PathPolicy, FailedRuns: service.failedRuns,
		Execution: driver.execution, GetNeighborBuffer: getNeighborBuffer,
		ReportPolicy: service.tuning.ReportPolicy, ContainsPanics: true,
	})
	driver.maxDirectSessionCount = cmp.Or(
		service.tuning.MaxDirectSessionCount, directSessionsPerCore*runtime.GOMAXPROCS(0))
	driver.workerCount.Store(int64(driver.core.CountListedWorkers()))
	return driver, nil
}

func (driver *driver) runLoop() (err error) {
	defer catchPanic(0, &err)
	defer driver.publishMetrics(dispatch.Statistics{})
	startTime, timer := time.Now(), time.NewTimer(0)
	defer timer.Stop()
	var decisionDuration time.Duration
	for {
		action := func() {}
		select {
		case action = <-driver.actions:
		case action = <-driver.priorityActions:
		case <-driver.commandApplied:
		case <-timer.C:
		case <-driver.ctx.Done():
		}
		if driver.ctx.Err() != nil {
			return context.Cause(driver.ctx)
		}
		driver.now = time.Since(startTime)
		for range driver.appliedCommandCount.Swap(0) {
			driver.core.Handle(driver.now, coordinator.CommandApplied{})
		}
		action()
		for _, queue := range [...]chan func(){driver.priorityActions, driver.actions} { // Neither starves the other.
			endTime := time.Since(startTime) + max(maxHandleDuration, decisionDuration)
			for count := len(queue); count > 0 && time.Since(startTime) < endTime; count-- {
				(<-queue)()
			}
		}
		decisionStartTime := time.Now()
		output := driver.core.Decide(driver.now)
		if output.Rollbacks != nil {
			slog.Warn("reloading runs after a rollback", "cause", output.Rollbacks)
		}
		driver.workerCount.Store(int64(driver.core.CountListedWorkers()))
		driver.executeOutput(&output)
		driver.publishMetrics(driver.core.GetStatistics())
		deadline, ok := driver.core.GetDeadline()
		if ok {
			timer.Reset(deadline - time.Since(startTime))
		}
		decisionDuration = time.Since(decisionStartTime)
		loopBusySeconds.Add((time.Since(startTime) - driver.now).Seconds())
		if !ok || deadline > 0 {
			time.Sleep(driver.now + output.ReportInterval/decisionsPerReportInterval - time.Since(startTime))
		}
	}
}

func (driver *driver) executeOutput(output *coordinator.Output) {
	driver.sendToSessions(output)
	for _, command := range output.Commands {
		driver.proposeCommand(command, func() {
			driver.appliedCommandCount.Add(1)
			driver.commandApplied.Notify()
		})
	}
	for _, operation := range output.Operations {
		driver.startOperation(operation)
	}
	for _, id := range output.CanceledOperations {
		driver.endOperation(id)
	}
	for _, reply := range output.Replies {
		driver.replies[reply.Request] <- reply
		delete(driver.replies, reply.Request)
	}
}

// postAction queues action for the loop. It is dropped if the driver stops.
func (driver *driver) postAction(action func()) {
	select {
	case driver.largeActions <- struct{}{}:
		driver.postSmallAction(func() {
			<-driver.largeActions
			action()
		})
	case <-driver.ctx.Done():
	}
}

// postSmallAction is postAction without maxLargeActionCount.
func (driver *driver) postSmallAction(action func()) {
	select {
	case driver.actions <- action:
	case <-driver.ctx.Done():
	}
}

// postPriorityAction is postAction for a client's request or an operation's only result. A command or a load consists
// of several such events in a row, and each would otherwise wait for the whole backlog of reports and saved steps.
// Overtaking those equals a delay of them in the network, but the actions of one source must use one queue.
func (driver *driver) postPriorityAction(action func()) {
	select {
	case driver.priorityActions <- action:
	case <-driver.ctx.Done():
	}
}

func (driver *driver) postPriorityEvent(event coordinator.Event) {
	driver.postPriorityAction(func() { driver.core.Handle(driver.now, event) })
}

func (driver *driver) postEvent(event coordinator.Event) {
	driver.postAction(func() { driver.core.Handle(driver.now, event) })
}
