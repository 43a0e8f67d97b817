// Package worker makes the model calls that the coordinator assigns and sends
// their records to the shards that store them.
//
// A call is paid for, so it belongs to the process and not to a session: it keeps
// running through any server failure, is announced to the next coordinator, and
// its record is resent until a shard leader acknowledges it.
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
	"outstep/internal/rpc/transport"
	"outstep/internal/worker/model"
)

const (
	// MaxSlotCount is the inclusive limit of Config.SlotCount.
	MaxSlotCount = 100_000

	defaultDrainTimeout           = 10 * time.Second
	defaultMaxUnacknowledgedBytes = 64 << 20
	drainPollInterval             = 20 * time.Millisecond
)

// Config configures a worker. Only Servers and SlotCount are required.
type Config struct {
	// Servers holds the only server addresses that the worker dials.
	Servers []string
	// SlotCount is the number of concurrent model calls.
	SlotCount int
	Security  transport.Security
	Model     model.Options
	// Name appears in run status. The default is host:pid.
	Name string
	// DrainTimeout is how long a draining worker waits for unavailable servers. The default is 10 s.
	DrainTimeout time.Duration
	// MaxUnacknowledgedBytes is the size of the records waiting for one shard above
	// which finished calls keep their slots. The default is 64 MiB.
	MaxUnacknowledgedBytes int
}

func (config *Config) applyDefaults() {
	if config.Name == "" {
		host, _ := os.Hostname() // the pid alone is still a usable name
		config.Name = fmt.Sprintf("%s:%d", host, os.Getpid())
	}
	if config.DrainTimeout == 0 {
		config.DrainTimeout = defaultDrainTimeout
	}
	if config.MaxUnacknowledgedBytes == 0 {
		config.MaxUnacknowledgedBytes = defaultMaxUnacknowledgedBytes
	}
}

type worker struct {
	config Config
	id     uint64
	// epoch is set before the first session begins.
	epoch uint64
	// ctx ends after the drain, or when the epoch changes.
	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	router  *router
	calls   *callTable
	savers  shardMap[*saver]
	fetcher *fetcher

	draining  atomic.Bool
	inSession atomic.Bool // the current session has received a message
}

// Run works until ctx is canceled, through any server outage, and then drains:
// it takes no new tasks and returns once its calls have ended and their records
// are saved. It returns an error if it had to abandon any.
func Run(ctx context.Context, config Config) error {
	if len(config.Servers) == 0 {
		return errors.New("at least one server address is required")
	}
	if config.SlotCount < 1 || config.SlotCount > MaxSlotCount {
		return fmt.Errorf("slot count must be between 1 and %d, got %d", MaxSlotCount, config.SlotCount)
	}
	config.applyDefaults()
	for {
		if err := serveEpoch(ctx, config); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// serveEpoch returns early, discarding all state, if the cluster begins a new epoch.
func serveEpoch(ctx context.Context, config Config) error {
	router, err := newRouter(config.Servers, config.Security)
	if err != nil {
		return err
	}
	defer router.close()

	worker := &worker{config: config, id: rand.Uint64() | 1, router: router}
	worker.ctx, worker.stop = context.WithCancel(context.WithoutCancel(ctx))
	defer worker.goroutines.Wait()
	defer worker.stop()
	worker.calls = newCallTable(config.SlotCount, func(call *call) { worker.savers.get(call.shard).enqueueRecord(call) })
	worker.savers.create = func(shard int) *saver {
		saver := newSaver(shard, worker.epoch, config.MaxUnacknowledgedBytes, worker.calls.markSaved)
		worker.startLeaderLoop(shard, "save", saver.serveLink)
		return saver
	}
	worker.fetcher = newFetcher(getValueCacheBytes(config.SlotCount), func(shard int, serve func(*link) error) {
		worker.startLeaderLoop(shard, "fetch", serve)
	})
	for _, server := range router.servers {
		worker.goroutines.Go(func() { router.watchServer(worker.ctx, server) })
	}
	worker.goroutines.Go(worker.followEpoch)

	select {
	case <-ctx.Done():
		return worker.drain()
	case <-worker.ctx.Done():
		return nil
	}
}

// followEpoch joins the first epoch that it sees, and stops the worker at the next.
// A restored cluster may lack the steps from which the worker's results were computed.
func (worker *worker) followEpoch() {
	first, ok := worker.router.waitForRoute(worker.ctx, 0, func(route route) bool { return route.leader != 0 })
	if !ok {
		return
	}
	worker.epoch = first.epoch
	worker.startLeaderLoop(0, "schedule", worker.serveSession)
	if _, ok := worker.router.waitForRoute(worker.ctx, 0, func(route route) bool { return route.leader != 0 && route.epoch != first.epoch }); ok {
		runningCount, unsavedCount := worker.calls.countUnfinished()
		slog.Warn("the cluster was restored or replaced; discarding calls and records", "running_calls", runningCount, "unsaved_records", unsavedCount)
		worker.stop()
	}
}

func (worker *worker) startLeaderLoop(shard int, purpose string, serve func(*link) error) {
	worker.goroutines.Go(func() { worker.router.followLeader(worker.ctx, shard, purpose, serve) })
}

// drain waits until the coordinator confirms that the worker holds nothing. It
// waits for running calls for as long as a coordinator answers, and for at most
// DrainTimeout beyond that.
func (worker *worker) drain() error {
	worker.draining.Store(true)
	worker.calls.cancelWaitingCalls()
	worker.calls.changed.notify()
	runningCount, unsavedCount := worker.calls.countUnfinished()
	slog.Info("draining", "running_calls", runningCount, "unsaved_records", unsavedCount)

	deadline := time.Now().Add(worker.config.DrainTimeout)
	for contexts.Sleep(worker.ctx, drainPollInterval) {
		runningCount, unsavedCount = worker.calls.countUnfinished()
		inSession, now := worker.inSession.Load(), time.Now()
		switch {
		case inSession && runningCount > 0:
			deadline = now.Add(worker.config.DrainTimeout)
		case runningCount+unsavedCount == 0 && (!inSession || now.After(deadline)):
			return nil
		case now.After(deadline):
			return fmt.Errorf("servers were unavailable for %v during the drain: %d running calls and %d unsaved records will be repeated",
				worker.config.DrainTimeout, runningCount, unsavedCount)
		}
	}
	return nil
}
