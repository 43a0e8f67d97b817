package baseline

import (
	"slices"
	"time"

	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// ComputeTickLoop returns the time of a loop whose ticks were each ported as tickStepCount steps, for each of
// slotCounts. That loop has a barrier only after a tick. Within one, a call waits only for the results that it reads,
// as the turns of concurrent conversations do. A tick lasts for its longest such chain, or for its total latency
// divided by the slot count, so no real loop would be faster.
func ComputeTickLoop(trace *workload.Trace, tickStepCount int, slotCounts ...int) []time.Duration {
	durations := make([]time.Duration, len(slotCounts))
	dependencies := dependencyTimes{rules: trace.Rules, inboxTimes: map[world.AgentIndex]time.Duration{}}
	finishTimes := make([]time.Duration, trace.AgentCount)
	var barrierTime, tickLatency time.Duration
	for index, frame := range trace.Frames[1:] {
		finishTimes = dependencies.computeStartTimes(trace.Frames[index], finishTimes, frame)
		for agent := range finishTimes {
			latency := frame.GetLatency(world.AgentIndex(agent))
			finishTimes[agent] = max(finishTimes[agent], barrierTime) + latency
			tickLatency += latency
		}
		if int(frame.Step)%tickStepCount == 0 || frame.Step == trace.LastStep {
			endTime := slices.Max(finishTimes)
			for position, slotCount := range slotCounts {
				durations[position] += max(endTime-barrierTime, tickLatency/time.Duration(slotCount))
			}
			barrierTime, tickLatency = endTime, 0
		}
	}
	return durations
}
