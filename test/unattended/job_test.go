//go:build linux

// Package unattended measures whether the main job finishes with nobody watching:
//
//	go test ./test/unattended -run '^$' -bench Job -benchtime 1x -timeout 0
package unattended

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/bench"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/api"
	"outstep/internal/schedule/numeric"
	"outstep/internal/world"
)

var (
	stepCount     = flag.Int("steps", 300, "the steps of the job")
	agentCount    = flag.Int("agents", mainAgentCount, "its agents; the world and the crowd scale with them")
	timeScale     = flag.Float64("time-scale", 0.1, "the factor of the stub's latencies")
	workerCount   = flag.Int("workers", 8, "the worker processes")
	slotCount     = flag.Int("slots", 125, "the slots of each worker")
	failurePeriod = flag.Uint64("failure-period", 100_000, "one step in this many always fails")
	faultShare    = flag.Float64("fault-share", 0.2, "the share of the lower bound for which the model is down or slow")
)

const (
	mainAgentCount = 20_000
	// maxExcessShare is the target for the wall time above the lower bound plus the time of the model's faults.
	maxExcessShare = 0.05
)

// job sends no command after its submission.
type job struct {
	*cluster
	model  *gateway
	config bench.Config
	// These are the worst of any outage.
	outageCallShare float64
	recoveryTime    time.Duration
}

func loadScenario(b *testing.B, modelURL string) *scenario.Scenario {
	scale := float64(*agentCount) / mainAgentCount
	loaded, err := scenario.Load("../../examples/full.yaml", fmt.Sprint("steps=", *stepCount),
		fmt.Sprint("agents.generate.count=", *agentCount),
		fmt.Sprint("world.width=", int(200_000*math.Sqrt(scale))),
		fmt.Sprint("world.height=", int(200_000*math.Sqrt(scale))),
		fmt.Sprint("model.stub.venues=", int(1000*scale)), fmt.Sprint("model.stub.gathering.agents=", int(3000*scale)),
		fmt.Sprint("model.stub.gathering.radius=", int(4000*math.Sqrt(scale))),
		// The limit would allow a healthy step to be skipped.
		"model.url="+modelURL, "model.max_skipped_steps=1000000")
	require.NoError(b, err)
	return loaded
}

// computeLowerBound is that of the town without skipped steps, whose agents take slightly other paths.
func computeLowerBound(b *testing.B, loaded *scenario.Scenario) time.Duration {
	generator, err := workload.NewGenerator(loaded.Spec, loaded.Agents)
	require.NoError(b, err)
	service := baseline.Service{Model: loaded.Spec.Model, TimeScale: *timeScale}
	times := baseline.ComputeTimes(loaded.Spec.GetRules(), generator.GenerateFrames(), service.GetTotalCache(),
		*workerCount**slotCount)
	return numeric.ConvertSeconds(service.CompareTimes(times[0]).LowerBound)
}

// waitForShare returns once that share of the steps is saved. A share of 1 requires the completion of the run.
func (job *job) waitForShare(share float64) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		status, err := job.config.Target.GetStatus(job.b.Context())
		require.NoError(job.b, err)
		if status.State == api.StateCompleted {
			require.EqualValues(job.b, 1, share, "the run completed before its last fault; raise -steps")
			return
		}
		require.Equal(job.b, api.StateRunning, status.State, status.Reason)
		require.Less(job.b, status.StalledSeconds, 300.0, status.LastError)
		if share < 1 && float64(status.SavedSteps) >= share*float64(*agentCount**stepCount) {
			return
		}
	}
}

// injectFaults spreads the faults over the run, and returns the time for which the model was down or slow.
func (job *job) injectFaults(lowerBound time.Duration) (faultTime time.Duration) {
	modelFaultCount := 0
	for _, next := range faults {
		if next.affectsModel {
			modelFaultCount++
		}
	}
	duration := time.Duration(*faultShare * float64(lowerBound) / float64(modelFaultCount))
	for index, next := range faults {
		job.waitForShare(float64(index+1) / float64(len(faults)+1))
		log.Print("fault: ", next.name)
		if next.inject(job, duration); next.affectsModel {
			faultTime += duration
		}
	}
	return faultTime
}

