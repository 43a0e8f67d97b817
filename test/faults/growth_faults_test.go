//go:build linux

package faults

import (
	"strconv"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
)

var withGrowth = options{hasMoves: true, hasDirectWorkers: true}

var growthCases = []targetedFault{
	{fault{"grow_and_retire", growAndRetire, withGrowth}, listPlazas(varyingModel, oneOnThree, topology{6, 3, 3})},
	{fault{"retired_servers_return", returnRetiredServers, withGrowth}, listPlazas(varyingModel, threeOnThree)},
	{fault{"decommission_dead_server", decommissionDeadServer, withGrowth}, listPlazas(varyingModel, threeOnThree)},
	{fault{"change_replica_count", changeReplicaCount, withGrowth}, listPlazas(varyingModel, threeOnThree)},
	{fault{"restored_cluster_after_moves", restoreClusterAfterMoves, options{hasMoves: true}},
		listPlazas(cachingModel, fiveOnFive)},
}

func replaceAllServers(h *harness) {
	h.growCluster(h.serverCount)
	h.WaitUntilSettled()
	h.decommissionServers(h.Servers[:h.serverCount]...)
}

// growAndRetire ends with command lines on which every other server has left, the workers' too.
// They must still serve a failover, a restart of all servers and an empty disk.
func growAndRetire(h *harness) {
	replaceAllServers(h)
	killServers(h, h.findLeader())
	h.WaitUntilReady()
	crashActiveServers(h, cluster.Kill)
	replaceDisks(h, h.findLeader())
}

// returnRetiredServers starts each retired server on a disk from its time as a voter, and then on an empty one.
// Neither that disk nor its command line names a current member. The first must stop, and the second only wait.
func returnRetiredServers(h *harness) {
	retired := h.Servers[:h.serverCount]
	for _, server := range retired {
		server.Terminate()
		server.BackUpDisk()
		// The original is set aside, so that its server will not take it for a copy.
		server.SwapDisk()
		server.Start()
		h.WaitUntilSettled()
	}
	replaceAllServers(h)
	for _, server := range retired {
		server.RestoreDisk()
		h.requireRefusedReturn(server)
		server.EraseDisk()
		server.Start()
	}
	sleepThroughTimeouts()
	for _, server := range retired {
		require.Contains(h.t, server.ReadLog(), "outstep cluster init")
		require.False(h.t, server.IsReady(), "%s serves a second cluster", server.Name)
	}
	h.requireProgress()
}

// decommissionDeadServer leaves a disk that is no copy and knows nothing of its removal.
func decommissionDeadServer(h *harness) {
	server := h.findLeader()
	cluster.Kill(server)
	cluster.Retire(server)
	h.growCluster(1)
	h.controlCluster([]*cluster.Process{server}, "decommission")
	killServers(h, h.findLeader())
	h.requireRefusedReturn(server)
	server.EraseDisk()
	h.requireRefusedReturn(server)
}

func (h *harness) setReplicaCount(count int) {
	h.t.Helper()
	h.controlCluster(nil, "set-replicas", strconv.Itoa(count))
	h.SetReplicaCount(count)
	h.WaitUntilSettled()
}

func changeReplicaCount(h *harness) {
	h.growCluster(2)
	h.setReplicaCount(5)
	killServers(h, h.Servers[:2]...)
	h.setReplicaCount(3)
	h.decommissionServers(h.Servers[:2]...)
}

// restoreClusterAfterMoves returns every server to a time before each shard's members changed.
func restoreClusterAfterMoves(h *harness) {
	keptStep := backUpStoppedCluster(h)
	h.setReplicaCount(5)
	h.SetReplicaCount(3)
	h.recordOutageUntilProgress(func() {
		rollBackDisks(h, keptStep, h.Servers, h.Servers, (*cluster.Process).RestoreDisk)
	})
	h.WaitUntilSettled()
}
