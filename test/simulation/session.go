package simulation

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
)

const coordinatorHeartbeatInterval = 400 * time.Millisecond

// session is a Schedule stream. This file has the coordinator's side.
type session struct {
	worker                    *worker
	workerEnd, coordinatorEnd *socket
	// coordinator and id are set once the session is accepted.
	coordinator *coordinatorDriver
	id          coordinator.SessionID
	// The worker ends the session once either time is coordinator.SessionTimeout old.
	sendTime, receiveTime time.Duration
	// The worker sends nothing for reportInterval after each message.
	reportInterval time.Duration
}

func (r *replica) acceptSession(accepted *session, first *pb.WorkerMessage) {
	c := r.getCoordinator()
	if c == nil {
		accepted.coordinatorEnd.close()
		return
	}
	c.lastID++
	accepted.coordinator, accepted.id, c.sessions = c, coordinator.SessionID(c.lastID), append(c.sessions, accepted)
	c.logger.Info("session opened", "node", c.node, "worker", accepted.worker.id)
	c.renewLease(accepted)
	c.postEvent(coordinator.SessionOpened{Session: accepted.id, Message: first})
	accepted.coordinatorEnd.onFailure = func() { c.endSession(accepted, false) }
	accepted.coordinatorEnd.watchInactivity(coordinator.SessionTimeout, func() { c.endSession(accepted, true) })
}

func (c *coordinatorDriver) endSession(ended *session, wasSilent bool) {
	c.logger.Info("session closed", "node", c.node, "worker", ended.worker.id, "silent", wasSilent)
	ended.coordinatorEnd.close()
	c.sessions = slices.DeleteFunc(slices.Clone(c.sessions), func(other *session) bool { return other == ended })
	if wasSilent {
		c.limitLease(ended, 0)
	} else {
		c.limitLease(ended, dispatch.MaxReconnectTimeout)
	}
	c.postEvent(coordinator.SessionClosed{Session: ended.id, WasSilent: wasSilent})
}

func (c *coordinatorDriver) sendHeartbeats() {
	for _, receiver := range c.sessions {
		receiver.coordinatorEnd.send(func() { receiver.worker.handleMessage(nil, nil) })
	}
}

func (c *coordinatorDriver) sendToSessions(output *coordinator.Output) {
	coordinator.CompleteTasks(output.Tasks, nil)
	for _, receiver := range c.sessions {
		var tasks []*task
		for _, assigned := range output.Tasks {
			if assigned.Session == receiver.id {
				c.observeKeptInput(&assigned)
				tasks = append(tasks, newTask(receiver, assigned, c.checkTask(&assigned)))
			}
		}
		confirmedIDs, canceledIDs := receiver.selectCalls(output.Confirms), receiver.selectCalls(output.Cancels)
		endedUIDs := receiver.selectRuns(output.EndedRuns)
		hasBarrier := slices.Contains(output.BarrierSessions, receiver.id)
		if len(tasks)+len(confirmedIDs)+len(canceledIDs)+len(endedUIDs) > 0 || hasBarrier {
			controls := &pb.CoordinatorMessage{
				ConfirmedCallIds: confirmedIDs, CanceledCallIds: canceledIDs, EndedRunUids: endedUIDs,
				RevokedRunUids: receiver.selectRuns(output.RevokedRuns),
			}
			if hasBarrier {
				controls.Barrier = output.Barrier
			}
			if len(tasks) > 0 {
				controls.MessageIntervalMicroseconds = uint32(output.ReportInterval.Microseconds())
			}
			receiver.coordinatorEnd.send(func() { receiver.worker.handleMessage(tasks, controls) })
		}
		for _, ended := range output.EndedSessions {
			if ended.Session != receiver.id {
				continue
			}
			if ended.IsDrained {
				receiver.coordinatorEnd.send(func() { receiver.worker.exit(true) })
			}
			c.endSession(receiver, false)
		}
	}
}

func (s *session) selectRuns(notices []coordinator.RunNotice) (uids []uint64) {
	for _, notice := range notices {
		if slices.Contains(notice.Sessions, s.id) {
			uids = append(uids, uint64(notice.Run))
		}
	}
	return uids
}

func (s *session) selectCalls(calls []coordinator.SessionCall) (ids []uint64) {
	for _, call := range calls {
		if call.Session == s.id {
			ids = append(ids, uint64(call.Call))
		}
	}
	return ids
}
