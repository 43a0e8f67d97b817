// Package worker makes the model calls that the coordinator assigns and sends
// their records to the shards that store them. It is the driver of package calltable.
//
// A call is paid for, so it belongs to the process and not to a session: it keeps running through any server failure,
// is announced to the next coordinator, and is saved once that coordinator's recheck has shown that its input still
// matches the saved history. Everything learned from the cluster belongs to a session and ends with it, except
// private values, which each task compares with the saved one.
package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/filelimit"
	"outstep/internal/rpc/routing"
	"outstep/internal/rpc/transport"
	"outstep/internal/worker/calltable"
	"outstep/internal/worker/model"
)

// MaxSlotCount is the inclusive limit of Config.SlotCount.
const MaxSlotCount = 100_000

// See calltable.Limits.
const (
	maxRequestBytes        = 128 << 20
	maxQueuedBytes         = 64 << 20
	maxUnacknowledgedBytes = 64 << 20
)

const (
	drainPollInterval = 20 * time.Millisecond
	drainLogInterval  = 10 * time.Second
	// A drained worker waits this long for the coordinator to see that its records are saved.
	drainConfirmationTimeout = 10 * time.Second
)

// ErrClusterWithoutToken reports that Security.RequireServerToken cannot be met.
var ErrClusterWithoutToken = fmt.Errorf("%w: this worker has model credentials, which any local user could spend "+
	"through a cluster without a token; give the servers and the worker the same OUTSTEP_TOKEN or --token-file",
	transport.ErrInvalidConfig)

// Config configures a worker. Only Servers and SlotCount are required.
type Config struct {
	// Servers holds the addresses from which the worker learns those of the other servers.
	Servers []string
	// SlotCount is the number of concurrent model calls.
	SlotCount int
	Security  transport.Security
	Model     model.Options
	// Name appears in run status. The default is host:pid.
	Name string
	// Release appears in the list of workers.
	Release string
}

type worker struct {
	config        Config
	id            uint64
	router        *routing.Router
	sessionRouter *routing.SessionRouter
	// ctx ends after the drain.
	ctx        context.Context
	stop       context.CancelFunc
	goroutines *goroutinePool

	privateValues *privateCache
	lostCalls     lostCallLog

	// messageReady is notified when the table has something new for the coordinator.
	messageReady contexts.Signal
	draining     atomic.Bool
	inSession    atomic.Bool // the current session has received a message
	compressor   *compressor

	// mutex guards the fields below. Heartbeats take it, so no holder copies, hashes or sends bulk data.
	mutex   sync.Mutex
	table   *calltable.Table
	actions []calltable.Action
	session *session // nil between sessions
}

// Run works until ctx is canceled, through any server outage, and then drains: it takes no new
// tasks and returns once its calls have ended and their records are saved, however long that takes.
// It fails if every server refuses it while it holds no result.
func Run(ctx context.Context, config Config) error {
	if len(config.Servers) == 0 {
		return errors.New("at least one server address is required")
	}
	if config.SlotCount < 1 || config.SlotCount > MaxSlotCount {
		return fmt.Errorf("slot count must be between 1 and %d, got %d", MaxSlotCount, config.SlotCount)
	}
	spareFileCount, err := countSpareFiles(filelimit.Get(), config)
	if err != nil {
		return err
	}
	model.LimitIdleConnections(spareFileCount - learnedFileCount)
	if config.Name == "" {
		host, _ := os.Hostname() // the pid alone is still a usable name
		config.Name = fmt.Sprintf("%s:%d", host, os.Getpid())
	}
	return runWorker(context.WithoutCancel(ctx), ctx.Done(), config, calltable.Limits{
		SlotCount: config.SlotCount, RequestBytes: maxRequestBytes, QueuedBytes: maxQueuedBytes,
		UnacknowledgedBytes: maxUnacknowledgedBytes,
	})
}

