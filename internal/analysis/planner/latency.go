package planner

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// LatencyFunc returns the duration of one attempt at a step. Attempt 0 is the ordinary call.
type LatencyFunc func(step world.AgentStep, attempt uint64, redrawShare float64) time.Duration

const maxLatencySampleCount = 1 << 18

// newRecordedLatency extends a saved run, which has one latency for each step,
// to further attempts. They follow the run's own distribution, and their normal
// scores have correlation 1 - redrawShare with each other and with the saved call.
func newRecordedLatency(trace *workload.Trace) LatencyFunc {
	random, samples := rand.New(rand.NewPCG(0, 0)), make([]time.Duration, 0, maxLatencySampleCount)
	callCount := 0
	for _, frame := range trace.Frames[1:] {
		for agent, kind := range frame.Kinds {
			if kind.IsIdle() {
				continue
			}
			// This is reservoir sampling.
			callCount++
			if callCount <= maxLatencySampleCount {
				samples = append(samples, frame.GetLatency(world.AgentIndex(agent)))
			} else if index := random.IntN(callCount); index < len(samples) {
				samples[index] = frame.GetLatency(world.AgentIndex(agent))
			}
		}
	}
	slices.Sort(samples)

	return func(step world.AgentStep, attempt uint64, redrawShare float64) time.Duration {
		saved := trace.GetFrame(step.Step).GetLatency(step.Agent)
		if attempt == 0 || redrawShare == 0 {
			return saved
		}
		drawNormal := func(stream uint64) float64 {
			return rand.New(rand.NewPCG(uint64(step.Step)<<32|uint64(step.Agent), stream)).NormFloat64()
		}
		rank, _ := slices.BinarySearch(samples, saved)
		score := math.Sqrt2 * math.Erfinv((2*float64(rank)+1)/float64(len(samples)+1)-1)
		score = (1-redrawShare)*score + math.Sqrt(redrawShare*(1-redrawShare))*drawNormal(0) +
			math.Sqrt(redrawShare)*drawNormal(attempt)
		return samples[int(math.Erfc(-score/math.Sqrt2)/2*float64(len(samples)-1))]
	}
}
