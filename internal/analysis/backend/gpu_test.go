package backend

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var defaultGPU = GPU{PoolTokenCount: DefaultPoolTokenCount}

func TestPromptLengthsHaveTheDocumentedRangeAndMean(t *testing.T) {
	var counts []int
	total := 0
	for key := range uint64(200_000) {
		counts = append(counts, (&Call{PrefixKey: key, NeighborCount: int(key%2) * 50}).countPromptTokens())
		total += (&Call{PrefixKey: key, NeighborCount: 4}).countPromptTokens()
	}
	require.InDelta(t, 1010, slices.Min(counts), 10)
	require.Equal(t, 3400, slices.Max(counts))
	require.InDelta(t, 2500, total/len(counts), 25)
}

func TestIdleGPUAttainsTheMinimumLatencyAtAnyTimeScale(t *testing.T) {
	call := Call{PrefixKey: 1, NeighborCount: 3, OutputTokenCount: 50}
	script := []scriptedCall{{call, 0, Never}, {call, time.Minute, Never}}
	gpu := GPU{PoolTokenCount: DefaultPoolTokenCount, MaxBatchTokenCount: 4096}
	missLatency, _ := gpu.ComputeMinTimes(&call, false)
	hitLatency, _ := gpu.ComputeMinTimes(&call, true)
	for _, timeScale := range []float64{0, 0.01, 1, 20} {
		results := simulateScript(Settings{GPU: gpu}, timeScale, script)
		require.InDelta(t, timeScale*float64(missLatency), results[0].responseTime, 2)
		require.InDelta(t, timeScale*float64(hitLatency), results[1].responseTime-time.Minute, 2)
	}

	changes := []Change{{AtSeconds: 0.125, Hang: true}, {AtSeconds: 10, Slowdown: 3}}
	results := simulateScript(Settings{GPU: gpu, Changes: changes}, 1, script)
	require.InDelta(t, 10*time.Second+3*(missLatency-125*time.Millisecond), results[0].responseTime, 2)
}

// executeClosedLoop keeps one call of each agent open, and returns the time of response number callCount.
func executeClosedLoop(agentCount, callCount int, respond func(*Call)) (now time.Duration) {
	endpoint := New(Settings{GPU: defaultGPU}, 1)[0]
	var readyKeys []uint64
	for key := range uint64(agentCount) {
		readyKeys = append(readyKeys, key)
	}
	for submittedCount := 0; callCount > 0; {
		for _, key := range readyKeys {
			submittedCount++
			endpoint.SubmitCall(&Call{PrefixKey: key, NeighborCount: 4, OutputTokenCount: 1 + submittedCount*37%99})
		}
		now, readyKeys = endpoint.GetDeadline(), readyKeys[:0]
		endpoint.AdvanceTime(now, func(call *Call) {
			readyKeys = append(readyKeys, call.PrefixKey)
			callCount--
			respond(call)
		})
	}
	return now
}

func TestSaturatedGPUApproachesTheMinimumGPUTime(t *testing.T) {
	var bound time.Duration
	elapsed := executeClosedLoop(280, 50_000, func(call *Call) {
		_, gpuTime := defaultGPU.ComputeMinTimes(call, call.isHit)
		bound += gpuTime
	})
	require.IsIncreasing(t, []time.Duration{bound, elapsed, bound * 101 / 100})
}

func TestGPUSettingsAreValidated(t *testing.T) {
	for expected, settings := range map[string]Settings{
		"needs pool_tokens":    {GPU: GPU{MaxSequenceCount: 8}},
		"must be from 8192":    {GPU: GPU{PoolTokenCount: 4000}},
		"excludes concurrency": {GPU: defaultGPU, Concurrency: 8},
	} {
		_, err := settings.Validate()
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkGPUCall(b *testing.B) { executeClosedLoop(64, b.N, func(*Call) {}) }
