package simulation

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// This file has the faults of workers and streams, and the requests of users.

func (s *Simulation) replaceWorker(w *worker) {
	w.exit(s.drawBool(0.7))
	if !w.isDraining {
		s.startWorker(w.node)
	}
}

func (s *Simulation) crashWorker(*server) bool {
	s.replaceWorker(drawElement(s, s.workers))
	return true
}

// pauseWorker may make a worker lose its leases, and later send answers that differ from the retries'.
func (s *Simulation) pauseWorker(*server) bool {
	w := drawElement(s, s.workers)
	w.pauseFor(s.drawOutage())
	if w.session != nil && s.drawBool(0.5) {
		s.resetStream(w.session.workerEnd)
	}
	return true
}

func (s *Simulation) drainWorker(*server) bool {
	w := drawElement(s, s.workers)
	if w.isDraining || !w.isRunning() {
		return false
	}
	w.drain()
	s.startWorker(w.node)
	return true
}

// partitionWorker cuts a random set of directed links between a worker and the servers.
func (s *Simulation) partitionWorker(*server) bool {
	node := drawElement(s, s.workers).node
	var links [][2]uint64
	for _, server := range s.servers {
		links = append(links, [2]uint64{node, server.id}, [2]uint64{server.id, node})
	}
	s.cutLinks(slices.DeleteFunc(links, func([2]uint64) bool { return s.drawBool(0.4) })...)
	return true
}

// resetStream ends a stream. Its two ends notice at different times.
func (s *Simulation) resetStream(end *socket) {
	end.peer.stalledUntil = s.now + s.drawLogDuration(time.Millisecond, 100*time.Millisecond)
	end.runLater(0, end.abort)
}

func (s *Simulation) resetStreams(*server) bool {
	for _, end := range s.listOpenSockets() {
		if s.drawBool(0.4) {
			s.resetStream(end)
		}
	}
	return true
}

func (s *Simulation) stallStreams(*server) bool {
	for _, end := range s.listOpenSockets() {
		if s.drawBool(0.3) {
			end.stalledUntil = max(end.stalledUntil, s.now+s.drawLogDuration(50*time.Millisecond, 3*time.Second))
		}
	}
	return true
}

func (s *Simulation) submitSecondRun(*server) bool {
	if len(s.operators) > 1 {
		return false
	}
	s.startOperator("second", shortStepCount)
	return true
}

// sendUserRequest returns false if there is no coordinator or no run with name.
func (s *Simulation) sendUserRequest(name string, state pb.RunState) bool {
	c, entry := s.drawLeader(0).getCoordinator(), s.history.findRun(name)
	if c == nil || entry == nil {
		return false
	}
	c.requestState(world.RunUID(entry.Uid), state, func(coordinator.Reply) {})
	return true
}

// pauseAndResume sends requests without waiting for their replies, at times just after streams were reset.
func (s *Simulation) pauseAndResume(*server) bool {
	if s.drawBool(0.3) {
		s.resetStreams(nil)
	}
	name := drawElement(s, s.operators).name
	isSent := s.sendUserRequest(name, pb.RunState_RUN_STATE_PAUSED)
	for s.drawBool(0.6) {
		s.runFor(s.drawLogDuration(10*time.Microsecond, 100*time.Millisecond))
		state := drawElement(s, []pb.RunState{pb.RunState_RUN_STATE_PAUSED, pb.RunState_RUN_STATE_RUNNING})
		s.sendUserRequest(name, state)
	}
	return isSent
}

// cancelRun mostly spares the first run, which is the only long one.
func (s *Simulation) cancelRun(*server) bool {
	return (len(s.operators) > 1 || s.drawBool(0.2)) &&
		s.sendUserRequest(s.operators[len(s.operators)-1].name, pb.RunState_RUN_STATE_CANCELED)
}
