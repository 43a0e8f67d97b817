package dispatch

import (
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/budget"
)

// The next slot goes to the group with the fewest running calls for its weight, within that to the highest priority,
// and then to the run with the fewest. That is max-min fair. Ties go to the run that has waited longest.
//
// The runs of a group that call the same endpoints form a lane. While those endpoints are full, a decision
// skips the lane at once, however many runs it has.

// runQueue orders the runs whose own limits allow a call. It is a heap of groups, each a heap of lanes, each of runs.
type runQueue struct {
	groups       indexedHeap[*group]
	groupsByName map[string]*group
	// These wait for something that runs share. They are out of their heaps until restoreSkipped.
	skippedRuns  []*queuedRun
	skippedLanes []*lane
}

type group struct {
	heapNode
	groupSpending
	weight float64
	// runningCount is the sum of queuedRun.runningCount, also of the runs that are in no heap.
	runningCount int
	lanes        indexedHeap[*lane]
	lanesByKey   map[string]*lane
}

type lane struct {
	heapNode
	group     *group
	key       string
	runs      indexedHeap[*queuedRun]
	runCount  int
	isSkipped bool
}

// queuedRun has copies of a run's keys, which change only in runQueue.updateRun.
type queuedRun struct {
	heapNode
	priority     int32
	runningCount int
	lastCallID   CallID
	lane         *lane
	run          *Run
}

func (first *queuedRun) precedes(second *queuedRun) bool {
	if first.priority != second.priority {
		return first.priority > second.priority
	}
	if first.runningCount != second.runningCount {
		return first.runningCount < second.runningCount
	}
	return first.hasWaitedLonger(second)
}

func (first *queuedRun) hasWaitedLonger(second *queuedRun) bool {
	return first.lastCallID < second.lastCallID ||
		first.lastCallID == second.lastCallID && first.run.sequenceNumber < second.run.sequenceNumber
}

func (first *lane) precedes(second *lane) bool { return first.runs[0].precedes(second.runs[0]) }

func (first *group) precedes(second *group) bool {
	firstLoad, secondLoad := float64(first.runningCount)*second.weight, float64(second.runningCount)*first.weight
	if firstLoad != secondLoad {
		return firstLoad < secondLoad
	}
	return first.lanes[0].runs[0].hasWaitedLonger(second.lanes[0].runs[0])
}

func (queue *runQueue) getGroup(name string) *group {
	if queue.groupsByName[name] == nil {
		queue.groupsByName[name] = &group{
			weight: 1, lanesByKey: map[string]*lane{}, groupSpending: groupSpending{budget: budget.NewGroup(name)},
		}
	}
	return queue.groupsByName[name]
}

// moveRun puts the run into the lane of model in a group.
func (queue *runQueue) moveRun(run *Run, owner *group, model *pb.Model) {
	queue.removeRun(run)
	key := strings.Join(model.GetUrls(), " ") + "\n" + model.GetOpenai().GetModel()
	if owner.lanesByKey[key] == nil {
		owner.lanesByKey[key] = &lane{group: owner, key: key}
	}
	run.queued.run, run.queued.lane = run, owner.lanesByKey[key]
	run.queued.lane.runCount++
}

func (queue *runQueue) removeRun(run *Run) {
	lane := run.queued.lane
	if lane == nil {
		return
	}
	lane.group.runningCount -= run.queued.runningCount
	queue.setMembership(&run.queued, false)
	run.queued = queuedRun{}
	if lane.runCount--; lane.runCount == 0 {
		delete(lane.group.lanesByKey, lane.key)
	}
}

// updateRun follows each change of the run's keys or of isStartable, before the next selectRun.
func (queue *runQueue) updateRun(now time.Duration, run *Run) {
	queued := &run.queued
	queued.lane.group.runningCount += run.callCounts.running - queued.runningCount
	queued.priority, queued.runningCount, queued.lastCallID = run.priority, run.callCounts.running, run.lastCallID
	queue.setMembership(queued, run.isStartable(now))
}

func (queue *runQueue) setMembership(queued *queuedRun, isMember bool) {
	queued.lane.runs.update(queued, isMember)
	queue.updateLane(queued.lane)
}

func (queue *runQueue) updateLane(lane *lane) {
	lane.group.lanes.update(lane, len(lane.runs) > 0 && !lane.isSkipped)
	queue.groups.update(lane.group, len(lane.group.lanes) > 0)
}

// selectRun returns the first run that can start a call, or nil. It skips the runs before it.
func (queue *runQueue) selectRun(now time.Duration, isPrefetch bool) *Run {
	for len(queue.groups) > 0 {
		lane := queue.groups[0].lanes[0]
		switch run := lane.runs[0].run; {
		case run.canStartCall(now, isPrefetch):
			return run
		case len(lane.runs) > 1 && !run.routes.HasAvailableEndpoint(now, isPrefetch):
			lane.isSkipped, queue.skippedLanes = true, append(queue.skippedLanes, lane)
			queue.updateLane(lane)
		default:
			queue.skippedRuns = append(queue.skippedRuns, &run.queued)
			queue.setMembership(&run.queued, false)
		}
	}
	return nil
}

func (queue *runQueue) restoreSkipped(now time.Duration) {
	for _, lane := range queue.skippedLanes {
		lane.isSkipped = false
		queue.updateLane(lane)
	}
	for _, queued := range queue.skippedRuns {
		queue.updateRun(now, queued.run)
	}
	clear(queue.skippedLanes)
	clear(queue.skippedRuns)
	queue.skippedLanes, queue.skippedRuns = queue.skippedLanes[:0], queue.skippedRuns[:0]
}

// isStartable covers the conditions for a call that only an event of the run, its deadline or a full pass can fulfill.
func (run *Run) isStartable(now time.Duration) bool {
	return run.hasStartableStep() && run.limiter.GetNextStartTime() <= now
}

func (run *Run) canStartCall(now time.Duration, isPrefetch bool) bool {
	return (!isPrefetch || run.canPrefetch()) && run.isStartable(now) &&
		(run.routes.HasOpenRoute(now, isPrefetch) || run.routes.HasDueProbe(now, isPrefetch)) &&
		run.ready.CanTake(now, isPrefetch)
}
