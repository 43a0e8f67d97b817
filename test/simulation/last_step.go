package simulation

import (
	"slices"
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// This file has the requests that change the step at which a run stops, and their checks.

func (s *Simulation) repeatLastStepChanges() {
	s.repeat(s.drawLogDuration(100*time.Millisecond, time.Second), func() bool {
		if !s.haveFaultsEnded {
			s.requestLastStepChange()
		}
		return !s.haveFaultsEnded
	})
}

// requestLastStepChange extends a run or sets its pause step, near its highest clock.
func (s *Simulation) requestLastStepChange() {
	c, entry := s.drawLeader(0).getCoordinator(), s.history.findRun(drawElement(s, s.operators).name)
	if c == nil || entry == nil {
		return
	}
	if t := s.getTown(world.RunUID(entry.Uid)); !entry.IsActive() || s.drawBool(0.15) {
		c.requestExtension(t, 1+s.random.Int32N(3))
	} else {
		c.requestPauseStep(t, max(0, s.history.getHighestClock(t)+world.Step(s.random.IntN(5))-1))
	}
}

func (c *coordinatorDriver) requestExtension(t *town, addedStepCount int32) {
	var stepCount int32
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.UpdateRequested{Request: id, Run: t.uid, Edit: func(entry *pb.Run) error {
			if entry.State != pb.RunState_RUN_STATE_CANCELED {
				c.counts["extension in "+entry.State.String()]++
				catalog.ExtendRun(entry, entry.Spec.Steps+addedStepCount)
				c.logger.Info("extension", "uid", t.uid, "steps", entry.Spec.Steps)
				stepCount, t.spec.Steps = entry.Spec.Steps, max(t.spec.Steps, entry.Spec.Steps)
			}
			return nil
		}}
	}, func(reply coordinator.Reply) {
		if reply.Err == nil {
			t.acknowledgedStepCount = max(t.acknowledgedStepCount, stepCount)
		}
	})
}

// checkLastStep lets only a rollback of the catalog undo an acknowledged extension.
func (s *Simulation) checkLastStep(t *town, lastStep int32) {
	minimum := t.submittedStepCount
	if s.rollbackTimes[0] == 0 {
		minimum = max(minimum, t.acknowledgedStepCount)
	}
	if lastStep < minimum || lastStep > t.spec.Steps {
		fail("wrong last step: run %d has %d steps, expected %d to %d", t.uid, lastStep, minimum, t.spec.Steps)
	}
}

func (c *coordinatorDriver) requestPauseStep(t *town, step world.Step) {
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.PauseStepRequested{Request: id, Run: t.uid, Step: step}
	}, func(reply coordinator.Reply) {
		c.logger.Info("pause step", "uid", t.uid, "step", step, "error", reply.Err)
		if isWrongState(reply.Err) {
			c.counts["refused pause step"]++
		}
	})
}

func (h history) getHighestClock(t *town) (highest world.Step) {
	for agent := range world.AgentIndex(len(t.ids)) {
		highest = max(highest, world.Step(len(h.getRecords(t.uid, agent))-1))
	}
	return highest
}

// checkPauseStep excepts a catalog that was rolled back, which may have regained a pause step that was passed.
func (s *Simulation) checkPauseStep(uid world.RunUID, step world.Step, event string) {
	limit := world.Step(s.history[0].catalog[uid].GetPauseStep())
	if 0 < limit && limit < step && s.rollbackTimes[0] == 0 {
		fail("passed pause step: step %d of run %d was %s, but its pause step is %d", step, uid, event, limit)
	}
}

func (s *Simulation) checkClocksAtPauseStep(entry *pb.Run) {
	t := s.getTown(world.RunUID(entry.Uid))
	s.checkPauseStep(t.uid, s.history.getHighestClock(t), "saved")
	// Only after a rollback can workers hold results above a former pause step.
	t.isAtPauseStep = strings.HasPrefix(entry.Reason, "paused at step") ||
		t.isAtPauseStep && entry.State == pb.RunState_RUN_STATE_PAUSED && slices.Max(s.rollbackTimes) == 0
	if !t.isAtPauseStep || s.getPartialRollbackTime() > 0 {
		return
	}
	s.counts["reached pause step"]++
	if lowest, highest := s.history.getLowestClock(t), s.history.getHighestClock(t); lowest != highest &&
		lowest != world.MaxStep {
		fail("early pause: run %d is %s, but has clocks from %d to %d", t.uid, entry.Reason, lowest, highest)
	}
}
