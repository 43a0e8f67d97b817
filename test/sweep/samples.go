package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"outstep/internal/analysis/stub"
	"outstep/internal/cli/bench"
	"outstep/internal/cli/client"
	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
)

const metricsTimeout = 10 * time.Second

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

// printCallRates reads the stubs, so it adds no load to the servers and also works while they fail.
func printCallRates(ctx context.Context, stubs []string, interval time.Duration) {
	var previous stub.Statistics
	var previousTime time.Time
	for ; ctx.Err() == nil; contexts.Sleep(ctx, interval) {
		current, err := sumStubStatistics(ctx, stubs)
		if err != nil {
			continue
		}
		if !previousTime.IsZero() {
			log.Printf("%.0f calls/s, %d open",
				float64(current.CallCount-previous.CallCount)/time.Since(previousTime).Seconds(), current.OpenCount)
		}
		previous, previousTime = current, time.Now()
	}
}

// serverSample has no metrics if its server did not answer.
type serverSample struct {
	address string
	time    time.Time
	metrics map[string]float64
}

func sampleServers(ctx context.Context, cluster *clusterFlags) []serverSample {
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	samples := make([]serverSample, len(cluster.servers))
	var group sync.WaitGroup
	for index, address := range cluster.servers {
		group.Go(func() {
			var metrics map[string]float64
			server, err := client.New([]string{address}, cluster.security)
			if err == nil {
				metrics, err = bench.ReadMetrics(ctx, server.GetBody)
			}
			if err != nil {
				log.Printf("read the metrics of server %s: %v", address, err)
			}
			samples[index] = serverSample{address, time.Now(), metrics}
		})
	}
	group.Wait()
	return samples
}

// visitIncreases calls visit for each server whose two samples come from the same process.
func visitIncreases(
	before, after []serverSample, visit func(address string, seconds float64, getIncrease func(name string) float64),
) {
	for index, last := range after {
		first := before[index]
		getIncrease := func(name string) float64 { return last.metrics[name] - first.metrics[name] }
		if first.metrics == nil || last.metrics == nil || getIncrease("process_start_time_seconds") > 1 {
			log.Printf("server %s was down or has restarted", last.address)
			continue
		}
		visit(last.address, last.time.Sub(first.time).Seconds(), getIncrease)
	}
}

func printServerLoads(before, after []serverSample, stepRate float64) {
	visitIncreases(before, after, func(address string, seconds float64, getIncrease func(string) float64) {
		coreCount := getIncrease("process_cpu_seconds_total") / seconds
		log.Printf("window: server %s: %.2f cores, %.0f µs a step; coordinator %.0f%% busy", address,
			coreCount, 1e6*coreCount/stepRate, 100*getIncrease("outstep_coordinator_busy_seconds_total")/seconds)
	})
}

func printIncidents(before, after []serverSample) {
	visitIncreases(before, after, func(address string, _ float64, getIncrease func(string) float64) {
		log.Printf("in total: server %s: %.0f elections won, %.0f sessions timed out, %.0f calls lost", address,
			getIncrease("outstep_raft_elections_won_total"), getIncrease("outstep_coordinator_silent_sessions_total"),
			getIncrease("outstep_coordinator_lost_calls_total"))
	})
}
