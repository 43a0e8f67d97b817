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
	"sync"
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

// options has the flags of one measurement.
type options struct {
	overrides, stubs                                []string
	runCount, workerCount, agentCount               int
	groupCount, maxWeight                           int
	warmup, duration, rateInterval, statusInterval  time.Duration
	submitInterval                                  time.Duration
	submittedAgentCount, burstCount, storedRunCount int
	pauseCount, urgentAgentCount                    int
	isUneven, skipsCheck                            bool
}

var measureDefaults = options{
	runCount: 32, workerCount: 1, maxWeight: 1, warmup: 15 * time.Second, duration: time.Minute,
	rateInterval: 5 * time.Second, statusInterval: time.Second, submitInterval: 25 * time.Second,
}

var studioDefaults = options{
	runCount: 1000, workerCount: 4000, agentCount: 150, isUneven: true, groupCount: 50, maxWeight: 1,
	warmup: 30 * time.Second, duration: 10 * time.Minute, rateInterval: 10 * time.Second,
	statusInterval: 50 * time.Millisecond, submitInterval: 25 * time.Second, submittedAgentCount: agentsPerVenue,
	burstCount: 3000, storedRunCount: 10_000, pauseCount: 500, urgentAgentCount: 100,
}

// sweep is one measurement: the runs are submitted, warm up, are measured for a window, and then all
// agents of a run reach the same step.
type sweep struct {
	options
	cluster      *clusterFlags
	scenarioPath string
	client       *client.Client
	startTime    time.Time
	// template has the scenario without a change of size.
	template bench.Config
	// runs has the runCount measured runs, and storedRuns those that have completed before them.
	runs, storedRuns []bench.Config
	// urgentBaseline is the time that the urgent run takes alone.
	urgentBaseline time.Duration

	mutex sync.Mutex
	// shortRuns has every run other than the measured ones. They complete by themselves.
	shortRuns []bench.Config
}

