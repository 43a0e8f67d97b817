package scoreboard

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/forkjoin"
	"outstep/internal/world"
)

type tiledBoard interface {
	GetClock(agent world.AgentIndex) world.Step
	Advance(agent world.AgentIndex, state world.State)
	DrainReady(buffer []world.AgentIndex) []world.AgentIndex
	AppendNeighbors(buffer []world.Neighbor, agent world.AgentIndex) []world.Neighbor
}

// BenchmarkTileDesigns replays a town on each design, and requires equal inputs. With -cpu 1, it also
// reports the time if each fork's tasks ran on 8 cores without overhead. Use -benchtime 1x.
func BenchmarkTileDesigns(b *testing.B) {
	for _, town := range [][3]string{{"plaza", "plaza.yaml", "steps=50"}, {"million", "scale/million.yaml", "steps=2"}} {
		b.Run(town[0], func(b *testing.B) {
			loaded, err := scenario.Load("../../../examples/"+town[1], town[2])
			require.NoError(b, err)
			trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
			require.NoError(b, err)
			checksums := map[int64]bool{}
			for _, haloTileCount := range []int{0, 16, 256} {
				b.Run(fmt.Sprintf("halo_tiles=%d", haloTileCount), func(b *testing.B) {
					if haloTileCount*1000 > trace.AgentCount {
						b.Skip()
					}
					for b.Loop() {
						checksums[replayDesign(b, trace, haloTileCount)] = true
					}
				})
			}
			require.Len(b, checksums, 1)
		})
	}
}

func replayDesign(b *testing.B, trace *workload.Trace, haloTileCount int) (checksum int64) {
	const batchSize, maxRunningCount = 256, 8192
	var total, forked, critical time.Duration
	execution := Execution{Executor: func(taskCount int, runTask func(int)) {
		startTime, cores := time.Now(), make([]time.Duration, 8)
		if runtime.GOMAXPROCS(0) > 1 {
			forkjoin.Run(taskCount, runTask)
			taskCount = 0
		}
		for index := range taskCount {
			taskStartTime := time.Now()
			runTask(index)
			cores[slices.Index(cores, slices.Min(cores))] += time.Since(taskStartTime)
		}
		forked, critical = forked+time.Since(startTime), critical+slices.Max(cores)
	}}
	config, states := Config{Rules: trace.Rules, LastStep: trace.LastStep + 1, Execution: execution}, trace.BuildInitialStates()
	var board tiledBoard
	if haloTileCount > 0 {
		board = NewHaloSet(config, states, haloTileCount)
	} else {
		board = New(config, states)
	}
	var queue stepQueue[world.AgentIndex]
	var running, started []world.AgentStep
	var saved []world.Neighbor
	random, inputs := rand.New(rand.NewPCG(1, 2)), make([][]world.Neighbor, batchSize)
	for ready := board.DrainReady(nil); len(ready)+queue.count+len(running) > 0; {
		for _, agent := range ready {
			if clock := board.GetClock(agent); clock < trace.LastStep {
				queue.push(clock+1, agent)
			}
		}
		for started = started[:0]; len(started) < batchSize && queue.count > 0; {
			step, agents := queue.takeLowest(1)
			started = append(started, world.AgentStep{Agent: agents[0], Step: step})
		}
		running, saved = append(running, started...), saved[:0]
		for isFull := len(running) >= maxRunningCount || queue.count == 0; isFull && len(saved) < batchSize && len(running) > 0; {
			index := random.IntN(len(running))
			call := running[index]
			running[index], running = running[len(running)-1], running[:len(running)-1]
			states[call.Agent].Position = trace.GetFrame(call.Step).Positions[call.Agent]
			saved = append(saved, world.Neighbor{Agent: call.Agent, State: states[call.Agent]})
		}
		startTime := time.Now()
		execution.RunRanges(len(started), func(first, end int) {
			for index := first; index < end; index++ {
				inputs[index] = board.AppendNeighbors(inputs[index][:0], started[index].Agent)
			}
		})
		for _, step := range saved {
			checksum += int64(board.GetClock(step.Agent)) // as the coordinator's preloading does
		}
		for _, step := range saved {
			board.Advance(step.Agent, step.State)
		}
		ready = board.DrainReady(ready[:0])
		total += time.Since(startTime)
		for index, call := range started {
			for _, neighbor := range inputs[index] {
				checksum += int64(call.Agent^neighbor.Agent) * int64(neighbor.Position.X+int32(call.Step))
			}
		}
	}
	stepCount := float64(trace.AgentCount) * float64(trace.LastStep)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(total)/stepCount, "ns/step")
	b.ReportMetric(float64(total-forked)/stepCount, "serial-ns/step")
	if critical > 0 {
		b.ReportMetric(float64(total-forked+critical)/stepCount, "ideal-ns/step")
	}
	if set, ok := board.(*HaloSet); ok {
		b.ReportMetric(float64(set.copyCount)/stepCount, "copies/step")
	}
	return checksum
}
