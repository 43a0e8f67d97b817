package planner

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

// backendCase is a sparse town with default model settings on one backend.
type backendCase struct {
	backend                    string
	slotCount, callCount, seed int
	timeScale                  float64
	overrides                  []string
	// scaleLatency, unless nil, multiplies the latency of the calls of each step.
	scaleLatency func(world.Step) float64
}

type backendResult struct {
	backendCase
	Outcome
	// share is that of the attainable rate. The others are per saved step.
	share, repeats, rejections float64
}

func (result backendResult) String() string {
	return fmt.Sprintf("{%s} slots %d, scale %.2f, %.2f s: share %.3f, repeats %.4f, rejections %.3f; %s",
		result.backend, result.slotCount, result.timeScale, result.WallSeconds,
		result.share, result.repeats, result.rejections, result.FormatWindowShares())
}

func (test backendCase) simulate(t testing.TB) (result backendResult) {
	test.timeScale = cmp.Or(test.timeScale, 1)
	agentCount := max(2000, test.slotCount)
	loaded, err := scenario.Parse("test.yaml", fmt.Appendf(nil, `{seed: %d, steps: %d, radius: 1000, max_speed: 200,
		world: {width: 200000, height: 200000}, agents: {generate: {count: %d}},
		model: {kind: stub, stub: {backend: {%s}}}}`,
		test.seed, max(1, test.callCount/agentCount), agentCount, test.backend), test.overrides...)
	if !assert.NoError(t, err) {
		return result
	}
	trace, err := workload.GenerateTrace(loaded.Spec, loaded.Agents)
	assert.NoError(t, err)
	var totalLatency, attemptCount time.Duration
	getLatency := func(step world.AgentStep, attempt uint64, redrawShare float64) time.Duration {
		latency := trace.GetLatency(step, attempt, redrawShare)
		if test.scaleLatency != nil {
			latency = time.Duration(float64(latency) * test.scaleLatency(step.Step))
		}
		totalLatency, attemptCount = totalLatency+latency, attemptCount+1
		return latency
	}
	result.backendCase = test
	result.Outcome, err = Simulate(t.Context(), trace, Config{
		SlotCount: test.slotCount, WorkerSlotCount: 1 + test.slotCount/64, Model: loaded.Spec.Model,
		Backend: loaded.Backend, GetLatency: getLatency, TimeScale: test.timeScale, RedrawShare: loaded.RedrawShare,
		CallOverhead: time.Millisecond, CommitDelay: 3 * time.Millisecond,
	})
	if !assert.NoError(t, err, test.backend) {
		return result
	}
	result.Progress = result.tracker.ComputeProgress(backend.ComputeCapacity(loaded.Backend, backend.Demand{
		MaxCallCount: test.slotCount, MeanLatency: totalLatency / attemptCount, LatencyFactor: test.timeScale,
	}))
	stepCount := float64(trace.AgentCount) * float64(trace.LastStep)
	result.share, result.repeats = result.AttainedShare, float64(result.CallCount)/stepCount-1
	result.rejections = float64(result.RejectionCount) / stepCount
	return result
}

func TestTooManySlotsSaturateAFiniteBackendWithoutTimeouts(t *testing.T) {
	const server, slowServer = "concurrency: 32, finish_abandoned: true", "concurrency: 4, finish_abandoned: true"
	for name, test := range map[string]backendCase{
		"queue":      {backend: server, slotCount: 4000, callCount: 12_000},
		"share":      {backend: server + ", overload: share", slotCount: 4000, callCount: 12_000},
		"slow queue": {backend: slowServer, slotCount: 400, timeScale: 6},
		"slow share": {backend: slowServer + ", overload: share", slotCount: 400, timeScale: 2.4},
		"mostly idle steps": {
			backend: server + ", overload: share", slotCount: 4000, callCount: 80_000,
			overrides: []string{"model.stub.idle_share=0.9"},
		},
		"periods of idle steps": {
			backend: server + ", overload: share", slotCount: 4000, callCount: 24_000,
			scaleLatency: func(step world.Step) float64 { return []float64{1, 0.001}[(step-1)/2%2] },
		},
	} {
		result := test.simulate(t)
		assert.Greater(t, result.share, 0.95, name)
		assert.Less(t, result.repeats, 0.01, name)
	}
}

