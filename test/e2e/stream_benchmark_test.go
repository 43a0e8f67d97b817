package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/cli/bench"
	"outstep/internal/cli/client"
	"outstep/internal/cli/localcluster"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/world"
)

// BenchmarkViewers runs the town of 20,000 agents on 1,000 slots at a tenth of its time scale, while viewers follow
// a fortieth of its area each. A delay counts from the last status request that found the step incomplete.
func BenchmarkViewers(b *testing.B) {
	for _, viewerCount := range []int{0, 1000} {
		b.Run(fmt.Sprint("viewers=", viewerCount), func(b *testing.B) {
			for range b.N {
				measureViewers(b, viewerCount)
			}
		})
	}
}

func measureViewers(b *testing.B, viewerCount int) {
	const stepCount, worldSize, boxSize = 20, 200_000, 32_000
	b.StopTimer()
	cluster, err := localcluster.Start(b.Context(), localcluster.Config{
		Directory: b.TempDir(), StubCount: 1, Stub: stub.Options{TimeScale: 0.1},
	})
	require.NoError(b, err)
	defer cluster.Kill()
	town, err := scenario.Load("../../examples/town.yaml", fmt.Sprint("steps=", stepCount))
	require.NoError(b, err)
	town.Spec.Model.Urls = cluster.GetStubURLs()
	var clients []*client.Client
	for _, address := range cluster.GetServerAddresses() {
		server, err := client.New([]string{address}, transport.Security{})
		require.NoError(b, err)
		clients = append(clients, server)
	}
	submitted, err := clients[0].SubmitRun(b.Context(), "town", town.Spec, town.Agents, false)
	require.NoError(b, err)
	status, err := clients[0].GetRun(b.Context(), submitted.RunReference)
	require.NoError(b, err)

	var viewers sync.WaitGroup
	arrivalTimes, byteCounts := make([][]time.Time, viewerCount), make([]int, viewerCount)
	for index := range viewerCount {
		x, y := rand.IntN(worldSize-boxSize), rand.IntN(worldSize-boxSize)
		parameters := url.Values{"fields": {"id,x,y"}, "box": {fmt.Sprintf("%d,%d,%d,%d", x, y, x+boxSize, y+boxSize)}}
		viewers.Go(func() {
			position := &client.StreamPosition{NextStep: 1}
			assert.NoError(b, clients[index%len(clients)].FollowSteps(b.Context(), status, position, parameters,
				func(_ world.Step, records []byte) error {
					arrivalTimes[index] = append(arrivalTimes[index], time.Now())
					byteCounts[index] += len(records)
					return nil
				}))
		})
	}
	b.StartTimer()
	require.NoError(b, cluster.StartWorkers(b.Context(), 4, 250))
	completionTimes := pollCompletionTimes(b, clients[0], status)
	b.StopTimer()
	viewers.Wait()

	var serverSeconds float64
	for _, server := range cluster.Servers {
		seconds, _, err := bench.NewLocalProbe(server.GetPID)(context.Background())
		require.NoError(b, err)
		serverSeconds += seconds
	}
	b.ReportMetric(serverSeconds, "server-cpu-s")
	var delays []time.Duration
	var byteCount int
	for index, times := range arrivalTimes {
		require.Len(b, times, stepCount)
		byteCount += byteCounts[index]
		for step, arrivalTime := range times {
			delays = append(delays, arrivalTime.Sub(completionTimes[step]))
		}
	}
	if slices.Sort(delays); len(delays) > 0 {
		b.ReportMetric(float64(byteCount/len(delays)), "B/event")
		for name, index := range map[string]int{
			"p50-ms": len(delays) / 2, "p99-ms": len(delays) * 99 / 100, "max-ms": len(delays) - 1,
		} {
			b.ReportMetric(float64(delays[index].Milliseconds()), name)
		}
	}
}

// pollCompletionTimes returns, for each step from 1, a time at which it was not yet complete.
func pollCompletionTimes(b *testing.B, server *client.Client, run *api.RunStatus) (times []time.Time) {
	for previousTime := time.Now(); len(times) < int(run.Steps); time.Sleep(20 * time.Millisecond) {
		requestTime := time.Now()
		status, err := server.GetRun(b.Context(), run.RunReference)
		require.NoError(b, err)
		for len(times) < int(status.MinStep) {
			times = append(times, previousTime)
		}
		previousTime = requestTime
	}
	return times
}
