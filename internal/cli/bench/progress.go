package bench

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const (
	// minStatusInterval is the resolution of the wall time.
	minStatusInterval = 25 * time.Millisecond
	maxStatusInterval = time.Second
	statusTimeout     = 5 * time.Second
	maxOutage         = 2 * time.Minute
	resourceInterval  = time.Second
	readInterval      = 5 * time.Millisecond
	snapshotInterval  = time.Second
)

// measureRun submits the run and observes it until it completes.
func measureRun(ctx context.Context, config Config, report *Report) error {
	servers := newResourceMeter("server", config.ServerProbes)
	meters := []*resourceMeter{
		servers, newResourceMeter("worker", config.WorkerProbes), newResourceMeter("stub", config.StubProbes),
	}
	for _, meter := range meters {
		meter.sampleProcesses(ctx)
	}
	submitTime := time.Now()
	if err := config.Target.SubmitRun(ctx); err != nil {
		return err
	}
	report.SubmitSeconds = time.Since(submitTime).Seconds()

	observerContext, stopObservers := context.WithCancel(ctx)
	var observers sync.WaitGroup
	var minStep atomic.Int32
	observers.Go(func() {
		for contexts.Sleep(observerContext, resourceInterval) {
			servers.sampleProcesses(observerContext)
		}
	})
	if config.MeasureReads {
		agents := config.Scenario.Agents
		observers.Go(func() {
			report.ReadLatency = sampleLatency(observerContext, readInterval, func() error {
				return config.Target.ReadRecord(ctx, agents[rand.N(len(agents))].ID,
					rand.N(world.Step(minStep.Load()+1)))
			})
		})
		observers.Go(func() {
			report.SnapshotLatency = sampleLatency(observerContext, snapshotInterval, func() error {
				return config.Target.ReadSnapshot(ctx, world.Step(minStep.Load()))
			})
		})
	}
	err := waitForCompletion(ctx, config.Target, report, &minStep)
	stopObservers()
	observers.Wait()
	for _, meter := range meters {
		meter.sampleProcesses(ctx)
		if meter.usage.ProcessCount > 0 {
			report.Resources = append(report.Resources, meter.usage)
		}
	}
	return err
}

// waitForCompletion keeps polling through failovers, and publishes the lowest clock in minStep.
func waitForCompletion(ctx context.Context, target Target, report *Report, minStep *atomic.Int32) error {
	tracker := tenthTracker{totalSteps: int64(report.AgentCount * report.StepCount)}
	startTime := time.Now()
	answerTime := startTime
	for contexts.Sleep(ctx, tracker.getSampleInterval()) {
		statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := target.GetStatus(statusContext)
		cancel()
		if err != nil {
			if time.Since(answerTime) > maxOutage {
				return fmt.Errorf("no run status for %v: %w", maxOutage, err)
			}
			continue
		}
		answerTime = time.Now()
		minStep.Store(int32(status.MinStep))
		tracker.addSample(answerTime.Sub(startTime).Seconds(), status.SavedSteps)
		report.slots.addStatus(tracker.sampleSeconds, status.Activity)
		report.progressTracker.AddSample(tracker.sampleSeconds, status.SavedSteps, status.IdleSteps,
			int(status.MinStep))
		if count := len(tracker.rates); count > len(report.TenthRates) {
			slog.Info("run is advancing",
				"percent", 10*count, "min_step", status.MinStep, "steps_per_second", int(tracker.rates[count-1]))
			report.TenthRates = tracker.rates
		}
		if status.State == api.StateCompleted {
			report.WallSeconds, report.IdleStepCount = tracker.sampleSeconds, status.IdleSteps
			if status.HasBirths() {
				report.IDCount, report.SavedStepCount = status.AgentCount, status.SavedSteps
			}
			report.StepsPerSecond = float64(report.countAgentSteps()) / tracker.sampleSeconds
			return nil
		}
		if status.State != api.StateRunning {
			return fmt.Errorf("run is %s: %s", status.State, status.Reason)
		}
	}
	return context.Cause(ctx)
}

// sampleLatency sends one request at a time, interval apart, until ctx is canceled.
func sampleLatency(ctx context.Context, interval time.Duration, sendRequest func() error) Distribution {
	var samples []time.Duration
	failureCount := 0
	for contexts.Sleep(ctx, interval) {
		if startTime := time.Now(); sendRequest() == nil {
			samples = append(samples, time.Since(startTime))
		} else {
			failureCount++
		}
	}
	distribution := summarizeSamples(samples)
	distribution.FailureCount = failureCount
	return distribution
}

// tenthTracker derives the rate within each tenth of a run from samples of its
// saved step count, interpolating linearly between samples.
type tenthTracker struct {
	totalSteps int64
	rates      []float64

	sampleSteps                    int64
	sampleSeconds, boundarySeconds float64
}

func (tracker *tenthTracker) addSample(seconds float64, savedSteps int64) {
	for len(tracker.rates) < 10 && 10*savedSteps >= int64(len(tracker.rates)+1)*tracker.totalSteps {
		tenthSteps := float64(tracker.totalSteps) / 10
		missingSteps := float64(len(tracker.rates)+1)*tenthSteps - float64(tracker.sampleSteps)
		fraction := missingSteps / float64(savedSteps-tracker.sampleSteps)
		boundarySeconds := tracker.sampleSeconds + fraction*(seconds-tracker.sampleSeconds)
		tracker.rates = append(tracker.rates, tenthSteps/(boundarySeconds-tracker.boundarySeconds))
		tracker.boundarySeconds = boundarySeconds
	}
	tracker.sampleSeconds, tracker.sampleSteps = seconds, savedSteps
}

// getSampleInterval allows about 5 samples per tenth, and more near the end. A
// status costs the coordinator a pass over all agents, so frequent polling
// would slow the run that it measures.
func (tracker *tenthTracker) getSampleInterval() time.Duration {
	stepCount := min(float64(tracker.totalSteps)/50, float64(tracker.totalSteps-tracker.sampleSteps)/4)
	seconds := tracker.sampleSeconds * min(0.5, stepCount/float64(max(1, tracker.sampleSteps)))
	return max(minStatusInterval, min(maxStatusInterval, time.Duration(seconds*float64(time.Second))))
}
