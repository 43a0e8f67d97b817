package baseline

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// sampleWindowStepCount is the number of consecutive steps in each window of a sample.
const sampleWindowStepCount = 6

// compareOnGPUs computes only the bounds and BestLockstep, which may use any number of slots.
func (service Service) compareOnGPUs(trace *workload.Trace, slotCounts []int) (comparisons []Comparison) {
	policy, lockstepTime := findBestLockstep(trace, service.Backend)
	var totalGPUTime time.Duration
	frames := replaceLatencies(trace, func(call *backend.Call, isHit bool) time.Duration {
		latency, gpuTime := service.Backend.GPU.ComputeMinTimes(call, isHit)
		totalGPUTime += gpuTime
		return latency
	})
	for _, times := range ComputeTimes(trace.Rules, frames, backend.Cache{}, slotCounts...) {
		callCount := max(1, times.CallCount)
		computeCapacity := func(maxCallCount int) backend.Capacity {
			return backend.ComputeCapacity(service.Backend, backend.Demand{
				MaxCallCount: maxCallCount, MaxCallsPerSecond: service.Model.GetMaxCallsPerSecond(),
				MeanLatency: times.TotalLatency / time.Duration(callCount), LatencyFactor: service.TimeScale,
				MeanGPUTime: totalGPUTime / time.Duration(callCount),
			})
		}
		getSeconds := func(duration time.Duration, capacity backend.Capacity) float64 {
			return max(duration.Seconds()*service.TimeScale, capacity.GetMinSeconds(float64(callCount)))
		}
		capacity := computeCapacity(min(times.SlotCount, times.AgentCount))
		comparisons = append(comparisons, Comparison{
			LowerBound: getSeconds(times.LowerBound, capacity), Capacity: capacity,
			CriticalPath:   times.CriticalPath.Seconds() * service.TimeScale,
			WorkSeconds:    getSeconds(0, computeCapacity(times.SlotCount)),
			ServiceSeconds: getSeconds(0, computeCapacity(service.countMaxCalls())),
			BestLockstep:   getSeconds(lockstepTime, computeCapacity(times.AgentCount)), GPULockstep: policy,
		})
	}
	return comparisons
}

// replaceLatencies yields the frames of trace with other latencies. Each call but an agent's first is a hit.
func replaceLatencies(
	trace *workload.Trace, getLatency func(call *backend.Call, isHit bool) time.Duration,
) iter.Seq[*workload.Frame] {
	return func(yield func(*workload.Frame) bool) {
		hasCalled := make([]bool, trace.AgentCount)
		for _, original := range trace.Frames {
			frame := *original
			frame.LatencyMicroseconds = make([]uint32, trace.AgentCount)
			for agent, kind := range frame.Kinds {
				if frame.Step > trace.FirstStep && !kind.IsIdle() {
					call := trace.BuildGPUCall(world.AgentStep{Agent: world.AgentIndex(agent), Step: frame.Step}, 0, 0)
					frame.LatencyMicroseconds[agent] = uint32(getLatency(&call, hasCalled[agent]).Microseconds())
					hasCalled[agent] = true
				}
			}
			if !yield(&frame) {
				return
			}
		}
	}
}

func listLocksteps(settings backend.GPU) (policies []GPULockstep) {
	// A concurrency above the sequence limit keeps calls waiting in the server, so that every iteration is full.
	for _, eighths := range []int{1, 2, 3, 4, 6, 9} {
		for flags := range 8 {
			policies = append(policies, GPULockstep{
				Concurrency: (settings.GetMaxSequenceCount()*eighths + 7) / 8,
				IsPinned:    flags&1 != 0, RunsHitsLast: flags&2 != 0, RunsSlowFirst: flags&4 != 0,
			})
		}
	}
	return policies
}

// findBestLockstep returns the fastest policy and its time at time scale 1, on endpoints without limits or changes.
// Simulating each policy for every step would take minutes, so each round keeps the fastest for a larger sample.
func findBestLockstep(trace *workload.Trace, settings backend.Settings) (GPULockstep, time.Duration) {
	type candidate struct {
		GPULockstep
		duration time.Duration
	}
	var candidates []*candidate
	for _, policy := range listLocksteps(settings.GPU) {
		candidates = append(candidates, &candidate{GPULockstep: policy})
	}
	for _, round := range []struct{ candidateCount, stepCount int }{
		{len(candidates), 18}, {8, 72}, {2, len(trace.Frames)},
	} {
		candidates = candidates[:round.candidateCount]
		steps := sampleSteps(trace, round.stepCount)
		var group sync.WaitGroup
		for _, candidate := range candidates {
			group.Go(func() { candidate.duration = candidate.simulateSteps(trace, settings, steps) })
		}
		group.Wait()
		slices.SortStableFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.duration, b.duration) })
	}
	return candidates[0].GPULockstep, candidates[0].duration
}

// sampleSteps returns about stepCount steps in evenly spaced windows, or all steps of a shorter trace.
func sampleSteps(trace *workload.Trace, stepCount int) (steps []world.Step) {
	period := max(1, sampleWindowStepCount*len(trace.Frames)/stepCount)
	for index, frame := range trace.Frames[1:] {
		if index%period < sampleWindowStepCount {
			steps = append(steps, frame.Step)
		}
	}
	return steps
}
