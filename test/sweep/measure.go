package main

import (
	"context"
	"errors"
	"fmt"
	"log"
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
	statusInterval = time.Second
	// requestTimeout is long, so that a slow command is timed instead of ending the measurement.
	requestTimeout = 5 * time.Minute
)

// sweep is one measurement: the runs are submitted, warm up, are measured for a window, and then all
// agents of a run reach the same step.
type sweep struct {
	cluster                                        *clusterFlags
	scenarioPath                                   string
	overrides, stubs                               []string
	runCount, workerCount                          int
	warmup, duration, rateInterval, submitInterval time.Duration
	skipsCheck                                     bool

	client    *client.Client
	startTime time.Time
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
	for range sweep.runCount {
		if _, err := sweep.prepareRun(ctx); err != nil {
			return err
		}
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
	for _, run := range sweep.runs {
		if err := submissions.timeRequest(func() error { return run.Target.SubmitRun(ctx) }); err != nil {
			return err
		}
	}
	log.Printf("first submissions: %v", submissions)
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

// prepareRun adds the run with the next seed, once the cluster has its workers.
func (sweep *sweep) prepareRun(ctx context.Context, overrides ...string) (bench.Config, error) {
	seed := len(sweep.runs) + 1
	loaded, err := scenario.Load(sweep.scenarioPath,
		slices.Concat(sweep.overrides, overrides, []string{fmt.Sprintf("seed=%d", seed)})...)
	if err != nil {
		return bench.Config{}, err
	}
	if len(loaded.Spec.Model.Urls) == 0 {
		for _, address := range sweep.stubs {
			loaded.Spec.Model.Urls = append(loaded.Spec.Model.Urls, formatStubURL(address))
		}
	}
	name := fmt.Sprintf("sweep-%d-%d", sweep.startTime.UnixMilli(), seed)
	run, err := bench.NewConfig(ctx, sweep.client, name, loaded, sweep.workerCount)
	if err == nil {
		sweep.runs = append(sweep.runs, run)
	}
	return run, err
}

func (sweep *sweep) measureWindow(ctx context.Context) error {
	runs := sweep.runs
	serversBefore := sampleServers(ctx, sweep.cluster)
	before, err := sampleRuns(ctx, runs)
	if err != nil {
		return err
	}
	window, cancel := context.WithTimeout(ctx, sweep.duration)
	defer cancel()
	var statuses, submissions latencies
	var statusErr, submitErr error
	var commands sync.WaitGroup
	commands.Go(func() {
		for index := 0; statusErr == nil && contexts.Sleep(window, statusInterval); index++ {
			statusErr = statuses.timeRequest(func() error {
				_, err := runs[index%len(runs)].Target.GetStatus(ctx)
				return err
			})
		}
	})
	commands.Go(func() {
		for submitErr == nil && contexts.Sleep(window, sweep.submitInterval) {
			var run bench.Config
			run, submitErr = sweep.prepareRun(ctx, "steps=1")
			if submitErr == nil {
				submitErr = submissions.timeRequest(func() error { return run.Target.SubmitRun(ctx) })
			}
		}
	})
	<-window.Done()
	after, err := sampleRuns(ctx, runs)
	serversAfter := sampleServers(ctx, sweep.cluster)
	commands.Wait()
	if err := errors.Join(err, statusErr, submitErr); err != nil {
		return err
	}
	rates, totalRate := make([]float64, len(runs)), 0.0
	for index, sample := range after {
		if sample.State != api.StateRunning {
			return fmt.Errorf("run %s is %s at the end of the window; raise steps or lower --duration",
				sample.ID, sample.State)
		}
		seconds := sample.time.Sub(before[index].time).Seconds()
		rates[index] = float64(sample.SavedSteps-before[index].SavedSteps) / seconds
		totalRate += rates[index]
	}
	meanRate := totalRate / float64(len(runs))
	log.Printf("window: %.0f steps/s; slowest run %+.1f%%, fastest %+.1f%% of the mean",
		totalRate, 100*(slices.Min(rates)/meanRate-1), 100*(slices.Max(rates)/meanRate-1))
	log.Printf("window: status: %v", statuses)
	log.Printf("window: submissions: %v", submissions)
	printServerLoads(serversBefore, serversAfter, totalRate)
	return nil
}

// finishRuns stops every run, and returns the number of saved steps that took a call.
func (sweep *sweep) finishRuns(ctx context.Context) (int64, error) {
	for previousCount := int64(-1); contexts.Sleep(ctx, 3*statusInterval); {
		stubs, stubErr := sumStubStatistics(ctx, sweep.stubs)
		samples, err := sampleRuns(ctx, sweep.runs)
		if err := errors.Join(stubErr, err); err != nil {
			return 0, err
		}
		savedCount, isRunning := int64(0), stubs.OpenCount > 0
		for index, sample := range samples {
			savedCount += sample.SavedSteps - sample.IdleSteps
			isRunning = isRunning || sample.State == api.StateRunning
			if err := sweep.stopRun(ctx, sweep.runs[index], sample.RunStatus); err != nil {
				log.Printf("pause run %s: %v", sample.ID, err) // The next iteration retries.
			}
		}
		if !isRunning && savedCount == previousCount {
			return savedCount, nil
		}
		previousCount = savedCount
	}
	return 0, context.Cause(ctx)
}

// stopRun pauses run. Unless skipsCheck, it does so at the highest step in progress, where the check then ends.
func (sweep *sweep) stopRun(ctx context.Context, run bench.Config, status *api.RunStatus) error {
	switch {
	case status.State != api.StateRunning:
		return nil
	case sweep.skipsCheck:
		return sweep.client.ControlRun(ctx, status.RunReference, "pause")
	case status.PauseStep > 0:
		return nil
	}
	lastStep := min(status.MaxStep+1, status.Steps)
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
