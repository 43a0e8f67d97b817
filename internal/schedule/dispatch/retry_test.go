package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
)

func TestUnbilledFailuresAreRetriedWithoutLimit(t *testing.T) {
	for _, outcome := range []pb.Outcome{
		pb.Outcome_OUTCOME_UNREACHABLE, pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_INPUT_UNAVAILABLE,
	} {
		fixture := newFixture(t, 1)
		run := fixture.addIsolatedAgents(1, nil)
		for range 200 {
			start := fixture.takeOneStart(maxBackoff)
			require.Zero(t, start.KeyVariant)
			fixture.reportOutcome(start, outcome)
			require.Empty(t, fixture.takeStarts(initialBackoff/2-1))
		}
		require.Empty(t, fixture.Pauses)
		require.Zero(t, run.ledger.CountCalls())
		require.Equal(t, outcome.String(), run.GetStatistics().LastError)
	}
}

func TestRetryAfterIsHonored(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	fixture.sendReport(fixture.takeOneStart(0), &pb.CallReport{
		Outcome: pb.Outcome_OUTCOME_REJECTED, RetryAfter: durationpb.New(time.Minute),
	})
	require.Empty(t, fixture.takeStarts(20*time.Second))
	require.Equal(t, 40*time.Second, run.ListBlockingSteps(fixture.now, 1)[0].RetryDelay.Truncate(initialBackoff))
	require.Empty(t, fixture.takeStarts(40*time.Second))
	require.Equal(t, PhaseBackoff, run.GetStepStatus(fixture.now, 0).Phase)
	fixture.takeOneStart(initialBackoff)
	require.Zero(t, run.GetStepStatus(fixture.now, 0).RetryDelay)
}

func TestBilledFailuresPauseAfterBothCountAndTimeout(t *testing.T) {
	for retryTimeout, attemptCount := range map[time.Duration]int{time.Second: 10, 10 * time.Minute: 61} {
		fixture := newFixture(t, 1)
		fixture.addIsolatedAgents(1, &pb.Model{RetryTimeout: durationpb.New(retryTimeout)})
		for range attemptCount {
			start := fixture.takeOneStart(10 * time.Second)
			require.Zero(t, start.KeyVariant)
			fixture.reportOutcome(start, pb.Outcome_OUTCOME_FAILED)
		}
		require.Empty(t, fixture.takeStarts(time.Hour))
		require.Len(t, fixture.Pauses, 1)
	}
}

func TestFiveInvalidResponsesPauseUntilResume(t *testing.T) {
	fixture := newFixture(t, 1)
	run := fixture.addIsolatedAgents(1, nil)
	keyVariants := map[uint64]bool{}
	for pauseIndex := range 2 {
		var start Start
		for range 5 {
			start = fixture.takeOneStart(maxBackoff)
			require.Equal(t, len(keyVariants) > 0, start.PreviousError == "OUTCOME_INVALID")
			keyVariants[start.KeyVariant] = true
			fixture.reportOutcome(start, pb.Outcome_OUTCOME_INVALID)
		}
		require.Empty(t, fixture.takeStarts(time.Hour))
		require.Equal(t,
			[]Pause{{1, &start.AgentStep, "5 invalid responses, the last with: OUTCOME_INVALID", []byte("response")}},
			fixture.Pauses[pauseIndex:])
		run.Resume()
	}
	require.Len(t, keyVariants, 10)
}

func TestFatalOutcomePausesOnce(t *testing.T) {
	fixture := newFixture(t, 2)
	fixture.addIsolatedAgents(5, nil)
	for _, start := range fixture.takeStarts(0) {
		fixture.reportOutcome(start, pb.Outcome_OUTCOME_FATAL)
	}
	require.Empty(t, fixture.takeStarts(time.Hour))
	require.Len(t, fixture.Pauses, 1)
}
