package bench

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"

	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/planner"
	"outstep/internal/analysis/workload"
)

// compareBaselines uses the stub's nominal latencies, so that oversleeping and
// HTTP overhead count against the measured run only.
func compareBaselines(ctx context.Context, config Config, report *Report) error {
	if !report.hasBaselines() {
		return nil
	}
	generator, err := workload.NewGenerator(config.Scenario.Spec, config.Scenario.Agents)
	if err != nil {
		return err
	}
	if report.AgentCount*report.StepCount > planner.MaxAgentStepCount {
		compareComputedTimes(config, generator.GenerateFrames(), report)
		return nil
	}
	trace := generator.GenerateTrace()
	var group sync.WaitGroup
	group.Go(func() { compareComputedTimes(config, slices.Values(trace.Frames), report) })
	compareSimulation(ctx, config, trace, report)
	group.Wait()
	return ctx.Err()
}

func compareComputedTimes(config Config, frames iter.Seq[*workload.Frame], report *Report) {
	spec := config.Scenario.Spec
	service := baseline.Service{Model: spec.Model, Backend: report.Backend, TimeScale: report.TimeScale}
	comparison := service.CompareTimes(baseline.ComputeTimes(spec.GetRules(), frames,
		service.GetTotalCache(), service.CountUsableSlots(config.SlotCount))[0])
	report.Progress = report.progressTracker.ComputeProgress(comparison.Capacity)
	report.LowerBoundSeconds, report.CriticalPathSeconds = comparison.LowerBound, comparison.CriticalPath
	report.PinnedLockstepSeconds, report.SharedLockstepSeconds = comparison.PinnedLockstep, comparison.SharedLockstep
	report.ReversingLockstepSeconds = comparison.ReversingLockstep
	report.ReversingSpeedup = report.ReversingLockstepSeconds / report.WallSeconds
	report.Efficiency = report.LowerBoundSeconds / report.WallSeconds
	report.PinnedSpeedup = report.PinnedLockstepSeconds / report.WallSeconds
	report.SharedSpeedup = report.SharedLockstepSeconds / report.WallSeconds
}

// compareSimulation leaves its figures at 0 if the simulated run pauses, since the measurements are still valid.
func compareSimulation(ctx context.Context, config Config, trace *workload.Trace, report *Report) {
	outcome, err := planner.Simulate(ctx, trace, planner.Config{
		SlotCount: config.SlotCount, WorkerSlotCount: config.SlotCount / max(1, config.WorkerCount),
		Model: config.Scenario.Spec.Model, Backend: report.Backend, GetLatency: trace.GetLatency,
		TimeScale: report.TimeScale, RedrawShare: report.RedrawShare,
	})
	if err != nil {
		slog.Warn("cannot simulate the run without overhead", "error", err)
	} else if outcome.WallSeconds > 0 {
		report.NoOverheadSeconds, report.OverheadShare = outcome.WallSeconds, report.WallSeconds/outcome.WallSeconds-1
	}
}
