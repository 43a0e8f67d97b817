package simulation

import (
	"time"

	"outstep/internal/storage/consensus"
	"outstep/internal/storage/placement"
)

// diskGate holds back the operations of a hung disk. A restart of the server does not end a hang.
type diskGate struct {
	isHung  bool
	blocked []func()
}

// runOperation runs operation now, or after those before it once the hang has ended.
func (g *diskGate) runOperation(operation func()) {
	if g.isHung {
		g.blocked = append(g.blocked, operation)
	} else {
		operation()
	}
}

func (g *diskGate) endHang() {
	blocked := g.blocked
	g.isHung, g.blocked = false, nil
	for _, operation := range blocked {
		operation()
	}
}

// sendToDisk is queue.send for an operation that a hang of the server's disk delays further.
func (s *Simulation) sendToDisk(server *server, queue *pipe, delay time.Duration, operation func()) {
	queue.send(s, delay, func() { server.diskGate.runOperation(operation) })
}

// probeDisk is called at each tick of the host.
func (h *host) probeDisk() {
	h.diskTimer.AdvanceClock(placement.UpdateInterval)
	if h.isProbing {
		return
	}
	h.isProbing = true
	startTime := h.diskTimer.StartOperation(0)
	h.sendToDisk(h.server, new(pipe), h.server.diskDelay, func() {
		h.diskTimer.FinishProbe(startTime)
		h.isProbing = false
	})
}

func (server *server) getDiskState() consensus.DiskState {
	if server.host == nil {
		return consensus.DiskHealthy
	}
	return server.host.state.DiskState
}

func (s *Simulation) hangDisks(duration time.Duration, servers ...*server) {
	for _, server := range servers {
		server.diskGate.isHung = true
		s.schedule(duration, server.diskGate.endHang)
	}
}

// hangOneDisk ends before the hang is detected, while the server's replicas are being replaced, or long after.
func (s *Simulation) hangOneDisk(target *server) bool {
	s.hangDisks(s.drawLogDuration(500*time.Millisecond, 20*time.Second), target)
	return true
}

func (s *Simulation) hangAllDisks(*server) bool {
	s.hangDisks(s.drawOutage(), s.servers...)
	return true
}
