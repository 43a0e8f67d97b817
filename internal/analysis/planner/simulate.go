// Package planner predicts a run by driving the real scoreboard and dispatcher
// in virtual time, with simulated workers that replay a workload.Trace against a backend.Backend.
package planner

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// Config describes one simulated cluster.
type Config struct {
	// SlotCount slots are divided into workers of WorkerSlotCount.
	SlotCount, WorkerSlotCount int
	// Model supplies the limits and the budgets for extra calls. Its usage
	// budgets are ignored, and its URLs are replaced by one for each endpoint of Backend.
	Model      *pb.Model
	Backend    backend.Settings
	GetLatency LatencyFunc
	// TimeScale multiplies every latency.
	TimeScale float64
	// RedrawShare is the share of log-latency variance that an extra call redraws.
	RedrawShare float64
	// CallOverhead is the round trip from a response to the request that it allows.
	// CommitDelay separates a result from the moment at which its step is saved.
	CallOverhead, CommitDelay time.Duration
}

// Outcome describes one simulated run.
type Outcome struct {
	WallSeconds float64 `json:"wall_seconds"`
	// SlotUse is the mean share of slots that were busy.
	SlotUse float64 `json:"slot_use"`
	// CallCount counts the calls that the backend accepted, including hedges, predictions and retries.
	CallCount          int64 `json:"calls"`
	HedgeCount         int64 `json:"hedges"`
	HedgeWinCount      int64 `json:"hedge_wins"`
	PredictionCount    int64 `json:"predictions"`
	PredictionHitCount int64 `json:"prediction_hits"`
	backend.Counters
	// Only BuildPlan, which knows the attainable rate, derives Progress from tracker.
	baseline.Progress
	tracker *baseline.ProgressTracker
}

type event struct {
	time time.Duration
	call *simulatedCall
}

// idleSave is a batch of idle steps that is saved at time.
type idleSave struct {
	time  time.Duration
	steps []world.AgentStep
}

type simulation struct {
	Config
	trace      *workload.Trace
	board      *scoreboard.Scoreboard
	dispatcher *dispatch.Dispatcher
	run        *dispatch.Run
	now        time.Duration

	workers []simulatedWorker // by WorkerID
	// calls holds the calls that are running or unconfirmed.
	calls             map[dispatch.CallID]*simulatedCall
	endpoints         backend.Backend
	requests          eventHeap
	timeouts, commits []event    // in time order
	idleSaves         []idleSave // in time order
	acceptedCallCount int64
	// savedStepCount includes idleStepCount.
	savedStepCount, idleStepCount int64

	// Reused to avoid allocations.
	report   pb.CallReport
	answered []*simulatedCall
}

// Simulate runs the whole trace. Equal arguments give equal outcomes.
func Simulate(ctx context.Context, trace *workload.Trace, config Config) (Outcome, error) {
	simulation := newSimulation(trace, config)
	busyTime, tracker := 0.0, baseline.NewProgressTracker(trace.AgentCount)
	if trace.HasBirths() {
		tracker = baseline.NewProgressTracker(0)
	}
	for eventCount := 0; simulation.board.GetLowestSavedClock() < trace.LastStep; eventCount++ {
		if eventCount%4096 == 0 && ctx.Err() != nil {
			return Outcome{}, ctx.Err()
		}
		nextTime, err := simulation.executeDecisions()
		if err != nil {
			return Outcome{}, err
		}
		if nextTime >= backend.Never {
			return Outcome{}, errors.New("the simulated run does not complete within 100 years")
		}
		busyTime += float64(simulation.dispatcher.GetStatistics().BusySlotCount) * float64(nextTime-simulation.now)
		simulation.advanceTime(nextTime)
		tracker.AddSample(nextTime.Seconds(), simulation.savedStepCount, simulation.idleStepCount,
			int(simulation.board.GetLowestSavedClock()-trace.FirstStep))
	}
	statistics := simulation.run.GetStatistics()
	var counters backend.Counters
	for _, endpoint := range simulation.endpoints {
		counters.Add(endpoint.Counters)
	}
	return Outcome{
		Counters: counters, tracker: tracker,
		WallSeconds: simulation.now.Seconds(),
		SlotUse:     busyTime / float64(config.SlotCount) / float64(max(simulation.now, 1)),
		CallCount:   simulation.acceptedCallCount, HedgeCount: statistics.HedgeCount,
		HedgeWinCount:   statistics.HedgeWinCount,
		PredictionCount: statistics.PredictionCount, PredictionHitCount: statistics.PredictionHitCount,
	}, nil
}

