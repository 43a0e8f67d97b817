package dispatch

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// Bottleneck is the reason why a run has no more calls in flight.
type Bottleneck uint8

// The bottlenecks. A run that is not running has none.
const (
	BottleneckNone Bottleneck = iota
	BottleneckSlots
	BottleneckBackend
	BottleneckLimit
	BottleneckDependencies
	BottleneckOutstep
	bottleneckCount
)

func (bottleneck Bottleneck) String() string {
	return [...]string{"", "slots", "backend", "limit", "dependencies", "outstep"}[bottleneck]
}

const bottleneckHalfLife = 2 * time.Second

// bottleneckMeter totals recent durations, all of which decay alike.
type bottleneckMeter struct {
	// latest has applied since updateTime.
	latest                Bottleneck
	updateTime, decayTime time.Duration
	durations             [bottleneckCount]time.Duration
	// modelTime is the part of the slotTime of successful calls that the service took.
	slotTime, modelTime time.Duration
}

func (meter *bottleneckMeter) setBottleneck(now time.Duration, bottleneck Bottleneck) {
	if halvingCount := (now - meter.decayTime) / bottleneckHalfLife; halvingCount > 0 {
		for index := range meter.durations {
			meter.durations[index] >>= halvingCount
		}
		meter.slotTime >>= halvingCount
		meter.modelTime >>= halvingCount
		meter.decayTime = now
	}
	if meter.latest != BottleneckNone {
		meter.durations[meter.latest] += min(now-meter.updateTime, 2*bottleneckHalfLife)
	}
	meter.latest, meter.updateTime = bottleneck, now
}

func (meter *bottleneckMeter) observeReport(slotTime time.Duration, report *pb.CallReport) {
	if latency := report.GetModelLatency(); latency > 0 {
		meter.slotTime += slotTime
		meter.modelTime += latency
	}
}

func (meter *bottleneckMeter) isMostlyOverhead() bool { return meter.modelTime < meter.slotTime/2 }

func servesNewSteps(route routing.Route) bool { return route.GetBreaker().FailureCount == 0 }

func hasClosedBreaker(route routing.Route) bool { return !route.GetBreaker().IsOpen }

// findBottleneck follows the start of every call that can start.
func (run *Run) findBottleneck(now time.Duration) Bottleneck {
	switch counts := &run.callCounts; {
	case run.paused:
		return BottleneckNone
	case !run.started || run.ready.Len() == 0 && counts.saving > counts.running,
		run.ready.Len()+counts.running+len(run.retries.delayedAgents) == 0 &&
			run.reuse.covers(run.board.GetLowestClock()+1):
		return BottleneckOutstep
	case !slices.ContainsFunc(run.routes.List(), hasClosedBreaker) && len(run.routes.List()) > 0,
		run.ready.Len() == 0 && len(run.retries.delayedAgents) > counts.running &&
			(run.retries.retryAfterTimers.Len() > 0 || !slices.ContainsFunc(run.routes.List(), servesNewSteps)):
		return BottleneckBackend
	case run.ready.Len() == 0:
		return BottleneckDependencies
	case !run.dispatcher.cluster.HasFreeSlot():
		return BottleneckSlots
	case run.limiter.GetNextStartTime() > now || !run.isWithinLimits():
		return BottleneckLimit
	case run.dispatcher.truncated || run.ledger.CountReservedCalls() == 0 ||
		now < run.ready.GetNextMoveTime() && run.routes.HasOpenRoute(now, false):
		return BottleneckOutstep
	default:
		return BottleneckBackend
	}
}

// GetBottleneck returns the bottleneck that applied for most of the last seconds.
func (run *Run) GetBottleneck(now time.Duration) Bottleneck {
	meter := run.bottleneckMeter
	meter.setBottleneck(now+1, meter.latest)
	bottleneck := Bottleneck(slices.Index(meter.durations[:], slices.Max(meter.durations[:])))
	isUnsaturated := func(route routing.Route) bool {
		return !route.IsSaturated() && hasClosedBreaker(route)
	}
	// More slots help only if they would be spent on calls that the endpoints can serve.
	switch isBusy := bottleneck == BottleneckSlots || bottleneck == BottleneckBackend; {
	case run.paused:
		return BottleneckNone
	// In an outage, no success updates the share of the overhead.
	case isBusy && meter.isMostlyOverhead() && slices.ContainsFunc(run.routes.List(), hasClosedBreaker):
		return BottleneckOutstep
	case isBusy && run.dispatcher.statistics.SlotCount > 0 && !slices.ContainsFunc(run.routes.List(), isUnsaturated):
		return BottleneckBackend
	default:
		return bottleneck
	}
}
