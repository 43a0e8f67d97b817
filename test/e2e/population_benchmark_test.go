package e2e

import (
	"slices"
	"testing"
	"time"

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

// BenchmarkPopulation compares a town of 100,000 living agents and about 10^6 ids with a fixed one, at zero latency.
// Near the end of the run, it reads the peak memory and kills the coordinator. It then times snapshots.
func BenchmarkPopulation(b *testing.B) {
	for _, name := range []string{"fixed", "births"} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				measurePopulation(b, name == "births")
			}
		})
	}
}

func measurePopulation(b *testing.B, hasBirths bool) {
	cluster, err := localcluster.Start(b.Context(), localcluster.Config{
		Directory: b.TempDir(), ShardCount: 3, WorkerCount: 4, SlotCount: 250, StubCount: 1, Stub: stub.Options{},
	})
	require.NoError(b, err)
	defer cluster.Kill()
	town, err := scenario.Load("../../examples/scale/population.yaml")
	if !hasBirths {
		town, err = scenario.Load("../../examples/scale/population.yaml", "model.stub.population={}")
		town.Spec.MaxAgents = 0
	}
	require.NoError(b, err)
	town.Spec.Model.Urls = cluster.GetStubURLs()
	servers, err := client.New(cluster.GetServerAddresses(), transport.Security{})
	require.NoError(b, err)
	submitted, err := servers.SubmitRun(b.Context(), "town", town.Spec, town.Agents, false)
	require.NoError(b, err)
	run, startTime := submitted.RunReference, time.Now()
	waitForStatus := func(isReached func(*api.RunStatus) bool) *api.RunStatus {
		for ; ; time.Sleep(10 * time.Millisecond) {
			if status, err := servers.GetRun(b.Context(), run); err == nil && isReached(status) {
				return status
			}
		}
	}
	status := waitForStatus(func(status *api.RunStatus) bool { return status.MinStep >= world.Step(town.Spec.Steps)-3 })
	b.ReportMetric(float64(status.SavedSteps)/time.Since(startTime).Seconds(), "steps/s")
	var peakBytes uint64
	for _, server := range cluster.Servers {
		_, residentBytes, err := bench.NewLocalProbe(server.GetPID)(b.Context())
		require.NoError(b, err)
		peakBytes = max(peakBytes, residentBytes)
	}
	b.ReportMetric(float64(peakBytes>>20), "server-MiB")

	clusterStatus, err := servers.GetCluster(b.Context())
	require.NoError(b, err)
	coordinator := cluster.Servers[clusterStatus.Shards[0].Leader-1]
	survivors, err := client.New(slices.DeleteFunc(cluster.GetServerAddresses(), func(address string) bool {
		return address == coordinator.Address
	}), transport.Security{})
	require.NoError(b, err)
	servers, startTime = survivors, time.Now()
	coordinator.Kill()
	status = waitForStatus(func(*api.RunStatus) bool { return true })
	// More steps than slots need tasks from the new coordinator.
	waitForStatus(func(later *api.RunStatus) bool { return later.SavedSteps > status.SavedSteps+3000 })
	b.ReportMetric(time.Since(startTime).Seconds(), "failover-s")

	status = waitForStatus(func(status *api.RunStatus) bool { return status.State == api.StateCompleted })
	var snapshotTimes []time.Duration
	for step := status.MinStep - 4; step <= status.MinStep; step++ {
		startTime = time.Now()
		require.NoError(b, servers.DiscardSnapshot(b.Context(), run, step))
		snapshotTimes = append(snapshotTimes, time.Since(startTime))
	}
	slices.Sort(snapshotTimes)
	b.ReportMetric(snapshotTimes[len(snapshotTimes)/2].Seconds(), "snapshot-s")
	b.ReportMetric(float64(status.AgentCount), "ids")
}
