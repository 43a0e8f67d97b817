//go:build linux

package faults

import (
	"slices"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

// withInitialServersInOneZone leaves each shard with one replica on the first three servers, once others are added.
var withInitialServersInOneZone = options{
	hasMoves: true, holdsMoves: true, hasDirectWorkers: true, zones: []string{"a", "a", "a", "b", "c", "b", "c"},
}

var identityCases = []targetedFault{
	{buildEmptiedFault("emptied_three_of_five", 5, rejoinCluster), listPlazas(varyingModel, threeOnThree)},
	{buildEmptiedFault("emptied_three_of_seven", 7, rejoinCluster), listPlazas(varyingModel, threeOnThree)},
	{buildEmptiedFault("second_cluster", 7, initAndEraseSecondCluster), listPlazas(varyingModel, threeOnThree)},
	{fault{"emptied_retired_servers", emptyRetiredServers,
		options{hasMoves: true, holdsMoves: true, hasDirectWorkers: true}}, listPlazas(varyingModel, oneOnThree)},
	{fault{"leftover_server", startLeftoverServer, withGrowth}, listPlazas(varyingModel, threeOnThree)},
}

// buildEmptiedFault grows the cluster to serverCount, and restarts its first three servers empty and cut off.
func buildEmptiedFault(name string, serverCount int, resolve func(h *harness, emptied []*cluster.Process)) fault {
	return fault{name, func(h *harness) {
		h.growCluster(serverCount - 3)
		h.WaitUntil("each shard has one voter among the initial servers", func() bool {
			return !slices.ContainsFunc(h.WaitUntilSettled().Shards,
				func(shard cluster.ShardHealth) bool { return shard.Voters[1] <= 3 })
		})
		emptied := h.Servers[:3]
		cluster.Kill(emptied...)
		startEmptyAndCutOff(h, emptied)
		resolve(h, emptied)
	}, withInitialServersInOneZone}
}

// startEmptyAndCutOff starts stopped servers on empty disks, which no other server reaches. They must only wait.
func startEmptyAndCutOff(h *harness, emptied []*cluster.Process) {
	for _, server := range emptied {
		for _, other := range h.Servers[len(emptied):] {
			cluster.BlockConnections(other, server)
		}
	}
	eraseDisks(emptied...)
	startProcesses(emptied...)
	sleepThroughTimeouts()
	for _, server := range emptied {
		require.False(h.t, server.IsReady(), "%s serves a second cluster", server.Name)
	}
	h.requireProgress()
	h.controlRun("status") // A new command, whose first addresses are those of the empty servers.
}

// rejoinCluster also starts a worker, which is given only the addresses of the empty servers.
func rejoinCluster(h *harness, _ []*cluster.Process) {
	h.StartWorkers(1)
	h.HealNetwork()
	h.WaitUntilSettled()
	killServers(h, h.Servers[3])
}

// nameCluster makes the readers name the cluster of server, as clients must once an operator has created another.
func nameCluster(h *harness, server *cluster.Process) {
	var list struct {
		ClusterID string `json:"cluster_id"`
	}
	_, body := server.FetchPath("/v1/cluster/servers")
	require.NoError(h.t, history.DecodeJSON(body, &list))
	h.observer.SetClusterID(list.ClusterID)
}

// initSecondCluster gives the empty servers a cluster of their own. Neither cluster may disturb the other.
func initSecondCluster(h *harness, emptied []*cluster.Process) {
	nameCluster(h, h.Servers[len(emptied)])
	h.InitCluster(emptied[0])
	sleepThroughTimeouts()
	h.requireProgress()
	h.HealNetwork()
	sleepThroughTimeouts()
	for _, server := range emptied {
		h.WaitUntil(server.Name+" serves the second cluster", server.IsReady)
	}
	h.requireProgress()
}

func initAndEraseSecondCluster(h *harness, emptied []*cluster.Process) {
	initSecondCluster(h, emptied)
	cluster.Kill(emptied...)
	eraseDisks(emptied...)
	startProcesses(emptied...)
	rejoinCluster(h, emptied)
}

func emptyRetiredServers(h *harness) {
	retired := h.Servers[:h.serverCount]
	replaceAllServers(h)
	startEmptyAndCutOff(h, retired)
	initSecondCluster(h, retired)
	cluster.Kill(retired...)
}

// startLeftoverServer creates another cluster on empty volumes of all servers, adds a server to it, and then
// returns them to their own volumes. The added server lists them as members, and must not interrupt their run.
func startLeftoverServer(h *harness) {
	servers := h.Servers[:h.serverCount]
	h.allowOneDuplicatePerAgent()
	nameCluster(h, servers[0])
	createLeftoverServer := func() {
		cluster.Kill(servers...)
		for _, server := range servers {
			server.BackUpDisk()
			server.SwapDisk()
			server.EraseDisk()
			server.Start()
		}
		h.InitCluster(servers[0])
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
	crashActiveServers(h, cluster.Kill)
	cluster.Kill(leftover)
}
