package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"slices"
	"sync"
	"time"

	"outstep/internal/contexts"
)

const (
	// The stubs are read this often. That adds no load to the servers, and also works while they fail.
	stubSampleInterval = 250 * time.Millisecond
	// A slowdown is a time in which the rate over each slowdownResolution is below minRateShare of the median.
	slowdownResolution = time.Second
	minRateShare       = 0.9
	maxSlowdownCount   = 10
)

// monitor samples the stubs and servers in the background, and prints each interval's rate and load.
type monitor struct {
	interval time.Duration

	mutex sync.Mutex
	calls []callSample
	loads []loadSample
}

type callSample struct {
	time                 time.Time
	callCount, openCount int64
}

// loadSample has the busiest loop of the interval that begins at time.
type loadSample struct {
	time           time.Time
	busyPercentage float64
}

func computeCallRate(first, last callSample) float64 {
	return float64(last.callCount-first.callCount) / last.time.Sub(first.time).Seconds()
}

func startMonitor(ctx context.Context, cluster *clusterFlags, stubs []string, interval time.Duration) *monitor {
	monitor := &monitor{interval: interval}
	go monitor.sampleStubs(ctx, stubs)
	go monitor.printIntervals(ctx, cluster)
	return monitor
}

func (monitor *monitor) sampleStubs(ctx context.Context, stubs []string) {
	for ; ctx.Err() == nil; contexts.Sleep(ctx, stubSampleInterval) {
		if total, err := sumStubStatistics(ctx, stubs); err == nil {
			monitor.mutex.Lock()
			monitor.calls = append(monitor.calls, callSample{time.Now(), total.CallCount, total.OpenCount})
			monitor.mutex.Unlock()
		}
	}
}

func (monitor *monitor) listCallSamples(startTime, endTime time.Time) []callSample {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(monitor.calls), func(sample callSample) bool {
		return sample.time.Before(startTime) || sample.time.After(endTime)
	})
}

func (monitor *monitor) printIntervals(ctx context.Context, cluster *clusterFlags) {
	startTime, before := time.Now(), sampleServers(ctx, cluster)
	for contexts.Sleep(ctx, monitor.interval-time.Since(startTime)) {
		endTime, after := time.Now(), sampleServers(ctx, cluster)
		var coreCounts, busyPercentages []float64
		coordinator := ""
		for _, interval := range listIntervals(before, after) {
			coreCounts = append(coreCounts, interval.getCoreCount())
			busyPercentages = append(busyPercentages, interval.listBusyPercentages()...)
			coordinator += describeCoordinator(interval.last)
		}
		if calls := monitor.listCallSamples(startTime, endTime); len(calls) > 1 {
			last := calls[len(calls)-1]
			log.Printf("%.0f calls/s, %d open; loops %.0f%% busy; servers %.1f cores%s",
				computeCallRate(calls[0], last), last.openCount, busyPercentages, coreCounts, coordinator)
		}
		monitor.mutex.Lock()
		monitor.loads = append(monitor.loads, loadSample{startTime, slices.Max(append(busyPercentages, 0))})
		monitor.mutex.Unlock()
		startTime, before = endTime, after
	}
}

func describeCoordinator(sample serverSample) string {
	getGauge := func(name string) float64 { return sample.metrics["outstep_coordinator_"+name] }
	if getGauge("workers") == 0 {
		return ""
	}
	return fmt.Sprintf(
		"; %s has %.0f workers, %.0f busy and %.0f demanded slots, rate limit %.0f, report interval %.2f s",
		sample.address, getGauge("workers"), getGauge("busy_slots"), getGauge("demanded_slots"),
		getGauge("call_rate_limit"), getGauge("report_interval_seconds"))
}

// listRates returns the rate from each sample to the first that is at least duration later.
func listRates(samples []callSample, duration time.Duration) (rates []float64) {
	lastIndex := 0
	for _, first := range samples {
		for lastIndex < len(samples) && samples[lastIndex].time.Sub(first.time) < duration {
			lastIndex++
		}
		if lastIndex < len(samples) {
			rates = append(rates, computeCallRate(first, samples[lastIndex]))
		}
	}
	return rates
}

func (monitor *monitor) printSummary(startTime, endTime time.Time) {
	samples := monitor.listCallSamples(startTime, endTime)
	rates := listRates(samples, monitor.interval)
	if len(rates) == 0 {
		return
	}
	busyPercentage := 0.0
	monitor.mutex.Lock()
	for _, load := range monitor.loads {
		if load.time.After(startTime) && load.time.Add(monitor.interval).Before(endTime) {
			busyPercentage = max(busyPercentage, load.busyPercentage)
		}
	}
	monitor.mutex.Unlock()
	log.Printf("window: %.0f calls/s; over any %v from %.0f to %.0f calls/s, and the busiest loop %.0f%%",
		computeCallRate(samples[0], samples[len(samples)-1]), monitor.interval, slices.Min(rates), slices.Max(rates),
		busyPercentage)
	printSlowdowns(samples)
}

// printSlowdowns shows how long a failover took. A slowdown lasts from the start of the first slow second, which
// precedes the fault, to that of the next normal one.
func printSlowdowns(samples []callSample) {
	rates := listRates(samples, slowdownResolution)
	if len(rates) == 0 {
		return
	}
	minRate := minRateShare * slices.Sorted(slices.Values(rates))[len(rates)/2]
	count := 0
	for index := 0; index < len(rates); index++ {
		firstIndex, lowestRate := index, math.Inf(1)
		for ; index < len(rates) && rates[index] < minRate; index++ {
			lowestRate = min(lowestRate, rates[index])
		}
		if count += min(1, index-firstIndex); index > firstIndex && count <= maxSlowdownCount {
			log.Printf("window: below %.0f calls/s from %s for %.1f s, down to %.0f", minRate,
				samples[firstIndex].time.Format("15:04:05.0"),
				samples[index].time.Sub(samples[firstIndex].time).Seconds(), lowestRate)
		}
	}
	log.Printf("window: %d slowdowns", count)
}
