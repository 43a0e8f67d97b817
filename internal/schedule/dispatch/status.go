package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"outstep/internal/world"
)

// RunStatistics counts from the creation of the dispatcher, except for CallCount.
type RunStatistics struct {
	RunningCallCount, ReadyStepCount    int
	StartedCallCount                    int64
	HedgeCount, HedgeWinCount           int64
	PredictionCount, PredictionHitCount int64
	LastError                           string
	// CallCount is the run's possibly billed calls. It is an upper bound while
	// the catalog has no ledger later than LedgerVersion, the latest saved one.
	CallCount     int64
	LedgerVersion uint64
}

// Phase is the position of a step in its life cycle.
type Phase string

// The phases of a step.
const (
	PhaseBlocked   Phase = "blocked"
	PhaseThrottled Phase = "throttled"
	PhaseReady     Phase = "ready"
	PhaseRunning   Phase = "running"
	PhaseSaving    Phase = "saving"
	PhaseBackoff   Phase = "backoff"
	PhasePaused    Phase = "paused"
	PhaseCompleted Phase = "completed"
	// PhaseUnknown replaces PhaseBlocked if only a region knows whether the blocker has advanced.
	PhaseUnknown Phase = "unknown"
)

// StepStatus describes an agent's next step, or its last if it has completed.
type StepStatus struct {
	world.AgentStep
	Phase Phase
	// Blocker is the agent that a blocked or throttled step waits for.
	Blocker world.AgentIndex
	// WorkerName is that of the step's oldest call.
	WorkerName string
	// Age is the time since the step's first attempt began, or 0 before that.
	Age          time.Duration
	FailureCount int
	// RetryDelay is the remaining time of PhaseBackoff, or 0 in other phases.
	RetryDelay time.Duration
}

// GetWaitCause says why a blocked or throttled step waits for its Blocker. It is empty in other phases.
func (run *Run) GetWaitCause(step StepStatus) string {
	if step.Phase != PhaseBlocked && step.Phase != PhaseThrottled {
		return ""
	}
	return string(run.board.GetWaitCause(step.Agent, step.Blocker, step.Phase == PhaseThrottled))
}

// GetStatistics returns the current figures of the run.
func (run *Run) GetStatistics() RunStatistics {
	statistics := run.statistics
	// The run's own count includes prefetched tasks.
	statistics.RunningCallCount = min(run.callCounts.running, run.dispatcher.statistics.BusySlotCount)
	statistics.ReadyStepCount = run.ready.Len()
	statistics.CallCount, statistics.LedgerVersion = run.ledger.CountCalls(), run.ledger.GetSavedVersion()
	return statistics
}

// CountDrainingWorkers also returns their busy slots, which Statistics.SlotCount excludes.
func (dispatcher *Dispatcher) CountDrainingWorkers() (workerCount, busySlotCount int) {
	for worker := range dispatcher.drainingWorkers {
		workerCount++
		busySlotCount += min(worker.BusySlotCount, worker.announcedSlotCount)
	}
	return workerCount, busySlotCount
}

// GetStepStatus describes the agent's next step. The run must be started.
func (run *Run) GetStepStatus(now time.Duration, agent world.AgentIndex) StepStatus {
	state := &run.agents[agent]
	status := StepStatus{AgentStep: world.AgentStep{Agent: agent, Step: run.getNextStep(agent)}, Phase: PhaseReady}
	if state.retry != nil {
		status.FailureCount = state.retry.FailureCount
	}
	status.Age = now - run.getFirstStartTime(status.AgentStep, now)
	switch call := run.findLeaseHolder(agent); {
	case status.Step > run.lastStep:
		status.Step, status.Phase = run.lastStep, PhaseCompleted
	case call != nil:
		status.Phase, status.WorkerName = PhaseRunning, call.worker.name
		status.Age = max(status.Age, now-call.startTime+call.announcedAge)
		if call.state == callSucceeded {
			status.Phase = PhaseSaving
		}
	case run.retries.delayedAgents[agent]:
		status.Phase, status.RetryDelay = PhaseBackoff, max(0, state.retry.RetryTime-now)
	case !state.IsReleased:
		status.Phase = PhaseSaving // idle steps that it waits for
		if blocker, throttled, ok := run.board.GetBlocker(agent); ok {
			status.Phase, status.Blocker = PhaseBlocked, blocker
			if throttled {
				status.Phase = PhaseThrottled
			}
		}
	}
	return status
}

// ListBlockingSteps returns up to limit released steps: lowest step first, then oldest.
// Its cost depends on the number of calls and backoffs, not on the number of agents.
func (run *Run) ListBlockingSteps(now time.Duration, limit int) []StepStatus {
	if limit <= 0 || run.board == nil {
		return nil
	}
	var ranks []stepRank
	isWithinLimit := func(rank stepRank) bool { return len(ranks) < limit || rank.compare(ranks[limit-1]) < 0 }
	addRank := func(rank stepRank) {
		if index, isRepeated := slices.BinarySearchFunc(ranks, rank, stepRank.compare); index < limit && !isRepeated {
			ranks = slices.Insert(ranks[:min(len(ranks), limit-1)], index, rank)
		}
	}
	for _, call := range run.calls {
		if !isWithinLimit(stepRank{call.AgentStep, math.MinInt64}) {
			continue
		}
		rank := stepRank{call.AgentStep, run.getFirstStartTime(call.AgentStep, call.startTime-call.announcedAge)}
		if isWithinLimit(rank) && run.findLeaseHolder(call.Agent) == call {
			addRank(rank)
		}
	}
	for agent := range run.retries.delayedAgents {
		if run.findLeaseHolder(agent) == nil {
			step := world.AgentStep{Agent: agent, Step: run.getNextStep(agent)}
			addRank(stepRank{step, run.getFirstStartTime(step, now)})
		}
	}
	queuedCount := 0
	for step := range run.ready.ListSteps() {
		// A step in a backoff says more about a stall than one that only lacks a slot.
		addRank(stepRank{step, now + 1})
		queuedCount++
		if queuedCount == limit {
			break
		}
	}

	var steps []StepStatus
	for _, rank := range ranks {
		steps = append(steps, run.GetStepStatus(now, rank.Agent))
	}
	return steps
}

type stepRank struct {
	world.AgentStep
	startTime time.Duration
}

func (a stepRank) compare(b stepRank) int {
	return cmp.Or(cmp.Compare(a.Step, b.Step), cmp.Compare(a.startTime, b.startTime), cmp.Compare(a.Agent, b.Agent))
}
