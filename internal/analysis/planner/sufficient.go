package planner

import (
	"cmp"
	"context"
	"math"

	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// sufficientSlowdown is how much slower than the fastest forecast a run may be for its slots to count as enough.
const sufficientSlowdown = 1.05

// slotProbe is the wall time of the run at one slot count.
type slotProbe struct {
	slotCount int
	seconds   float64
}

// findSufficientSlotCount requires the outcomes of unlimited and of plan.Forecasts.
func (plan *Plan) findSufficientSlotCount(
	ctx context.Context, trace *workload.Trace, config Config, unlimited *Forecast,
) (err error) {
	plan.UnlimitedSeconds = unlimited.WallSeconds
	plan.MeanParallelism = int(unlimited.SlotUse*float64(unlimited.SlotCount) + 0.5)
	// Below the mean parallelism, the total latency takes too long.
	lowCount := plan.MeanParallelism
	if !config.Backend.IsZero() {
		// MeanParallelism includes the calls that wait in the backend, which need no slot.
		lowCount = int(sumMinLatencySeconds(trace, config) / max(unlimited.WallSeconds, 1e-9))
	}
	known := []slotProbe{{unlimited.SlotCount, unlimited.WallSeconds}}
	for _, forecast := range plan.Forecasts {
		known = append(known, slotProbe{forecast.SlotCount, forecast.WallSeconds})
	}
	plan.SufficientSlotCount, err = searchSlotCount(lowCount, known, func(slotCount int) (float64, error) {
		config.SlotCount = slotCount
		outcome, err := Simulate(ctx, trace, config)
		return outcome.WallSeconds, err
	})
	return err
}

// searchSlotCount returns a count whose wall time is within sufficientSlowdown of the shortest in known, and that is
// at most 20% above an insufficient count. lowCount is assumed to be insufficient.
//
// Each probe simulates the whole run, so the search stays between the known counts, and the answer is usually the first
// probe. With a cache it can be five times lowCount, because more slots also cause more misses. So the increment
// grows with the slowdown at the highest insufficient count.
func searchSlotCount(
	lowCount int, known []slotProbe, simulateSlots func(slotCount int) (seconds float64, err error),
) (int, error) {
	targetSeconds, highCount, slowdown := math.Inf(1), math.MaxInt, 1.0
	for _, probe := range known {
		targetSeconds = min(targetSeconds, probe.seconds)
	}
	for _, probe := range known {
		if probe.seconds <= sufficientSlowdown*targetSeconds {
			highCount = min(highCount, probe.slotCount)
		}
	}
	for _, probe := range known {
		// A count above highCount can be slower, because too many calls slow the backend.
		if lowCount <= probe.slotCount && probe.slotCount < highCount {
			lowCount, slowdown = probe.slotCount, probe.seconds/targetSeconds
		}
	}
	for {
		minCount := lowCount + lowCount/5 + 1
		if minCount >= highCount {
			return highCount, nil
		}
		factor := min(slowdown*slowdown, math.Sqrt(float64(highCount)/float64(max(lowCount, 1))))
		slotCount := max(minCount, int(factor*float64(lowCount)))
		seconds, err := simulateSlots(slotCount)
		if err != nil {
			return 0, err
		}
		if seconds <= sufficientSlowdown*targetSeconds {
			highCount = slotCount
		} else {
			lowCount, slowdown = slotCount, seconds/targetSeconds
		}
	}
}

// sumMinLatencySeconds returns the total latency if every call hits the cache of an idle endpoint.
func sumMinLatencySeconds(trace *workload.Trace, config Config) (seconds float64) {
	for _, frame := range trace.Frames[1:] {
		for agent := range world.AgentIndex(trace.AgentCount) {
			latency := frame.GetLatency(agent)
			if config.Backend.HasGPU() && !frame.Kinds[agent].IsIdle() {
				call := trace.BuildGPUCall(world.AgentStep{Agent: agent, Step: frame.Step}, 0, 0)
				latency, _ = config.Backend.GPU.ComputeMinTimes(&call, true)
			}
			seconds += latency.Seconds()
		}
	}
	return seconds * config.TimeScale * cmp.Or(config.Backend.Cache.HitLatencyRatio, 1)
}
