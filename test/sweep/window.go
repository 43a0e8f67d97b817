package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"outstep/internal/cli/client"
	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
)

const (
	// pauseDuration is the time for which --pause-count runs stay paused.
	pauseDuration = 10 * time.Second
	// burstInterval separates the submissions of --burst-count.
	burstInterval = 10 * time.Millisecond
	// maxOpenRequests bounds the requests of one kind that start at fixed intervals.
	maxOpenRequests = 1024
	urgentStepCount = 10
)

func (sweep *sweep) measureWindow(ctx context.Context, monitor *monitor) error {
	before, err := sampleRuns(ctx, sweep.runs)
	if err != nil {
		return err
	}
	serversBefore := sampleServers(ctx, sweep.cluster)
	log.Print("window: begins")
	startTime := time.Now()
	var statuses, submissions latencies
	var commands errgroup.Group
	commands.Go(func() error {
		count := int(sweep.duration / sweep.statusInterval)
		return repeatConcurrently(count, sweep.statusInterval, func(index int) error {
			runs := sweep.runs
			if index%4 == 3 && len(sweep.storedRuns) > 0 {
				runs = sweep.storedRuns
			}
			return statuses.timeRequest(func() error {
				_, err := runs[rand.IntN(len(runs))].Target.GetStatus(ctx)
				return err
			})
		})
	})
	commands.Go(func() error {
		return sweep.submitShortRuns(ctx, int(sweep.duration/sweep.submitInterval), sweep.submitInterval, &submissions)
	})
	if sweep.pauseCount > 0 { // A group with paused runs may lack the ready steps for its share.
		commands.Go(func() error {
			contexts.Sleep(ctx, sweep.duration*2/5)
			samples, err := sampleRuns(ctx, sweep.runs)
			if err == nil {
				_, err = sweep.printRunRates("window: before the pause", before, samples)
			}
			return err
		})
	}
	for index, experiment := range []func(context.Context) error{
		sweep.submitBurst, sweep.pauseAndResume, sweep.compareUrgentRun,
	} {
		commands.Go(func() error {
			contexts.Sleep(ctx, time.Duration(index+1)*sweep.duration/4)
			return experiment(ctx)
		})
	}
	contexts.Sleep(ctx, sweep.duration)
	endTime, serversAfter := time.Now(), sampleServers(ctx, sweep.cluster)
	log.Print("window: ends")
	if err := commands.Wait(); err != nil {
		return err
	}
	after, err := sampleRuns(ctx, sweep.runs)
	if err != nil {
		return err
	}
	totalRate, err := sweep.printRunRates("window", before, after)
	monitor.printSummary(startTime, endTime)
	log.Printf("window: status: %v", &statuses)
	log.Printf("window: submissions: %v", &submissions)
	printServerLoads(serversBefore, serversAfter, totalRate)
	return err
}

// repeatConcurrently starts a request at each interval, so that a slow one delays no other.
func repeatConcurrently(count int, interval time.Duration, sendRequest func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(maxOpenRequests)
	for index, startTime := 0, time.Now(); index < count; index++ {
		time.Sleep(time.Duration(index)*interval - time.Since(startTime))
		group.Go(func() error { return sendRequest(index) })
	}
	return group.Wait()
}

func (sweep *sweep) submitShortRuns(ctx context.Context, count int, interval time.Duration, samples *latencies) error {
	return repeatConcurrently(count, interval, func(int) error {
		run, err := sweep.prepareShortRun(sweep.submittedAgentCount, "steps=1")
		if err != nil {
			return err
		}
		return samples.timeRequest(func() error { return sweep.submitRun(ctx, run) })
	})
}

func (sweep *sweep) submitBurst(ctx context.Context) error {
	if sweep.burstCount == 0 {
		return nil
	}
	var submissions latencies
	log.Print("window: burst begins")
	startTime := time.Now()
	err := sweep.submitShortRuns(ctx, sweep.burstCount, burstInterval, &submissions)
	log.Printf("window: burst: %.1f submissions/s: %v",
		float64(sweep.burstCount)/time.Since(startTime).Seconds(), &submissions)
	return err
}

