package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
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
}

// newFixture adds workers 1, 2, ... with the given slot counts.
func newFixture(t *testing.T, slotCounts ...int32) *fixture {
	fixture := &fixture{t: t, Dispatcher: New(1), now: time.Hour}
	for index, slotCount := range slotCounts {
		fixture.addWorker(WorkerID(index+1), slotCount)
	}
	return fixture
}

func (fixture *fixture) addWorker(id WorkerID, slotCount int32, running ...Start) {
	announcement := &pb.Announcement{WorkerId: uint64(id), Name: "worker", SlotCount: slotCount}
	for _, start := range running {
		announcement.Calls = append(announcement.Calls, announceCall(start, false))
	}
	fixture.AddWorker(fixture.now, announcement)
}

func announceCall(start Start, finished bool) *pb.AnnouncedCall {
	return &pb.AnnouncedCall{
		CallId: uint64(start.Call), RunUid: uint64(start.Run), Agent: int32(start.Agent), Step: int32(start.Step), Finished: finished,
	}
}

// buildRow returns a run of 1,000 steps whose agents stand in a row, spacing apart, with radius 100.
func buildRow(agentCount, spacing int32, model *pb.Model) (*pb.RunSpec, *scoreboard.Scoreboard) {
	spec := &pb.RunSpec{Steps: 1000, AgentCount: agentCount, Width: 1 << 20, Height: 1, Radius: 100, MaxSkew: 64, Model: model}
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
	run := dispatcher.AddRun(world.RunUID(len(dispatcher.runs)+1), spec)
	run.Load(board)
	run.Start()
	return run
}

func (fixture *fixture) addIsolatedAgents(agentCount int32, model *pb.Model) *Run {
	return fixture.addRun(agentCount, 1000, model)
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
			}
		}
		fixture.Confirms = append(fixture.Confirms, decisions.Confirms...)
		fixture.Cancels = append(fixture.Cancels, decisions.Cancels...)
		fixture.Pauses = append(fixture.Pauses, decisions.Pauses...)
		deadline, ok := fixture.GetDeadline()
		if !ok || deadline > endTime {
			fixture.now = endTime
			return starts
		}
		require.True(fixture.t, deadline > fixture.now || len(decisions.Starts) > 0, "an expired deadline without progress is a busy loop")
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
	fixture.FinishCall(fixture.now, start.Worker, &pb.CallReport{
		CallId: uint64(start.Call), Outcome: outcome, Error: outcome.String(), Response: []byte("response"),
	})
}

// saveSteps reports success, and saves each step with an unchanged state.
func (fixture *fixture) saveSteps(starts ...Start) {
	for _, start := range starts {
		fixture.reportOutcome(start, pb.Outcome_OUTCOME_SUCCEEDED)
		run := fixture.findRun(start.Run)
		run.Advance(start.Agent, run.board.GetState(start.Agent))
	}
}
