package dispatch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// faultyCluster plays the workers and the storage of one run. The model's
// response is the lockstep history, which is valid by induction as long as
// every result that may be saved was computed from its lockstep input.
type faultyCluster struct {
	initialWindow float64

	t          *rapid.T
	random     *rand.Rand
	spec       *pb.RunSpec
	history    [][]world.State // by step, then agent
	saved      []world.AgentStep
	slotCounts []int32 // by WorkerID
	calls      []*heldCall
	// hasStraggler holds the first call of agent 0 until the skew is 64, or for a minute.
	hasStraggler bool

	term       uint64
	now        time.Duration
	dispatcher *Dispatcher
	run        *Run
}

type heldCall struct {
	Start
	hasLockstepInput, finished, canceled bool
}

func drawCluster(t *rapid.T) *faultyCluster {
	cluster := &faultyCluster{
		t: t, random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
		slotCounts: rapid.SliceOfN(rapid.SampledFrom([]int32{20, 4, 1}), 1, 4).Draw(t, "slot_counts"),
		spec: &pb.RunSpec{
			Steps: 30, AgentCount: rapid.Int32Range(3, 25).Draw(t, "agent_count"), Width: 30, Height: 30, MaxSpeed: 2,
			Radius:       rapid.SampledFrom([]int64{10, 4, 50, 0}).Draw(t, "radius"),
			Metric:       pb.Metric(rapid.IntRange(0, 1).Draw(t, "metric")),
			MaxSkew:      rapid.SampledFrom([]int32{64, 3, 2, 1}).Draw(t, "max_skew"),
			MaxNeighbors: rapid.SampledFrom([]int32{0, 2, 1}).Draw(t, "max_neighbors"),
			Model: &pb.Model{
				HedgeBudget: 0.3, PredictionBudget: 0.3,
				MaxConcurrentCalls: rapid.SampledFrom([]int32{0, 8}).Draw(t, "max_concurrent_calls"),
			},
		},
	}
	cluster.hasStraggler = rapid.Bool().Draw(t, "has_straggler")
	if cluster.hasStraggler {
		// Without movement, distant agents reach the skew limit.
		cluster.spec.Steps, cluster.spec.MaxSpeed = 100, 0
	}
	random, states := cluster.random, make([]world.State, cluster.spec.AgentCount)
	velocities := make([]world.Position, len(states))
	for agent := range states {
		position := world.Position{X: random.Int32N(30), Y: random.Int32N(30)}
		states[agent] = world.State{Position: position, Public: &world.Value{}}
	}
	for step := range world.Step(cluster.spec.Steps + 1) {
		cluster.history = append(cluster.history, slices.Clone(states))
		for agent := range states {
			if random.IntN(5) == 0 && !cluster.hasStraggler {
				velocities[agent] = world.Position{X: random.Int32N(3) - 1, Y: random.Int32N(3) - 1}
			}
			if random.IntN(8) == 0 {
				states[agent].Public = &world.Value{Step: step + 1}
			}
			position := &states[agent].Position
			position.X = min(max(position.X+velocities[agent].X, 0), 29)
			position.Y = min(max(position.Y+velocities[agent].Y, 0), 29)
		}
	}
	return cluster
}

func (cluster *faultyCluster) isLockstepInput(step world.AgentStep, neighbors []world.Neighbor) bool {
	rules, states := cluster.spec.GetRules(), cluster.history[step.Step-1]
	center := states[step.Agent].Position
	var expected []world.Neighbor
	for agent, state := range states {
		if agent != int(step.Agent) && rules.Metric.IsWithin(center, state.Position, rules.Radius) {
			expected = append(expected, world.Neighbor{Agent: world.AgentIndex(agent), State: state})
		}
	}
	getRank := func(neighbor world.Neighbor) int64 {
		return rules.Metric.GetSquaredDistance(center, neighbor.Position)<<32 | int64(neighbor.Agent)
	}
	for _, list := range [][]world.Neighbor{expected, neighbors} {
		slices.SortFunc(list, func(a, b world.Neighbor) int { return cmp.Compare(getRank(a), getRank(b)) })
	}
	return slices.Equal(expected[:min(len(expected), cmp.Or(rules.MaxNeighbors, len(expected)))], neighbors)
}

