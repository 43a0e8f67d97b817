// Package baseline computes the wall times that a scheduler is compared with:
// the lower bound, three forms of lockstep and the cluster rule. All of them
// assume that only model calls take time.
package baseline

import (
	"container/heap"
	"iter"
	"slices"
	"sync"
	"time"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// Times holds the computed wall times of a run on SlotCount slots, at time scale 1 and with unlimited capacity.
type Times struct {
	SlotCount, AgentCount, StepCount int
	// TotalLatency is the sum over all calls, without cache hits.
	TotalLatency time.Duration
	// CriticalPath is the longest chain of calls in which each reads the result of the previous one.
	CriticalPath time.Duration
	// LowerBound is the larger of the total latency / SlotCount and CriticalPath.
	// With a cache of any size, both assume that only the first call of each agent misses.
	LowerBound time.Duration
	// PinnedLockstep has a barrier after each step, and runs agent i on slot i % SlotCount.
	PinnedLockstep time.Duration
	// SharedLockstep has a barrier after each step, and one queue in id order for all slots.
	SharedLockstep time.Duration
	// ReversingLockstep is SharedLockstep with a queue that reverses at each step, which is the best order for a cache.
	ReversingLockstep time.Duration
}

// ComputeTimes returns the times for each of slotCounts, which are positive.
// frames starts with the initial frame; only the latest is retained.
func ComputeTimes(rules world.Rules, frames iter.Seq[*workload.Frame], cache backend.Cache, slotCounts ...int) []Times {
	results := make([]Times, len(slotCounts))
	var totalLatency, minTotalLatency time.Duration
	var previous *workload.Frame
	var finishTimes []time.Duration
	var warmCache backend.Cache // empty in the first step
	for frame := range frames {
		if previous == nil {
			previous, finishTimes = frame, make([]time.Duration, len(frame.Positions))
			continue
		}
		sweep := applyHits(frame, warmCache, countSweepHits(warmCache, len(frame.Positions)))
		reversingSweep := orderReversingSweep(frame, warmCache)
		var group sync.WaitGroup
		for index, slotCount := range slotCounts {
			times := &results[index]
			times.StepCount++
			group.Go(func() { times.ReversingLockstep += computeSharedStep(reversingSweep, slotCount) })
			group.Go(func() {
				times.PinnedLockstep += computePinnedStep(sweep, slotCount)
				times.SharedLockstep += computeSharedStep(sweep, slotCount)
			})
		}
		allHits := applyHits(frame, warmCache, len(frame.Positions))
		totalLatency += computePinnedStep(frame, 1)
		minTotalLatency += computePinnedStep(allHits, 1)
		finishTimes = extendCriticalPaths(lockstep.NewGrid(rules, previous.Positions), finishTimes, allHits)
		group.Wait()
		previous, warmCache = frame, cache
	}
	for index, slotCount := range slotCounts {
		times := &results[index]
		times.SlotCount, times.AgentCount = slotCount, len(finishTimes)
		times.TotalLatency, times.CriticalPath = totalLatency, slices.Max(finishTimes)
		times.LowerBound = max(minTotalLatency/time.Duration(slotCount), times.CriticalPath)
	}
	return results
}

// extendCriticalPaths returns each agent's earliest finish time of frame, given
// the positions and the finish times of the step before it.
func extendCriticalPaths(grid *lockstep.Grid, finishTimes []time.Duration, frame *workload.Frame) []time.Duration {
	next := make([]time.Duration, len(finishTimes))
	_ = lockstep.ForEachAgent(len(next), 0, func(neighbors *[]world.AgentIndex, agent world.AgentIndex) error {
		startTime := finishTimes[agent]
		*neighbors = grid.FindNeighbors(*neighbors, agent)
		for _, neighbor := range *neighbors {
			startTime = max(startTime, finishTimes[neighbor])
		}
		next[agent] = startTime + frame.GetLatency(agent)
		return nil
	})
	return next
}

func computePinnedStep(frame *workload.Frame, slotCount int) time.Duration {
	loads := make([]time.Duration, min(slotCount, len(frame.Positions)))
	for agent := range frame.Positions {
		loads[agent%slotCount] += frame.GetLatency(world.AgentIndex(agent))
	}
	return slices.Max(loads)
}

func computeSharedStep(frame *workload.Frame, slotCount int) time.Duration {
	if slotCount >= len(frame.Positions) {
		return computePinnedStep(frame, slotCount)
	}
	slots := make(agentHeap, slotCount)
	var duration int64
	for agent := range frame.Positions {
		slots[0].key += int64(frame.GetLatency(world.AgentIndex(agent)))
		duration = max(duration, slots[0].key)
		heap.Fix(&slots, 0)
	}
	return time.Duration(duration)
}

// agentHeap is a min-heap ordered by key and then agent.
type agentHeap []heapEntry

type heapEntry struct {
	key   int64
	agent world.AgentIndex
}

func (entries agentHeap) Len() int      { return len(entries) }
func (entries agentHeap) Swap(i, j int) { entries[i], entries[j] = entries[j], entries[i] }
func (entries agentHeap) Less(i, j int) bool {
	return entries[i].key < entries[j].key || entries[i].key == entries[j].key && entries[i].agent < entries[j].agent
}
func (entries *agentHeap) Push(entry any) { *entries = append(*entries, entry.(heapEntry)) }
func (entries *agentHeap) Pop() any {
	last := (*entries)[len(*entries)-1]
	*entries = (*entries)[:len(*entries)-1]
	return last
}
