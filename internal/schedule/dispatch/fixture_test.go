package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// fixture drives a dispatcher in virtual time and accumulates its decisions.
type fixture struct {
	t *testing.T
	*Dispatcher
	Decisions
	rechecks []Start
	now      time.Duration
	// callCounts is what each worker would announce.
	callCounts map[WorkerID]map[uint64]int64
	// extensionTimes has the latest restart of each call's timeout.
	extensionTimes map[CallID]time.Duration
	// savedLedger is the latest of any run.
	savedLedger      *pb.Ledger
	isCatalogStalled bool
}

// newFixture adds workers 1, 2, ... with the given slot counts.
func newFixture(t *testing.T, slotCounts ...int32) *fixture {
	fixture := &fixture{t: t, Dispatcher: New(1), now: time.Hour, callCounts: map[WorkerID]map[uint64]int64{}}
	fixture.extensionTimes = map[CallID]time.Duration{}
	for index, slotCount := range slotCounts {
		fixture.addWorker(WorkerID(index+1), slotCount)
	}
	return fixture
}

func (fixture *fixture) addWorker(id WorkerID, slotCount int32, running ...Start) {
	announcement := &pb.Announcement{
		WorkerId: uint64(id), Name: "worker", SlotCount: slotCount, CallCounts: fixture.getCallCounts(id),
	}
	for _, start := range running {
		announcement.Calls = append(announcement.Calls, announceCall(start, false))
	}
	fixture.AddWorker(fixture.now, announcement)
}

func (fixture *fixture) getCallCounts(id WorkerID) map[uint64]int64 {
	if fixture.callCounts[id] == nil {
		fixture.callCounts[id] = map[uint64]int64{}
	}
	return fixture.callCounts[id]
}

func (fixture *fixture) saveLedger(run *Run) {
	fixture.savedLedger = run.PrepareLedger()
	run.HandleLedgerSaved(fixture.savedLedger)
}

// getStoredCallCount returns the count that a reader gets without the coordinator.
func (fixture *fixture) getStoredCallCount() int64 {
	return (&pb.Run{Ledger: fixture.savedLedger}).CountCalls(nil)
}

// failOver replaces the dispatcher with one that has no workers, and starts the only run of isolated agents on it.
func (fixture *fixture) failOver() *Run {
	previous := fixture.runs[0]
	spec, board := buildRow(int32(len(previous.agents)), 1000, previous.model)
	for agent := range world.AgentIndex(spec.AgentCount) {
		for range previous.GetClock(agent) {
			board.Advance(agent, board.GetState(agent))
		}
	}
	fixture.Dispatcher = New(fixture.random.Uint64())
	run := fixture.AddRun(&pb.Run{Uid: 1, Spec: spec, Ledger: fixture.savedLedger})
	run.Load(board)
	run.SetProgress(previous.ledger.GetProgress())
	run.Start()
	setWindows(run, 1e6)
	return run
}

func announceCall(start Start, finished bool) *pb.AnnouncedCall {
	return &pb.AnnouncedCall{
		CallId: uint64(start.Call), RunUid: uint64(start.Run), Agent: int32(start.Agent), Step: int32(start.Step),
		Finished: finished,
	}
}

// buildRow returns a run of 1,000 steps whose agents stand in a row, spacing apart, with radius 100.
func buildRow(agentCount, spacing int32, model *pb.Model) (*pb.RunSpec, *scoreboard.Scoreboard) {
	spec := &pb.RunSpec{
		Steps: 1000, AgentCount: agentCount, Width: 1 << 20, Height: 1, Radius: 100, MaxSkew: 64, Model: model,
	}
	states := make([]world.State, agentCount)
	for agent := range agentCount {
		states[agent] = world.State{Position: world.Position{X: agent * spacing}, Public: &world.Value{}}
	}
	return spec, buildBoard(spec, states)
}

func buildBoard(spec *pb.RunSpec, states []world.State) *scoreboard.Scoreboard {
	return scoreboard.New(scoreboard.Config{Rules: spec.GetRules(), LastStep: world.Step(spec.Steps)}, states)
}

func (fixture *fixture) addRun(agentCount, spacing int32, model *pb.Model) *Run {
	spec, board := buildRow(agentCount, spacing, model)
	return startRun(fixture.Dispatcher, spec, board)
}