func newSimulation(trace *workload.Trace, config Config) *simulation {
	simulation := &simulation{
		Config: config, trace: trace, dispatcher: dispatch.New(1), calls: map[dispatch.CallID]*simulatedCall{},
		endpoints: backend.New(config.Backend, config.TimeScale),
		board: scoreboard.New(scoreboard.Config{
			Rules: trace.Rules, FirstStep: trace.FirstStep, LastStep: trace.LastStep,
			KeepsHistories: trace.HasFollows(), IDs: trace.BuildInitialIDs(),
		}, trace.BuildInitialStates()),
	}
	trace.ReplayInitialPeriods(simulation.board)
	model := &pb.Model{}
	proto.Merge(model, config.Model)
	model.Budget, model.Urls = nil, nil
	for index := range simulation.endpoints {
		model.Urls = append(model.Urls, fmt.Sprintf("http://endpoint-%d.invalid/step", index+1))
	}
	spec := &pb.RunSpec{
		FirstStep: int32(trace.FirstStep), Steps: int32(trace.LastStep), AgentCount: int32(trace.AgentCount),
		Model: model,
	}
	if trace.HasBirths() {
		spec.MaxAgents = world.MaxAgentCount
	}
	simulation.run = simulation.dispatcher.AddRun(&pb.Run{Spec: spec})
	simulation.run.Load(simulation.board)
	simulation.run.Start()
	for remaining := config.SlotCount; remaining > 0; remaining -= config.WorkerSlotCount {
		slotCount := min(remaining, config.WorkerSlotCount)
		simulation.dispatcher.AddWorker(0,
			&pb.Announcement{WorkerId: uint64(len(simulation.workers)), SlotCount: int32(slotCount)})
		simulation.workers = append(simulation.workers, simulatedWorker{freeSlotCount: slotCount})
	}
	return simulation
}

// executeDecisions applies the dispatcher's decisions, and returns the time of the next event.
func (simulation *simulation) executeDecisions() (nextTime time.Duration, err error) {
	decisions := simulation.dispatcher.Decide(simulation.now)
	if len(decisions.Pauses) > 0 {
		return 0, fmt.Errorf("with %d slots, the simulated run pauses after %v: %s",
			simulation.SlotCount, simulation.now.Round(time.Second), decisions.Pauses[0].Cause)
	}
	for index := range decisions.Starts {
		simulation.assignCall(&decisions.Starts[index])
	}
	for _, confirm := range decisions.Confirms {
		call := simulation.calls[confirm.Call]
		call.unconfirmed = false
		simulation.saveIfPossible(call)
	}
	for _, cancel := range decisions.Cancels {
		// A call may end between the event that cancels it and the next decision.
		if call := simulation.calls[cancel.Call]; call != nil && !call.finished {
			simulation.finishCall(call, pb.Outcome_OUTCOME_CANCELED)
		}
		delete(simulation.calls, cancel.Call)
	}
	for _, extension := range decisions.Extensions {
		if call := simulation.calls[extension.Call]; call != nil && call.deadline > 0 {
			simulation.startTimeout(call)
		}
	}
	for _, save := range decisions.IdleSaves {
		simulation.idleSaves = append(simulation.idleSaves,
			idleSave{simulation.now + simulation.CommitDelay, slices.Clone(save.Steps)})
	}
	if len(decisions.LedgerSaves) > 0 {
		// A reservation is renewed before it runs out, so the latency of its save is left out.
		simulation.run.HandleLedgerSaved(simulation.run.PrepareLedger())
	}
	if len(decisions.Cancels)+len(decisions.LedgerSaves) > 0 {
		return simulation.now, nil
	}

	nextTime = simulation.endpoints.GetDeadline()
	if deadline, ok := simulation.dispatcher.GetDeadline(); ok {
		nextTime = min(nextTime, max(deadline, simulation.now))
	}
	for _, events := range [...][]event{simulation.requests, simulation.timeouts, simulation.commits} {
		if len(events) > 0 {
			nextTime = min(nextTime, events[0].time)
		}
	}
	if len(simulation.idleSaves) > 0 {
		nextTime = min(nextTime, simulation.idleSaves[0].time)
	}
	return nextTime, nil
}