func newMeasureCommand(cluster *clusterFlags, name, description string, defaults options) *cobra.Command {
	command := &cobra.Command{Use: name + " SCENARIO", Short: description, Args: cobra.ExactArgs(1)}
	sweep := &sweep{options: defaults, cluster: cluster, startTime: time.Now()}
	flags := command.Flags()
	addInt := func(value *int, name, usage string) { flags.IntVar(value, name, *value, usage) }
	addDuration := func(value *time.Duration, name, usage string) { flags.DurationVar(value, name, *value, usage) }
	flags.StringArrayVar(&sweep.overrides, "set", nil, "override a scenario setting with `KEY=VALUE`")
	flags.StringSliceVar(&sweep.stubs, "stubs", nil,
		"every stub, as `HOST:PORT,...`; workers call these unless model.url is set")
	addInt(&sweep.runCount, "runs", "submit `N` runs, with the seeds 1 to N")
	addInt(&sweep.workerCount, "workers", "wait for `N` workers")
	addInt(&sweep.agentCount, "agents", "give each run `N` agents and no gathering, in a world of the same density")
	flags.BoolVar(&sweep.isUneven, "uneven", sweep.isUneven,
		"draw each size from a quarter to four times --agents, and leave the first run as the scenario has it")
	addInt(&sweep.groupCount, "groups", "divide the runs among `N` groups")
	addInt(&sweep.maxWeight, "max-weight", "give the groups the weights 1 to `N` in turn")
	addInt(&sweep.storedRunCount, "stored-runs", "first complete `N` runs of one step")
	addDuration(&sweep.warmup, "warmup", "the time from the last submission to the window")
	addDuration(&sweep.duration, "duration", "the length of the window; the runs must outlast it")
	addDuration(&sweep.rateInterval, "rate-interval", "print the call rate and the servers' load this often")
	addDuration(&sweep.statusInterval, "status-interval", "time a status request this often")
	addDuration(&sweep.submitInterval, "submit-interval", "submit a run of one step this often during the window")
	addInt(&sweep.submittedAgentCount, "submitted-agents", "give each run of one step `N` agents")
	addInt(&sweep.burstCount, "burst-count", "submit `N` runs of one step, 100 a second, after a quarter of the window")
	addInt(&sweep.pauseCount, "pause-count", "pause `N` runs for 10 s in the middle of the window")
	addInt(&sweep.urgentAgentCount, "urgent-agents",
		"time a run of `N` agents and a high priority alone, and after three quarters of the window")
	flags.BoolVar(&sweep.skipsCheck, "skip-check", false, "pause the runs after the window, and check no record")
	cobra.CheckErr(command.MarkFlagRequired("stubs"))
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if sweep.pauseCount >= sweep.runCount || sweep.maxWeight < 1 {
			return errors.New("--runs must exceed --pause-count, and --max-weight must be positive")
		}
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
	if err := sweep.prepareCluster(ctx); err != nil {
		return err
	}
	monitorContext, stopMonitor := context.WithCancel(ctx)
	defer stopMonitor()
	monitor := startMonitor(monitorContext, sweep.cluster, sweep.stubs, sweep.rateInterval)
	if err := sweep.submitRuns(ctx, "first submissions", sweep.runs); err != nil {
		return err
	}
	contexts.Sleep(ctx, sweep.warmup)
	if err := sweep.measureWindow(ctx, monitor); err != nil {
		return err
	}
	savedCount, err := sweep.finishRuns(ctx)
	if err != nil {
		return err
	}
	stopMonitor()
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

// submitRun accepts an existing run, which an attempt before a failover has created.
func (sweep *sweep) submitRun(ctx context.Context, run bench.Config) error {
	_, err := sweep.client.SubmitRun(ctx, run.RunName, run.Scenario.Spec, run.Scenario.Agents, false)
	return err
}

func (sweep *sweep) submitRuns(ctx context.Context, description string, runs []bench.Config) error {
	var submissions latencies
	startTime := time.Now()
	err := forEachRun(runs, func(_ int, run bench.Config) error {
		return submissions.timeRequest(func() error { return sweep.submitRun(ctx, run) })
	})
	log.Printf("%s took %v: %v", description, time.Since(startTime).Round(time.Millisecond), &submissions)
	return err
}

// prepareCluster sets the weights, completes the stored runs, and times the urgent run alone.
func (sweep *sweep) prepareCluster(ctx context.Context) (err error) {
	for index := 0; index < sweep.groupCount && sweep.maxWeight > 1; index++ {
		change := api.GroupChange{Weight: new(sweep.getWeight(index))}
		if err := sweep.client.SetGroup(ctx, formatGroupName(index), change); err != nil {
			return err
		}
	}
	if sweep.storedRunCount > 0 {
		sweep.storedRuns = make([]bench.Config, sweep.storedRunCount)
		err = forEachRun(sweep.storedRuns, func(index int, _ bench.Config) (err error) {
			sweep.storedRuns[index], err = sweep.prepareShortRun(sweep.submittedAgentCount, "steps=1")
			return err
		})
		if err != nil {
			return err
		}
		if err := sweep.submitRuns(ctx, "submissions of stored runs", sweep.storedRuns); err != nil {
			return err
		}
		err = waitForRuns(ctx, sweep.storedRuns)
	}
	if err == nil && sweep.urgentAgentCount > 0 {
		sweep.urgentBaseline, err = sweep.timeUrgentRun(ctx)
	}
	return err
}

func formatGroupName(index int) string { return fmt.Sprint("sweep-", index) }

func (sweep *sweep) getWeight(groupIndex int) float64 { return float64(1 + groupIndex%sweep.maxWeight) }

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
	lastOverrides := overrides
	overrides = append(slices.Clone(sweep.overrides), fmt.Sprint("seed=", index+1))
	if spec := sweep.template.Scenario.Spec; agentCount > 0 {
		scale := math.Sqrt(float64(agentCount) / float64(spec.GetAgentCount()))
		overrides = append(overrides, fmt.Sprint("agents.generate.count=", agentCount),
			fmt.Sprint("world.width=", int(scale*float64(spec.GetWidth()))),
			fmt.Sprint("world.height=", int(scale*float64(spec.GetHeight()))),
			fmt.Sprint("model.stub.venues=", max(1, agentCount/agentsPerVenue)), "model.stub.gathering=null")
	}
	if sweep.groupCount > 0 {
		overrides = append(overrides, "group="+formatGroupName(index%sweep.groupCount))
	}
	loaded, err := scenario.Load(sweep.scenarioPath, append(overrides, lastOverrides...)...)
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

// prepareShortRun adds a run to shortRuns. The caller must submit it.
func (sweep *sweep) prepareShortRun(agentCount int, overrides ...string) (bench.Config, error) {
	sweep.mutex.Lock()
	index := len(sweep.shortRuns)
	sweep.shortRuns = append(sweep.shortRuns, bench.Config{})
	sweep.mutex.Unlock()
	run, err := sweep.prepareRun(sweep.runCount+index, agentCount, overrides...)
	sweep.mutex.Lock()
	defer sweep.mutex.Unlock()
	sweep.shortRuns[index] = run
	return run, err
}

// finishRuns stops every run, and returns the number of saved steps that took a call.
func (sweep *sweep) finishRuns(ctx context.Context) (int64, error) {
	for previousCount := int64(-1); contexts.Sleep(ctx, stopInterval); {
		stubs, stubErr := sumStubStatistics(ctx, sweep.stubs)
		samples, err := sampleRuns(ctx, sweep.runs)
		if err := errors.Join(stubErr, err); err != nil {
			return 0, err
		}
		savedCount := countSavedCalls(samples)
		isRunning := stubs.OpenCount > 0 ||
			slices.ContainsFunc(samples, func(sample runSample) bool { return sample.State == api.StateRunning })
		err = forEachRun(sweep.runs, func(index int, run bench.Config) error {
			return sweep.stopRun(ctx, run, samples[index].RunStatus)
		})
		if err != nil {
			log.Printf("pause a run: %v", err) // The next iteration retries.
		}
		if !isRunning && savedCount == previousCount {
			if err := waitForRuns(ctx, sweep.shortRuns); err != nil {
				return 0, err
			}
			samples, err := sampleRuns(ctx, sweep.shortRuns)
			if err != nil {
				return 0, err
			}
			return savedCount + countSavedCalls(samples), nil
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
	for _, run := range slices.Concat(sweep.runs, sweep.shortRuns) {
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
