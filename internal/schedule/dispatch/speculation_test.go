package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// addStraggler runs two neighbors for 20 steps of a second each, which earns
// credit, and returns with agent 1 waiting for the running call of agent 0.
func (fixture *fixture) addStraggler(model *pb.Model) (*Run, Start) {
	run := fixture.addRun(2, 1, model)
	for range 20 {
		fixture.saveStepsWithUsage(usageMap{"tokens": 10}, fixture.takeStarts(time.Second)...)
	}
	starts := fixture.takeStarts(time.Second)
	require.Len(fixture.t, starts, 2, "a call that nobody waits for is not hedged")
	stragglerIndex := starts[0].Agent
	fixture.saveSteps(starts[1-stragglerIndex])
	return run, starts[stragglerIndex]
}

// Budgets that allow exactly one speculative call after addStraggler.
var (
	oneHedge      = &pb.Model{HedgeBudget: 0.04}
	onePrediction = &pb.Model{PredictionBudget: 0.04}
)

func TestWinningHedgeCancelsTheOriginal(t *testing.T) {
	fixture := newFixture(t, 5, 5)
	run, original := fixture.addStraggler(oneHedge)
	hedge := fixture.takeOneStart(time.Minute)
	require.Equal(t, original.AgentStep, hedge.AgentStep)
	require.NotEqual(t, original.Worker, hedge.Worker)
	require.NotZero(t, hedge.KeyVariant)

	fixture.saveSteps(hedge)
	require.Len(t, fixture.takeStarts(0), 2)
	require.Equal(t, []Assignment{original.Assignment}, fixture.Cancels)
	require.Equal(t, int64(1), run.GetStatistics().HedgeWinCount)
	require.Equal(t, run.savedStepCount+3, run.ledger.CountCalls(), "one call was wasted and two are running")
}

func TestHedgeDoesNotDelayARetry(t *testing.T) {
	fixture := newFixture(t, 5)
	_, original := fixture.addStraggler(oneHedge)
	fixture.takeOneStart(time.Minute)
	fixture.reportOutcome(original, pb.Outcome_OUTCOME_FAILED)
	require.Zero(t, fixture.takeOneStart(initialBackoff).KeyVariant)
}

func TestTruePredictionReplacesTheOrdinaryCall(t *testing.T) {
	fixture := newFixture(t, 5)
	run, straggler := fixture.addStraggler(onePrediction)
	predicted := fixture.takeOneStart(time.Minute)
	require.True(t, predicted.Predicted)
	require.NotZero(t, predicted.KeyVariant)
	fixture.reportOutcome(predicted, pb.Outcome_OUTCOME_SUCCEEDED)
	fixture.takeStarts(time.Minute)
	require.Empty(t, fixture.Confirms)
	require.Equal(t, PhaseBlocked, run.GetStepStatus(fixture.now, 1).Phase)

	fixture.saveSteps(straggler)
	require.Equal(t, straggler.Agent, fixture.takeOneStart(0).Agent)
	require.Equal(t, []Assignment{predicted.Assignment}, fixture.Confirms)
	require.Equal(t, run.savedStepCount+2, run.ledger.CountCalls())
}

func TestFalsePredictionIsDiscarded(t *testing.T) {
	fixture := newFixture(t, 5)
	run, straggler := fixture.addStraggler(onePrediction)
	predicted := fixture.takeOneStart(time.Minute)
	fixture.reportOutcome(predicted, pb.Outcome_OUTCOME_SUCCEEDED)
	fixture.reportOutcome(straggler, pb.Outcome_OUTCOME_SUCCEEDED)
	run.Advance(0, world.State{Public: &world.Value{Step: straggler.Step}})
	require.Len(t, fixture.takeStarts(0), 2)
	require.Empty(t, fixture.Confirms)
	require.Equal(t, []Assignment{predicted.Assignment}, fixture.Cancels)
	require.Equal(t, run.savedStepCount+3, run.ledger.CountCalls(), "one call was wasted and two are running")
}