func startRun(dispatcher *Dispatcher, spec *pb.RunSpec, board *scoreboard.Scoreboard) *Run {
	run := dispatcher.AddRun(&pb.Run{Uid: uint64(len(dispatcher.runs) + 1), Spec: spec})
	run.Load(board)
	run.Start()
	setWindows(run, 1e6)
	return run
}

// setWindows lets tests of other subjects begin with endpoints of proven capacity.
func setWindows(run *Run, limit float64) {
	for _, route := range run.routes.List() {
		route.UpdateController(func(controller admission.Controller) {
			controller.(*admission.Adaptive).SetWindow(limit)
		})
	}
}

func (fixture *fixture) addIsolatedAgents(agentCount int32, model *pb.Model) *Run {
	return fixture.addRun(agentCount, 1000, model)
}

func requeueLostCalls(dispatcher *Dispatcher, decisions *Decisions) {
	for _, lost := range decisions.LostCalls {
		dispatcher.RequeueCall(lost)
	}
}

// takeStarts lets duration pass, calling Decide only now and at deadlines, and returns the new calls.
func (fixture *fixture) takeStarts(duration time.Duration) (starts []Start) {
	endTime := fixture.now + duration
	for {
		decisions := fixture.Decide(fixture.now)
		for _, start := range decisions.Starts {
			if start.Recheck {
				fixture.rechecks = append(fixture.rechecks, start)
			} else {
				starts = append(starts, start)
				fixture.getCallCounts(start.Worker)[uint64(start.Run)]++
			}
		}
		fixture.Confirms = append(fixture.Confirms, decisions.Confirms...)
		fixture.Cancels = append(fixture.Cancels, decisions.Cancels...)
		for _, extended := range decisions.Extensions {
			fixture.extensionTimes[extended.Call] = fixture.now
		}
		fixture.Pauses = append(fixture.Pauses, decisions.Pauses...)
		fixture.InputReads = append(fixture.InputReads, decisions.InputReads...)
		fixture.LedgerSaves = append(fixture.LedgerSaves, decisions.LedgerSaves...)
		requeueLostCalls(fixture.Dispatcher, decisions)
		if len(decisions.LostCalls) > 0 {
			continue
		}
		if len(fixture.LedgerSaves) > 0 && !fixture.isCatalogStalled {
			for _, uid := range fixture.LedgerSaves {
				fixture.saveLedger(fixture.findRun(uid))
			}
			fixture.LedgerSaves = nil
			continue
		}
		deadline, ok := fixture.GetDeadline()
		if !ok || deadline > endTime {
			fixture.now = endTime
			return starts
		}
		require.True(fixture.t, deadline > fixture.now || len(decisions.Starts) > 0,
			"an expired deadline without progress is a busy loop")
		fixture.now = max(fixture.now, deadline)
	}
}

func (fixture *fixture) takeOneStart(duration time.Duration) Start {
	fixture.t.Helper()
	starts := fixture.takeStarts(duration)
	require.Len(fixture.t, starts, 1)
	return starts[0]
}

func (fixture *fixture) reportOutcome(start Start, outcome pb.Outcome) {
	fixture.sendReport(start, &pb.CallReport{Outcome: outcome, Error: outcome.String(), Response: []byte("response")})
}

func (fixture *fixture) sendReport(start Start, report *pb.CallReport) {
	report.CallId = uint64(start.Call)
	if !report.MayBeBilled() {
		fixture.getCallCounts(start.Worker)[uint64(start.Run)]--
	}
	fixture.FinishCall(fixture.now, start.Worker, report)
}

// saveSteps reports success, and saves each step with an unchanged state.
func (fixture *fixture) saveSteps(starts ...Start) { fixture.saveStepsWithUsage(nil, starts...) }

func (fixture *fixture) saveStepsWithUsage(usage usageMap, starts ...Start) {
	for _, start := range starts {
		fixture.sendReport(start, &pb.CallReport{Usage: usage})
		run := fixture.findRun(start.Run)
		run.Advance(start.Agent, run.GetState(start.Agent))
		run.SetProgress(addRecord(run.ledger.GetProgress(), usage))
	}
}

type usageMap = map[string]float64

func addRecord(progress *pb.Progress, usage usageMap) *pb.Progress {
	return pb.SumProgress([]*pb.Progress{progress, {SavedSteps: 1, Usage: usage}})
}
