// Package baseline computes the wall times that a scheduler is compared with:
// the lower bound, several forms of lockstep and the cluster rule. All of them
// assume that only model calls take time, so an idle step takes neither time nor a slot.
package baseline

import (
	"container/heap"
	"iter"
	"slices"
	"sync"
	"time"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// Times holds the computed wall times of a run on SlotCount slots, at time scale 1 and with unlimited capacity.
type Times struct {
	SlotCount, AgentCount, CallCount int
	// TotalLatency is the sum over all calls, without cache hits.
	TotalLatency time.Duration
	// CriticalPath is the longest chain of steps in which each reads the result of the previous one.
	// An idle step reads its neighbors only under wake "change". A call also reads its inbox and the totals.
	CriticalPath time.Duration
	// LowerBound is the larger of the total latency / SlotCount and CriticalPath.
	// With a cache of any size, both assume that only the first call of each agent misses.
	LowerBound time.Duration
	// PinnedLockstep has a barrier after each step, and runs agent i on slot i % SlotCount.
	PinnedLockstep time.Duration
	// SharedLockstep has a barrier after each step, and one queue in id order for all slots.
	SharedLockstep time.Duration
	// ReversingLockstep is SharedLockstep with a queue that reverses at each step, which has the most cache hits.
	ReversingLockstep time.Duration
	// LongestFirstLockstep reorders the calls of ReversingLockstep by sortLongestFirst. It keeps every hit, although
	// a real lockstep can do so only by sending the misses to other endpoints.
	LongestFirstLockstep time.Duration

	hitCounts hitCounts
}

// hitCounts holds the cache hits that the times assume.
type hitCounts struct {
	lowerBound, lockstep, reversingLockstep int
}

// ComputeTimes returns the times for each of slotCounts, which are positive.
// frames starts with the initial frame; only the latest is retained.
func ComputeTimes(rules world.Rules, frames iter.Seq[*workload.Frame], cache backend.Cache, slotCounts ...int) []Times {
	results := make([]Times, len(slotCounts))
	var totalLatency, minTotalLatency time.Duration
	var previous *workload.Frame
	var finishTimes []time.Duration
	dependencies := dependencyTimes{rules: rules, inboxTimes: map[world.AgentIndex]time.Duration{}}
	var history durationHistory
	callCount, unlimitedCache := 0, cache
	unlimitedCache.AgentCount = min(cache.AgentCount, 1) * world.MaxAgentCount
	plain, reversing, ideal := newSweep(cache, false), newSweep(cache, true), newSweep(unlimitedCache, false)
	for frame := range frames {
		if previous == nil {
			previous, finishTimes = frame, make([]time.Duration, len(frame.Positions))
			continue
		}
		var group sync.WaitGroup
		group.Go(func() {
			calls := plain.executeStep(frame)
			for index, slotCount := range slotCounts {
				group.Go(func() {
					results[index].PinnedLockstep += computePinnedStep(calls, min(slotCount, len(frame.Positions)))
					results[index].SharedLockstep += computeSharedStep(calls, slotCount)
				})
			}
		})
		group.Go(func() {
			calls := reversing.executeStep(frame)
			for index, slotCount := range slotCounts {
				group.Go(func() { results[index].ReversingLockstep += computeSharedStep(calls, slotCount) })
			}
			sorted := slices.Clone(calls)
			sortLongestFirst(sorted, frame, &history)
			for index, slotCount := range slotCounts {
				group.Go(func() { results[index].LongestFirstLockstep += computeSharedStep(sorted, slotCount) })
			}
		})
		finishTimes = dependencies.computeStartTimes(previous, finishTimes, frame)
		for _, call := range ideal.executeStep(frame) {
			callCount++
			totalLatency += frame.GetLatency(call.agent)
			minTotalLatency += call.latency
			finishTimes[call.agent] += call.latency
		}
		for _, child := range frame.GetChildren() {
			finishTimes[child.Agent] = finishTimes[child.Parent]
		}
		group.Wait()
		previous = frame
	}
	for index, slotCount := range slotCounts {
		times := &results[index]
		times.SlotCount, times.AgentCount, times.CallCount = slotCount, len(finishTimes), callCount
		times.TotalLatency, times.CriticalPath = totalLatency, slices.Max(finishTimes)
		times.LowerBound = max(minTotalLatency/time.Duration(slotCount), times.CriticalPath)
		times.hitCounts = hitCounts{ideal.hitCount, plain.hitCount, reversing.hitCount}
	}
	return results
}

func computePinnedStep(calls []sweepCall, slotCount int) time.Duration {
	loads := make([]time.Duration, slotCount)
	for _, call := range calls {
		loads[int(call.agent)%slotCount] += call.latency
	}
	return slices.Max(loads)
}

func computeSharedStep(calls []sweepCall, slotCount int) time.Duration {
	slots := make(agentHeap, min(slotCount, len(calls)))
	var duration int64
	for _, call := range calls {
		slots[0].key += int64(call.latency)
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
