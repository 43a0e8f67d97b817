package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/analysis/workload"
	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// getLastTimedStep returns the last step whose calls the stubs time. It leaves
// half of a stub's log for repeated calls.
func getLastTimedStep(spec *pb.RunSpec) world.Step {
	return world.Step(min(spec.Steps, stub.MaxTimingCount/2/spec.AgentCount))
}

func swapStubTimings(ctx context.Context, urls []string, lastStep world.Step) (merged []stub.Timing, err error) {
	for _, url := range urls {
		timings, err := stub.Client{ModelURL: url}.SwapTimings(ctx, lastStep)
		if err != nil {
			return nil, err
		}
		merged = append(merged, timings...)
	}
	return merged, nil
}

func measureDispatch(ctx context.Context, config Config, report *Report) error {
	if !config.MeasureDispatch {
		return nil
	}
	spec := proto.CloneOf(config.Scenario.Spec)
	spec.Steps = int32(getLastTimedStep(spec))
	trace, err := workload.GenerateTrace(spec, config.Scenario.Agents, config.Inputs...)
	if err != nil {
		return err
	}
	timings, err := swapStubTimings(ctx, config.StubURLs, 0)
	latencies := computeDispatchLatencies(trace, lockstep.ListIDs(config.Scenario.Agents), timings)
	report.DispatchLatency = summarizeSamples(latencies)
	return err
}

// computeDispatchLatencies returns, for every call after an agent's first, the
// time from the last response that blocked it to its arrival at the stub. That
// covers both HTTP transfers, replication (of idle steps too), and any wait for a free slot.
//
// It finds that response by replaying all responses, in order of time, through
// a scoreboard. Of several attempts at one step, the first to be answered counts.
func computeDispatchLatencies(trace *workload.Trace, ids []string, timings []stub.Timing) []time.Duration {
	slices.SortFunc(timings, func(a, b stub.Timing) int { return cmp.Compare(a.ResponseTime, b.ResponseTime) })
	board := scoreboard.New(scoreboard.Config{
		Rules: trace.Rules, FirstStep: trace.FirstStep, LastStep: trace.LastStep, KeepsHistories: trace.HasFollows(),
	}, trace.BuildInitialStates())
	readyAgents := board.DrainReady(nil)
	// readyTimes[agent] is 0 unless a response has made the agent's next step ready.
	readyTimes := make([]int64, len(ids))
	var latencies []time.Duration
	for _, timing := range timings {
		index, isKnown := slices.BinarySearch(ids, timing.AgentID)
		agent := world.AgentIndex(index)
		if !isKnown || timing.Step != board.GetClock(agent)+1 || timing.Step > trace.LastStep {
			continue
		}
		if readyTimes[agent] != 0 {
			latencies = append(latencies, time.Duration(timing.ArrivalTime-readyTimes[agent])*time.Microsecond)
		}
		readyTimes[agent] = 0
		trace.ReplayCall(board, world.AgentStep{Agent: agent, Step: timing.Step})
		readyAgents = drainWithInstantSaves(board, readyAgents[:0])
		for _, readyAgent := range readyAgents {
			readyTimes[readyAgent] = timing.ResponseTime
		}
	}
	return latencies
}

// drainWithInstantSaves is DrainReady for a board whose idle steps are saved as soon as it requests that.
func drainWithInstantSaves(board *scoreboard.Scoreboard, readyAgents []world.AgentIndex) []world.AgentIndex {
	for {
		readyAgents = board.DrainReady(readyAgents)
		steps := board.DrainIdleSteps(nil)
		if len(steps) == 0 {
			return readyAgents
		}
		for _, saved := range steps {
			board.AdvanceIdle(saved)
		}
	}
}