func TestFailedSpeculativeCallIsInvisible(t *testing.T) {
	for _, model := range []*pb.Model{oneHedge, onePrediction} {
		fixture := newFixture(t, 5)
		run, _ := fixture.addStraggler(model)
		fixture.reportOutcome(fixture.takeOneStart(time.Minute), pb.Outcome_OUTCOME_FATAL)
		require.Empty(t, fixture.takeStarts(time.Minute))
		require.Empty(t, fixture.Pauses)
		require.Empty(t, run.GetStatistics().LastError)
	}
}

func TestFailedSpeculativeCallsDoNotSuspendTheWorker(t *testing.T) {
	fixture := newFixture(t, 10)
	_, original := fixture.addStraggler(&pb.Model{HedgeBudget: 1})
	for _, hedge := range fixture.takeStarts(time.Minute) {
		fixture.reportOutcome(hedge, pb.Outcome_OUTCOME_FAILED)
	}
	fixture.saveSteps(original)
	require.Len(t, fixture.takeStarts(0), 2)
}

func TestSpeculativeCallsAreCanceled(t *testing.T) {
	for cause, trigger := range map[string]func(*fixture, *Run){
		"pause":                      func(_ *fixture, run *Run) { run.Pause() },
		"drain":                      func(fixture *fixture, _ *Run) { fixture.DrainWorker(1) },
		"ordinary call lacks a slot": func(fixture *fixture, _ *Run) { fixture.addIsolatedAgents(4, nil) },
	} {
		for _, model := range []*pb.Model{oneHedge, onePrediction} {
			fixture := newFixture(t, 5)
			run, _ := fixture.addStraggler(model)
			speculative := fixture.takeOneStart(time.Minute)
			trigger(fixture, run)
			fixture.takeStarts(0)
			require.Equal(t, []Assignment{speculative.Assignment}, fixture.Cancels, cause)
		}
	}
}

func TestPreemptionCancelsOneCallForEachReadyStep(t *testing.T) {
	fixture := newFixture(t, 10)
	fixture.addStraggler(&pb.Model{HedgeBudget: 1})
	require.Len(t, fixture.takeStarts(10*time.Minute), 9)
	fixture.addIsolatedAgents(3, nil)
	for range 5 {
		fixture.takeStarts(0)
	}
	require.Len(t, fixture.Cancels, 3)
}

func TestSpeculativeCallsLeaveLimitsAndBudgetsToOrdinaryCalls(t *testing.T) {
	for _, model := range []*pb.Model{
		{MaxCallsPerSecond: 50},
		{Budget: map[string]float64{pb.CallsUsage: 2000}},
		{Budget: map[string]float64{"tokens": 20_000}},
	} {
		model.HedgeBudget, model.PredictionBudget = 1, 1
		fixture := newFixture(t, 5)
		fixture.addStraggler(model)
		require.Empty(t, fixture.takeStarts(time.Minute), model)
	}
}

func TestRejectionSuspendsSpeculativeCalls(t *testing.T) {
	fixture := newFixture(t, 2)
	fixture.addStraggler(&pb.Model{HedgeBudget: 1})
	fixture.reportOutcome(fixture.takeOneStart(time.Minute), pb.Outcome_OUTCOME_REJECTED)
	require.Empty(t, fixture.takeStarts(rejectionCooldown-1))
	fixture.takeOneStart(time.Second)
}

func TestOneLongRetryAfterSuspendsSpeculativeCallsOnlyBriefly(t *testing.T) {
	fixture := newFixture(t, 2)
	fixture.addStraggler(&pb.Model{HedgeBudget: 1})
	_, report := rejectCall(24 * time.Hour)
	fixture.sendReport(fixture.takeOneStart(time.Minute), report)
	fixture.takeOneStart(2 * time.Minute)
}
