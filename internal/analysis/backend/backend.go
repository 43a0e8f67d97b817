// Package backend models the timing of a model server: its capacity, its limits, its prefix cache and its faults.
//
// It has no clock, goroutine or I/O. The stub drives it in real time, and the planner and the baselines in virtual
// time, so a forecast and a measurement follow the same rules. Time 0 is the arrival of the first call.
package backend

import (
	"time"
)

// Never is the deadline of an endpoint that has no pending event.
const Never = 100 * 365 * 24 * time.Hour

// Backend holds the endpoints of one service, for a caller that has a single clock.
type Backend []*Endpoint

// New returns the endpoints of valid settings. timeScale multiplies every latency.
func New(settings Settings, timeScale float64) Backend {
	endpoints := make(Backend, settings.CountEndpoints())
	for index := range endpoints {
		endpoints[index] = newEndpoint(settings, timeScale, index)
	}
	return endpoints
}

// GetDeadline returns the earliest deadline of any endpoint.
func (endpoints Backend) GetDeadline() time.Duration {
	deadline := Never
	for _, endpoint := range endpoints {
		deadline = min(deadline, endpoint.deadline)
	}
	return deadline
}

// AdvanceTime advances every endpoint.
func (endpoints Backend) AdvanceTime(now time.Duration, respond func(*Call)) {
	for _, endpoint := range endpoints {
		endpoint.AdvanceTime(now, respond)
	}
}
