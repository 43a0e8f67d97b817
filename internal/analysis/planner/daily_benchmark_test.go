package planner

import (
	"container/heap"
	"flag"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

var dailyOverrides = flag.String("daily-set", "steps=288", "scenario overrides of BenchmarkDailyLosses")

// oracleSimulation knows every future position, so a step waits only for its true neighbors.
type oracleSimulation struct {
	trace   *workload.Trace
	maxSkew world.Step
	// grids, clockCounts and throttled are indexed by step, and clocks and waiters by agent.
	grids              []*lockstep.Grid
	clockCounts        []int
	throttled, waiters [][]world.AgentIndex
	clocks             []world.Step
	lowestClock        world.Step

	unchecked, neighbors []world.AgentIndex
	// ready is ordered by step and then by arrival, and running by finish time.
	ready, running eventHeap
	lastCallID     dispatch.CallID
}

func simulateOracle(trace *workload.Trace, slotCount int, maxSkew world.Step) (now time.Duration) {
	oracle := &oracleSimulation{
		trace: trace, maxSkew: maxSkew, grids: make([]*lockstep.Grid, len(trace.Frames)),
		clockCounts: make([]int, len(trace.Frames)), throttled: make([][]world.AgentIndex, len(trace.Frames)),
		waiters: make([][]world.AgentIndex, trace.AgentCount), clocks: make([]world.Step, trace.AgentCount),
	}
	oracle.clockCounts[0] = trace.AgentCount
	for agent := range world.AgentIndex(trace.AgentCount) {
		oracle.unchecked = append(oracle.unchecked, agent)
	}
	for {
		for index := 0; index < len(oracle.unchecked); index++ {
			oracle.checkAgent(oracle.unchecked[index])
		}
		oracle.unchecked = oracle.unchecked[:0]
		for ; len(oracle.running) < slotCount && len(oracle.ready) > 0; heap.Pop(&oracle.ready) {
			call := oracle.ready[0].call
			oracle.running.add(event{now + trace.GetLatency(call.AgentStep, 0, 0), call})
		}
		if len(oracle.running) == 0 {
			return now
		}
		now = oracle.running[0].time
		oracle.advanceAgent(oracle.running[0].call.Agent)
		heap.Pop(&oracle.running)
	}
}

func (oracle *oracleSimulation) checkAgent(agent world.AgentIndex) {
	trace, clock := oracle.trace, oracle.clocks[agent]
	if clock == trace.LastStep {
		return
	}
	if neededClock := clock + 1 - oracle.maxSkew; neededClock > oracle.lowestClock {
		oracle.throttled[neededClock] = append(oracle.throttled[neededClock], agent)
		return
	}
	kind := trace.GetFrame(clock + 1).Kinds[agent]
	if kind != workload.IdleNeverWaking {
		if oracle.grids[clock] == nil {
			oracle.grids[clock] = lockstep.NewGrid(trace.Rules, trace.GetFrame(clock).Positions)
		}
		oracle.neighbors = oracle.grids[clock].FindNeighbors(oracle.neighbors, agent)
		for _, neighbor := range slices.Backward(oracle.neighbors) {
			if oracle.clocks[neighbor] < clock {
				oracle.waiters[neighbor] = append(oracle.waiters[neighbor], agent)
				return
			}
		}
	}
	if kind.IsIdle() {
		oracle.advanceAgent(agent)
		return
	}
	oracle.lastCallID++
	oracle.ready.add(event{time.Duration(clock), &simulatedCall{
		Assignment: dispatch.Assignment{Call: oracle.lastCallID},
		AgentStep:  world.AgentStep{Agent: agent, Step: clock + 1},
	}})
}

func (oracle *oracleSimulation) advanceAgent(agent world.AgentIndex) {
	oracle.clockCounts[oracle.clocks[agent]]--
	oracle.clocks[agent]++
	oracle.clockCounts[oracle.clocks[agent]]++
	oracle.unchecked = append(append(oracle.unchecked, agent), oracle.waiters[agent]...)
	oracle.waiters[agent] = oracle.waiters[agent][:0]
	if oracle.clockCounts[oracle.lowestClock] == 0 {
		oracle.grids[oracle.lowestClock] = nil
		oracle.lowestClock++
		oracle.unchecked = append(oracle.unchecked, oracle.throttled[oracle.lowestClock]...)
		oracle.throttled[oracle.lowestClock] = nil
	}
}

// BenchmarkDailyLosses reports virtual seconds. From the critical path to the dispatcher on 1,000 slots, the
// figures add the skew limit, the slots, and the agents that could have become neighbors but did not.
func BenchmarkDailyLosses(b *testing.B) {
	const slotCount = 1000
	for _, name := range []string{"scale/daily-2000", "daily"} {
		b.Run(strings.TrimPrefix(name, "scale/"), func(b *testing.B) {
			loaded, err := scenario.Load("../../../examples/"+name+".yaml", strings.Fields(*dailyOverrides)...)
			require.NoError(b, err)
			trace, config := buildConfig(b, loaded)
			var group sync.WaitGroup
			var mutex sync.Mutex
			reportSeconds := func(unit string, seconds float64) {
				mutex.Lock()
				defer mutex.Unlock()
				b.ReportMetric(seconds, unit)
			}
			for suffix, count := range map[string]int{"-s": slotCount, "-unlimited-s": trace.AgentCount} {
				group.Go(func() {
					reportSeconds("oracle"+suffix, simulateOracle(trace, count, trace.Rules.MaxSkew).Seconds())
				})
				group.Go(func() {
					sized := config
					sized.SlotCount = count
					outcome, err := Simulate(b.Context(), trace, sized)
					assert.NoError(b, err)
					reportSeconds("rule"+suffix, outcome.WallSeconds)
				})
			}
			times := baseline.ComputeTimes(trace.Rules, slices.Values(trace.Frames), config.Backend.Cache, slotCount)[0]
			reportSeconds("latency/slots-s", times.TotalLatency.Seconds()/slotCount)
			reportSeconds("critical-path-s", times.CriticalPath.Seconds())
			reportSeconds("pinned-s", times.PinnedLockstep.Seconds())
			reportSeconds("shared-s", times.SharedLockstep.Seconds())
			group.Wait()
		})
	}
}
