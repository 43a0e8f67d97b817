package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"outstep/internal/analysis/stub"
	"outstep/internal/cli/bench"
	"outstep/internal/cli/client"
	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

const (
	metricsTimeout         = 5 * time.Second
	completionPollInterval = 100 * time.Millisecond
	busyMetric             = "outstep_coordinator_busy_seconds_total"
)

// latencies holds the durations of requests of one kind, which may be concurrent.
type latencies struct {
	mutex     sync.Mutex
	durations []time.Duration
}

func (samples *latencies) timeRequest(sendRequest func() error) error {
	startTime := time.Now()
	err := sendRequest()
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	samples.durations = append(samples.durations, time.Since(startTime).Round(time.Millisecond))
	return err
}

func (samples *latencies) String() string {
	sorted := slices.Sorted(slices.Values(samples.durations))
	if len(sorted) == 0 {
		return "no requests"
	}
	return fmt.Sprintf("%d requests, median %v, p99 %v, maximum %v",
		len(sorted), sorted[len(sorted)/2], sorted[len(sorted)*99/100], sorted[len(sorted)-1])
}

type runSample struct {
	*api.RunStatus
	time time.Time
}

func sampleRuns(ctx context.Context, runs []bench.Config) ([]runSample, error) {
	samples := make([]runSample, len(runs))
	return samples, forEachRun(runs, func(index int, run bench.Config) error {
		status, err := run.Target.GetStatus(ctx)
		samples[index] = runSample{status, time.Now()}
		return err
	})
}

// countSavedCalls returns the number of saved steps that took a call.
func countSavedCalls(samples []runSample) (count int64) {
	for _, sample := range samples {
		count += sample.SavedSteps - sample.IdleSteps
	}
	return count
}

func waitForRuns(ctx context.Context, runs []bench.Config) error {
	return forEachRun(runs, func(_ int, run bench.Config) error { return waitForCompletion(ctx, run) })
}

func waitForCompletion(ctx context.Context, run bench.Config) error {
	for {
		status, err := run.Target.GetStatus(ctx)
		switch {
		case err != nil || status.State == api.StateCompleted:
			return err
		case status.State != api.StateRunning:
			return fmt.Errorf("run %s is %s: %s", status.ID, status.State, status.Reason)
		case !contexts.Sleep(ctx, completionPollInterval):
			return context.Cause(ctx)
		}
	}
}

func formatStubURL(address string) string { return "http://" + address + "/step" }

// sumStubStatistics sets only the counts of calls.
func sumStubStatistics(ctx context.Context, addresses []string) (total stub.Statistics, err error) {
	for _, address := range addresses {
		statistics, err := stub.Client{ModelURL: formatStubURL(address)}.GetStatistics(ctx)
		if err != nil {
			return total, fmt.Errorf("read the statistics of stub %s: %w", address, err)
		}
		total.CallCount += statistics.CallCount
		total.CanceledCount += statistics.CanceledCount
		total.OpenCount += statistics.OpenCount
	}
	return total, nil
}

// serverSample has no metrics if its server did not answer.
type serverSample struct {
	address string
	time    time.Time
	// metrics is summed over labels. loopSeconds has busyMetric for each set of labels, which is a scheduling loop.
	metrics, loopSeconds map[string]float64
}

func sampleServer(ctx context.Context, address string, security transport.Security) (serverSample, error) {
	sample := serverSample{address: address, loopSeconds: map[string]float64{}}
	server, err := client.New([]string{address}, security)
	if err != nil {
		return sample, err
	}
	sample.metrics, err = bench.ReadMetrics(ctx, func(ctx context.Context, path string) ([]byte, error) {
		body, err := server.GetBody(ctx, path)
		sample.time = time.Now()
		for line := range strings.Lines(string(body)) {
			if series, ok := strings.CutPrefix(line, busyMetric); ok {
				labels, value, _ := strings.Cut(strings.TrimSpace("."+series), " ")
				sample.loopSeconds[labels], _ = strconv.ParseFloat(value, 64)
			}
		}
		return body, err
	})
	return sample, err
}

func sampleServers(ctx context.Context, cluster *clusterFlags) []serverSample {
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	samples := make([]serverSample, len(cluster.servers))
	var group sync.WaitGroup
	for index, address := range cluster.servers {
		group.Go(func() {
			var err error
			if samples[index], err = sampleServer(ctx, address, cluster.security); err != nil {
				log.Printf("read the metrics of server %s: %v", address, err)
			}
		})
	}
	group.Wait()
	return samples
}

// serverInterval has two samples of the same process.
type serverInterval struct{ first, last serverSample }

// listIntervals leaves out the servers that were down or have restarted.
func listIntervals(before, after []serverSample) (intervals []serverInterval) {
	for index, last := range after {
		interval := serverInterval{before[index], last}
		hasRestarted := interval.getIncrease("process_start_time_seconds") > 1
		if interval.first.metrics == nil || last.metrics == nil || hasRestarted {
			log.Printf("server %s was down or has restarted", last.address)
			continue
		}
		intervals = append(intervals, interval)
	}
	return intervals
}

func (interval serverInterval) getIncrease(name string) float64 {
	return interval.last.metrics[name] - interval.first.metrics[name]
}

func (interval serverInterval) getSeconds() float64 {
	return interval.last.time.Sub(interval.first.time).Seconds()
}

func (interval serverInterval) getCoreCount() float64 {
	return interval.getIncrease("process_cpu_seconds_total") / interval.getSeconds()
}

// listBusyPercentages has an element for each loop that has run on the server.
func (interval serverInterval) listBusyPercentages() (percentages []float64) {
	for _, labels := range slices.Sorted(maps.Keys(interval.last.loopSeconds)) {
		if seconds := interval.last.loopSeconds[labels] - interval.first.loopSeconds[labels]; seconds > 0 {
			percentages = append(percentages, 100*seconds/interval.getSeconds())
		}
	}
	return percentages
}

func printServerLoads(before, after []serverSample, stepRate float64) {
	for _, interval := range listIntervals(before, after) {
		log.Printf("window: server %s: %.2f cores, %.0f µs a step; loops %.0f%% busy", interval.last.address,
			interval.getCoreCount(), 1e6*interval.getCoreCount()/stepRate, interval.listBusyPercentages())
	}
}

func printIncidents(before, after []serverSample) {
	for _, interval := range listIntervals(before, after) {
		log.Printf("in total: server %s: %.0f elections won, %.0f sessions timed out, %.0f calls lost",
			interval.last.address, interval.getIncrease("outstep_raft_elections_won_total"),
			interval.getIncrease("outstep_coordinator_silent_sessions_total"),
			interval.getIncrease("outstep_coordinator_lost_calls_total"))
	}
}