func (simulation *simulation) advanceTime(now time.Duration) {
	simulation.now = now
	simulation.exchangeCalls()
	for len(simulation.commits) > 0 && simulation.commits[0].time <= now {
		simulation.commitStep(simulation.commits[0].call.AgentStep)
		simulation.commits = simulation.commits[1:]
	}
	for len(simulation.idleSaves) > 0 && simulation.idleSaves[0].time <= now {
		for _, saved := range simulation.idleSaves[0].steps {
			stepCount := int64(saved.Step - simulation.board.GetSavedClock(saved.Agent))
			simulation.savedStepCount += stepCount
			simulation.idleStepCount += stepCount
			simulation.run.AdvanceIdle(saved)
		}
		simulation.idleSaves = simulation.idleSaves[1:]
	}
}

func (simulation *simulation) saveIfPossible(call *simulatedCall) {
	if call.finished && !call.unconfirmed {
		delete(simulation.calls, call.Call)
		simulation.commits = append(simulation.commits, event{simulation.now + simulation.CommitDelay, call})
	}
}

// commitStep ignores all results of a step but the first, as a shard does.
func (simulation *simulation) commitStep(saved world.AgentStep) {
	if saved.Step != simulation.board.GetClock(saved.Agent)+1 || !simulation.board.IsLiving(saved.Agent) {
		return
	}
	simulation.savedStepCount++
	simulation.trace.ReplayCall(dispatchedBoard{simulation.board, simulation.run}, saved)
}

// dispatchedBoard passes through run the changes of its scoreboard that the dispatcher must observe.
type dispatchedBoard struct {
	*scoreboard.Scoreboard
	run *dispatch.Run
}

func (board dispatchedBoard) Advance(agent world.AgentIndex, state world.State) {
	board.run.Advance(agent, state)
}

func (board dispatchedBoard) SetIdlePeriod(agent world.AgentIndex, period world.IdlePeriod) {
	board.run.SetIdlePeriod(agent, period)
}

func (board dispatchedBoard) AddChild(first world.AgentStep, id string, state world.State) bool {
	return board.run.AddChild(first, id, state)
}

func (board dispatchedBoard) RemoveAgent(agent world.AgentIndex) { board.run.RemoveAgent(agent) }

func (board dispatchedBoard) WakeAt(agent world.AgentIndex, step world.Step) {
	board.run.WakeAt(agent, step)
}

// eventHeap passes no event through the interface values of container/heap, which would allocate.
type eventHeap []event

func (events *eventHeap) add(added event) {
	*events = append(*events, added)
	heap.Fix(events, len(*events)-1)
}

func (events *eventHeap) Len() int       { return len(*events) }
func (events *eventHeap) Swap(i, j int)  { (*events)[i], (*events)[j] = (*events)[j], (*events)[i] }
func (events *eventHeap) Push(value any) { *events = append(*events, value.(event)) }

// Less keeps simultaneous requests in the order of their assignment.
func (events *eventHeap) Less(i, j int) bool {
	first, second := (*events)[i], (*events)[j]
	return first.time < second.time || first.time == second.time && first.call.Call < second.call.Call
}

func (events *eventHeap) Pop() any {
	*events = (*events)[:len(*events)-1]
	return nil
}
