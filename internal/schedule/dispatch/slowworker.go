package dispatch

import (
	"time"

	"outstep/internal/schedule/routing"
)

// scheduleWorkerProbe gives a slow worker single calls until it is fast again or has left.
func (dispatcher *Dispatcher) scheduleWorkerProbe(now time.Duration, slow *routing.Worker) {
	probeTime := now + slow.GetProbeInterval()
	dispatcher.timers.schedule(probeTime, func() {
		if dispatcher.cluster.ProbeWorker(slow) {
			dispatcher.scheduleWorkerProbe(probeTime, slow)
		}
	})
}
