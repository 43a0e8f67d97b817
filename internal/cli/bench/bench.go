// Package bench measures a run of the stub town on a real cluster, compares it
// with computed baselines, and checks every record against the lockstep reference.
package bench

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// Target is one run on the cluster under test.
type Target interface {
	SubmitRun(ctx context.Context) error
	GetStatus(ctx context.Context) (*api.RunStatus, error)
	// ReadRecord and ReadSnapshot discard what they read.
	ReadRecord(ctx context.Context, agentID string, step world.Step) error
	ReadSnapshot(ctx context.Context, step world.Step) error
	// ScanRecords and ScanSteps are those of client.Client.
	ScanRecords(ctx context.Context, selection api.Selection, visit func(*world.Record) error) error
	ScanSteps(ctx context.Context, selection api.Selection, visit func(*world.Record) error) error
}

// Config describes a benchmark on a cluster whose workers are connected.
type Config struct {
	Target  Target
	RunName string
	// Scenario has at least one step and its own agents. Run releases their values once it has checked them.
	Scenario *scenario.Scenario
	// Inputs has all inputs of the run, with their indexes.
	Inputs []world.ExternalInput
	// StubURLs reaches, once each, every stub that the workers call. These stubs serve no other run.
	StubURLs []string
	// SlotCount is the total of all workers.
	ServerCount, ShardCount, ReplicaCount, WorkerCount, SlotCount int
	ServerProbes, WorkerProbes, StubProbes                        []Probe

	// MeasureReads and MeasureDispatch add latency figures. They are off by default
	// because reads add load and timings take memory. Turn them on when latency,
	// not wall time, is the question; see journal/benchmark-method.md.
	MeasureReads, MeasureDispatch bool
}

// Run submits the scenario and measures it. It returns a report only if every record is right.
func Run(ctx context.Context, config Config) (*Report, error) {
	spec := config.Scenario.Spec
	before, err := sumStubStatistics(ctx, config.StubURLs)
	if err != nil {
		return nil, err
	}
	if err := checkBackend(before, len(config.StubURLs)); err != nil {
		return nil, err
	}
	report := &Report{
		AgentCount: int(spec.AgentCount), StepCount: int(spec.Steps), MaxSkew: int(spec.MaxSkew),
		Options:     before.Options,
		HedgeBudget: spec.Model.HedgeBudget, PredictionBudget: spec.Model.PredictionBudget,
		ServerCount: config.ServerCount, ShardCount: config.ShardCount, ReplicaCount: config.ReplicaCount,
		WorkerCount: config.WorkerCount, SlotCount: config.SlotCount,
		progressTracker: baseline.NewProgressTracker(int(spec.AgentCount)),
		slots:           newSlotTracker(config.SlotCount, int(spec.AgentCount)*int(spec.Steps)),
	}
	if spec.HasBirths() {
		report.progressTracker, config.MeasureDispatch = baseline.NewProgressTracker(0), false
	}
	if report.Backend.HasGPU() {
		report.Notice = backend.GPUNotice
	}
	if config.MeasureDispatch {
		if _, err := swapStubTimings(ctx, config.StubURLs, getLastTimedStep(spec)); err != nil {
			return nil, err
		}
	}
	if err := measureRun(ctx, config, report); err != nil {
		return nil, err
	}
	slog.Info("run completed; checking its records",
		"wall_seconds", report.WallSeconds, "steps_per_second", int(report.StepsPerSecond))
	after, err := sumStubStatistics(ctx, config.StubURLs)
	if err != nil {
		return nil, err
	}
	report.RejectionCount = after.RejectionCount - before.RejectionCount
	report.HitCount, report.MissCount = after.HitCount-before.HitCount, after.MissCount-before.MissCount
	report.PromptTokenCount = after.PromptTokenCount - before.PromptTokenCount
	report.CachedTokenCount = after.CachedTokenCount - before.CachedTokenCount
	report.CallCount = after.CallCount - before.CallCount - report.RejectionCount
	report.CanceledCallCount = after.CanceledCount - before.CanceledCount
	report.DuplicateCallCount = report.CallCount - report.countRequiredCalls()
	if report.DuplicateCallCount < 0 {
		slog.Warn("the stubs counted fewer calls than were saved; a stub is unlisted or was restarted",
			"calls", report.CallCount)
	}
	for _, completeReport := range []func(context.Context, Config, *Report) error{
		measureDispatch, measureScans, compareBaselines,
	} {
		if err := completeReport(ctx, config, report); err != nil {
			return nil, err
		}
	}
	return report, nil
}

// checkBackend refuses a stub whose backend is not the one that the computed times assume.
func checkBackend(statistics stub.Statistics, urlCount int) error {
	settings := statistics.Backend
	if count := settings.CountEndpoints(); !settings.IsZero() && count != urlCount {
		return fmt.Errorf("the stub's backend has %d endpoints, but %d are listed", count, urlCount)
	}
	if statistics.CallCount > 0 && (settings.Cache.AgentCount > 0 || settings.HasGPU() || len(settings.Changes) > 0) {
		return fmt.Errorf("the stub has already received %d calls, but the backend's cache must start empty "+
			"and backend.changes count from the first call; restart the stub", statistics.CallCount)
	}
	return nil
}

func sumStubStatistics(ctx context.Context, urls []string) (total stub.Statistics, err error) {
	for index, url := range urls {
		statistics, err := stub.Client{ModelURL: url}.GetStatistics(ctx)
		if err != nil {
			return total, fmt.Errorf("read stub statistics: %w", err)
		}
		if index > 0 && !reflect.DeepEqual(statistics.Options, total.Options) {
			return total, fmt.Errorf("stubs have different options: %+v and %+v", total.Options, statistics.Options)
		}
		total.Options = statistics.Options
		total.CallCount += statistics.CallCount
		total.Add(statistics.Counters)
		total.CanceledCount += statistics.CanceledCount
	}
	return total, nil
}
