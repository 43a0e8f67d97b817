package dispatch

import (
	"cmp"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/budget"
)

// groupSpending is the part of a group that concerns its budgets. Its flags are those of the latest full pass.
type groupSpending struct {
	budget *budget.Group
	// isShort is set if a run waits for a reservation that the group's budget of calls may be withholding.
	isShort bool
	// isLoading is set if a run's spending is not known exactly yet.
	isLoading bool
}

// SetGroup replaces the weight and the budgets of a group.
func (dispatcher *Dispatcher) SetGroup(settings *pb.Group) {
	changed := dispatcher.queue.getGroup(settings.GetName())
	changed.weight = cmp.Or(settings.GetWeight(), 1)
	dispatcher.queue.groups.update(changed, len(changed.lanes) > 0)
	members := slices.DeleteFunc(slices.Clone(dispatcher.runs), func(run *Run) bool { return run.group != changed })
	var ledgers []*budget.Ledger
	for _, run := range members {
		ledgers = append(ledgers, run.ledger)
	}
	changed.budget.SetLimits(settings.GetBudget(), ledgers)
	for _, run := range members {
		run.activate()
		run.ledger.SetModel(run.model, run.listRunningCalls()...)
		run.updateGroupSpending()
	}
}

// AddEndedUsage adds factor times usage to what a group has spent besides the runs of AddRun.
func (dispatcher *Dispatcher) AddEndedUsage(groupName string, usage map[string]float64, factor float64) {
	dispatcher.queue.getGroup(groupName).budget.AddEndedUsage(usage, factor)
}

// ListGroupRemainders is budget.Group.ListRemainders.
func (dispatcher *Dispatcher) ListGroupRemainders(groupName string) map[string]float64 {
	listed := dispatcher.queue.getGroup(groupName)
	for _, run := range dispatcher.runs {
		if run.group == listed {
			run.updateGroupSpending()
		}
	}
	return listed.budget.ListRemainders()
}

// SetPriority orders the run within its group. It cancels no call.
func (run *Run) SetPriority(priority int32) {
	run.activate()
	run.priority = priority
}

// ListGroups returns every group that has been named, in order, without its budgets.
func (dispatcher *Dispatcher) ListGroups() (groups []*pb.GroupStatus) {
	statuses := map[*group]*pb.GroupStatus{}
	for _, name := range slices.Sorted(maps.Keys(dispatcher.queue.groupsByName)) {
		listed := dispatcher.queue.groupsByName[name]
		statuses[listed] = &pb.GroupStatus{
			Name: name, Weight: listed.weight, Usage: maps.Clone(listed.budget.GetEndedUsage()),
			RunningCallCount: int32(listed.runningCount),
		}
		groups = append(groups, statuses[listed])
	}
	for _, run := range dispatcher.runs {
		for name, amount := range run.ledger.GetEntry().ComputeGroupUsage(run.ledger.GetProgress()) {
			statuses[run.group].Usage[name] += amount
		}
	}
	return groups
}

func (run *Run) updateGroupSpending() { run.ledger.UpdateGroup(run.countCallsInFlight()) }

// updateGroups precedes every use of a group's budgets in a decision.
func (dispatcher *Dispatcher) updateGroups() {
	for _, run := range dispatcher.changedRuns {
		run.updateGroupSpending()
		if dispatcher.isFullPass {
			run.group.isShort, run.group.isLoading = false, false
		}
	}
	for _, run := range dispatcher.changedRuns {
		if group := run.group; group.budget.HasLimits() && !run.paused {
			group.isLoading = group.isLoading || !run.started
			group.isShort = group.isShort || run.started && run.ready.Len() > 0 &&
				run.ledger.CountReservedCalls() == 0 && !run.ledger.IsSaving()
		}
	}
}

// yieldsReservation reports whether the run should return its reserved calls, since another may lack them.
func (run *Run) yieldsReservation() bool { return run.group.isShort && run.ready.Len() == 0 }

// DescribeGroupExhaustion returns "" unless a budget of the run's group is spent.
func (run *Run) DescribeGroupExhaustion() string {
	if run.group.isLoading {
		return ""
	}
	return run.ledger.DescribeGroupExhaustion()
}

// findGroupPause returns the cause for which a budget of its group blocks the run permanently, or "".
func (run *Run) findGroupPause() string {
	if run.ledger.IsAdmittedByGroup() || !run.isRunning() || run.countCallsInFlight() > 0 ||
		run.ready.Len()+len(run.retries.delayedAgents) == 0 {
		return ""
	}
	return cmp.Or(run.DescribeGroupExhaustion(), run.ledger.DescribeUnreportedGroupName())
}

// countDemandedSlots returns the slots that the run could use now, if there were enough.
func (run *Run) countDemandedSlots() int {
	count := run.callCounts.running
	if run.isRunning() && run.isWithinLimits() && !run.routes.HasSaturatedRoute() &&
		run.limiter.GetNextStartTime() <= run.dispatcher.decisionTime {
		count += run.ready.Len()
	}
	return min(count, cmp.Or(int(run.model.GetMaxConcurrentCalls()), count))
}
