package simulation

import "time"

// process is one run of a replica or a worker, from its start to its crash.
type process struct {
	*Simulation
	// node is the process's address in the network.
	node   uint64
	isDead bool
	// Events wait until resumeAt, as they do after SIGSTOP.
	resumeAt time.Duration
}

func (p *process) isRunning() bool {
	return !p.isDead && p.now >= p.resumeAt
}

func (p *process) pauseFor(duration time.Duration) {
	p.resumeAt = max(p.resumeAt, p.now+duration)
}

// whenRunning delays run while the process is paused, and skips it if the process has crashed.
func (p *process) whenRunning(run func()) {
	if p.isRunning() {
		run()
	} else if !p.isDead {
		p.runLater(p.resumeAt-p.now, run)
	}
}

func (p *process) runLater(delay time.Duration, run func()) {
	p.schedule(delay, func() { p.whenRunning(run) })
}

// drawBatchDelay returns the time for which an event loop collects events, as it does under load.
func (p *process) drawBatchDelay() time.Duration {
	return p.drawLogDuration(time.Microsecond, time.Millisecond)
}
