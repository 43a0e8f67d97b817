package backend

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fixture records the response times, in seconds, of the last endpoint.
type fixture struct {
	*Endpoint
	responseTimes []float64
}

func newFixture(t *testing.T, settings Settings) *fixture {
	_, err := settings.Validate()
	require.NoError(t, err)
	return &fixture{Endpoint: New(settings, 1)[settings.CountEndpoints()-1]}
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// submitCalls returns the accepted calls.
func (f *fixture) submitCalls(latencies ...float64) (accepted []*Call) {
	for _, seconds := range latencies {
		if call := (&Call{Latency: toDuration(seconds)}); f.SubmitCall(call) {
			accepted = append(accepted, call)
		}
	}
	return accepted
}

func (f *fixture) advanceTo(seconds float64) []float64 {
	f.AdvanceTime(toDuration(seconds), func(*Call) { f.responseTimes = append(f.responseTimes, f.now.Seconds()) })
	return f.responseTimes
}

func TestResponseTimesMatchWorkedExamples(t *testing.T) {
	for name, testCase := range map[string]struct {
		settings Settings
		expected []float64
	}{
		"unlimited": {Settings{}, []float64{1, 2, 3}},
		"queue":     {Settings{Concurrency: 1}, []float64{3, 4, 6}},
		"share":     {Settings{Concurrency: 1, Overload: OverloadShare}, []float64{3, 5, 6}},
		"batch":     {Settings{Concurrency: 3, BatchSlowdown: 2}, []float64{2, 3.5, 4.5}},
		"slowdown":  {Settings{Changes: []Change{{AtSeconds: 1.5, Slowdown: 5}}}, []float64{1, 4, 9}},
		"hang":      {Settings{Changes: []Change{{Hang: true}, {AtSeconds: 50}}}, []float64{51, 52, 53}},
		"other endpoint": {
			Settings{EndpointCount: 2, Changes: []Change{{EndpointNumber: 1, Hang: true}}}, []float64{1, 2, 3},
		},
		"capacity grows": {
			Settings{Concurrency: 1, Changes: []Change{{AtSeconds: 0.5, CapacityFactor: 2}}}, []float64{1.5, 3, 3.5},
		},
		"capacity shrinks": {
			Settings{Concurrency: 2, Changes: []Change{{AtSeconds: 0.5, CapacityFactor: 0.5}}},
			[]float64{1.5, 3.5, 5.5},
		},
	} {
		f := newFixture(t, testCase.settings)
		f.submitCalls(3, 1, 2)
		require.Len(t, f.advanceTo(100), 3, name)
		require.InDeltaSlice(t, testCase.expected, f.responseTimes, 1e-6, name)
	}
}

func TestAbandonedCallsConsumeCapacityOnlyIfConfigured(t *testing.T) {
	for finishAbandoned, expected := range map[bool]float64{false: 2, true: 21} {
		f := newFixture(t, Settings{Concurrency: 1, FinishAbandoned: finishAbandoned})
		calls := f.submitCalls(10, 10, 1)
		f.advanceTo(1)
		f.AbandonCall(calls[1])
		f.AbandonCall(calls[0])
		require.Equal(t, []float64{expected}, f.advanceTo(100))
	}
}

func TestLimitsRejectCalls(t *testing.T) {
	// Each call has 2,000 tokens.
	const latency = (2000.0 - promptTokenCount) / completionTokensPerSecond
	for limits, expected := range map[Limits][]int{
		{CallsPerSecond: 2}:               {2, 2, 2},
		{CallsPerSecond: 1, Burst: 4}:     {4, 2, 4},
		{TokensPerSecond: 1000, Burst: 4}: {2, 1, 2},
		{ConcurrentCallCount: 3}:          {3, 0, 3},
	} {
		f, acceptedCount := newFixture(t, Settings{Limits: limits, Concurrency: 1}), 0
		for index, seconds := range []float64{0, 2, 100} {
			f.advanceTo(seconds)
			require.Len(t, f.submitCalls(latency, latency, latency, latency, latency), expected[index], "%+v", limits)
			acceptedCount += expected[index]
		}
		require.EqualValues(t, 15-acceptedCount, f.RejectionCount)
	}
}

func TestCacheEvictsTheLeastRecentlyUsedAgent(t *testing.T) {
	f := newFixture(t, Settings{Concurrency: 1, Cache: Cache{AgentCount: 2, HitLatencyRatio: 0.25}})
	var calls []*Call
	for _, agent := range []uint64{1, 2, 1, 3, 1, 2} {
		calls = append(calls, &Call{PrefixKey: agent, Latency: time.Second})
		f.SubmitCall(calls[len(calls)-1])
	}
	require.Equal(t, []float64{1, 2, 2.25, 3.25, 3.5, 4.5}, f.advanceTo(100))
	require.Equal(t, Counters{HitCount: 2, MissCount: 4}, f.Counters)
	require.Equal(t, map[string]float64{
		"prompt_tokens": 640, "cached_tokens": 600, "completion_tokens": 360, "total_tokens": 1000,
	}, f.GetUsage(calls[4]))
	require.Zero(t, f.GetUsage(calls[5])["cached_tokens"])
}

func TestValidateNamesTheInvalidKey(t *testing.T) {
	for expected, settings := range map[string]Settings{
		"endpoints":               {EndpointCount: -1},
		"overload":                {Concurrency: 1, Overload: "drop"},
		"concurrency":             {Overload: OverloadShare},
		"batch_slowdown":          {Concurrency: 2, BatchSlowdown: 3},
		"limits.calls_per_second": {Limits: Limits{CallsPerSecond: math.NaN()}},
		"limits.burst":            {Limits: Limits{ConcurrentCallCount: 1, Burst: 2}},
		"cache":                   {Cache: Cache{AgentCount: 1}},
		"changes.endpoint":        {Changes: []Change{{EndpointNumber: 2}}},
		"changes.at_seconds":      {Changes: []Change{{AtSeconds: 2}, {AtSeconds: 1}}},
		"changes.capacity_factor": {Changes: []Change{{CapacityFactor: 0.5}}},
	} {
		key, err := settings.Validate()
		require.Error(t, err, expected)
		require.Equal(t, expected, key)
	}
}
