package dispatch

import (
	"slices"

	"outstep/internal/schedule/routing"
)

// A priority decides which run gets the next task of its group, but a prefetched task then waits at its worker for
// about half a latency, which every dependent step would add. So the tasks of an urgent run overtake those that wait.
// That changes no share, since a waiting task counts as running. Runs are urgent only while together they hold
// at most one of slotsPerUrgentCall slots, so that they delay the other groups' tasks by little.
const slotsPerUrgentCall = 8

// markUrgentRuns is part of a full pass. A run can be urgent if another running run of its group has a lower priority.
// So can one that is too small for its share, if it prefetches only for the sake of the others.
func (dispatcher *Dispatcher) markUrgentRuns() {
	runs, shares := dispatcher.activeRuns, &dispatcher.shares
	mayChange := func(run *Run) bool { return run.priority != 0 || run.isUrgent }
	if !shares.prefetchesShortQueues && !slices.ContainsFunc(runs, mayChange) {
		return
	}
	lowestPriorities := map[*group]int32{}
	for _, run := range runs {
		if lowest, exists := lowestPriorities[run.group]; run.isRunning() && (!exists || run.priority < lowest) {
			lowestPriorities[run.group] = run.priority
		}
	}
	remainingCount := dispatcher.statistics.SlotCount / slotsPerUrgentCall
	for _, run := range runs {
		isSmall := shares.prefetchesShortQueues && run.countUsableSlots() < shares.fairShare
		run.isUrgent = (run.priority > lowestPriorities[run.group] || isSmall) &&
			run.callCounts.running <= remainingCount
		if run.isUrgent {
			remainingCount -= run.callCounts.running
		}
	}
}

// addWaitingCall mirrors calltable.Table.AddTask.
func (worker *worker) addWaitingCall(added *call) {
	added.isWaiting, added.isUrgent = true, added.run.isUrgent
	waiting := routing.AppendToQueue(worker.waiting, added)
	for index := len(waiting) - 1; added.isUrgent && index > 0; index-- {
		if previous := waiting[index-1]; previous.isUrgent || previous.run == added.run {
			break
		}
		waiting[index-1], waiting[index] = added, waiting[index-1]
	}
	worker.waiting = waiting
}