func (cluster *faultyCluster) failOver() {
	cluster.term++
	cluster.dispatcher = New(cluster.term)
	cluster.run = startRun(cluster.dispatcher, cluster.spec, buildBoard(cluster.spec, cluster.history[0]))
	setWindows(cluster.run, cluster.initialWindow)
	for worker := range cluster.slotCounts {
		cluster.reconnectWorker(WorkerID(worker), false)
	}
	for _, step := range cluster.saved {
		cluster.run.Advance(step.Agent, cluster.history[step.Step][step.Agent])
	}
}

func (cluster *faultyCluster) reconnectWorker(worker WorkerID, hasCrashed bool) {
	cluster.calls = slices.DeleteFunc(cluster.calls, func(call *heldCall) bool {
		return call.Worker == worker && (hasCrashed || call.Predicted)
	})
	announcement := &pb.Announcement{WorkerId: uint64(worker), SlotCount: cluster.slotCounts[worker]}
	for _, call := range cluster.calls {
		if call.Worker == worker {
			announcement.Calls = append(announcement.Calls, announceCall(call.Start, call.finished))
		}
	}
	cluster.dispatcher.AddWorker(cluster.now, announcement)
}

func (cluster *faultyCluster) executeDecisions() {
	require.False(cluster.t, slices.ContainsFunc(cluster.dispatcher.runs, needsActivation))
	board, decisions := cluster.run.board, cluster.dispatcher.Decide(cluster.now)
	defer requeueLostCalls(cluster.dispatcher, decisions)
	for _, start := range decisions.Starts {
		if start.Recheck {
			continue
		}
		neighbors := slices.Clone(start.PredictedNeighbors)
		if !start.Predicted {
			neighbors = board.AppendNeighbors(nil, start.Agent)
		}
		require.True(cluster.t, start.Step == board.GetClock(start.Agent)+1 &&
			int32(start.Step-board.GetLowestClock()) <= cluster.spec.MaxSkew)
		cluster.calls = append(cluster.calls,
			&heldCall{Start: start, hasLockstepInput: cluster.isLockstepInput(start.AgentStep, neighbors)})
	}
	freeCounts, runningCount := slices.Clone(cluster.slotCounts), 0
	cluster.calls = slices.DeleteFunc(cluster.calls, func(call *heldCall) bool {
		call.Predicted = call.Predicted && !slices.Contains(decisions.Confirms, call.Assignment)
		call.canceled = call.canceled || slices.Contains(decisions.Cancels, call.Assignment)
		if !call.Predicted && !call.hasLockstepInput {
			cluster.t.Fatalf("%+v may be saved, but its input differs from lockstep", call.AgentStep)
		}
		if !call.finished {
			freeCounts[call.Worker]--
			runningCount++
		}
		return call.Predicted && call.canceled && call.finished
	})
	limit := cmp.Or(int(cluster.spec.Model.MaxConcurrentCalls), runningCount)
	waitingCount := 0
	for worker, freeCount := range freeCounts {
		waitingCount += int(max(0, -freeCount))
		freeCounts[worker] += 1 + cluster.slotCounts[worker]/routing.SlotsPerPrefetchedTask
	}
	if slices.Min(freeCounts) < 0 || runningCount > limit ||
		runningCount-waitingCount != cluster.dispatcher.GetStatistics().BusySlotCount {
		cluster.t.Fatalf("%d running calls, free slots %v, %+v",
			runningCount, freeCounts, cluster.dispatcher.GetStatistics())
	}
	if run := cluster.run; !run.paused && run.ledger.CountReservedCalls() > 0 && run.callCounts.speculative > 0 &&
		run.ready.Len() > run.callCounts.canceled {
		cluster.t.Fatalf("%d ready steps wait behind %d speculative calls", run.ready.Len(), run.callCounts.speculative)
	}
	for range decisions.LedgerSaves {
		cluster.run.HandleLedgerSaved(cluster.run.PrepareLedger())
	}
	cluster.run.Resume()
}

