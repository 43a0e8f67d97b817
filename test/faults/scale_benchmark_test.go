//go:build linux

package faults

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/rpc/api"
	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

var scaleShardCount = flag.Int("shard-count", 3, "shards in the benchmarks of large runs and of messages")

const scaleWorkerCount, scaleSlotCount = 8, 500

// scaleCluster counts the calls to its model, and records none.
type scaleCluster struct {
	*cluster.Cluster
	b                    *testing.B
	isSlow               atomic.Bool
	callCount, openCount atomic.Int64
}

type scaleModel func(*scaleCluster, http.ResponseWriter, *http.Request)

// newStubModel serves the stub town at time scale 0, or at 1 while isSlow is set.
func newStubModel(observeCall func(*http.Request)) scaleModel {
	handlers := map[bool]http.Handler{
		false: stub.NewHandlers(stub.Options{})[0], true: stub.NewHandlers(stub.Options{TimeScale: 1})[0],
	}
	return func(c *scaleCluster, writer http.ResponseWriter, request *http.Request) {
		observeCall(request)
		handlers[c.isSlow.Load()].ServeHTTP(writer, request)
	}
}

func startScaleCluster(b *testing.B, serveCall scaleModel) *scaleCluster {
	c := &scaleCluster{b: b}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c.callCount.Add(1)
		c.openCount.Add(1)
		defer c.openCount.Add(-1)
		serveCall(c, writer, request)
	})
	c.Cluster = cluster.Start(b, cluster.Config{
		Binary: productBinary.getPath(b), Directory: createDirectory(b), ServerCount: 3, ShardCount: *scaleShardCount,
		SlotCount: scaleSlotCount, NewModelHandler: func(string) http.Handler { return handler },
		ReplicaCount: 3, LogEvent: func(string, ...any) {},
	})
	c.StartWorkers(scaleWorkerCount)
	return c
}

func (c *scaleCluster) runCommand(arguments ...string) {
	arguments = append(arguments, "--servers", strings.Join(c.GetAddresses(), ","))
	output, err := exec.Command(productBinary.getPath(c.b), arguments...).CombinedOutput()
	require.NoError(c.b, err, "%s", output)
}

// submitTown keeps the density and the plaza of the example.
func (c *scaleCluster) submitTown(name string, agentCount, stepCount int, settings ...string) {
	side := int(math.Sqrt(2e6 * float64(agentCount)))
	arguments := []string{"submit", "../../examples/scale/million.yaml", "--run-id", name}
	for _, setting := range append(settings, "model.url="+cluster.ModelURL+"/"+name, "model.timeout=1h",
		fmt.Sprint("steps=", stepCount), fmt.Sprint("agents.generate.count=", agentCount),
		fmt.Sprint("world.width=", side), fmt.Sprint("world.height=", side),
		fmt.Sprint("model.stub.venues=", agentCount/20)) {
		arguments = append(arguments, "--set", setting)
	}
	c.runCommand(arguments...)
}

func (c *scaleCluster) waitForStatus(name string, isExpected func(history.Status) bool) (status history.Status) {
	for ; !isExpected(status); time.Sleep(20 * time.Millisecond) {
		c.RequireAllRunning()
		if statusCode, body := c.Servers[0].FetchPath("/v1/runs/" + name); statusCode == http.StatusOK {
			require.NoError(c.b, history.DecodeJSON(body, &status))
			require.Equal(c.b, "running", status.State, status.Reason)
		}
	}
	return status
}

// BenchmarkLargeFailover kills the coordinator of a large run whose slots are all busy. "first-call" ends with the
// longest interval without a call. "full-rate" ends when 90% of the slots are busy for good. Use -benchtime=1x.
func BenchmarkLargeFailover(b *testing.B) {
	for _, size := range []struct{ agentCount, skew int }{{20_000, 64}, {200_000, 64}, {1_000_000, 3}} {
		b.Run(fmt.Sprintf("%d_agents_at_skew_%d", size.agentCount, size.skew), func(b *testing.B) {
			var hasStraggler atomic.Bool
			released := make(chan struct{})
			c := startScaleCluster(b, newStubModel(func(*http.Request) {
				if !hasStraggler.Swap(true) {
					<-released
				}
			}))
			c.submitTown(runID, size.agentCount, size.skew+1)
			// This leaves calls for about 15 s before every agent has reached the skew limit.
			c.waitForStatus(runID, func(status history.Status) bool {
				return status.MaxStep >= size.skew-60_000/size.agentCount
			})
			c.isSlow.Store(true)
			c.measureFailover()
			c.isSlow.Store(false)
			close(released)
			c.runCommand("wait", runID)
			c.runCommand("verify", runID)
			b.ReportMetric(float64(c.callCount.Load()-int64(size.agentCount*(size.skew+1))), "duplicates")
		})
	}
}

