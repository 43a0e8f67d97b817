package planner

import (
	"math"
	"slices"
	"time"

	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// maxSegmentCount bounds the terms of a sum over the steps beyond a pilot.
const maxSegmentCount = 4096

// population forecasts the number of agents that take each step. An index counts the steps from the pilot's first.
//
// The change in each further half of a pilot's length is ratio times that of the half before. This one rule continues
// a linear or exponential growth, a decay, and the approach to a limit.
type population struct {
	pilotCounts []float64
	maxCount    float64
	// The count continues from finalCount. change is that of the pilot's later half, or 0 without a trend.
	finalCount, change, ratio float64
}

// fitPopulation retains pilotCounts, which is not empty. maxAgents is that of the scenario, or 0.
func fitPopulation(pilotCounts []float64, maxAgents int) population {
	last, halfLength := len(pilotCounts)-1, (len(pilotCounts)-1)/2
	fitted := population{pilotCounts: pilotCounts, maxCount: world.MaxAgentCount, finalCount: pilotCounts[last]}
	if maxAgents > 0 {
		fitted.maxCount = max(float64(maxAgents), fitted.finalCount)
	}
	if halfLength < 2 {
		return fitted
	}
	middleCount := pilotCounts[last-halfLength]
	earlier, later := middleCount-pilotCounts[last-2*halfLength], fitted.finalCount-middleCount
	var squareSum float64
	for index := last - halfLength; index < last; index++ {
		deviation := pilotCounts[index+1] - pilotCounts[index] - later/float64(halfLength)
		squareSum += deviation * deviation
	}
	// The change of a random walk has this standard error.
	changeError := math.Sqrt(squareSum * float64(halfLength) / float64(halfLength-1))
	if earlier*later > 0 && math.Abs(later) > minSignificance*changeError {
		// No change accelerates faster than the population grows.
		fitted.change, fitted.ratio = later, min(later/earlier, max(1, fitted.finalCount/middleCount))
	}
	return fitted
}

func (population population) getCount(index float64) float64 {
	last := len(population.pilotCounts) - 1
	if index <= float64(last) {
		return population.pilotCounts[int(index)]
	} else if population.change == 0 {
		return population.finalCount
	}
	ratio, changeCount := population.ratio, (index-float64(last))/float64(last/2)
	if ratio != 1 {
		changeCount = ratio * math.Expm1(changeCount*math.Log(ratio)) / (ratio - 1)
	}
	return min(max(0, population.finalCount+population.change*changeCount), population.maxCount)
}

// sumSteps adds getTerm over the indexes from first to end, exclusive.
func (population population) sumSteps(first, end int, getTerm func(index, count float64) float64) (sum float64) {
	for length := 1; first < end; first += length {
		if first >= len(population.pilotCounts) {
			length = min(max(length, (end-first)/maxSegmentCount), end-first)
		}
		index := float64(first) + float64(length-1)/2
		sum += float64(length) * getTerm(index, population.getCount(index))
	}
	return sum
}

func (population population) countAgentSteps(first, end int) float64 {
	return population.sumSteps(first, end, func(_, count float64) float64 { return count })
}

// extrapolation scales the totals of a trace to the planned steps, whose indexes are from first to end, exclusive.
type extrapolation struct {
	population
	first, end int
}

func newExtrapolation(trace *workload.Trace, options Options) extrapolation {
	counts := make([]float64, len(trace.Frames)-1)
	for index, frame := range trace.Frames[1:] {
		for _, kind := range frame.Kinds {
			if kind < workload.Birth {
				counts[index]++
			}
		}
	}
	first := options.FirstStepIndex
	return extrapolation{fitPopulation(counts, options.MaxAgents), first, first + max(options.StepCount, len(counts))}
}

// computeFactor returns the sum of getCost over the planned steps, divided by that over the trace.
func (scale extrapolation) computeFactor(getCost func(count float64) float64) float64 {
	if slices.Min(scale.pilotCounts) == slices.Max(scale.pilotCounts) { // This has no rounding error.
		return float64(scale.end-scale.first) / float64(len(scale.pilotCounts))
	}
	getTerm := func(_, count float64) float64 { return getCost(count) }
	if pilotCost := scale.sumSteps(0, len(scale.pilotCounts), getTerm); pilotCost > 0 {
		return scale.sumSteps(scale.first, scale.end, getTerm) / pilotCost
	}
	return 0
}

// computeWorkFactor applies to calls, bytes and all else that is proportional to the agent steps.
func (scale extrapolation) computeWorkFactor() float64 {
	return scale.computeFactor(func(count float64) float64 { return count })
}

// computeTimeFactor applies to wall times. A step lasts for its share of the trace's critical path, which is taken
// not to depend on the population, or for its share of the work.
func (scale extrapolation) computeTimeFactor(comparison baseline.Comparison) float64 {
	stepCount := len(scale.pilotCounts)
	stepSeconds := max(comparison.CriticalPath, time.Nanosecond.Seconds()) / float64(stepCount)
	agentSeconds := comparison.WorkSeconds / max(1, scale.countAgentSteps(0, stepCount))
	return scale.computeFactor(func(count float64) float64 {
		return max(stepSeconds*min(1, count), agentSeconds*count)
	})
}
