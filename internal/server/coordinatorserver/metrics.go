package coordinatorserver

import (
	"cmp"
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"outstep/internal/schedule/dispatch"
)

var (
	workerCount       = newGauge("workers", "Workers with a session.")
	slotCount         = newGauge("slots", "Slots of all workers.")
	busySlotCount     = newGauge("busy_slots", "Slots that hold a model call.")
	demandedSlotCount = newGauge("demanded_slots", "Slots that the runs could use now.")
	startRateLimit    = newGauge("call_rate_limit", "Calls per second that overloaded servers can handle, or +Inf.")
	reportInterval    = newGauge("report_interval_seconds", "Time for which workers collect their reports.")
	startedCalls      = newCounter("started_calls_total", "Model calls assigned to workers.")
	lostCalls         = newCounter("lost_calls_total", "Calls requeued because their worker's session ended.")
	silentSessions    = newCounter("silent_sessions_total", "Sessions ended for missed heartbeats.")
	followedSteps     = newCounter("followed_steps_total", "Saved steps reported to the scoreboard.")
	loopBusySeconds   = newCounter("busy_seconds_total", "Time in which the scheduling goroutine was not idle.")
)

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "outstep_coordinator_" + name, Help: help})
}

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "outstep_coordinator_" + name, Help: help})
}

func (driver *driver) publishMetrics(statistics dispatch.Statistics) {
	workerCount.Set(float64(statistics.WorkerCount))
	slotCount.Set(float64(statistics.SlotCount))
	busySlotCount.Set(float64(statistics.BusySlotCount))
	demandedSlotCount.Set(float64(statistics.DemandedSlotCount))
	startRateLimit.Set(cmp.Or(statistics.StartRateLimit, math.Inf(1)))
	reportInterval.Set(statistics.ReportInterval.Seconds())
	lostCalls.Add(float64(max(0, statistics.LostCallCount-driver.publishedMetrics.LostCallCount)))
	if statistics.ReportInterval != driver.publishedMetrics.ReportInterval { // Other cores read this cache line.
		driver.reportInterval.Store(int64(statistics.ReportInterval))
	}
	driver.publishedMetrics = statistics
}
