package simulation

import (
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// callLog has every request that the model has received. No fault erases it.
type callLog struct {
	calls map[callKey][]*task
	// lossTimes has the latest time at which a rollback or a rewind removed the record of a step.
	lossTimes map[runStep]time.Duration
	// restoredLastSteps has each run's lowest last step in any restored catalog, or 0 if it was not active in one.
	restoredLastSteps map[world.RunUID]world.Step
	// unknownWorkers have been in no roster since the last rollback of shard 0. It is replaced, never modified.
	unknownWorkers []*worker
}

type runStep struct {
	uid world.RunUID
	world.AgentStep
}

// callKey is equal for calls whose results are interchangeable.
type callKey struct {
	runStep
	recheckDigest           uint64
	publicStep, privateStep world.Step
}

func (t *task) getKey() callKey {
	return callKey{runStep{t.Run, t.oracleStep}, t.computeRecheckDigest(), t.State.Public.Step, t.Private.Step}
}

// hasLostLease reports whether the task's worker has counted as crashed since the task was assigned.
func (t *task) hasLostLease() bool {
	return t.worker.leaseLossTime >= t.assignTime
}

// precedesRollback reports whether the step may be saved only in a history that was rolled back, or depend on one.
func (t *task) precedesRollback() bool {
	return t.worker.openTimes[t.Generation] <= slices.Max(t.worker.rollbackTimes)
}

func (t *task) isBeyondRestoredRun() bool {
	lastStep, isRestored := t.worker.restoredLastSteps[t.Run]
	return isRestored && t.Step > lastStep
}

// observeRestoredCatalog follows a rollback of shard 0.
func (s *Simulation) observeRestoredCatalog() {
	for _, t := range s.towns {
		var lastStep world.Step
		if entry := s.history[0].catalog[t.uid]; entry.IsActive() {
			lastStep = world.Step(entry.Spec.Steps)
		}
		if previous, exists := s.restoredLastSteps[t.uid]; !exists || lastStep < previous {
			s.restoredLastSteps[t.uid] = lastStep
		}
	}
}

func (s *Simulation) observeCall(t *task, outcome pb.Outcome) {
	s.logger.Debug("call", "worker", t.worker.id, "uid", t.Run, "agent", t.Agent, "step", t.Step, "outcome", outcome,
		"is_guess", t.Guessed)
	s.counts["model call"]++
	if t.IsReplay {
		s.counts[replayEvent]++
	} else if t.Predicted {
		s.counts["prediction"]++
	} else if t.Guessed {
		s.counts[guessEvent]++
	} else if t.isSpeculative() {
		s.counts["hedge"]++
	}
	s.checkRepetition(t)
	if outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		s.calls[t.getKey()] = append(s.calls[t.getKey()], t)
	}
	if t.assignTime <= s.rollbackTimes[0] {
		return // The catalog is not the one under which the task was assigned.
	}
	entry := s.history[0].catalog[t.Run]
	if entry.GetState() != pb.RunState_RUN_STATE_RUNNING && !t.hasLostLease() {
		fail("late call: worker %d started step %d of agent %d in state %v",
			t.worker.id, t.Step, t.Agent, entry.GetState())
	}
	if !t.hasLostLease() {
		s.checkPauseStep(t.Run, t.Step, "called")
	}
	if outcome != pb.Outcome_OUTCOME_REJECTED && entry != nil {
		s.history[0].billedCounts[t.Run]++
		s.checkCallCount(entry, entry.CountCalls(nil))
	}
}

func (s *Simulation) checkCallCount(entry *pb.Run, reportedCount int64) {
	billedCount := s.history[0].billedCounts[world.RunUID(entry.Uid)]
	if reportedCount < billedCount {
		fail("underreported calls: run %d reports %d, but the model has billed %d",
			entry.Uid, reportedCount, billedCount)
	}
	if budget := entry.Spec.Model.Budget[pb.CallsUsage]; budget > 0 && float64(billedCount) > budget {
		fail("exceeded budget: run %d allows %v calls, but the model has billed %d", entry.Uid, budget, billedCount)
	}
}

// checkActivity checks the live count under the condition on which the HTTP API prefers it to the catalog's.
func (c *coordinatorDriver) checkActivity() {
	for _, t := range c.towns {
		if entry := c.history[0].catalog[t.uid]; entry.GetLedger().GetVersion() > 0 && entry.IsActive() {
			request := &pb.GetActivityRequest{RunUid: entry.Uid, MaxBlockingSteps: 3}
			activity := c.core.GetActivity(c.now-c.startTime, request)
			if activity.LedgerVersion >= entry.Ledger.Version {
				c.checkCallCount(entry, activity.CallCount)
			}
		}
	}
}

