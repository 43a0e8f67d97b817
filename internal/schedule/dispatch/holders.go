package dispatch

import (
	"container/heap"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// An agent's holder is the worker of its latest call. A move is a call on another worker, which must fetch the private
// value. A free slot normally takes any step. But with short calls, the moves then saturate the servers, their
// fetches occupy the holders' slots, and that causes further moves (journal/private-deltas.md).
const (
	// Reading a chain of deltas takes a server up to moveInterval, so moves at this rate cost the cluster one core.
	moveInterval = 5 * time.Millisecond
	maxMoveBurst = 32
	// Calls are short if they take less than maxPacedLatency, and less than maxPacedFetchTimes fetches. Otherwise an
	// idle slot costs more than a move. Saturated servers make fetches slower, and so turn the pacing on.
	maxPacedLatency    = 200 * time.Millisecond
	maxPacedFetchTimes = 10
	// A shorter fetch cannot be told from the noise of the round trips.
	minFetchTime = time.Millisecond
	// moveWindow paced moves take about a second.
	moveWindow = 256
	// A holder with more queued steps for each slot has too many agents, for example because other workers are new.
	maxHeldStepsPerSlot = 8
)

// movePacer limits the rate of a run's moves while its calls are short.
type movePacer struct {
	// modelLatency excludes fetches, which would make short calls look long.
	modelLatency numeric.RunningMean
	// These are the rest of a call's time in its slot, with and without a move. Their difference is a fetch.
	moveOverhead, otherOverhead numeric.RunningMean
	nextMoveTime                time.Duration
}

func (pacer *movePacer) observeReport(now time.Duration, ended *call, report *pb.CallReport) {
	latency := report.GetModelLatency()
	if latency <= 0 || report.GetOutcome() != pb.Outcome_OUTCOME_SUCCEEDED {
		return
	}
	pacer.modelLatency.AddSample(float64(latency), latencyWindow)
	if !ended.isStartTimeKnown {
		return // Its startTime is not when it took the slot.
	}
	if overhead := float64(now - ended.startTime - latency); ended.isMove {
		pacer.moveOverhead.AddSample(overhead, moveWindow)
	} else {
		pacer.otherOverhead.AddSample(overhead, latencyWindow)
	}
}

func (pacer *movePacer) areCallsShort() bool {
	latency := pacer.modelLatency.Value
	fetchTime := max(pacer.moveOverhead.Value-pacer.otherOverhead.Value, float64(minFetchTime))
	return 0 < latency && latency < min(maxPacedFetchTimes*fetchTime, float64(maxPacedLatency))
}

// countMove precedes the start of an ordinary call. The loss of a holder is not counted, since no wait avoids it.
func (run *Run) countMove(now time.Duration, state *agentState, target *routing.Worker) (isMove bool) {
	pacer, holder := &run.movePacer, state.affinity.workers[0]
	isMove = state.fetchesPrivate && holder != target
	if isMove && pacer.areCallsShort() && run.routes.CanCallFrom(holder) {
		// Moves that the pacer could not prevent leave no debt.
		pacer.nextMoveTime = min(max(pacer.nextMoveTime, now-maxMoveBurst*moveInterval), now) + moveInterval
	}
	return isMove
}

// selectHolder reports whether the next step may start on any worker. If not, selected
// has a step that can start on its holder, or is nil, and then the run waits for a report or nextMoveTime.
func (run *Run) selectHolder(now time.Duration, isPrefetch bool) (selected *workerQueue, allowsMove bool) {
	if now >= run.movePacer.nextMoveTime {
		return nil, true
	}
	first, queues := run.findFirstHolder(), &run.ready.byWorker
	if first == nil || run.canStartHeldStep(now, first, isPrefetch) {
		return first, first == nil
	}
	for range queues.list {
		queues.cursor %= len(queues.list)
		if selected = queues.list[queues.cursor]; run.canStartHeldStep(now, selected, isPrefetch) {
			return selected, false
		}
		queues.cursor++
	}
	return nil, !isPrefetch && len(first.steps[0]) > maxHeldStepsPerSlot*first.worker.SlotCount
}

// findFirstHolder returns the queue of the worker that holds the first step in order, or nil.
// It ignores parked steps, which start at the latest when the next move is allowed.
func (run *Run) findFirstHolder() *workerQueue {
	queue := &run.ready
	if len(queue.repeats) > 0 || !run.usesWorkerQueues() {
		return nil
	}
	first, ok := queue.buckets.findFirstStep(run.board.GetLowestClock(), run.lastStep, run.isQueued)
	state := &run.agents[first.Agent]
	held := queue.byWorker.byHolder[state.affinity.workers[0]]
	if !ok || !state.fetchesPrivate || held == nil || !run.routes.CanCallFrom(held.worker) {
		return nil
	}
	// The holder may have become known after the step was queued.
	if run.removeStaleSteps(&held.steps[0]); len(held.steps[0]) == 0 || held.steps[0][0].Step > first.Step {
		return nil
	}
	return held
}

func (run *Run) canStartHeldStep(now time.Duration, held *workerQueue, isPrefetch bool) bool {
	if len(held.steps[0]) == 0 || !held.worker.CanTakeTask(isPrefetch) {
		return false
	}
	if run.removeStaleSteps(&held.steps[0]); len(held.steps[0]) == 0 {
		return false
	}
	_, hasRoute := run.routes.FindRouteFrom(now, held.worker, isPrefetch)
	return hasRoute
}

// placeHeldStep dequeues the lowest step of a result of selectHolder.
func (run *Run) placeHeldStep(now time.Duration, held *workerQueue, isPrefetch bool) (world.AgentStep, routing.Placement) {
	step, target := held.steps[0][0], routing.Placement{Worker: held.worker}
	heap.Pop(&held.steps[0])
	run.dequeueStep(step.Agent)
	run.ready.byWorker.cursor++
	target.Route, _ = run.routes.FindRouteFrom(now, held.worker, isPrefetch)
	if home := run.routes.List()[run.getAffinity(step.Agent).homeIndex]; run.prefersHomes() &&
		home.IsReachableFrom(held.worker) && home.CanReplace(now, target.Route, isPrefetch) {
		target.Route = home
	}
	return step, target
}