func (c *scaleCluster) measureFailover() {
	isAtFullRate := func() bool { return c.openCount.Load() >= scaleWorkerCount*scaleSlotCount*9/10 }
	leader, followers := c.FindReplicas(0)
	time.Sleep(3 * time.Second)
	c.WaitUntil("90% of the slots are busy", isAtFullRate)
	c.b.ReportMetric(leader.GetResidentMiB(), "coordinator-MiB")
	c.b.ReportMetric(followers[0].GetResidentMiB(), "follower-MiB")
	startTime, callCount := time.Now(), c.callCount.Load()
	leader.SendSignal(syscall.SIGKILL)
	// The kernel frees a process's memory before it closes its sockets, which is how the others learn of the crash.
	exitTime := make(chan time.Duration, 1)
	go func() {
		leader.WaitForExit()
		exitTime <- time.Since(startTime)
	}()
	var elapsed, lastCall, longestGap, firstCall, fullRate time.Duration
	for ; elapsed < fullRate+2*time.Second; time.Sleep(time.Millisecond) {
		elapsed = time.Since(startTime)
		if !isAtFullRate() {
			fullRate = elapsed
			require.Less(c.b, elapsed, time.Minute, "the slots are not busy again")
		}
		if count := c.callCount.Load(); count > callCount {
			if elapsed-lastCall > longestGap {
				longestGap, firstCall = elapsed-lastCall, elapsed
			}
			callCount, lastCall = count, elapsed
		}
	}
	c.b.ReportMetric((<-exitTime).Seconds()*1000, "exit-ms")
	c.b.ReportMetric(firstCall.Seconds()*1000, "first-call-ms")
	c.b.ReportMetric(fullRate.Seconds()*1000, "full-rate-ms")
}

// BenchmarkLargeSubmission reports a small town's longest interval without a call, by itself and while 1,000,000
// agents are submitted, inspected and controlled. Each of its calls waits for a commit and the coordinator.
// Use -benchtime=1x.
func BenchmarkLargeSubmission(b *testing.B) {
	var mutex sync.Mutex
	var longestGap time.Duration
	lastCallTime := time.Now()
	takeLongestGap := func() float64 {
		mutex.Lock()
		defer mutex.Unlock()
		gap := max(longestGap, time.Since(lastCallTime))
		longestGap = 0
		return gap.Seconds() * 1000
	}
	c := startScaleCluster(b, newStubModel(func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/small") {
			mutex.Lock()
			longestGap, lastCallTime = max(longestGap, time.Since(lastCallTime)), time.Now()
			mutex.Unlock()
		}
	}))
	c.submitTown("small", 200, 1_000_000, "model.stub.gathering.agents=30")
	c.waitForStatus("small", func(status history.Status) bool { return status.MinStep > 100 })
	takeLongestGap()
	time.Sleep(5 * time.Second)
	b.ReportMetric(takeLongestGap(), "gap-before-ms")
	startTime := time.Now()
	c.submitTown("large", 1_000_000, 10, "model.max_concurrent_calls=16")
	b.ReportMetric(time.Since(startTime).Seconds(), "submit-s")
	c.waitForStatus("large", func(status history.Status) bool { return status.SavedSteps > 20_000 })
	b.ReportMetric(takeLongestGap(), "gap-during-ms")
	for _, command := range []string{"status", "pause", "resume"} {
		c.runCommand(command, "large")
		b.ReportMetric(takeLongestGap(), "gap-"+command+"-ms")
	}
	statusCode, body := c.Servers[0].FetchPath("/v1/runs/large/map")
	b.ReportMetric(takeLongestGap(), "gap-map-ms")
	c.runCommand("cancel", "large")
	b.ReportMetric(takeLongestGap(), "gap-cancel-ms")

	require.Equal(b, http.StatusOK, statusCode)
	var liveMap api.Map
	require.NoError(b, json.Unmarshal(body, &liveMap))
	require.Len(b, liveMap.Clocks, 1_000_000)
	c.runCommand("pause", "small")
	c.runCommand("verify", "small")
	c.runCommand("verify", "large")
}
