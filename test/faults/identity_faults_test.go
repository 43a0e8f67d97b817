//go:build linux

package faults

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

// withFoundersInOneZone leaves each shard with one replica on the first three servers, once others are added.
var withFoundersInOneZone = options{
	hasMoves: true, holdsMoves: true, hasDirectWorkers: true, zones: []string{"a", "a", "a", "b", "c", "b", "c"},
}

var identityCases = []targetedFault{
	{buildFounderFault("emptied_founders_of_five", 5, rejoinOlderCluster), listPlazas(varyingModel, threeOnThree)},
	{buildFounderFault("emptied_founders_of_seven", 7, rejoinOlderCluster), listPlazas(varyingModel, threeOnThree)},
	{buildFounderFault("emptied_founders_with_a_run", 5, keepNewerRun), listPlazas(varyingModel, oneOnThree)},
	{fault{"emptied_retired_servers", emptyRetiredServers,
		options{hasMoves: true, holdsMoves: true, hasDirectWorkers: true}}, listPlazas(varyingModel, oneOnThree)},
	{fault{"leftover_server", startLeftoverServer, withGrowth}, listPlazas(varyingModel, threeOnThree)},
}

// buildFounderFault grows the cluster to serverCount, and lets its first three servers create a second one.
func buildFounderFault(name string, serverCount int, resolve func(h *harness, founders []*cluster.Process)) fault {
	return fault{name, func(h *harness) {
		h.growCluster(serverCount - 3)
		h.WaitUntil("each shard has one voter among the founders", func() bool {
			return !slices.ContainsFunc(h.WaitUntilSettled().Shards,
				func(shard cluster.ShardHealth) bool { return shard.Voters[1] <= 3 })
		})
		founders := h.Servers[:3]
		cluster.Kill(founders...)
		createSecondCluster(h, founders)
		resolve(h, founders)
	}, withFoundersInOneZone}
}

// createSecondCluster starts stopped servers on empty disks, which no other server reaches, and workers only too late.
func createSecondCluster(h *harness, founders []*cluster.Process) {
	clusterID := fetchClusterID(h.Servers[len(founders)])
	sendRunUID(h)
	require.NoError(h.t, os.WriteFile(filepath.Join(h.directory, "hold-evidence"), nil, 0o600))
	startEmptyAndCutOff(h, founders)
	for _, founder := range founders {
		h.WaitUntil(founder.Name+" serves a second cluster", founder.IsReady)
		require.NotEqual(h.t, clusterID, fetchClusterID(founder))
	}
	sleepThroughTimeouts()
	h.requireProgress()
	h.controlRun("status") // A new command, whose first addresses are those of the second cluster.
}

func sendRunUID(h *harness) {
	var status struct {
		UID string `json:"uid"`
	}
	h.WaitUntil("a server names the run's uid", func() bool {
		return slices.ContainsFunc(h.Servers, func(server *cluster.Process) bool {
			_, body := server.FetchPath("/v1/runs/" + runID)
			return history.DecodeJSON(body, &status) == nil && status.UID != ""
		})
	})
	h.observer.SetRunUID(status.UID)
}

func startEmptyAndCutOff(h *harness, founders []*cluster.Process) {
	for _, founder := range founders {
		for _, other := range h.Servers[len(founders):] {
			cluster.BlockConnections(other, founder)
		}
	}
	eraseDisks(founders...)
	startProcesses(founders...)
}

// fetchClusterID returns "" if the server refuses the request.
func fetchClusterID(server *cluster.Process) string {
	var list struct {
		ClusterID string `json:"cluster_id"`
	}
	_, body := server.FetchPath("/v1/cluster/servers")
	_ = history.DecodeJSON(body, &list)
	return list.ClusterID
}

// reconnectClusters requires that the second cluster stops answering.
func reconnectClusters(h *harness, founders []*cluster.Process) {
	secondID := fetchClusterID(founders[0])
	h.HealNetwork()
	h.WaitUntil("the second cluster has stopped serving", func() bool {
		h.RequireAllRunning()
		return !slices.ContainsFunc(founders, func(founder *cluster.Process) bool {
			return fetchClusterID(founder) == secondID
		})
	})
}

