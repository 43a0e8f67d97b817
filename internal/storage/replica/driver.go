package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"outstep/internal/rpc/readdelay"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/raftlog"
	"outstep/internal/storage/statemachine"
)

type callback struct {
	done func(error)
	err  error
}

// deferCallback delays done until the status that explains its result is published.
func (g *Group[M]) deferCallback(done func(error)) func(error) {
	return func(err error) { g.callbacks = append(g.callbacks, callback{done: done, err: err}) }
}

// startFunc runs a function in a goroutine of Group.run. Its error is fatal.
type startFunc func(run func(context.Context) error)

// startCancelable is start for a function whose context the caller can also end.
func (start startFunc) startCancelable(run func(context.Context) error) context.CancelFunc {
	lifetime, cancel := context.WithCancel(context.Background())
	start(func(ctx context.Context) error {
		defer context.AfterFunc(ctx, cancel)()
		return run(lifetime)
	})
	return cancel
}

// run runs the replica until ctx ends, and waits for its goroutines. A fatal error fails the host.
func (g *Group[M]) run(ctx context.Context) {
	var goroutines sync.WaitGroup
	start := func(run func(context.Context) error) {
		goroutines.Go(func() {
			if err := run(ctx); err != nil {
				g.host.Fail(fmt.Errorf("shard %d: %w", g.shard, err))
			}
		})
	}
	start(func(ctx context.Context) error { return g.runCore(ctx, start) })
	start(func(ctx context.Context) error { return g.writes.consume(ctx, g.saveWrites) })
	start(func(ctx context.Context) error {
		return g.tasks.consume(ctx, func(tasks []consensus.Task) error { return g.runTasks(ctx, tasks) })
	})
	start(g.runRepairs)
	goroutines.Wait()
}

func (g *Group[M]) runCore(ctx context.Context, start startFunc) error {
	defer g.stopCore()
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	startTime := time.Now()
	var events []func(*consensus.Core)
	for {
		isTick := false
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			isTick = true
		case <-g.events.nonEmpty:
		}
		g.core.SetTime(time.Since(startTime))
		events = g.events.take(events)
		for _, event := range events {
			event(g.core)
		}
		if isTick {
			g.core.SetDiskState(g.host.getState().DiskState)
			g.core.SetSchedulingDelay(readdelay.Get())
			g.core.Tick()
			g.closeIdleStreams()
		}
		output := g.core.TakeOutput()
		if output.Err != nil {
			return output.Err
		}
		g.dispatchOutput(output, start)
		g.publishStatus(g.core.GetStatus())
	}
}

// stopCore fails every proposal and read barrier, those still queued included.
func (g *Group[M]) stopCore() {
	g.core.Close()
	g.events.close()
	for _, event := range g.events.take(nil) {
		event(g.core)
	}
	g.publishStatus(consensus.Status{Role: consensus.Role{IsDrained: true}})
}

func (g *Group[M]) dispatchOutput(output consensus.Output, start startFunc) {
	for _, message := range output.Messages {
		g.sendMessage(message, start)
	}
	g.writes.push(output.Writes...)
	g.tasks.push(output.Tasks...)
	for _, read := range output.LogReads {
		start(func(ctx context.Context) error { return g.readLog(ctx, read) })
	}
	if output.Flush {
		start(g.flushStateMachine)
	}
	if output.CancelFetch && g.cancelFetch != nil {
		g.cancelFetch()
	}
	if output.Fetch != nil {
		g.cancelFetch = start.startCancelable(func(ctx context.Context) error {
			return g.fetchCheckpoint(ctx, *output.Fetch)
		})
	}
}

func (g *Group[M]) publishStatus(status consensus.Status) {
	if previous := g.view.Load(); !status.Equal(previous.Status) {
		view := &groupView{Status: status, replaced: make(chan struct{}), leadershipChanged: previous.leadershipChanged}
		if status.Term != previous.Term || status.IsLeading != previous.IsLeading {
			view.leadershipChanged = make(chan struct{})
		}
		g.view.Store(view)
		close(previous.replaced)
		if view.leadershipChanged != previous.leadershipChanged {
			close(previous.leadershipChanged)
		}
		recordStatus(g.shard, previous.Status, status)
		g.host.reporter.isStale.Notify()
	}
	for _, callback := range g.callbacks {
		callback.done(callback.err)
	}
	clear(g.callbacks)
	g.callbacks = g.callbacks[:0]
}

// saveWrites makes all the writes that queued during the previous fsync durable with one more.
func (g *Group[M]) saveWrites(writes []raftlog.Write) error {
	startTime, writeCount := time.Now(), len(writes)
	if err := g.log.Save(writes...); err != nil {
		return err
	}
	g.host.transferLimiter.recordLatency(logWriteLatency, startTime)
	logWriteSeconds.Observe(time.Since(startTime).Seconds())
	g.events.push(func(core *consensus.Core) { core.HandleWritten(writeCount) })
	return nil
}

func (g *Group[M]) readLog(ctx context.Context, read consensus.LogRead) error {
	entries, err := g.readEntries(ctx, read.Low, read.High)
	if errors.Is(err, datadir.ErrCorrupt) {
		// Another leader either has the entry, or replaces it because it was never committed.
		g.events.push((*consensus.Core).Resign)
		err = nil
	}
	if err == nil {
		g.events.push(func(core *consensus.Core) { core.HandleLogRead(read, entries) })
	}
	return err
}

func (g *Group[M]) runTasks(ctx context.Context, tasks []consensus.Task) error {
	startTime, taskCount := time.Now(), len(tasks)
	var entries []statemachine.Entry
	for i, task := range tasks {
		var err error
		switch task.Kind {
		case consensus.InstallCheckpoint:
			g.recordDamage(g.GetDamage())
			err = g.machines.installFetched()
			g.events.push(g.updateDamaged)
		case consensus.DiscardCheckpoint:
			err = g.machines.discardFetched()
			g.events.push(g.updateDamaged)
		case consensus.ApplyEntries:
			err = g.loadTask(ctx, &task)
			if err != nil {
				break
			}
			for _, entry := range task.Entries {
				entries = append(entries, statemachine.Entry{
					Index: entry.GetIndex(), Term: entry.GetTerm(), Data: consensus.GetCommand(entry),
				})
			}
			if i+1 == taskCount || tasks[i+1].Kind != consensus.ApplyEntries {
				err, entries = g.machines.getCurrent().Apply(entries), nil
			}
		}
		if task.Kind == consensus.ApplyEntries && errors.Is(err, statemachine.ErrHalted) {
			entries = nil
			g.reportLoss(g.machines.current.Load())
		} else if err != nil {
			return err
		}
	}
	applySeconds.Observe(time.Since(startTime).Seconds())
	durableIndex := g.machines.getCurrent().GetDurableIndex()
	g.events.push(func(core *consensus.Core) { core.HandleTasksDone(taskCount, durableIndex) })
	return nil
}

func (g *Group[M]) flushStateMachine(context.Context) error {
	return g.machines.useCurrent(func(machine *machine[M]) error {
		if err := machine.state.Flush(); err != nil {
			return err
		}
		durableIndex := machine.state.GetDurableIndex()
		g.events.push(func(core *consensus.Core) { core.HandleFlushed(durableIndex) })
		return nil
	})
}
