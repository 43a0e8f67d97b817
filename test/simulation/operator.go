package simulation

import (
	"errors"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

const (
	operatorPollInterval = 100 * time.Millisecond
	// shortStepCount is the length of every run but the first.
	shortStepCount = 6
)

// operator does what the manual says until a run of its name is complete. It waits
// without a timeout, so a request that a running coordinator never answers stalls it.
type operator struct {
	*Simulation
	name      string
	stepCount int32
	// coordinator has the operator's request, or is nil.
	coordinator *coordinatorDriver
	// auditTime is when the operator last had the completed run checked.
	auditTime time.Duration
}

func (s *Simulation) startOperator(name string, stepCount int32) {
	o := &operator{Simulation: s, name: name, stepCount: stepCount}
	s.operators = append(s.operators, o)
	s.repeat(operatorPollInterval, func() bool {
		if !o.isWaiting() {
			o.coordinator = s.drawLeader(0).getCoordinator()
			if o.coordinator != nil && !o.sendNextRequest() {
				o.coordinator = nil
			}
		}
		return true
	})
}

func (o *operator) isWaiting() bool {
	return o.coordinator != nil && !o.coordinator.isStopped
}

func (o *operator) isDone() bool {
	return o.history.findRun(o.name).GetState() == pb.RunState_RUN_STATE_COMPLETED &&
		o.auditTime >= o.getPartialRollbackTime() && !o.isWaiting()
}

// sendNextRequest returns false if there is nothing to do.
func (o *operator) sendNextRequest() bool {
	c, entry, startTime := o.coordinator, o.history.findRun(o.name), o.now
	uid := world.RunUID(entry.GetUid())
	finish := func(coordinator.Reply) {
		if o.coordinator == c {
			o.coordinator = nil
		}
	}
	switch state := entry.GetState(); {
	case entry == nil:
		c.submitRun(o.drawTown(o.name, o.stepCount), finish)
	case state == pb.RunState_RUN_STATE_CANCELED:
		o.deleteRun(c, uid, finish)
	case state == pb.RunState_RUN_STATE_COMPLETED && o.auditTime < o.getPartialRollbackTime():
		o.resumeRun(c, uid, func(reply coordinator.Reply) {
			finish(reply)
			if reply.Err == nil {
				o.auditTime = startTime
			}
		})
	case state != pb.RunState_RUN_STATE_PAUSED || o.drawBool(0.7):
		return false
	case entry.CheckBudgets(nil) != nil:
		o.raiseBudget(c, uid, finish)
	case needsHigherSkipLimit(entry):
		o.raiseBudget(c, uid, func(coordinator.Reply) { o.resumeRun(c, uid, finish) })
	default:
		o.resumeRun(c, uid, finish)
	}
	return true
}

func isWrongState(err error) bool {
	refusal, ok := errors.AsType[*catalog.Refusal](err)
	return ok && refusal.Kind == catalog.WrongState
}

// resumeRun passes the reply to onDone after it has removed the cause of a refusal.
func (o *operator) resumeRun(c *coordinatorDriver, uid world.RunUID, onDone func(coordinator.Reply)) {
	c.requestState(uid, pb.RunState_RUN_STATE_RUNNING, func(resumed coordinator.Reply) {
		if !isWrongState(resumed.Err) {
			onDone(resumed)
			return
		}
		finish := func(coordinator.Reply) { onDone(resumed) }
		c.requestRewind(uid, func(rewound coordinator.Reply) {
			switch {
			case isWrongState(rewound.Err):
				o.deleteRun(c, uid, finish)
			case rewound.Err == nil && rewound.Rewind.Inconsistency == "":
				o.raiseBudget(c, uid, finish)
			default:
				finish(rewound)
			}
		})
	})
}

func (o *operator) deleteRun(c *coordinatorDriver, uid world.RunUID, onDone func(coordinator.Reply)) {
	o.stepCount = shortStepCount
	c.requestState(uid, pb.RunState_RUN_STATE_DELETING, onDone)
}

func (o *operator) raiseBudget(c *coordinatorDriver, uid world.RunUID, onDone func(coordinator.Reply)) {
	increase := float64(1 + o.random.IntN(200))
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.UpdateRequested{Request: id, Run: uid, Edit: func(entry *pb.Run) error {
			if budget := entry.Spec.Model.Budget; budget != nil {
				o.counts["raised budget"]++
				budget[pb.CallsUsage] += increase
			}
			o.raiseSkipLimit(entry)
			return nil
		}}
	}, onDone)
}

func (c *coordinatorDriver) requestState(uid world.RunUID, state pb.RunState, onReply func(coordinator.Reply)) {
	c.logger.Info("request", "node", c.node, "uid", uid, "state", state)
	c.getTown(uid).requestedStates[state] = true
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.StateRequested{Request: id, Run: uid, State: state}
	}, onReply)
}

func (c *coordinatorDriver) requestRewind(uid world.RunUID, onReply func(coordinator.Reply)) {
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.RewindRequested{Request: id, Run: uid}
	}, onReply)
}

// submitRun takes the steps of package submission.
func (c *coordinatorDriver) submitRun(t *town, onDone func(coordinator.Reply)) {
	putEntry := func(state pb.RunState, onSaved func()) {
		entry := &pb.Run{Uid: uint64(t.uid), Name: t.name, Spec: t.spec, State: state}
		c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
			return coordinator.PutRequested{Request: id, Entry: entry}
		}, func(reply coordinator.Reply) {
			if reply.Err == nil && !reply.Run.IsVisible() {
				onSaved()
				return
			}
			c.postEvent(coordinator.SubmissionEnded{Run: t.uid})
			onDone(reply)
		})
	}
	var proposals []coordinator.Operation
	for shard := range c.shardCount {
		for _, command := range t.buildStagingCommands(shard, c.shardCount) {
			proposal := coordinator.Operation{Kind: coordinator.Propose, Shard: shard, Command: command}
			proposals = append(proposals, proposal)
		}
	}
	putEntry(pb.RunState_RUN_STATE_STAGING, func() {
		c.proposeInOrder(proposals, func() { putEntry(pb.RunState_RUN_STATE_RUNNING, nil) })
	})
}

func (c *coordinatorDriver) proposeInOrder(proposals []coordinator.Operation, onApplied func()) {
	if len(proposals) == 0 {
		onApplied()
	} else if !c.isStopped {
		c.performOperation(proposals[0], func(result coordinator.OperationEnded) {
			if result.Err == nil {
				proposals = proposals[1:]
			}
			c.proposeInOrder(proposals, onApplied)
		})
	}
}
