package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"outstep/internal/cli/bench"
	"outstep/internal/cli/client"
	"outstep/internal/cli/scenario"
	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
)

const (
	stopInterval          = 3 * time.Second
	maxConcurrentRequests = 64
	// agentsPerVenue is that of the example towns.
	agentsPerVenue = 20
	// requestTimeout is long, so that a slow command is timed instead of ending the measurement.
	requestTimeout = 5 * time.Minute
)

// sweep is one measurement: the runs are submitted, warm up, are measured for a window, and then all
// agents of a run reach the same step.
type sweep struct {
	cluster                                                 *clusterFlags
	scenarioPath                                            string
	overrides, stubs                                        []string
	runCount, workerCount                                   int
	warmup, duration, rateInterval, submitInterval          time.Duration
	statusInterval                                          time.Duration
	agentCount, submittedAgentCount, groupCount, pauseCount int
	isUneven                                                bool
	skipsCheck                                              bool

	client    *client.Client
	startTime time.Time
	// template has the scenario without a change of size.
	template bench.Config
	// runs has the runCount measured runs, and then those that were submitted during the window.
	runs []bench.Config
}

func newMeasureCommand(cluster *clusterFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "measure SCENARIO", Short: "Measure concurrent runs and check every record", Args: cobra.ExactArgs(1),
	}
	sweep := &sweep{cluster: cluster, startTime: time.Now()}
	flags := command.Flags()
	flags.StringArrayVar(&sweep.overrides, "set", nil, "override a scenario setting with `KEY=VALUE`")
	flags.StringSliceVar(&sweep.stubs, "stubs", nil,
		"every stub, as `HOST:PORT,...`; workers call these unless model.url is set")
	flags.IntVar(&sweep.runCount, "runs", 32, "submit `N` runs, with the seeds 1 to N")
	flags.IntVar(&sweep.workerCount, "workers", 1, "wait for `N` workers")
	flags.DurationVar(&sweep.warmup, "warmup", 15*time.Second, "the time from the last submission to the window")
	flags.DurationVar(&sweep.duration, "duration", time.Minute, "the length of the window; the runs must outlast it")
	flags.DurationVar(&sweep.rateInterval, "rate-interval", 5*time.Second, "print the call rate this often")
	flags.DurationVar(&sweep.submitInterval, "submit-interval", 25*time.Second,
		"submit a run of one step this often during the window")
	flags.IntVar(&sweep.submittedAgentCount, "submitted-agents", 0, "give those runs `N` agents")
	flags.DurationVar(&sweep.statusInterval, "status-interval", time.Second, "time a status request this often")
	flags.IntVar(&sweep.agentCount, "agents", 0, "give each run `N` agents, in a world of the same density")
	flags.BoolVar(&sweep.isUneven, "uneven", false,
		"draw each size from a quarter to four times --agents, and leave the first run as the scenario has it")
	flags.IntVar(&sweep.groupCount, "groups", 0, "divide the runs among `N` groups")
	flags.IntVar(&sweep.pauseCount, "pause-count", 0, "pause `N` runs for 10 s in the middle of the window")
	flags.BoolVar(&sweep.skipsCheck, "skip-check", false, "pause the runs after the window, and check no record")
	cobra.CheckErr(command.MarkFlagRequired("stubs"))
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		log.SetFlags(log.Lmicroseconds)
		log.SetOutput(command.OutOrStdout())
		sweep.scenarioPath = arguments[0]
		sweep.client, err = client.New(cluster.servers, cluster.security)
		if err != nil {
			return err
		}
		sweep.client.Timeout = requestTimeout
		return sweep.measureCluster(command.Context())
	}
	return command
}

func (sweep *sweep) measureCluster(ctx context.Context) error {
	if err := sweep.prepareRuns(ctx); err != nil {
		return err
	}
	stubsBefore, err := sumStubStatistics(ctx, sweep.stubs)
	if err != nil {
		return err
	}
	serversBefore := sampleServers(ctx, sweep.cluster)
	rateContext, stopRates := context.WithCancel(ctx)
	defer stopRates()
	go printCallRates(rateContext, sweep.stubs, sweep.rateInterval)
	var submissions latencies
	startTime := time.Now()
	err = forEachRun(sweep.runs, func(_ int, run bench.Config) error {
		return submissions.timeRequest(func() error { return run.Target.SubmitRun(ctx) })
	})
	if err != nil {
		return err
	}
	log.Printf("first submissions took %v: %v", time.Since(startTime).Round(time.Millisecond), &submissions)
	contexts.Sleep(ctx, sweep.warmup)
	if err := sweep.measureWindow(ctx); err != nil {
		return err
	}
	savedCount, err := sweep.finishRuns(ctx)
	if err != nil {
		return err
	}
	stopRates()
	stubsAfter, err := sumStubStatistics(ctx, sweep.stubs)
	if err != nil {
		return err
	}
	callCount := stubsAfter.CallCount - stubsBefore.CallCount
	log.Printf("in total: %d calls, %d repeated, %d canceled",
		callCount, callCount-savedCount, stubsAfter.CanceledCount-stubsBefore.CanceledCount)
	printIncidents(serversBefore, sampleServers(ctx, sweep.cluster))
	if sweep.skipsCheck {
		return nil
	}
	return sweep.checkRecords(ctx)
}

