// Package planner predicts a run by driving the real scoreboard and dispatcher
// in virtual time, with simulated workers that replay a workload.Trace.
package planner

import (
	"container/heap"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/workload"
	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

const never = 100 * 365 * 24 * time.Hour

// Config describes one simulated cluster.
type Config struct {
	// SlotCount slots are divided into workers of WorkerSlotCount.
	SlotCount, WorkerSlotCount int
	// Model supplies the limits and the budgets for extra calls. Its usage
	// budgets are ignored, so that the run never pauses.
	Model      *pb.Model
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
	// CallCount includes hedges and predictions.
	CallCount          int64 `json:"calls"`
	HedgeCount         int64 `json:"hedges"`
	HedgeWinCount      int64 `json:"hedge_wins"`
	PredictionCount    int64 `json:"predictions"`
	PredictionHitCount int64 `json:"prediction_hits"`
}

type simulatedCall struct {
	dispatch.Assignment
	world.AgentStep
	worker                *simulatedWorker
	arrivalTime, latency  time.Duration
	unconfirmed, finished bool
}

type simulatedWorker struct {
	freeSlotCount int
	waiting       []*simulatedCall
}

type event struct {
	time time.Duration
	call *simulatedCall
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
	calls     map[dispatch.CallID]*simulatedCall
	responses eventHeap
	commits   []event // in time order
	report    pb.CallReport
}

// Simulate runs the whole trace. Equal arguments give equal outcomes.
func Simulate(ctx context.Context, trace *workload.Trace, config Config) (Outcome, error) {
	simulation := newSimulation(trace, config)
	busyTime := 0.0
	for eventCount := 0; simulation.board.GetLowestClock() < trace.LastStep; eventCount++ {
		if eventCount%4096 == 0 && ctx.Err() != nil {
			return Outcome{}, ctx.Err()
		}
		nextTime := simulation.executeDecisions()
		if nextTime >= never {
			return Outcome{}, errors.New("the simulated run does not complete within 100 years")
		}
		busyTime += float64(simulation.dispatcher.GetStatistics().BusySlotCount) * float64(nextTime-simulation.now)
		simulation.advanceTime(nextTime)
	}
	statistics := simulation.run.GetStatistics()
	return Outcome{
		WallSeconds: simulation.now.Seconds(),
		SlotUse:     busyTime / float64(config.SlotCount) / float64(max(simulation.now, 1)),
		CallCount:   statistics.StartedCallCount, HedgeCount: statistics.HedgeCount,
		HedgeWinCount:   statistics.HedgeWinCount,
		PredictionCount: statistics.PredictionCount, PredictionHitCount: statistics.PredictionHitCount,
	}, nil
}

func newSimulation(trace *workload.Trace, config Config) *simulation {
	frame, states := trace.GetFrame(trace.FirstStep), make([]world.State, trace.AgentCount)
	for agent := range states {
		states[agent] = world.State{
			Position: frame.Positions[agent], Public: &world.Value{Step: frame.PublicSteps[agent]},
		}
	}
	simulation := &simulation{
		Config: config, trace: trace, dispatcher: dispatch.New(1), calls: map[dispatch.CallID]*simulatedCall{},
		board: scoreboard.New(scoreboard.Config{
			Rules: trace.Rules, FirstStep: trace.FirstStep, LastStep: trace.LastStep,
		}, states),
	}
	model := &pb.Model{}
	proto.Merge(model, config.Model)
	model.Budget = nil
	simulation.run = simulation.dispatcher.AddRun(&pb.Run{Spec: &pb.RunSpec{
		FirstStep: int32(trace.FirstStep), Steps: int32(trace.LastStep), AgentCount: int32(trace.AgentCount),
		Model: model,
	}})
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

// executeDecisions plays the workers' part, and returns the time of the next event.
func (simulation *simulation) executeDecisions() (nextTime time.Duration) {
	decisions := simulation.dispatcher.Decide(simulation.now)
	for index := range decisions.Starts {
		start := &decisions.Starts[index]
		call := &simulatedCall{
			Assignment: start.Assignment, AgentStep: start.AgentStep, unconfirmed: start.Predicted,
			worker: &simulation.workers[start.Worker], arrivalTime: simulation.now + simulation.CallOverhead,
			latency: time.Duration(float64(simulation.GetLatency(start.AgentStep, start.KeyVariant,
				simulation.RedrawShare)) * simulation.TimeScale),
		}
		simulation.calls[call.Call] = call
		call.worker.waiting = append(call.worker.waiting, call)
		simulation.startWaitingCall(call.worker)
	}
	for _, confirm := range decisions.Confirms {
		call := simulation.calls[confirm.Call]
		call.unconfirmed = false
		simulation.saveIfPossible(call)
	}
	for _, cancel := range decisions.Cancels {
		// A call may end between the event that cancels it and the next decision.
		if call := simulation.calls[cancel.Call]; call != nil {
			delete(simulation.calls, call.Call)
			simulation.finishCall(call, pb.Outcome_OUTCOME_CANCELED)
		}
	}
	if len(decisions.LedgerSaves) > 0 {
		// A reservation is renewed before it runs out, so the latency of its save is left out.
		simulation.run.HandleLedgerSaved(simulation.run.PrepareLedger())
	}
	if len(decisions.Cancels)+len(decisions.LedgerSaves) > 0 {
		return simulation.now
	}

	nextTime = never
	if deadline, ok := simulation.dispatcher.GetDeadline(); ok {
		nextTime = max(deadline, simulation.now)
	}
	for _, events := range [...][]event{simulation.responses, simulation.commits} {
		if len(events) > 0 {
			nextTime = min(nextTime, events[0].time)
		}
	}
	return nextTime
}

func (simulation *simulation) advanceTime(now time.Duration) {
	simulation.now = now
	for len(simulation.responses) > 0 && simulation.responses[0].time <= now {
		call := simulation.responses[0].call
		heap.Pop(&simulation.responses)
		if !call.finished {
			simulation.finishCall(call, pb.Outcome_OUTCOME_SUCCEEDED)
			simulation.saveIfPossible(call)
		}
	}
	for len(simulation.commits) > 0 && simulation.commits[0].time <= now {
		simulation.commitStep(simulation.commits[0].call.AgentStep)
		simulation.commits = simulation.commits[1:]
	}
}

func (simulation *simulation) startWaitingCall(worker *simulatedWorker) {
	if worker.freeSlotCount > 0 && len(worker.waiting) > 0 {
		call := worker.waiting[0]
		worker.waiting = slices.Delete(worker.waiting, 0, 1)
		worker.freeSlotCount--
		simulation.responses.add(event{max(simulation.now, call.arrivalTime) + call.latency, call})
	}
}

func (simulation *simulation) finishCall(call *simulatedCall, outcome pb.Outcome) {
	if call.finished {
		return
	}
	call.finished = true
	if index := slices.Index(call.worker.waiting, call); index >= 0 {
		call.worker.waiting = slices.Delete(call.worker.waiting, index, index+1)
	} else {
		call.worker.freeSlotCount++
		simulation.startWaitingCall(call.worker)
	}
	simulation.report.CallId, simulation.report.Outcome = uint64(call.Call), outcome
	simulation.dispatcher.FinishCall(simulation.now, call.Worker, &simulation.report)
}

func (simulation *simulation) saveIfPossible(call *simulatedCall) {
	if call.finished && !call.unconfirmed {
		delete(simulation.calls, call.Call)
		simulation.commits = append(simulation.commits, event{simulation.now + simulation.CommitDelay, call})
	}
}

// commitStep ignores all results of a step but the first, as a shard does.
func (simulation *simulation) commitStep(saved world.AgentStep) {
	if saved.Step != simulation.board.GetClock(saved.Agent)+1 {
		return
	}
	frame, state := simulation.trace.GetFrame(saved.Step), simulation.board.GetState(saved.Agent)
	state.Position = frame.Positions[saved.Agent]
	if publicStep := frame.PublicSteps[saved.Agent]; publicStep == saved.Step {
		state.Public = &world.Value{Step: publicStep}
	}
	simulation.run.Advance(saved.Agent, state)
}

// eventHeap passes no event through the interface values of container/heap, which would allocate.
type eventHeap []event

func (events *eventHeap) add(added event) {
	*events = append(*events, added)
	heap.Fix(events, len(*events)-1)
}

func (events *eventHeap) Len() int           { return len(*events) }
func (events *eventHeap) Less(i, j int) bool { return (*events)[i].time < (*events)[j].time }
func (events *eventHeap) Swap(i, j int)      { (*events)[i], (*events)[j] = (*events)[j], (*events)[i] }
func (events *eventHeap) Push(value any)     { *events = append(*events, value.(event)) }

func (events *eventHeap) Pop() any {
	*events = (*events)[:len(*events)-1]
	return nil
}
