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

func (m *diskMonitor) startOperation(allowance time.Duration) (startTime time.Duration) {
	m.useTimer(func(timer *placement.DiskTimer) { startTime = timer.StartOperation(allowance) })
	return startTime
}

func (m *diskMonitor) finishOperation(startTime time.Duration) {
	m.useTimer(func(timer *placement.DiskTimer) { timer.FinishOperation(startTime) })
}

// runClock advances the timer until ctx ends, and notifies changed of each new measurement.
//
// The clock counts ticks, so it stops while the process is paused. A goroutine that returns from a system call on a
// busy CPU waits in the scheduler's global queue. Each tick waits there too, so that wait is not disk latency.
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
		startTime := m.startOperation(0)
		_ = probe() // An error is a response. Only the failure of a write that has data stops the server.
		m.useTimer(func(timer *placement.DiskTimer) { timer.FinishProbe(startTime) })
		contexts.Sleep(ctx, placement.DiskProbeInterval)
	}
}
