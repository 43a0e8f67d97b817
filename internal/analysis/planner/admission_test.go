package planner

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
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