// advanceCall takes a random call to its next stage. Old calls are rarely chosen, so they straggle.
func (cluster *faultyCluster) advanceCall(failureShare float64) {
	index := max(cluster.random.IntN(len(cluster.calls)), cluster.random.IntN(len(cluster.calls)))
	call, outcome := cluster.calls[index], pb.Outcome_OUTCOME_SUCCEEDED
	if cluster.hasStraggler && call.AgentStep == (world.AgentStep{Step: 1}) &&
		cluster.run.board.GetHighestClock() < world.MaxSkew && cluster.now < time.Minute {
		return
	}
	if call.canceled && cluster.random.IntN(4) > 0 {
		outcome = pb.Outcome_OUTCOME_CANCELED
	} else if cluster.random.Float64() < failureShare {
		outcome = pb.Outcome(cluster.random.IntN(len(pb.Outcome_name)))
	}
	hasEnded := call.finished && !call.Predicted || !call.finished && outcome != pb.Outcome_OUTCOME_SUCCEEDED
	// A record may also be saved before its report arrives.
	isSaved := !call.Predicted && (call.finished || !hasEnded && cluster.random.IntN(8) == 0)
	if isSaved && call.Step == cluster.run.getNextStep(call.Agent) {
		cluster.saved = append(cluster.saved, call.AgentStep)
		cluster.run.Advance(call.Agent, cluster.history[call.Step][call.Agent])
	}
	if !call.finished {
		call.finished = true
		cluster.dispatcher.FinishCall(cluster.now, call.Worker,
			&pb.CallReport{CallId: uint64(call.Call), Outcome: outcome})
	}
	if hasEnded {
		cluster.calls = slices.Delete(cluster.calls, index, index+1)
	}
}

func TestSpeculationAndFaultsPreserveLockstepInputs(t *testing.T) {
	var total RunStatistics
	rapid.Check(t, func(t *rapid.T) {
		cluster, failureShare := drawCluster(t), rapid.SampledFrom([]float64{0, 0.1}).Draw(t, "failure_share")
		cluster.initialWindow = rapid.SampledFrom([]float64{1e6, admission.InitialWindow, 2}).Draw(t, "initial_window")
		random, stepCount := cluster.random, int(cluster.spec.Steps*cluster.spec.AgentCount)
		cluster.failOver()
		for ; len(cluster.saved) < stepCount || len(cluster.calls) > 0; cluster.now += 10 * time.Millisecond {
			if cluster.now > time.Hour {
				t.Fatalf("stalled with %d of %d steps saved and %d calls held",
					len(cluster.saved), stepCount, len(cluster.calls))
			}
			switch draw := random.Float64(); {
			case draw < failureShare/100:
				cluster.failOver()
			case draw < failureShare/10:
				cluster.reconnectWorker(WorkerID(random.IntN(len(cluster.slotCounts))), random.IntN(2) == 0)
			case draw < 0.4:
				cluster.executeDecisions()
			case len(cluster.calls) > 0:
				cluster.advanceCall(failureShare)
			}
		}
		run := cluster.run
		require.Zero(t, run.callCounts)
		require.Zero(t, run.ready.Len())
		statistics := run.GetStatistics()
		missCount := statistics.PredictionCount - statistics.PredictionHitCount
		require.LessOrEqual(t, float64(max(statistics.HedgeCount, missCount)), 0.3*float64(stepCount))
		if failureShare == 0 {
			require.Equal(t, int64(stepCount)+statistics.HedgeCount+missCount, statistics.StartedCallCount)
			require.Equal(t, statistics.StartedCallCount, statistics.CallCount)
		}
		total.HedgeWinCount += statistics.HedgeWinCount
		total.PredictionCount += statistics.PredictionCount
		total.PredictionHitCount += statistics.PredictionHitCount
	})
	require.Positive(t,
		min(total.HedgeWinCount, total.PredictionHitCount, total.PredictionCount-total.PredictionHitCount))
}
