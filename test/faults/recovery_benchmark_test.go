//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/observer"
)

var (
	faultCount          = flag.Int("fault-count", 21, "faults in each case of BenchmarkRecovery")
	benchmarkAgentCount = flag.Int("agent-count", 2000, "agents in the benchmarks")
	benchmarkLatency    = flag.Duration("latency", 100*time.Millisecond,
		"mean latency of a model call in the benchmarks")
)

// getBenchmarkOptions leaves enough spare slots for the steps of a lost worker.
func getBenchmarkOptions() options {
	return options{agentCount: *benchmarkAgentCount, workerCount: 22, slotCount: *benchmarkAgentCount / 20,
		latency: *benchmarkLatency}
}

// BenchmarkRecovery times the recovery from each of -fault-count faults in one run. Use -benchtime=1x.
func BenchmarkRecovery(b *testing.B) {
	for _, layout := range topologies {
		for _, workload := range workloads {
			for _, measured := range []struct {
				name    string
				signal  syscall.Signal
				measure func(*harness, syscall.Signal, samples)
			}{
				{"leader_crash", syscall.SIGKILL, measureLeaderFault},
				{"leader_silence", syscall.SIGSTOP, measureLeaderFault},
				{"worker_crash", syscall.SIGKILL, measureWorkerFault},
				{"worker_silence", syscall.SIGSTOP, measureWorkerFault},
			} {
				b.Run(fmt.Sprintf("%v-%s-%s", layout, workload, measured.name), func(b *testing.B) {
					h := startHarness(b, setting{layout, workload, varyingModel, false}, getBenchmarkOptions())
					results := samples{}
					h.allowDuplicates()
					for max(len(results["commit-ms"]), len(results["requeue-ms"])) < *faultCount {
						// The random delay varies the phase of the fault relative to the heartbeats.
						time.Sleep(rand.N(500 * time.Millisecond))
						measured.measure(h, measured.signal, results)
					}
					b.ReportMetric(float64(h.getStatus().SavedSteps)/h.recorder.GetTime().Seconds(), "steps/s")
					b.ReportMetric(float64(h.requirePromises().DuplicateCount), "duplicates")
					results.report(b)
				})
			}
		}
	}
}

// samples holds one value per fault for each unit.
type samples map[string][]float64

func (results samples) addValue(unit string, value float64) {
	results[unit] = append(results[unit], value)
}

func (results samples) addDuration(name string, duration time.Duration) {
	results.addValue(name+"-ms", duration.Seconds()*1000)
}

func (results samples) report(b *testing.B) {
	for unit, values := range results {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], "median-"+unit)
		b.ReportMetric(values[len(values)-1], "worst-"+unit)
	}
}

// waitForPeakLoad returns an index that precedes every running call, once a quarter of the agents have one.
func (h *harness) waitForPeakLoad() (firstIndex int) {
	h.WaitUntil("a quarter of the agents have a running call", func() bool {
		firstIndex = max(0, h.recorder.GetFrontier().CallCount-5*h.agentCount)
		return len(h.getRunningCalls(firstIndex, h.Workers...)) >= h.agentCount/4
	})
	return firstIndex
}

func undoSignal(signaled *cluster.Cluster, process *cluster.Process, signal syscall.Signal) {
	if signal == syscall.SIGKILL {
		process.WaitForExit()
		process.Start()
	} else {
		process.SendSignal(syscall.SIGCONT)
	}
	signaled.WaitUntilReady()
}

// measureLeaderFault measures two times from the signal. "commit" ends when every
// shard has served a record that the model returned after the signal. "dispatch"
// ends when the model receives a call whose input holds such a record.
func measureLeaderFault(h *harness, signal syscall.Signal, results samples) {
	const signalDeliveryTime = 5 * time.Millisecond
	leader, followers := h.FindReplicas(0)
	firstIndex, start := h.waitForPeakLoad(), h.recorder.GetTime()
	leader.SendSignal(signal)
	isAnsweredLater := func(call history.Call) bool {
		return call.Outcome == history.Answered && call.End > start+signalDeliveryTime
	}

	probes := map[int]history.AgentStep{}
	h.WaitUntil("the model answers a call of each shard", func() bool {
		for _, call := range h.recorder.GetCalls(firstIndex) {
			// An id ends in its agent's index, which selects the shard.
			if agent, err := strconv.Atoi(call.Agent[len(call.Agent)-7:]); err == nil && isAnsweredLater(call) {
				probes[agent%h.shardCount] = call.AgentStep
			}
		}
		return len(probes) == h.shardCount
	})
	var group sync.WaitGroup
	for _, key := range probes {
		group.Go(func() { waitForRecord(h.t.Context(), followers[0].GetAddress(), key) })
	}
	group.Wait()
	results.addDuration("commit", h.recorder.GetTime()-start)

	h.WaitUntil("a dependent call starts", func() bool {
		answered := map[history.AgentStep]bool{}
		for _, call := range h.recorder.GetCalls(firstIndex) {
			if answered[history.AgentStep{Agent: call.Agent, Step: call.Step - 1}] {
				results.addDuration("dispatch", call.Start-start)
				return true
			}
			answered[call.AgentStep] = isAnsweredLater(call)
		}
		return false
	})
	undoSignal(h.Cluster, leader, signal)
	h.requireProgress()
}

// waitForRecord sends overlapping requests, so that one which waits for the failed server does not delay the result.
func waitForRecord(ctx context.Context, server string, key history.AgentStep) {
	ctx, cancel := context.WithTimeout(ctx, cluster.WaitTimeout)
	defer cancel()
	path := fmt.Sprintf("/v1/runs/%s/agents/%s/steps/%d?wait=20ms", runID, url.PathEscape(key.Agent), key.Step)
	for {
		go func() {
			if statusCode, _, _ := observer.FetchPath(ctx, server, path); statusCode == http.StatusOK {
				cancel()
			}
		}()
		select {
		case <-ctx.Done():
			return
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// measureWorkerFault measures the time from the signal until the last of the worker's unsaved steps is called again.
func measureWorkerFault(h *harness, signal syscall.Signal, results samples) {
	var worker *cluster.Process
	var firstIndex int
	h.WaitUntil("a worker has a call in a fifth of its slots", func() bool {
		worker, firstIndex = h.Workers[rand.IntN(h.workerCount)], h.waitForPeakLoad()
		return len(h.getRunningCalls(firstIndex, worker)) >= h.slotCount/5
	})
	start := h.recorder.GetTime()
	worker.SendSignal(signal)
	// Progress alone proves nothing: the worker's steps may be 64 ahead of the lowest clock.
	sleepThroughTimeouts()
	h.requireProgress()

	var lastRepeat history.Time
	var lostResponseCount float64
	workerCalls := map[history.AgentStep]history.Call{}
	for _, call := range h.recorder.GetCalls(firstIndex) {
		if call.Worker == worker.Name {
			workerCalls[call.AgentStep] = call
		} else if lost, found := workerCalls[call.AgentStep]; found && call.Start > start {
			lastRepeat = call.Start
			if lost.Outcome == history.Answered && lost.End < start {
				lostResponseCount++
			}
		}
	}
	undoSignal(h.Cluster, worker, signal)
	if lastRepeat == 0 {
		// Every call of the worker ended before the signal, so there is nothing to time.
		return
	}
	results.addDuration("requeue", lastRepeat-start)
	// These responses had left the model before the signal, but had not reached a shard.
	results.addValue("responses-lost", lostResponseCount)
}
