package order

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
	// A shorter fetch is indistinguishable from the noise of the round trips.
	minFetchTime = time.Millisecond
	// moveWindow paced moves take about a second.
	moveWindow = 256
	// latencyWindow is the number of calls that the other means cover.
	latencyWindow = 4096
	// A holder with more queued steps for each slot has too many agents, for example because other workers are new.
	maxHeldStepsPerSlot = 8
)

// movePacer limits the rate of a run's moves while its calls are short.
type movePacer struct {
	// modelLatency excludes fetches, which would make short calls look long.
	modelLatency numeric.RunningMean
	// An overhead is a call's time in its slot less modelLatency. A move adds the time of a fetch to it.
	moveOverhead, otherOverhead numeric.RunningMean
	nextMoveTime                time.Duration
}

func (pacer *movePacer) observeReport(report *pb.CallReport, slotTime time.Duration, isSlotTimeExact, isMove bool) {
	latency := report.GetModelLatency()
	if latency <= 0 || report.GetOutcome() != pb.Outcome_OUTCOME_SUCCEEDED {
		return
	}
	pacer.modelLatency.AddSample(float64(latency), latencyWindow)
	if !isSlotTimeExact {
		return
	}
	if overhead := float64(slotTime - latency); isMove {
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

// countMove paces a move away from holder. The loss of a holder is not counted, since no wait avoids that move.
func (queue *Queue) countMove(now time.Duration, holder *routing.Worker) {
	pacer := &queue.movePacer
	if pacer.areCallsShort() && queue.config.Routes.CanCallFrom(holder) {
		// A move before nextMoveTime, such as a probe, delays the next one by one interval only.
		pacer.nextMoveTime = min(max(pacer.nextMoveTime, now-maxMoveBurst*moveInterval), now) + moveInterval
	}
}

// GetNextMoveTime returns the time from which CanTake is true, or 0 if it always has been.
func (queue *Queue) GetNextMoveTime() time.Duration { return queue.movePacer.nextMoveTime }

// selectHolder reports whether the next step may start on any worker. If not, selected
// has a step that can start on its holder, or is nil, and then the run waits for a report or nextMoveTime.
func (queue *Queue) selectHolder(now time.Duration, isPrefetch bool) (selected *workerQueue, allowsMove bool) {
	if now >= queue.movePacer.nextMoveTime {
		return nil, true
	}
	first, queues := queue.findFirstHolder(), &queue.byWorker
	if first == nil || queue.canStartHeldStep(now, first, isPrefetch) {
		return first, first == nil
	}
	for range queues.list {
		queues.cursor %= len(queues.list)
		selected = queues.list[queues.cursor]
		if queue.canStartHeldStep(now, selected, isPrefetch) {
			return selected, false
		}
		queues.cursor++
	}
	return nil, !isPrefetch && len(first.steps[0]) > maxHeldStepsPerSlot*first.worker.SlotCount
}

// findFirstHolder returns the queue of the worker that holds the first step in order, or nil.
// It ignores the waitList, whose steps start at the latest when the next move is allowed.
func (queue *Queue) findFirstHolder() *workerQueue {
	if len(queue.repeats) > 0 || !queue.usesWorkerQueues() {
		return nil
	}
	first, ok := queue.buckets.findFirstStep(queue.board.GetLowestClock(), queue.board.GetLastStep(), queue.isQueued)
	state := queue.config.GetAgent(first.Agent)
	held := queue.byWorker.byHolder[state.affinity.workers[0]]
	if !ok || !state.FetchesPrivate || held == nil || !queue.config.Routes.CanCallFrom(held.worker) {
		return nil
	}
	// The holder may have become known after the step was queued.
	queue.removeStaleSteps(&held.steps[0])
	if len(held.steps[0]) == 0 || held.steps[0][0].Step > first.Step {
		return nil
	}
	return held
}

func (queue *Queue) canStartHeldStep(now time.Duration, held *workerQueue, isPrefetch bool) bool {
	if len(held.steps[0]) == 0 || !held.worker.CanTakeTask(isPrefetch) {
		return false
	}
	queue.removeStaleSteps(&held.steps[0])
	if len(held.steps[0]) == 0 {
		return false
	}
	_, hasRoute := queue.config.Routes.FindRouteFrom(now, held.worker, isPrefetch)
	return hasRoute
}

// placeHeldStep dequeues the lowest step of a result of selectHolder.
func (queue *Queue) placeHeldStep(
	now time.Duration, held *workerQueue, isPrefetch bool,
) (world.AgentStep, routing.Placement) {
	step, target := held.steps[0][0], routing.Placement{Worker: held.worker}
	heap.Pop(&held.steps[0])
	queue.Remove(queue.config.GetAgent(step.Agent))
	queue.byWorker.cursor++
	target.Route, _ = queue.config.Routes.FindRouteFrom(now, held.worker, isPrefetch)
	affinity := queue.getAffinity(step.Agent, queue.config.GetAgent(step.Agent))
	last := queue.config.Routes.List()[affinity.lastIndex]
	if queue.keepsEndpoints() && last.IsReachableFrom(held.worker) && last.CanReplace(now, target.Route, isPrefetch) {
		target.Route = last
	}
	return step, target
}