// runWorker drains once drainRequested is closed, and abandons its calls if ctx ends.
func runWorker(ctx context.Context, drainRequested <-chan struct{}, config Config, limits calltable.Limits) error {
	id := rand.Uint64() | 1
	router, err := routing.NewWorkerRouter(id, config.Servers, config.Security)
	if err != nil {
		return err
	}
	defer router.Close()

	worker := &worker{
		config: config, id: id, router: router, sessionRouter: routing.NewSessionRouter(router, id),
		messageReady: contexts.NewSignal(), table: calltable.New(limits),
		privateValues: newPrivateCache(getPrivateCacheBytes(config.SlotCount)),
		compressor:    newCompressor(config.SlotCount),
	}
	worker.ctx, worker.stop = context.WithCancel(ctx)
	worker.goroutines = newGoroutinePool(worker.ctx)
	defer worker.goroutines.Wait()
	defer worker.stop()
	worker.goroutines.Go(func() { worker.sessionRouter.FollowCoordinator(worker.ctx, worker.serveSession) })

	refused := make(chan error, 1)
	worker.goroutines.Go(func() { refused <- worker.waitForRefusal() })

	select {
	case <-router.GetRejection():
		return ErrClusterWithoutToken
	case err := <-refused:
		return err
	case <-drainRequested:
		worker.drain()
	case <-ctx.Done():
	}
	return nil
}

// updateTable applies events to the table and performs the resulting actions.
func (worker *worker) updateTable(applyEvents func(table *calltable.Table)) {
	worker.mutex.Lock()
	defer worker.mutex.Unlock()
	applyEvents(worker.table)
	worker.performActions()
}

// performActions requires mutex.
func (worker *worker) performActions() {
	for { // An action can apply a further event.
		worker.actions = worker.table.TakeActions(worker.actions)
		if len(worker.actions) == 0 {
			return
		}
		for _, action := range worker.actions {
			worker.performAction(action)
		}
	}
}

func (worker *worker) performAction(action calltable.Action) {
	switch action.Kind {
	case calltable.ActionLoad:
		action.Task.Payload.(*task).startLoad()
	case calltable.ActionCall:
		worker.goroutines.Go(action.Task.Payload.(*task).runCall)
	case calltable.ActionExtend:
		action.Task.Payload.(*task).timeout.Restart()
	case calltable.ActionRelease:
		if task, ok := action.Task.Payload.(*task); ok && task.cancel != nil {
			task.cancel()
		}
		action.Task.Payload = nil
	case calltable.ActionSave:
		worker.session.scheduleSave(action.Shard)
	case calltable.ActionSavePaced:
		worker.session.pacedSavers.get(action.Shard).notifyStream()
	case calltable.ActionSendMessage:
		worker.messageReady.Notify()
	case calltable.ActionCheckNames:
		worker.session.startNameCheck(action.Task, action.Check)
	}
}

// drain returns once the worker holds no paid call. The coordinator normally ends it sooner, by closing the session.
func (worker *worker) drain() {
	worker.draining.Store(true)
	worker.updateTable((*calltable.Table).Drain)

	var logTime time.Time
	for busyTime := time.Now(); worker.ctx.Err() == nil; contexts.Sleep(worker.ctx, drainPollInterval) {
		var runningCount, unsavedCount int
		worker.updateTable(func(table *calltable.Table) { runningCount, unsavedCount = table.CountUnfinished() })
		inSession, now := worker.inSession.Load(), time.Now()
		if runningCount+unsavedCount > 0 {
			busyTime = now
		} else if !inSession || now.Sub(busyTime) > drainConfirmationTimeout {
			return
		}
		if now.Sub(logTime) >= drainLogInterval {
			logTime = now
			slog.Info("draining; a second signal abandons the remaining calls and records",
				"running_calls", runningCount, "unsaved_records", unsavedCount, "connected", inSession)
		}
	}
}
