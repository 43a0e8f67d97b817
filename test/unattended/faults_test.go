//go:build linux

package unattended

import (
	"log"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// restartDelay is that of a supervisor such as systemd.
	restartDelay = 2 * time.Second
	// The resolver of Go caches the hosts file for this long, as it would a DNS record.
	addressLifetime = 5 * time.Second
	// These are the targets for an outage.
	maxOutageCallShare, recoveredRateShare, maxRecoveryTime = 0.02, 0.9, 10 * time.Second
)

// fault returns once it has ended. If affectsModel, the model is down or slow for all of duration.
type fault struct {
	name         string
	affectsModel bool
	inject       func(job *job, duration time.Duration)
}

var faults = []fault{
	{"401", true, buildOutage(http.StatusUnauthorized)},
	{"killed coordinator", false, killCoordinator},
	{"404", true, buildOutage(http.StatusNotFound)},
	{"killed worker", false, killWorker},
	{"new address", false, moveModel},
	{"429", true, buildOutage(http.StatusTooManyRequests)},
	{"expired token", true, expireToken},
	{"killed coordinator and worker", false, killCoordinatorAndWorker},
	{"502", true, buildOutage(http.StatusBadGateway)},
	{"slowdown", true, slowModel},
}

func buildOutage(status int32) func(*job, time.Duration) {
	return func(job *job, duration time.Duration) {
		job.measureOutage(duration, func() { job.model.outageStatus.Store(status) },
			func() { job.model.outageStatus.Store(0) })
	}
}

// expireToken lets the program that renews the token be late.
func expireToken(job *job, duration time.Duration) {
	job.measureOutage(duration, func() { job.model.tokenNumber.Add(1) }, job.model.writeToken)
}

func slowModel(job *job, duration time.Duration) {
	job.model.isSlow.Store(true)
	time.Sleep(duration)
	job.model.isSlow.Store(false)
}

// moveModel retires the old address once its record has expired.
func moveModel(job *job, _ time.Duration) {
	previous := job.model.server
	job.model.listenAtNewAddress()
	time.Sleep(addressLifetime)
	require.NoError(job.b, previous.Close())
}

func killCoordinator(job *job, _ time.Duration) { job.restartProcesses(job.findCoordinator()) }

func killWorker(job *job, _ time.Duration) { job.restartProcesses(job.workers[0]) }

func killCoordinatorAndWorker(job *job, _ time.Duration) {
	job.restartProcesses(job.findCoordinator(), job.workers[len(job.workers)-1])
}

func (job *job) restartProcesses(processes ...*process) {
	for _, killed := range processes {
		killed.kill()
	}
	time.Sleep(restartDelay)
	for _, killed := range processes {
		job.startProcess(killed)
	}
}

// measureRate returns the model's responses a second during duration.
func (job *job) measureRate(duration time.Duration) float64 {
	startTime, count := time.Now(), job.model.answeredCount.Load()
	time.Sleep(duration)
	return float64(job.model.answeredCount.Load()-count) / time.Since(startTime).Seconds()
}

// measureOutage updates the job's worst figures.
func (job *job) measureOutage(duration time.Duration, beginOutage, endOutage func()) {
	const interval = 500 * time.Millisecond
	usualRate := job.measureRate(4 * interval)
	beginOutage()
	callCount := job.model.callCount.Load()
	time.Sleep(duration)
	share := float64(job.model.callCount.Load()-callCount) / (usualRate * duration.Seconds())
	endOutage()
	endTime := time.Now()
	for time.Since(endTime) < 3*maxRecoveryTime && job.measureRate(interval) < recoveredRateShare*usualRate {
	}
	recoveryTime := time.Since(endTime)
	log.Printf("  %.2f%% of the usual %.0f calls/s were sent, and %.0f%% of that rate was back after %.1f s",
		100*share, usualRate, 100*recoveredRateShare, recoveryTime.Seconds())
	job.outageCallShare, job.recoveryTime = max(job.outageCallShare, share), max(job.recoveryTime, recoveryTime)
}