// rejoinOlderCluster also starts a worker, which is given only the addresses of the second cluster.
func rejoinOlderCluster(h *harness, founders []*cluster.Process) {
	h.StartWorkers(1)
	h.WaitUntil("the new worker is the only one of the second cluster", func() bool {
		var description cluster.Description
		_, body := founders[0].FetchPath("/v1/cluster")
		return history.DecodeJSON(body, &description) == nil && description.WorkerCount == 1
	})
	reconnectClusters(h, founders)
	h.WaitUntilSettled()
	killServers(h, h.Servers[3])
}

// keepNewerRun submits a run to the second cluster, which must still not deny the original's.
func keepNewerRun(h *harness, founders []*cluster.Process) {
	scenarioPath := filepath.Join(h.directory, "newer.yaml")
	require.NoError(h.t, os.WriteFile(scenarioPath, stubScenario, 0o600))
	output, err := exec.Command(h.binary.getPath(h.t), "submit", scenarioPath, "--run-id", "newer",
		"--set", "model.url="+cluster.ModelURL, "--servers", founders[0].GetAddress()).CombinedOutput()
	require.NoError(h.t, err, "%s", output)
	h.requireProgress()

	reconnectClusters(h, founders)
	time.Sleep(4 * time.Second) // Without a run, the servers would have left by now.
	for _, founder := range founders {
		statusCode, body := founder.FetchPath("/v1/runs/newer")
		require.Equal(h.t, http.StatusServiceUnavailable, statusCode, "%s left a cluster with a run", founder.Name)
		require.Contains(h.t, string(body), "stop servers [4 5]")
		require.False(h.t, founder.IsReady())
	}
	h.requireProgress()

	// Both instructions of that message must work.
	h.allowOneDuplicatePerAgent()
	h.recordOutageUntilProgress(func() {
		cluster.Kill(h.Servers[3:]...)
		h.WaitUntil("the second cluster serves its run again", func() bool {
			statusCode, body := founders[0].FetchPath("/v1/runs/newer/snapshots/0")
			return statusCode == http.StatusOK && strings.Contains(string(body), "public")
		})
		startProcesses(h.Servers[3:]...)
	})
	for _, founder := range founders {
		replaceDisks(h, founder)
		h.WaitUntil(founder.Name+" is ready", founder.IsReady)
	}
}

func emptyRetiredServers(h *harness) {
	retired := h.Servers[:h.serverCount]
	replaceAllServers(h)
	createSecondCluster(h, retired)
	logLength := len(retired[0].ReadLog())
	reconnectClusters(h, retired)
	for _, server := range retired {
		server.WaitForExit()
	}
	require.Regexp(h.t, removalPattern, retired[0].ReadLog()[logLength:])
}

// startLeftoverServer starts all servers on empty volumes, adds a server to the cluster that they create, and then
// returns them to their own volumes. The added server lists them as members, and must not interrupt their run.
func startLeftoverServer(h *harness) {
	servers := h.Servers[:h.serverCount]
	h.allowOneDuplicatePerAgent()
	sendRunUID(h)
	createLeftoverServer := func() {
		cluster.Kill(servers...)
		for _, server := range servers {
			server.BackUpDisk()
			server.SwapDisk()
			server.EraseDisk()
			server.Start()
		}
		added := h.CreateServer(servers...)
		h.addServer(added)
		added.Start()
		h.WaitUntil(added.Name+" has saved the map and created a replica", func() bool {
			return slices.ContainsFunc([]int{0, 1, 2}, added.HasReplica)
		})
		cluster.Retire(added)
		cluster.Kill(h.Servers...)
		for _, server := range servers {
			server.SwapDisk()
			server.Start()
		}
	}
	h.recordOutageUntilProgress(func() { pauseDuring(createLeftoverServer, h.Workers...) })

	leftover := h.Servers[h.serverCount]
	leftover.Start()
	sleepThroughTimeouts()
	for _, server := range servers {
		require.True(h.t, server.IsReady(), "%s has stopped serving for a server without a quorum", server.Name)
	}
	h.requireProgress()
	h.controlRun("status")
	h.WaitUntil("the log names the leftover server", func() bool {
		return strings.Contains(servers[0].ReadLog(), "servers of another cluster list this server")
	})
	crashActiveServers(h, cluster.Kill)
	cluster.Kill(leftover)
}