// skipChecker requires that exactly the failing steps are skipped, which the lockstep verifier does not.
type skipChecker struct {
	bench.Target
	agents       []world.Agent
	skippedCount int
}

func (checker *skipChecker) checkRecord(record *world.Record) error {
	id := checker.agents[record.Agent].ID
	if isFailing := isFailingStep(id, record.Step); isFailing != record.IsSkipped() {
		return fmt.Errorf("step %d of agent %q has the error %q, but isFailingStep is %t",
			record.Step, id, record.Error, isFailing)
	} else if isFailing {
		checker.skippedCount++
	}
	return nil
}

func (checker *skipChecker) ScanSteps(
	ctx context.Context, selection api.Selection, visit func(*world.Record) error,
) error {
	return checker.Target.ScanSteps(ctx, selection, func(record *world.Record) error {
		if err := checker.checkRecord(record); err != nil {
			return err
		}
		return visit(record)
	})
}

func TestTheCheckerRequiresExactlyTheFailingStepsToBeSkipped(t *testing.T) {
	checker, failingStep := &skipChecker{agents: []world.Agent{{ID: "a"}}}, world.Step(1)
	for !isFailingStep("a", failingStep) {
		failingStep++
	}
	checkStep := func(step world.Step, text []byte) error {
		return checker.checkRecord(&world.Record{AgentStep: world.AgentStep{Step: step}, Error: text})
	}
	require.NoError(t, checkStep(failingStep, []byte("failed")))
	require.NoError(t, checkStep(failingStep+1, nil))
	require.Error(t, checkStep(failingStep, nil))
	require.Error(t, checkStep(failingStep+1, []byte("failed")))
}

func BenchmarkJob(b *testing.B) {
	directory := b.TempDir()
	model := startGateway(b, directory)
	loaded := loadScenario(b, model.getURL())
	lowerBound, job := computeLowerBound(b, loaded), &job{cluster: startCluster(b, directory, model), model: model}
	var err error
	job.config, err = bench.NewConfig(b.Context(), job.client, "town", loaded, *workerCount)
	require.NoError(b, err)

	startTime := time.Now()
	require.NoError(b, job.config.Target.SubmitRun(b.Context()))
	faultTime := job.injectFaults(lowerBound)
	job.waitForShare(1)
	wallTime := time.Since(startTime)
	excessShare := wallTime.Seconds()/(lowerBound+faultTime).Seconds() - 1

	checker := &skipChecker{Target: job.config.Target, agents: loaded.Agents}
	job.config.Target = checker
	err = bench.CheckRecords(b.Context(), job.config)
	require.NoError(b, err)
	log.Printf("equal to lockstep with %d skipped steps; %d repeated calls; wall time %.1f s, "+
		"lower bound %.1f s, model down or slow for %.1f s, excess %.2f%%", checker.skippedCount,
		model.answeredCount.Load()-int64(*agentCount**stepCount-checker.skippedCount),
		wallTime.Seconds(), lowerBound.Seconds(), faultTime.Seconds(), 100*excessShare)
	b.ReportMetric(100*excessShare, "excess-%")
	b.ReportMetric(100*job.outageCallShare, "outage-calls-%")
	b.ReportMetric(job.recoveryTime.Seconds(), "recovery-s")
	assert.LessOrEqual(b, excessShare, maxExcessShare, "wall time above the lower bound and the faults")
	assert.LessOrEqual(b, job.outageCallShare, maxOutageCallShare, "calls in an outage, as a share of the usual ones")
	assert.LessOrEqual(b, job.recoveryTime, maxRecoveryTime, "time until the rate was back after an outage")
}
