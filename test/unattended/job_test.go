//go:build linux

// Package unattended measures whether the main job finishes with nobody watching, alone and as a living town:
//
//	go test ./test/unattended -run '^$' -bench Job -benchtime 1x -timeout 0
//	go test ./test/unattended -run '^$' -bench LivingTown -benchtime 1x -timeout 0
package unattended

import (
	"cmp"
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
	"outstep/internal/analysis/lockstep"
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
	faultShare    = flag.Float64("fault-share", 0.2,
		"the share of the lower bound for which the model is down or slow; 0 injects no fault")
)

const (
	mainAgentCount, mainCrowdSize = 20_000, 3000
	runID                         = "town"
	// maxExcessShare is the target for the wall time above the lower bound plus the time of the model's faults.
	maxExcessShare = 0.05
)

// job sends no command after its submission.
type job struct {
	*cluster
	model                           *gateway
	config                          bench.Config
	lowerBound, faultTime, wallTime time.Duration
	// These are the worst of any outage.
	outageCallShare float64
	recoveryTime    time.Duration
}

func loadScenario(b *testing.B, modelURL string, overrides ...string) *scenario.Scenario {
	scale := float64(*agentCount) / mainAgentCount
	loaded, err := scenario.Load("../../examples/full.yaml", append([]string{
		fmt.Sprint("steps=", *stepCount), fmt.Sprint("agents.generate.count=", *agentCount),
		fmt.Sprint("world.width=", int(200_000*math.Sqrt(scale))),
		fmt.Sprint("world.height=", int(200_000*math.Sqrt(scale))),
		fmt.Sprint("model.stub.venues=", int(1000*scale)),
		fmt.Sprint("model.stub.gathering.agents=", int(mainCrowdSize*scale)),
		fmt.Sprint("model.stub.gathering.radius=", int(4000*math.Sqrt(scale))),
		// The limit would allow a healthy step to be skipped.
		"model.url=" + modelURL, "model.max_skipped_steps=1000000",
	}, overrides...)...)
	require.NoError(b, err)
	return loaded
}