// pauseAndResume compares the other runs' rate before the pause with that while it is being applied.
func (sweep *sweep) pauseAndResume(ctx context.Context) error {
	if sweep.pauseCount == 0 {
		return nil
	}
	others, paused := sweep.runs[:sweep.runCount-sweep.pauseCount], sweep.runs[sweep.runCount-sweep.pauseCount:]
	controlRuns := func(action string) error {
		startTime := time.Now()
		var requests errgroup.Group
		requests.SetLimit(client.MaxConcurrentRequestCount) // as in `outstep pause`
		for _, run := range paused {
			requests.Go(func() error { return sweep.client.ControlRun(ctx, api.RunReference{ID: run.RunName}, action) })
		}
		err := requests.Wait()
		log.Printf("window: %s of %d runs: %v", action, len(paused), time.Since(startTime).Round(time.Millisecond))
		return err
	}
	first, firstErr := sampleRuns(ctx, others)
	contexts.Sleep(ctx, pauseDuration/2)
	second, secondErr := sampleRuns(ctx, others)
	minEndTime := time.Now().Add(pauseDuration / 2)
	pauseErr := controlRuns("pause")
	contexts.Sleep(ctx, time.Until(minEndTime))
	third, thirdErr := sampleRuns(ctx, others)
	if err := errors.Join(firstErr, secondErr, pauseErr, thirdErr); err != nil {
		return err
	}
	log.Printf("window: the other runs kept %.0f%% of their rate", 100*sumRates(second, third)/sumRates(first, second))
	contexts.Sleep(ctx, pauseDuration/2)
	return controlRuns("resume")
}

// timeUrgentRun includes the submission. Every such run has the same steps and latencies.
func (sweep *sweep) timeUrgentRun(ctx context.Context) (time.Duration, error) {
	run, err := sweep.prepareShortRun(sweep.urgentAgentCount,
		fmt.Sprint("steps=", urgentStepCount), "priority=10", "seed=1")
	if err != nil {
		return 0, err
	}
	startTime := time.Now()
	if err := sweep.submitRun(ctx, run); err != nil {
		return 0, err
	}
	err = waitForCompletion(ctx, run)
	return time.Since(startTime).Round(time.Millisecond), err
}

func (sweep *sweep) compareUrgentRun(ctx context.Context) error {
	if sweep.urgentAgentCount == 0 {
		return nil
	}
	duration, err := sweep.timeUrgentRun(ctx)
	log.Printf("window: urgent run: %v, %.2f times its %v alone",
		duration, duration.Seconds()/sweep.urgentBaseline.Seconds(), sweep.urgentBaseline)
	return err
}

func computeRate(before, after runSample) float64 {
	return float64(after.SavedSteps-before.SavedSteps) / after.time.Sub(before.time).Seconds()
}

func sumRates(before, after []runSample) (totalRate float64) {
	for index := range after {
		totalRate += computeRate(before[index], after[index])
	}
	return totalRate
}

func (sweep *sweep) printRunRates(prefix string, before, after []runSample) (totalRate float64, err error) {
	rates, groupRates := make([]float64, len(after)), make([]float64, max(1, sweep.groupCount))
	for index, sample := range after {
		if sample.State != api.StateRunning {
			return 0, fmt.Errorf("run %s is %s at the end of the window; raise steps or lower --duration",
				sample.ID, sample.State)
		}
		rates[index] = computeRate(before[index], sample)
		groupRates[index%len(groupRates)] += rates[index] / sweep.getWeight(index%len(groupRates))
	}
	totalRate = sumRates(before, after)
	log.Printf("%s: %.0f steps/s; runs %s of the mean, groups %s for each unit of weight",
		prefix, totalRate, describeSpread(rates), describeSpread(groupRates))
	slowestIndex, runningCount, readyCount := slices.Index(groupRates, slices.Min(groupRates)), 0, 0
	for index := slowestIndex; index < len(after); index += len(groupRates) {
		if activity := after[index].Activity; activity != nil {
			runningCount, readyCount = runningCount+activity.RunningCallCount, readyCount+activity.ReadyStepCount
		}
	}
	log.Printf("%s: the slowest group is %s, with %d running calls and %d ready steps",
		prefix, formatGroupName(slowestIndex), runningCount, readyCount)
	return totalRate, nil
}

func describeSpread(rates []float64) string {
	meanRate := 0.0
	for _, rate := range rates {
		meanRate += rate / float64(len(rates))
	}
	return fmt.Sprintf("%+.1f%% to %+.1f%%", 100*(slices.Min(rates)/meanRate-1), 100*(slices.Max(rates)/meanRate-1))
}
