//go:build linux

package faults

import (
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
)

var lostMajorityCases = []targetedFault{
	{fault{"recover_from_lagging_replica", recoverFromLaggingReplica, withGrowth},
		listPlazas(varyingModel, threeOnThree, fiveOnFive)},
	{fault{"recover_from_greatest_log", recoverFromGreatestLog, withGrowth},
		listPlazas(varyingModel, topology{3, 5, 5})},
	{fault{"recover_during_decommission", recoverDuringDecommission, withGrowth},
		listPlazas(varyingModel, topology{2, 7, 3})},
	{fault{"missing_volumes", unmountVolumes, options{}},
		listPlazas(varyingModel, oneOnThree, fiveOnFive, topology{3, 5, 5})},
}

var hungMajorityCases = []targetedFault{
	{fault{"recover_from_hung_majority", recoverFromHungMajority,
		options{serverBinary: faultyServerBinary, hasMoves: true}}, listPlazas(varyingModel, fiveOnFive)},
}

// unmountVolumes restarts all servers but a lagging one on empty directories, and later on their own. No step is lost.
func unmountVolumes(h *harness) {
	lagging := h.findFollower()
	others := h.GetActiveServers(lagging)
	cluster.Kill(lagging)
	h.requireProgress()
	h.waitForAcknowledgedStep(h.getStatus().MinStep)
	h.allowOneDuplicatePerAgent()
	h.recordOutageUntilProgress(func() {
		cluster.Kill(others...)
		for _, server := range others {
			server.RunScriptOnDisk(`mv "$0" "$0.volume"`)
		}
		startProcesses(h.Servers...)
		sleepThroughElections(h)
		require.False(h.t, lagging.IsReady(), "%s continues without a majority", lagging.Name)
		require.ErrorContains(h.t, h.runClusterCommand("status"), "unavailable")
		cluster.Kill(others...)
		for _, server := range others {
			server.RunScriptOnDisk(`rm -r "$0" && mv "$0.volume" "$0"`)
		}
		startProcesses(others...)
	})
}

// recoverCluster requires that survivor waits for the command, which must refuse to count it as lost.
func recoverCluster(h *harness, survivor *cluster.Process, lost []*cluster.Process) {
	cluster.Retire(lost...)
	sleepThroughTimeouts()
	require.False(h.t, survivor.IsReady(), "%s is ready without a majority", survivor.Name)
	require.Error(h.t, h.runClusterCommand("recover", "--yes", strconv.Itoa(survivor.ID)))
	h.controlCluster(lost, "recover", "--yes")
	h.WaitUntilSettled()
}

// replaceLostServers requires that the cluster tolerates a failure again, and that no lost server can rejoin it.
func replaceLostServers(h *harness, lost []*cluster.Process) {
	for _, server := range lost {
		h.requireRefusedReturn(server)
	}
	h.growCluster(len(lost))
	h.WaitUntilSettled()
	killServers(h, h.findLeader())
}

// recoverFromLaggingReplica leaves shard 0 with one replica, which lacks the latest steps.
func recoverFromLaggingReplica(h *harness) {
	lost, survivor, keptStep := h.Servers[:2], h.Servers[2], h.getStatus().MinStep
	h.requireProgress()
	cluster.Kill(survivor)
	h.requireProgress()
	h.recordOutageUntilProgress(func() {
		cluster.Kill(lost...)
		sleepThroughTimeouts()
		h.recorder.RecordRollback(keptStep)
		survivor.Start()
		if h.serverCount == 3 {
			// A recovery needs two servers, of which one may be empty.
			lost[0].EraseDisk()
			lost[0].Start()
			lost = lost[1:]
		}
		recoverCluster(h, survivor, lost)
		repairCut(h, keptStep, rewindRun)
	})
	replaceLostServers(h, lost)
}

// recoverFromGreatestLog loses three of five replicas. Servers 1 and 2 lag, so every step that is saved without them
// is on server 5. Servers 1 and 5 survive, and no step may be lost.
func recoverFromGreatestLog(h *harness) {
	lagging, lost := h.Servers[0], h.Servers[1:4]
	cluster.Kill(h.Servers[:2]...)
	h.requireProgress()
	h.waitForAcknowledgedStep(h.getStatus().MinStep)
	h.recordOutageUntilProgress(func() {
		cluster.Kill(h.Servers[2:4]...)
		lagging.Start()
		recoverCluster(h, lagging, lost)
	})
	replaceLostServers(h, lost)
}

// recoverFromHungMajority hangs two of the three disks of shard 0. Those servers could commit again if their disks
// returned, so the recovery must be refused until they have stopped.
func recoverFromHungMajority(h *harness) {
	lost, survivor, keptStep := h.Servers[:2], h.Servers[2], h.getStatus().MinStep
	h.requireProgress()
	h.recordOutageUntilProgress(func() {
		for _, server := range lost {
			server.SetDiskFault(faultyfs.Hung)
		}
		sleepThroughTimeouts()
		require.ErrorContains(h.t, h.runClusterCommand("recover", "--yes", "1", "2"), "node 1 still runs")
		cluster.Kill(lost...)
		setDiskFaults(h, faultyfs.NoFault)
		h.recorder.RecordRollback(keptStep)
		recoverCluster(h, survivor, lost)
		repairCut(h, keptStep, rewindRun)
	})
	replaceLostServers(h, lost)
}

// recoverDuringDecommission loses the majority of shard 1 while server 7, which has no replica, is being removed.
// The recovery cannot know whether that removal was reported, so it must not choose that server.
func recoverDuringDecommission(h *harness) {
	lost, survivor, drained, keptStep := h.Servers[3:5], h.Servers[5], h.Servers[6], h.getStatus().MinStep
	h.requireProgress()
	cluster.Retire(drained)
	h.recordOutageUntilProgress(func() {
		cluster.Kill(lost...)
		sleepThroughTimeouts()
		h.recorder.RecordRollback(keptStep)
		h.controlCluster(h.Servers[6:], "decommission", "--no-wait")
		recoverCluster(h, survivor, lost)
		repairCut(h, keptStep, rewindRun)
	})
	h.decommissionServers(drained)
	const creationText = "creating a replica"
	require.Contains(h.t, survivor.ReadLog(), creationText)
	require.False(h.t, strings.Contains(drained.ReadLog(), creationText), "the drained server was given a replica")
}