// prepareJob starts the processes, and submits nothing.
func prepareJob(b *testing.B, serverFlags []string, overrides ...string) *job {
	directory := b.TempDir()
	model := startGateway(b, directory)
	loaded := loadScenario(b, model.getURL(), overrides...)
	prepared := &job{model: model, lowerBound: computeLowerBound(b, loaded)}
	prepared.cluster = startCluster(b, directory, model, serverFlags...)
	var err error
	prepared.config, err = bench.NewConfig(b.Context(), prepared.client, runID, loaded, *workerCount)
	require.NoError(b, err)
	return prepared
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
func (job *job) waitForShare(share float64) *api.RunStatus {
	for ; ; time.Sleep(100 * time.Millisecond) {
		status, err := job.config.Target.GetStatus(job.b.Context())
		require.NoError(job.b, err)
		if status.State == api.StateCompleted {
			require.EqualValues(job.b, 1, share, "the run completed before its last fault; raise -steps")
			return status
		}
		require.Equal(job.b, api.StateRunning, status.State, status.Reason)
		require.Less(job.b, status.StalledSeconds, 300.0, status.LastError)
		if share < 1 && float64(status.SavedSteps) >= share*float64(*agentCount**stepCount) {
			return status
		}
	}
}

// injectFaults spreads the faults over the run, and sums the time for which the model was down or slow.
func (job *job) injectFaults() {
	modelFaultCount := 0
	for _, next := range faults {
		if next.affectsModel {
			modelFaultCount++
		}
	}
	duration := time.Duration(*faultShare * float64(job.lowerBound) / float64(modelFaultCount))
	for index, next := range faults {
		status := job.waitForShare(float64(index+1) / float64(len(faults)+1))
		log.Printf("fault after step %d: %s", status.MinStep, next.name)
		if next.inject(job, duration); next.affectsModel {
			job.faultTime += duration
		}
	}
}

// executeRun calls startClients once the run exists, and returns once it is completed.
func (job *job) executeRun(startClients func()) {
	startTime := time.Now()
	require.NoError(job.b, job.config.Target.SubmitRun(job.b.Context()))
	startClients()
	if *faultShare > 0 {
		job.injectFaults()
	}
	job.waitForShare(1)
	job.wallTime = time.Since(startTime)
	log.Printf("wall time %.1f s, lower bound %.1f s, model down or slow for %.1f s",
		job.wallTime.Seconds(), job.lowerBound.Seconds(), job.faultTime.Seconds())
}

// skipChecker requires that exactly the failing steps are skipped, which the lockstep verifier does not.
type skipChecker struct {
	bench.Target
	ids          world.AgentIDs
	skippedCount int
	// visit gets each record.
	visit func(*world.Record) error
}

func (checker *skipChecker) checkRecord(record *world.Record) error {
	id := record.GetID(checker.ids)
	if isFailing := isFailingStep(id, record.Step) && !record.IsBirth(); isFailing != record.IsSkipped() {
		return fmt.Errorf("step %d of agent %q has the error %q, but isFailingStep is %t",
			record.Step, id, record.Error, isFailing)
	} else if isFailing {
		checker.skippedCount++
	}
	return nil
}

type recordVisitor = func(*world.Record) error

func (checker *skipChecker) wrapVisitor(visit recordVisitor) recordVisitor {
	return func(record *world.Record) error {
		return cmp.Or(checker.checkRecord(record), checker.visit(record), visit(record))
	}
}

func (checker *skipChecker) ScanSteps(ctx context.Context, selection api.Selection, visit recordVisitor) error {
	return checker.Target.ScanSteps(ctx, selection, checker.wrapVisitor(visit))
}

func (checker *skipChecker) ScanRecords(ctx context.Context, selection api.Selection, visit recordVisitor) error {
	return checker.Target.ScanRecords(ctx, selection, checker.wrapVisitor(visit))
}

func TestTheCheckerRequiresExactlyTheFailingStepsToBeSkipped(t *testing.T) {
	checker, failingStep := &skipChecker{ids: world.AgentIDs{"a"}}, world.Step(1)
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

// checkRecords compares the run with lockstep, and passes its records to visit.
func (job *job) checkRecords(visit recordVisitor) {
	config := job.config
	status, err := config.Target.GetStatus(job.b.Context())
	require.NoError(job.b, err)
	checker := &skipChecker{Target: config.Target, ids: lockstep.ListIDs(config.Scenario.Agents), visit: visit}
	config.Target = checker
	require.NoError(job.b, bench.CheckRecords(job.b.Context(), config))
	require.EqualValues(job.b, checker.skippedCount, status.SkippedSteps)
	log.Printf("equal to lockstep with %d steps of %d ids, %d of them skipped; %d repeated calls", status.SavedSteps,
		status.AgentCount, status.SkippedSteps, job.model.answeredCount.Load()-status.SavedSteps+status.SkippedSteps)
}

func (job *job) checkOutages() {
	b := job.b
	b.ReportMetric(100*job.outageCallShare, "outage-calls-%")
	b.ReportMetric(job.recoveryTime.Seconds(), "recovery-s")
	assert.LessOrEqual(b, job.outageCallShare, maxOutageCallShare, "calls in an outage, as a share of the usual ones")
	assert.LessOrEqual(b, job.recoveryTime, maxRecoveryTime, "time until the rate was back after an outage")
}

func BenchmarkJob(b *testing.B) {
	job := prepareJob(b, nil)
	job.executeRun(func() {})
	job.checkRecords(func(*world.Record) error { return nil })
	job.checkOutages()
	excessShare := job.wallTime.Seconds()/(job.lowerBound+job.faultTime).Seconds() - 1
	b.ReportMetric(100*excessShare, "excess-%")
	assert.LessOrEqual(b, excessShare, maxExcessShare, "wall time above the lower bound and the faults")
}
