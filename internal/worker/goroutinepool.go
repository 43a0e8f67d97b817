package worker

import (
	"context"
	"sync"
)

// goroutinePool reuses goroutines, because growing the stack of a new one takes 4% of a call's CPU time
// (journal/worker-overhead.md). It keeps as many as have ever run at once, until ctx ends.
type goroutinePool struct {
	ctx        context.Context
	goroutines sync.WaitGroup

	mutex sync.Mutex
	// idle has the channel of each idle goroutine. The last one's stack is the most likely to be in the CPU's cache.
	idle []chan func()
}

func newGoroutinePool(ctx context.Context) *goroutinePool {
	pool := &goroutinePool{ctx: ctx}
	context.AfterFunc(ctx, func() {
		for jobs := pool.popIdle(); jobs != nil; jobs = pool.popIdle() {
			close(jobs)
		}
	})
	return pool
}

// Go runs job concurrently. It never blocks.
func (pool *goroutinePool) Go(job func()) {
	jobs := pool.popIdle()
	if jobs != nil {
		jobs <- job
		return
	}
	pool.goroutines.Add(1)
	go pool.runJobs(job)
}

func (pool *goroutinePool) runJobs(job func()) {
	defer pool.goroutines.Done()
	for jobs := make(chan func(), 1); job != nil; job = <-jobs {
		job()
		if !pool.pushIdle(jobs) {
			return
		}
	}
}

// pushIdle refuses once ctx has ended, because the idle channels may already have been closed.
func (pool *goroutinePool) pushIdle(jobs chan func()) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.ctx.Err() != nil {
		return false
	}
	pool.idle = append(pool.idle, jobs)
	return true
}

func (pool *goroutinePool) popIdle() (jobs chan func()) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if last := len(pool.idle) - 1; last >= 0 {
		jobs, pool.idle = pool.idle[last], pool.idle[:last]
	}
	return jobs
}

// Wait returns once ctx has ended and every job has returned.
func (pool *goroutinePool) Wait() { pool.goroutines.Wait() }
