package simulation

import (
	"fmt"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// This file has the resubmissions that change param_changes, and their checks.

const (
	paramChangeEvent        = "changed params"
	refusedParamChangeEvent = "refused change of params"
)

func (s *Simulation) drawParams() string { return fmt.Sprintf(`{"tax":%d}`, s.random.Uint32()) }

func (s *Simulation) repeatParamChanges() {
	s.repeat(s.drawLogDuration(100*time.Millisecond, 3*time.Second), func() bool {
		c, entry := s.drawLeader(0).getCoordinator(), s.history.findRun(drawElement(s, s.operators).name)
		if c != nil && entry != nil && !s.haveFaultsEnded {
			t, params := s.getTown(world.RunUID(entry.Uid)), s.drawParams()
			if s.drawBool(0.2) {
				params = ""
			}
			c.requestParamChange(t, max(1, int32(s.history.getHighestClock(t))+s.random.Int32N(5)), params)
		}
		return !s.haveFaultsEnded
	})
}

// requestParamChange removes the entries from step on, and adds one at step unless params is empty.
func (c *coordinatorDriver) requestParamChange(t *town, step int32, params string) {
	var added []*pb.ParamChange
	if params != "" {
		added = []*pb.ParamChange{{Step: step, Params: params}}
	}
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.UpdateRequested{Request: id, Run: t.uid, Edit: func(entry *pb.Run) error {
			isReplaced := func(change *pb.ParamChange) bool { return change.Step >= step }
			entry.Spec.ParamChanges = append(slices.DeleteFunc(entry.Spec.ParamChanges, isReplaced), added...)
			return nil
		}}
	}, func(reply coordinator.Reply) {
		c.logger.Info("param change", "uid", t.uid, "step", step, "error", reply.Err)
		if isWrongState(reply.Err) {
			c.counts[refusedParamChangeEvent]++
		}
	})
}

// checkParamChanges requires that no step gets other params once a coordinator has sent it. A rollback can erase
// every trace of a task (journal/param-changes.md), so only the tasks of later generations count.
func (s *Simulation) checkParamChanges(before, after *pb.Run) {
	if before == nil || len(before.Spec.ParamChanges)+len(after.Spec.ParamChanges) == 0 {
		return
	}
	t, isChanged := s.getTown(world.RunUID(after.Uid)), false
	for step := range world.Step(after.Spec.Steps) + 1 {
		if before.Spec.FindParams(step) == after.Spec.FindParams(step) {
			continue
		}
		isChanged = true
		if t.sentOpenTimes[step] > slices.Max(s.rollbackTimes) {
			fail("changed params: step %d of run %d has been sent with other params", step, t.uid)
		}
	}
	if isChanged {
		s.counts[paramChangeEvent]++
	}
}
