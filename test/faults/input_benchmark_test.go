//go:build linux

package faults

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/scenario"
	"outstep/test/faults/history"
)

var storedInputCount = flag.Int("stored-input-count", 10_000_000, "inputs in BenchmarkInputFailover")

const inputAgentCount = 20_000

func listTownIDs(b *testing.B) (ids []string) {
	town, err := scenario.Load("../../examples/scale/million.yaml",
		fmt.Sprint("agents.generate.count=", inputAgentCount))
	require.NoError(b, err)
	for _, agent := range town.Agents {
		ids = append(ids, agent.ID)
	}
	return ids
}

// BenchmarkInputs sends inputs at a fixed rate, each in its own goroutine, to a town of 20,000 agents with 1,000 calls
// in flight. "lead" is the input's step minus the agent's clock just before the request. Use -benchtime=1x.
func BenchmarkInputs(b *testing.B) {
	const duration = 20 * time.Second
	for _, rate := range []int{0, 100, 2000} {
		b.Run(fmt.Sprint(rate, "_per_second"), func(b *testing.B) {
			c, ids := startScaleCluster(b, newStubModel(func(*http.Request) {})), listTownIDs(b)
			c.isSlow.Store(true)
			c.submitTown(runID, inputAgentCount, 5000, "model.max_concurrent_calls=1000")
			c.waitForStatus(runID, func(status history.Status) bool { return status.MaxStep > 0 })
			client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}
			count, startTime, firstCallCount := rate*int(duration.Seconds()), time.Now(), c.callCount.Load()
			latencies, leads := make([]time.Duration, count), make([]int, count)
			var senders sync.WaitGroup
			for index := range count {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * duration / time.Duration(count))))
				senders.Go(func() {
					url := "http://" + c.Servers[index%len(c.Servers)].GetAddress() + "/v1/runs/" + runID
					latencies[index], leads[index] = measureInput(b, client, url, ids[rand.IntN(len(ids))], index)
				})
			}
			time.Sleep(time.Until(startTime.Add(duration)))
			b.ReportMetric(float64(c.callCount.Load()-firstCallCount)/time.Since(startTime).Seconds(), "calls/s")
			senders.Wait()
			if slices.Sort(latencies); count > 0 {
				b.ReportMetric(latencies[count/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[count*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(latencies[count-1].Seconds()*1000, "max-ms")
				b.ReportMetric(float64(slices.Max(leads)), "max-lead")
			}
		})
	}
}

func measureInput(b *testing.B, client *http.Client, url, id string, requestID int) (latency time.Duration, lead int) {
	var reply struct {
		Step  int `json:"step"`
		Chain []struct {
			Step int `json:"step"`
		} `json:"chain"`
	}
	decodeReply := func(response *http.Response, err error) bool {
		if !assert.NoError(b, err) {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return assert.Equal(b, http.StatusOK, response.StatusCode, "%s", body) &&
			assert.NoError(b, history.DecodeJSON(body, &reply))
	}
	if !decodeReply(client.Get(url + "/agents/" + id + "/blockers")) { //nolint:bodyclose // decodeReply closes it.
		return 0, 0
	}
	clock, startTime := reply.Chain[0].Step-1, time.Now()
	body := strings.NewReader(fmt.Sprintf(`{"agent":%q,"body":"%0100d"}`, id, requestID))
	//nolint:bodyclose // decodeReply closes it.
	decodeReply(client.Post(fmt.Sprint(url, "/inputs?request_id=", requestID), "application/json", body))
	return time.Since(startTime), reply.Step - clock
}

// BenchmarkInputFailover is BenchmarkLargeFailover for a run that has received half of its inputs. The others are
// spread over its remaining steps. For the later crashes, a straggler widens the skew, so the run has a standby.
// Use -benchtime=1x.
func BenchmarkInputFailover(b *testing.B) {
	const pastStepCount, stepCount, stragglerSkew = 5, 5000, 48
	for _, count := range []int{0, *storedInputCount} {
		b.Run(fmt.Sprint(count, "_inputs"), func(b *testing.B) {
			var needsStraggler atomic.Bool
			c := startScaleCluster(b, newStubModel(func(*http.Request) {
				if needsStraggler.Swap(false) {
					<-b.Context().Done()
				}
			}))
			ids := listTownIDs(b)
			file, err := os.Create(filepath.Join(b.TempDir(), "inputs.jsonl"))
			require.NoError(b, err)
			writer := bufio.NewWriter(file)
			for index := range count {
				step := 1 + index*2*pastStepCount/count
				if step > pastStepCount {
					step = pastStepCount + 1 + (index-count/2)*2*(stepCount-pastStepCount)/count
				}
				fmt.Fprintf(writer, `{"agent":%q,"step":%d,"body":%d}`+"\n", ids[rand.IntN(len(ids))], step, index)
			}
			require.NoError(b, writer.Flush())
			require.NoError(b, file.Close())
			startTime := time.Now()
			c.submitTown(runID, inputAgentCount, stepCount, "inputs.file="+file.Name())
			fmt.Printf("submitted %d inputs in %v\n", count, time.Since(startTime))
			c.waitForStatus(runID, func(status history.Status) bool { return status.MinStep >= 2*pastStepCount })
			fmt.Printf("reached step %d after %v\n", 2*pastStepCount, time.Since(startTime))
			c.measureCrashes(b, "crash")
			needsStraggler.Store(true)
			c.waitForStatus(runID, func(status history.Status) bool {
				return status.MaxStep >= status.MinStep+stragglerSkew
			})
			c.measureCrashes(b, "crash_with_standby")
		})
	}
}

func (c *scaleCluster) measureCrashes(b *testing.B, name string) {
	c.isSlow.Store(true)
	for range 3 {
		b.Run(name, func(b *testing.B) {
			c.b = b
			leader, _ := c.FindReplicas(0)
			c.measureFailover()
			leader.Start()
			c.WaitUntilReady()
		})
	}
	c.b = b
	c.isSlow.Store(false)
}
