package worker

import (
	"context"
	"sync"
)

// goroutinePool reuses goroutines, because growing the stack of a new one takes 4% of a call's CPU time
// (journal/worker-overhead.md). It keeps as many as have ever run at once, until ctx ends.
type goroutinePool struct {
	ctx        context.Context
	jobs       chan func() // unbuffered; each idle goroutine receives from it
	goroutines sync.WaitGroup
}

func newGoroutinePool(ctx context.Context) *goroutinePool {
	return &goroutinePool{ctx: ctx, jobs: make(chan func())}
}

// Go runs job concurrently. It never blocks.
func (pool *goroutinePool) Go(job func()) {
	select {
	case pool.jobs <- job:
	default:
		pool.goroutines.Add(1)
		go pool.runJobs(job)
	}
}

func (pool *goroutinePool) runJobs(job func()) {
	defer pool.goroutines.Done()
	for {
		job()
		select {
		case job = <-pool.jobs:
		case <-pool.ctx.Done():
			return
		}
	}
}

// Wait returns once ctx has ended and every job has returned.
func (pool *goroutinePool) Wait() { pool.goroutines.Wait() }
