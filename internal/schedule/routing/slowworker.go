package routing

import (
	"math"
	"slices"
	"time"

	"outstep/internal/schedule/numeric"
)

// One URL can name another server on each worker, as worker://NAME does, and a worker's machine or link can be slow.
// So a worker whose calls take slowLatencyRatio times as long as those of their routes gets only the calls that no
// other can take, and single probes. Logarithms keep it from raising that mean, and a heavy tail from raising its own.

// routeLatencySamples is the window of a route's mean. It has many more calls than that of a worker.
const routeLatencySamples = 256

// workerSpeed is the state of that rule for one worker.
type workerSpeed struct {
	logRatio numeric.RunningMean
	// isAvoided is isSlow, except from the time of a probe until its start.
	isSlow, isAvoided bool
	// isProbed is set while the caller has a timer for ProbeWorker.
	isProbed      bool
	probeInterval time.Duration
}

// ObserveLatency takes the model's latency of a successful call. If the worker needsProbes from
// now on, the caller calls ProbeWorker after each GetProbeInterval, until that returns false.
func (route Route) ObserveLatency(worker *Worker, latency time.Duration) (needsProbes bool) {
	const idleLatencyShare = 1.0 / 32
	speed, routeMean := &worker.speed, &route.state.logLatency
	if latency <= 0 || float64(latency) < idleLatencyShare*route.meanLatency.Value && !speed.isSlow {
		return false
	}
	logLatency := math.Log(float64(max(latency, minSlowLatency/slowLatencyRatio)))
	routeMean.AddSample(logLatency, routeLatencySamples)
	window, maxRatio := float64(maxLatencySamples), float64(slowLatencyRatio)
	if speed.isSlow { // Probes are rare.
		window, maxRatio = minLatencySamples/2, recoveredLatencyRatio
	}
	speed.logRatio.AddSample(logLatency-routeMean.Value, window)
	ratio, wasSlow := math.Exp(speed.logRatio.Value), speed.isSlow
	speed.probeInterval = GetSuspensionAfter(min(latency, time.Duration(ratio*route.meanLatency.Value)))
	speed.isSlow = (wasSlow || speed.logRatio.SampleCount >= minLatencySamples) && ratio > maxRatio
	if wasSlow && !speed.isSlow {
		route.table.cluster.preferWorker(worker)
	} else if speed.isSlow && !wasSlow {
		speed.isAvoided, needsProbes = true, !speed.isProbed
		speed.isProbed = true
	}
	return needsProbes
}

// ProbeWorker lets a slow worker take its next turn.
func (cluster *Cluster) ProbeWorker(worker *Worker) (needsProbes bool) {
	cluster.preferWorker(worker)
	worker.speed.isProbed = worker.speed.isSlow && worker.SlotCount > 0
	return worker.speed.isProbed
}

// GetProbeInterval keeps the probes of a slow worker from delaying a run for more than a tenth of the time.
func (worker *Worker) GetProbeInterval() time.Duration {
	return max(worker.speed.probeInterval, minProbeInterval)
}

func (cluster *Cluster) preferWorker(worker *Worker) {
	worker.speed.isAvoided = false
	for _, shared := range []*sharedPool{&cluster.pool, &worker.machine.pool} {
		shared.promote(worker)
		for _, endpoint := range shared.degraded {
			endpoint.pool.promote(worker)
		}
	}
}

// promote makes the worker next. While agents stay on their workers, the rotation hardly moves.
func (pool *workerPool) promote(worker *Worker) {
	if index := slices.IndexFunc(pool.failing, func(entry *path) bool { return entry.worker == worker }); index >= 0 {
		pool.healthy = slices.Insert(pool.healthy, 0, pool.failing[index])
		pool.failing = slices.Delete(pool.failing, index, index+1)
	}
}

// ObserveAssignment ends the turn of a slow worker.
func (worker *Worker) ObserveAssignment() { worker.speed.isAvoided = worker.speed.isSlow }
