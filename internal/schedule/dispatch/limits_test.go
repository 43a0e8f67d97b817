package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestDisconnectedCallsCountTowardLimitsUntilAnnouncedOrLost(t *testing.T) {
	for _, model := range []*pb.Model{{MaxConcurrentCalls: 4}, {CallsPerEndpoint: 4}} {
		fixture := newFixture(t, 10)
		fixture.addIsolatedAgents(20, model)
		starts := fixture.takeStarts(0)
		fixture.addWorker(2, 10)
		fixture.RemoveWorker(fixture.now, 1)
		require.Empty(t, fixture.takeStarts(minReconnectTimeout/2), model)

		fixture.addWorker(1, 10, starts[:3]...)
		require.Len(t, fixture.takeStarts(0), 1, model)
		require.Empty(t, fixture.takeStarts(time.Second), model)

		fixture.RemoveWorker(fixture.now, 1)
		fixture.RemoveWorker(fixture.now, 2)
		fixture.addWorker(3, 10)
		require.Len(t, fixture.takeStarts(time.Second), 4, model)
	}
}

func TestEachOccurrenceOfAURLGetsCallsWithinOneLimit(t *testing.T) {
	fixture, model := newFixture(t, 10), buildModelAt("a", "a", "a")
	model.CallsPerEndpoint = 6
	fixture.addIsolatedAgents(20, model)
	callCounts := map[int32]int{}
	for _, start := range fixture.takeStarts(0) {
		callCounts[start.URLIndex]++
	}
	require.Equal(t, map[int32]int{0: 2, 1: 2, 2: 2}, callCounts)
}

func buildQuotaRejection(retryAfter time.Duration) func(Start) (time.Duration, *pb.CallReport) {
	return func(Start) (time.Duration, *pb.CallReport) {
		latency, report := rejectCall(retryAfter)
		report.MayBeQuotaExhausted = true
		return latency, report
	}
}

func TestOneQuotaErrorWithALongRetryAfterPausesUntilResume(t *testing.T) {
	service := newServiceWithoutRuns(t, 1, 1)
	run := service.addColdRun(1, 1000, buildModelAt("a"))
	service.respond = buildQuotaRejection(time.Hour)
	service.serveCalls(maxRateLimitDuration - time.Second)
	require.Empty(t, service.Pauses)
	service.serveCalls(2 * time.Second)
	require.Len(t, service.Pauses, 1)

	service.respond = respondInASecond
	run.Resume()
	require.Greater(t, service.serveCalls(2*time.Minute), 100)
	require.False(t, run.paused)
}

func TestAQuotaErrorOfOneMinuteOrOneURLCausesNoPause(t *testing.T) {
	for retryAfter, model := range map[time.Duration]*pb.Model{
		time.Minute: buildModelAt("a"), time.Hour: buildModelAt("a", "b"),
	} {
		for _, agentCount := range []int32{1, 200} {
			service := newServiceWithoutRuns(t, 2, 8)
			service.addColdRun(agentCount, 1000, model)
			endTime := service.now + time.Minute
			service.injectFault(buildQuotaRejection(retryAfter),
				func(start Start) bool { return start.URLIndex == 0 && service.now < endTime })
			service.serveCalls(3 * time.Minute)
			require.Empty(t, service.Pauses, "retryAfter=%v, agentCount=%d", retryAfter, agentCount)
		}
	}
}

func TestATruncationProbeIsNoRefusal(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(1, nil)
	for range minOwnFailureCount {
		fixture.sendReport(fixture.takeOneStart(time.Minute),
			&pb.CallReport{Outcome: pb.Outcome_OUTCOME_INVALID, Error: "probe", IsTruncationProbe: true})
	}
	require.Equal(t, "probe", fixture.takeOneStart(time.Minute).PreviousError)
}

func TestCallsPerEndpointCoversEverySpellingOfAURL(t *testing.T) {
	fixture := newFixture(t, 100)
	for _, url := range []string{
		"http://a.invalid/v1", "http://a.invalid/v1/", "http://A.invalid/v1", "http://a.invalid/v1?key=REDACTED",
	} {
		fixture.addIsolatedAgents(20, &pb.Model{Urls: []string{url}, CallsPerEndpoint: 4})
	}
	require.Len(t, fixture.takeStarts(time.Second), 4)
}
