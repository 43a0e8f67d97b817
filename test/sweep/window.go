package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"outstep/internal/cli/bench"
	"outstep/internal/rpc/api"
)

// pauseDuration is the time for which --pause-count runs stay paused.
const pauseDuration = 10 * time.Second

func (sweep *sweep) measureWindow(ctx context.Context) error {
	runs := sweep.runs
	before, err := sampleRuns(ctx, runs)
	if err != nil {
		return err
	}
	serversBefore := sampleServers(ctx, sweep.cluster)
	log.Print("window: begins")
	window, cancel := context.WithTimeout(ctx, sweep.duration)
	defer cancel()
	var statuses, submissions latencies
	var commands errgroup.Group
	commands.Go(func() error {
		return repeatConcurrently(window, sweep.statusInterval, func(index int) error {
			return statuses.timeRequest(func() error {
				_, err := runs[index%len(runs)].Target.GetStatus(ctx)
				return err
			})
		})
	})
	var mutex sync.Mutex
	commands.Go(func() error {
		return repeatConcurrently(window, sweep.submitInterval, func(index int) error {
			run, err := sweep.prepareRun(len(runs)+index, sweep.submittedAgentCount, "steps=1")
			if err != nil {
				return err
			}
			mutex.Lock()
			sweep.runs = append(sweep.runs, run)
			mutex.Unlock()
			return submissions.timeRequest(func() error { return run.Target.SubmitRun(ctx) })
		})
	})
	commands.Go(func() error { return sweep.pauseAndResume(ctx, runs[len(runs)-sweep.pauseCount:]) })
	<-window.Done()
	serversAfter := sampleServers(ctx, sweep.cluster)
	log.Print("window: ends")
	after, err := sampleRuns(ctx, runs)
	if err != nil {
		return err
	}
	if err := commands.Wait(); err != nil {
		return err
	}
	totalRate, err := sweep.printRunRates(before, after)
	log.Printf("window: status: %v", &statuses)
	log.Printf("window: submissions: %v", &submissions)
	printServerLoads(serversBefore, serversAfter, totalRate)
	return err
}

// repeatConcurrently starts a request at each interval, so that a slow one delays no other.
func repeatConcurrently(ctx context.Context, interval time.Duration, sendRequest func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for index := 0; ; index++ {
		select {
		case <-ticker.C:
			group.Go(func() error { return sendRequest(index) })
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

// pauseAndResume begins in the middle of the window.
func (sweep *sweep) pauseAndResume(ctx context.Context, runs []bench.Config) error {
	if len(runs) == 0 {
		return nil
	}
	for index, action := range []string{"pause", "resume"} {
		time.Sleep([]time.Duration{sweep.duration / 2, pauseDuration}[index])
		startTime := time.Now()
		err := forEachRun(runs, func(_ int, run bench.Config) error {
			return sweep.client.ControlRun(ctx, api.RunReference{ID: run.RunName}, action)
		})
		if err != nil {
			return err
		}
		log.Printf("window: %s of %d runs: %v", action, len(runs), time.Since(startTime).Round(time.Millisecond))
	}
	return nil
}

func (sweep *sweep) printRunRates(before, after []runSample) (totalRate float64, err error) {
	rates, groupRates := make([]float64, len(after)), make([]float64, max(1, sweep.groupCount))
	for index, sample := range after {
		if sample.State != api.StateRunning {
			return 0, fmt.Errorf("run %s is %s at the end of the window; raise steps or lower --duration",
				sample.ID, sample.State)
		}
		seconds := sample.time.Sub(before[index].time).Seconds()
		rates[index] = float64(sample.SavedSteps-before[index].SavedSteps) / seconds
		groupRates[index%len(groupRates)] += rates[index]
		totalRate += rates[index]
	}
	describeSpread := func(rates []float64) string {
		meanRate := totalRate / float64(len(rates))
		return fmt.Sprintf("%+.1f%% to %+.1f%%", 100*(slices.Min(rates)/meanRate-1), 100*(slices.Max(rates)/meanRate-1))
	}
	log.Printf("window: %.0f steps/s; runs %s of the mean, groups %s",
		totalRate, describeSpread(rates), describeSpread(groupRates))
	return totalRate, nil
}