func TestUnconfiguredLimitsAreFoundWithFewRejections(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, limits := range []string{
		"calls_per_second: 200, burst: 10", "tokens_per_second: 200000, retry_after_seconds: 1",
		"concurrent_calls: 200", "calls_per_second: 40, burst: 400, retry_after_seconds: 10",
	} {
		result := backendCase{backend: "limits: {" + limits + "}", slotCount: 4000, callCount: 40_000}.simulate(t)
		assert.Greater(t, result.share, 0.92, limits)
		assert.Less(t, result.rejections, 0.05, limits)
	}
}

func TestAChangeOfCapacityIsFollowedWithinAMinute(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, settings := range []string{
		"concurrency: 128, finish_abandoned: true", "concurrency: 128, finish_abandoned: true, overload: share",
		"limits: {calls_per_second: 128, burst: 10}", "limits: {concurrent_calls: 128}",
		"limits: {tokens_per_second: 128000, retry_after_seconds: 1}",
	} {
		result := backendCase{
			backend:   settings + ", changes: [{at_seconds: 90, capacity_factor: 0.5}, {at_seconds: 180}]",
			slotCount: 4000, callCount: 36_000,
		}.simulate(t)
		require.EqualValues(t, 10, result.WindowSeconds)
		for _, shares := range [][]float64{result.WindowShares[15:], result.WindowShares[24:]} {
			assert.Greater(t, (shares[0]+shares[1]+shares[2])/3, 0.9, result)
		}
		assert.Less(t, result.repeats, 0.01, result)
	}
}

func TestOneSlotWorkersAvoidAHungOrSlowEndpoint(t *testing.T) {
	for _, change := range []string{"hang: true", "slowdown: 5"} {
		for _, seconds := range []int{0, 30} {
			settings := fmt.Sprintf("endpoints: 4, changes: [{endpoint: 4, at_seconds: %d, %s}]", seconds, change)
			result := backendCase{backend: settings, slotCount: 60, callCount: 10_000}.simulate(t)
			assert.Greater(t, result.share, 0.9, result)
			assert.Equal(t, change == "hang: true", result.repeats > 0, result)
		}
	}
}

func TestProbesOfAHungEndpointDoNotStallACrowd(t *testing.T) {
	result := backendCase{
		backend: "endpoints: 2, changes: [{endpoint: 1, hang: true}]", slotCount: 12,
		overrides: []string{"agents.generate.count=200", "steps=60", "world={width: 8000, height: 8000}"},
	}.simulate(t)
	require.Greater(t, result.share, 0.9, result)
}

func TestAnUnlimitedBackendPaysOnlyForTheStart(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, test := range map[string]backendCase{
		"constant latency":  {},
		"mostly idle steps": {overrides: []string{"model.stub.idle_share=0.9"}},
		"shifting latency":  {scaleLatency: func(step world.Step) float64 { return []float64{1, 4, 0.3}[step/5%3] }},
		"bursts":            {overrides: []string{"max_skew=1"}},
	} {
		test.slotCount, test.callCount = 1000, 50_000
		test.overrides = append(test.overrides, "model.dispatch_order=lowest_step") // equal in both runs
		admitted := test.simulate(t)
		// With this timeout and limit, the window is wide open from the start and no latency comes near the timeout.
		test.overrides = append(test.overrides, "model.max_concurrent_calls=1000000", "model.timeout=1000h")
		assert.Less(t, admitted.WallSeconds, test.simulate(t).WallSeconds+1, name)
	}
}