// checkRepetition requires a reason for each earlier successful call with the same input.
func (s *Simulation) checkRepetition(t *task) {
	for _, earlier := range s.calls[t.getKey()] {
		if t.isRepeatable || t.isSpeculative() || earlier.isRepeatable {
			continue
		}
		s.counts["repeated call"]++
		wasRecordLost := s.lossTimes[t.getKey().runStep] >= min(t.assignTime, earlier.assignTime)
		switch {
		case s.deployments.hasChanged(): // The earlier response may have had a refused version.
		case wasRecordLost || earlier.wasGuessOfLostMessage() || t.hasLostLease() || earlier.hasLostLease():
		case earlier.hasIndexOfLostBirth(t):
		case slices.Contains(t.unknownWorkers, earlier.worker):
			// No server had a record of that worker. journal/oracle-exemptions.md explains why this is permitted.
			s.counts["repeated call of an unknown worker"]++
		default:
			fail("repeated call: worker %d called step %d of agent %d, which worker %d was given at %v",
				t.worker.id, t.Step, t.Agent, earlier.worker.id, earlier.assignTime)
		}
	}
}

// observeRoster applies to each roster that shard 0 saves, or that a new coordinator reads.
func (log *callLog) observeRoster(roster *pb.Roster) {
	isListed := func(w *worker) bool { return slices.Contains(roster.WorkerIds, w.id) }
	log.unknownWorkers = slices.DeleteFunc(slices.Clone(log.unknownWorkers), isListed)
}

// observeControls notes which calls the coordinator has a right to repeat.
func (w *worker) observeControls(controls *pb.CoordinatorMessage) {
	for _, id := range controls.GetConfirmedCallIds() {
		if t := w.tasks[id]; t.Predicted {
			w.counts["confirmed prediction"]++
			t.isRepeatable = false
		} else if t.Guessed {
			w.counts[confirmedGuessEvent]++
		}
	}
	for _, id := range controls.GetCanceledCallIds() {
		if t := w.tasks[id]; t != nil && t.Guessed {
			t.isCanceled = true
			w.counts[canceledGuessEvent]++
		}
		if t := w.tasks[id]; t == nil {
			fail("misdirected cancel: worker %d never received call %d", w.id, id)
		} else if t.precedesRollback() && (w.getPartialRollbackTime() > 0 || t.isBeyondRestoredRun() ||
			t.followsRemoval()) {
			t.isRepeatable = true
		}
	}
	// The coordinator may fail before the end of the run is saved.
	for _, uid := range controls.GetEndedRunUids() {
		for _, t := range w.tasks {
			t.isRepeatable = t.isRepeatable || uint64(t.Run) == uid
		}
	}
}

func (w *worker) observeRecheck(recheck *task) {
	if call := w.tasks[recheck.handle.CallID]; call.getKey() == recheck.getKey() {
		w.counts["passed recheck"]++
		if call.Guessed {
			w.counts[recheckedGuessEvent]++
		}
	} else {
		w.counts["failed recheck"]++
		call.isRepeatable = true
	}
}

// observeLoss notes the steps of a shard that before has and after lacks. A nil run acknowledges any record.
func (s *Simulation) observeLoss(shard int, uid world.RunUID, before, after *shardRun) {
	t := s.getTown(uid)
	for agent := world.AgentIndex(shard); int(agent) < len(t.ids); agent += world.AgentIndex(s.shardCount) {
		for step := range world.Step(t.spec.Steps) + 1 {
			if before == nil || after == nil || getState(before.getRecords(agent), step) != nil &&
				getState(before.getRecords(agent), step) != getState(after.getRecords(agent), step) {
				s.lossTimes[runStep{uid, world.AgentStep{Agent: agent, Step: step}}] = s.now
			}
		}
	}
}

// lease is the time for which a coordinator must keep a worker's steps for it. The
// driver derives it from the streams, so that the checks do not trust the core.
type lease struct {
	session *session
	expiry  time.Duration
}

func (c *coordinatorDriver) renewLease(opened *session) {
	c.expireLeases()
	if opened.worker.session == opened {
		c.leases[opened.worker] = lease{opened, math.MaxInt64}
	}
}

// limitLease follows the end of a session, unless a later one holds the lease.
func (c *coordinatorDriver) limitLease(ended *session, timeout time.Duration) {
	if current := c.getLease(ended.worker); current.session == nil || current.session == ended {
		c.leases[ended.worker] = lease{expiry: min(current.expiry, c.now+timeout)}
	}
}

func (c *coordinatorDriver) getLease(w *worker) lease {
	if current, exists := c.leases[w]; exists {
		return current
	}
	return lease{expiry: c.startTime + coordinator.SessionTimeout}
}

func (c *coordinatorDriver) expireLeases() {
	for _, w := range c.everyWorker {
		if c.getLease(w).expiry <= c.now {
			w.leaseLossTime = c.now
		}
	}
}
