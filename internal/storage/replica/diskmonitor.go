package replica

import (
	"context"
	"runtime"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/storage/placement"
)

const diskClockInterval = 25 * time.Millisecond

// diskMonitor drives the server's placement.DiskTimer. Its methods are safe for concurrent use.
type diskMonitor struct {
	// mutex guards timer. It is never held during I/O.
	mutex sync.Mutex
	timer placement.DiskTimer
}

func (m *diskMonitor) useTimer(use func(*placement.DiskTimer)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	use(&m.timer)
}

func (m *diskMonitor) getDelays() (delays placement.DiskDelays) {
	m.useTimer(func(timer *placement.DiskTimer) { delays = timer.GetDelays() })
	return delays
}

// timeWrite runs write, which must take a healthy disk only a few system calls.
func (m *diskMonitor) timeWrite(write func() error) error {
	return m.timeOperation(write, (*placement.DiskTimer).FinishWrite)
}

func (m *diskMonitor) timeOperation(operation func() error, finish func(*placement.DiskTimer, time.Duration)) error {
	var startTime time.Duration
	m.useTimer(func(timer *placement.DiskTimer) { startTime = timer.StartWrite() })
	defer m.useTimer(func(timer *placement.DiskTimer) { finish(timer, startTime) })
	return operation()
}

// runClock advances the timer until ctx ends, and notifies changed of each new measurement.
//
// The clock counts ticks, so it stops while the process is paused. A goroutine that returns from a system call on a
// busy CPU waits in the scheduler's global queue. Each tick waits there too, so that wait is not blamed on the disk.
func (m *diskMonitor) runClock(ctx context.Context, changed contexts.Signal) {
	ticker := time.NewTicker(diskClockInterval)
	defer ticker.Stop()
	var previous placement.DiskDelays
	for ctx.Err() == nil {
		<-ticker.C
		runtime.Gosched()
		m.useTimer(func(timer *placement.DiskTimer) { timer.AdvanceClock(diskClockInterval) })
		if delays := m.getDelays(); delays != previous {
			previous = delays
			changed.Notify()
		}
	}
}

// runProbes times probe until ctx ends.
func (m *diskMonitor) runProbes(ctx context.Context, probe func() error) {
	for ctx.Err() == nil {
		// An error is a response. Only the failure of a write that has data stops the server.
		_ = m.timeOperation(probe, (*placement.DiskTimer).FinishProbe)
		contexts.Sleep(ctx, placement.DiskProbeInterval)
	}
}
