package planner

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

const (
	// sufficientSlowdown is how much slower than the fastest forecast a run may be for its slots to count as enough.
	sufficientSlowdown = 1.05
	// maxPrefetchedProbeCount bounds the memory of the simulations that the search may not need.
	maxPrefetchedProbeCount = 7
)

// slotProbe is the wall time of the run at one slot count.
type slotProbe struct {
	slotCount int
	seconds   float64
}

// findSufficientSlotCount requires the outcomes of unlimited and of plan.Forecasts.
func (plan *Plan) findSufficientSlotCount(
	ctx context.Context, group *errgroup.Group, trace *workload.Trace, config Config, unlimited *Forecast,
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
	prober := slotProber{group: group, prefetched: map[int]*prefetchedProbe{}}
	prober.simulateSlots = func(ctx context.Context, slotCount int) (float64, error) {
		config := config
		config.SlotCount = slotCount
		outcome, err := Simulate(ctx, trace, config)
		return outcome.WallSeconds, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	simulateSlots := func(slotCount int, others []int) (float64, error) {
		// Without a cache, the first probe is usually the answer.
		if config.Backend.Cache.AgentCount > 0 {
			prober.prefetchProbes(ctx, slotCount, others)
		}
		return prober.getSeconds(ctx, slotCount)
	}
	plan.SufficientSlotCount, err = searchSlotCount(lowCount, known, simulateSlots)
	return err
}

// slotProber simulates on idle cores the slot counts that the search may request later.
// That affects only the duration of the search, so the answer does not depend on the number of cores.
type slotProber struct {
	group         *errgroup.Group
	simulateSlots func(ctx context.Context, slotCount int) (seconds float64, err error)
	prefetched    map[int]*prefetchedProbe // by slot count
}

type prefetchedProbe struct {
	cancel context.CancelFunc
	// seconds and err are valid once done is closed.
	done    chan struct{}
	seconds float64
	err     error
}

// prefetchProbes cancels the probes of all counts but slotCount and others, and starts others up to group's limit.
func (prober *slotProber) prefetchProbes(ctx context.Context, slotCount int, others []int) {
	for count, probe := range prober.prefetched {
		if count != slotCount && !slices.Contains(others, count) {
			probe.cancel()
			delete(prober.prefetched, count)
		}
	}
	for _, count := range others {
		if prober.prefetched[count] != nil || len(prober.prefetched) >= maxPrefetchedProbeCount {
			continue
		}
		ctx, cancel := context.WithCancel(ctx)
		probe := &prefetchedProbe{cancel: cancel, done: make(chan struct{})}
		if !prober.group.TryGo(func() error {
			defer close(probe.done)
			probe.seconds, probe.err = prober.simulateSlots(ctx, count)
			return nil // probe.err counts only if the search requests this count
		}) {
			cancel()
			return
		}
		prober.prefetched[count] = probe
	}
}

func (prober *slotProber) getSeconds(ctx context.Context, slotCount int) (float64, error) {
	probe := prober.prefetched[slotCount]
	if probe == nil {
		return prober.simulateSlots(ctx, slotCount)
	}
	<-probe.done
	return probe.seconds, probe.err
}

// searchSlotCount returns a count whose wall time is within sufficientSlowdown of the shortest in known, and that is
// at most 20% above an insufficient count. lowCount is assumed to be insufficient.
//
// Each probe simulates the whole run, so the search stays between the known counts, and the answer is usually the first
// probe. With a cache it can be five times lowCount, because more slots also cause more misses. So the increment
// grows with the slowdown at the highest insufficient count. simulateSlots also receives all the other counts that
// may still be probed, in ascending order.
func searchSlotCount(
	lowCount int, known []slotProbe, simulateSlots func(slotCount int, others []int) (seconds float64, err error),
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
	var candidates []int
	for count := lowCount + lowCount/5 + 1; count < highCount; count += count/5 + 1 {
		candidates = append(candidates, count)
	}
	for len(candidates) > 0 {
		incrementCount := int(math.Round(math.Log(slowdown*slowdown) / math.Log(1.2)))
		index := max(0, min(incrementCount-1, (len(candidates)-1)/2))
		lower, higher := candidates[:index], candidates[index+1:]
		seconds, err := simulateSlots(candidates[index], slices.Concat(lower, higher))
		if err != nil {
			return 0, err
		}
		if seconds <= sufficientSlowdown*targetSeconds {
			highCount, candidates = candidates[index], lower
		} else {
			slowdown, candidates = seconds/targetSeconds, higher
		}
	}
	return highCount, nil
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