func forEachRun(runs []bench.Config, visit func(index int, run bench.Config) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index, run := range runs {
		group.Go(func() error { return visit(index, run) })
	}
	return group.Wait()
}

// prepareRuns returns once the cluster has its workers.
func (sweep *sweep) prepareRuns(ctx context.Context) error {
	loaded, err := scenario.Load(sweep.scenarioPath, sweep.overrides...)
	if err != nil {
		return err
	}
	if sweep.template, err = bench.NewConfig(ctx, sweep.client, "", loaded, sweep.workerCount); err != nil {
		return err
	}
	sweep.runs = make([]bench.Config, sweep.runCount)
	return forEachRun(sweep.runs, func(index int, _ bench.Config) (err error) {
		agentCount := sweep.agentCount
		if sweep.isUneven {
			factor := math.Exp2(4*rand.New(rand.NewPCG(uint64(index), 0)).Float64() - 2)
			agentCount = int(factor*float64(agentCount)) * min(index, 1)
		}
		sweep.runs[index], err = sweep.prepareRun(index, agentCount)
		return err
	})
}

// prepareRun keeps the scenario's size for an agentCount of 0.
func (sweep *sweep) prepareRun(index, agentCount int, overrides ...string) (bench.Config, error) {
	overrides = append(slices.Concat(sweep.overrides, overrides), fmt.Sprint("seed=", index+1))
	if spec := sweep.template.Scenario.Spec; agentCount > 0 {
		scale := math.Sqrt(float64(agentCount) / float64(spec.GetAgentCount()))
		overrides = append(overrides, fmt.Sprint("agents.generate.count=", agentCount),
			fmt.Sprint("world.width=", int(scale*float64(spec.GetWidth()))),
			fmt.Sprint("world.height=", int(scale*float64(spec.GetHeight()))),
			fmt.Sprint("model.stub.venues=", max(1, agentCount/agentsPerVenue)))
	}
	if sweep.groupCount > 0 {
		overrides = append(overrides, fmt.Sprint("group=sweep-", index%sweep.groupCount))
	}
	loaded, err := scenario.Load(sweep.scenarioPath, overrides...)
	if err != nil {
		return bench.Config{}, err
	}
	if len(loaded.Spec.Model.Urls) == 0 {
		for _, address := range sweep.stubs {
			loaded.Spec.Model.Urls = append(loaded.Spec.Model.Urls, formatStubURL(address))
		}
	}
	return sweep.template.ReplaceRun(fmt.Sprintf("sweep-%d-%d", sweep.startTime.UnixMilli(), index+1), loaded), nil
}

// finishRuns stops every run, and returns the number of saved steps that took a call.
func (sweep *sweep) finishRuns(ctx context.Context) (int64, error) {
	for previousCount := int64(-1); contexts.Sleep(ctx, stopInterval); {
		stubs, stubErr := sumStubStatistics(ctx, sweep.stubs)
		samples, err := sampleRuns(ctx, sweep.runs)
		if err := errors.Join(stubErr, err); err != nil {
			return 0, err
		}
		savedCount, isRunning := int64(0), stubs.OpenCount > 0
		for _, sample := range samples {
			savedCount += sample.SavedSteps - sample.IdleSteps
			isRunning = isRunning || sample.State == api.StateRunning
		}
		err = forEachRun(sweep.runs, func(index int, run bench.Config) error {
			return sweep.stopRun(ctx, run, samples[index].RunStatus)
		})
		if err != nil {
			log.Printf("pause a run: %v", err) // The next iteration retries.
		}
		if !isRunning && savedCount == previousCount {
			return savedCount, nil
		}
		previousCount = savedCount
	}
	return 0, context.Cause(ctx)
}

// stopRun pauses run. Unless skipsCheck, it does so just above the steps in progress, where the check then ends.
func (sweep *sweep) stopRun(ctx context.Context, run bench.Config, status *api.RunStatus) error {
	switch {
	case status.State != api.StateRunning:
		return nil
	case sweep.skipsCheck:
		return sweep.client.ControlRun(ctx, status.RunReference, "pause")
	case status.PauseStep > 0:
		return nil
	}
	status, err := run.Target.GetStatus(ctx) // A fast run has passed the step of the sample.
	if err != nil {
		return err
	}
	lastStep := min(status.MaxStep+2, status.Steps)
	run.Scenario.Spec.Steps = int32(lastStep)
	if lastStep == status.Steps {
		return nil
	}
	return sweep.client.SetPauseStep(ctx, status.RunReference, fmt.Sprint(lastStep))
}

func (sweep *sweep) checkRecords(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	recordCount := 0
	for _, run := range sweep.runs {
		recordCount += len(run.Scenario.Agents) * int(run.Scenario.Spec.Steps+1)
		group.Go(func() error {
			if err := bench.CheckRecords(ctx, run); err != nil {
				return fmt.Errorf("run %s: %w", run.RunName, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	log.Printf("all %d records equal those of lockstep", recordCount)
	return nil
}
