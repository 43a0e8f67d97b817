package simulation

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

const (
	reconnectInterval = 50 * time.Millisecond
	resendInterval    = 500 * time.Millisecond
	slotCount         = 3
)

// worker keeps its calls running across sessions, and resends each result until it is acknowledged.
type worker struct {
	*Simulation
	id       dispatch.WorkerID
	calls    []*call
	session  *session
	isDead   bool
	resumeAt time.Duration
}

type call struct {
	id dispatch.CallID
	world.AgentStep
	// result is nil while the call runs.
	result []byte
}

// session is a stream between a worker and a coordinator.
type session struct {
	worker                  *worker
	coordinator             *coordinator
	toWorker, toCoordinator pipe
}

func (s *Simulation) replaceWorker(index int) {
	if previous := s.workers[index]; previous != nil {
		previous.isDead = true
		previous.endSession()
	}
	w := &worker{Simulation: s, id: dispatch.WorkerID(s.random.Uint64())}
	s.workers[index] = w
	s.repeat(reconnectInterval, func() bool {
		if leader := s.findLeader(0); leader != nil && !w.isDead && s.now >= w.resumeAt {
			w.connect(leader.coordinator)
		}
		return !w.isDead
	})
}

// runLater delays run while the worker is paused, and skips it if the worker has crashed.
func (w *worker) runLater(delay time.Duration, run func()) {
	w.schedule(delay, func() {
		if w.now < w.resumeAt {
			w.runLater(w.resumeAt-w.now, run)
		} else if !w.isDead {
			run()
		}
	})
}

func (w *worker) connect(coordinator *coordinator) {
	if w.session != nil && w.session.coordinator == coordinator || !coordinator.isActive() {
		return
	}
	w.endSession()
	w.session = &session{worker: w, coordinator: coordinator}
	announcement := &pb.Announcement{WorkerId: uint64(w.id), SlotCount: slotCount}
	for _, call := range w.calls {
		announcement.Calls = append(announcement.Calls, &pb.AnnouncedCall{
			CallId: uint64(call.id), RunUid: runUID, Agent: int32(call.Agent), Step: int32(call.Step), Finished: call.result != nil,
		})
	}
	coordinator.sessions[w.id] = w.session
	coordinator.dispatcher.AddWorker(w.now, announcement)
}

func (w *worker) endSession() {
	if w.session != nil {
		w.session.coordinator.dispatcher.RemoveWorker(w.now, w.id)
		w.session = nil
	}
}

// send delivers a message in order, unless the session ends first.
func (s *session) send(direction *pipe, deliver func()) {
	direction.send(s.worker.Simulation, s.worker.drawNetworkDelay(), func() {
		if s.worker.session == s {
			deliver()
		}
	})
}

func (s *session) startCall(start dispatch.Start, request *world.Request) {
	w, started := s.worker, &call{id: start.Call, AgentStep: start.AgentStep}
	s.send(&s.toWorker, func() {
		w.counts["model call"]++
		w.calls = append(w.calls, started)
		w.runLater(w.drawLogDuration(time.Millisecond, time.Second), func() {
			if slices.Contains(w.calls, started) {
				started.result = w.callModel(started.Agent, request)
				w.report(started, pb.Outcome_OUTCOME_SUCCEEDED)
				w.save(started)
			}
		})
	})
}

func (s *session) cancelCall(id dispatch.CallID) {
	w := s.worker
	s.send(&s.toWorker, func() {
		if index := slices.IndexFunc(w.calls, func(call *call) bool { return call.id == id && call.result == nil }); index >= 0 {
			w.report(w.calls[index], pb.Outcome_OUTCOME_CANCELED)
			w.calls = slices.Delete(w.calls, index, index+1)
		}
	})
}

func (w *worker) report(call *call, outcome pb.Outcome) {
	if session := w.session; session != nil {
		session.send(&session.toCoordinator, func() {
			session.coordinator.dispatcher.FinishCall(w.now, w.id, &pb.CallReport{CallId: uint64(call.id), Outcome: outcome})
		})
	}
}

func (w *worker) save(finished *call) {
	if !slices.Contains(w.calls, finished) {
		return
	}
	// A deposed leader that has not noticed gets the result too.
	for _, replica := range w.listReplicas() {
		if replica.shard == finished.Agent.GetShard(w.shardCount) && replica.status.IsLeading {
			replica.propose(finished.result, func() {
				w.calls = slices.DeleteFunc(w.calls, func(call *call) bool { return call == finished })
			})
		}
	}
	w.runLater(resendInterval, func() { w.save(finished) })
}
