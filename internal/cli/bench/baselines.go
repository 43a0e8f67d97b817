package bench

import (
	"context"
	"log/slog"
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
	generator, err := workload.NewGenerator(config.Scenario.Spec, config.Scenario.Agents, config.Inputs...)
	if err != nil {
		return err
	}
	spec := config.Scenario.Spec
	service := baseline.Service{Model: spec.Model, Backend: report.Backend, TimeScale: report.TimeScale}
	if !report.canHoldTrace() {
		report.addComparison(service.CompareTimes(baseline.ComputeTimes(spec.GetRules(), generator.GenerateFrames(),
			service.GetTotalCache(), service.CountUsableSlots(config.SlotCount))[0]))
		return nil
	}
	trace := generator.GenerateTrace()
	var group sync.WaitGroup
	group.Go(func() { report.addComparison(service.CompareTrace(trace, config.SlotCount)[0]) })
	compareSimulation(ctx, config, trace, report)
	group.Wait()
	return ctx.Err()
}

// canHoldTrace reports whether all frames of the run fit in memory.
func (report *Report) canHoldTrace() bool {
	return report.AgentCount*report.StepCount <= planner.MaxAgentStepCount
}

func (report *Report) addComparison(comparison baseline.Comparison) {
	report.Progress = report.progressTracker.ComputeProgress(comparison.Capacity)
	report.LowerBoundSeconds, report.CriticalPathSeconds = comparison.LowerBound, comparison.CriticalPath
	report.PinnedLockstepSeconds, report.SharedLockstepSeconds = comparison.PinnedLockstep, comparison.SharedLockstep
	report.ReversingLockstepSeconds = comparison.ReversingLockstep
	report.ReversingSpeedup = report.ReversingLockstepSeconds / report.WallSeconds
	report.BestLockstepSeconds, report.GPULockstep = comparison.BestLockstep, comparison.GPULockstep
	report.BestSpeedup = report.BestLockstepSeconds / report.WallSeconds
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
