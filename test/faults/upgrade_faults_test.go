//go:build linux

package faults

import (
	"slices"

	"outstep/test/faults/cluster"
)

var upgradeCases = []targetedFault{
	{buildUpgradeFault("stopped", stopFirstRelease), listPlazas(varyingModel, oneOnThree, fiveOnFive, sixOnSix)},
	{buildUpgradeFault("killed", killFirstReleaseWithLaggingServer),
		listPlazas(varyingModel, threeOnThree, fiveOnFive, sixOnSix)},
	// The empty server must not take the default for a new cluster, which on five servers is five replicas.
	{buildUpgradeFault("empty_disk", func(h *harness) {
		killFirstRelease(h, h.Servers)
		h.Servers[0].EraseDisk()
	}), listPlazas(varyingModel, threeOnThree, fiveOnFive)},
	{buildUpgradeFault("unfinished_rebuild", killFirstReleaseDuringRebuild), listPlazas(varyingModel, threeOnThree)},
}

// buildUpgradeFault starts the run on the first release, which stop ends. The same command lines must continue it
// with three replicas on the same servers. Then two new servers replace the first.
func buildUpgradeFault(name string, stop func(*harness)) fault {
	return fault{"upgrade_" + name, func(h *harness) {
		h.recordOutageUntilProgress(func() {
			stop(h)
			h.SetBinary(h.binary.getPath(h.t))
			h.observer.SetBinary(h.binary.getPath(h.t))
			startProcesses(h.GetOthers()...)
			h.WaitUntilSettled()
			h.requireInitialPlacement()
			if h.waitForStatus().State == "paused" && h.maxDuplicateCount == 0 {
				h.controlRun("resume")
			}
		})
		h.growCluster(2)
		h.decommissionServers(h.Servers[0])
	}, options{startsOnFirstRelease: true, hasMoves: true, hasDirectWorkers: true}}
}

// stopFirstRelease follows the changelog's upgrade steps, which repeat no call.
func stopFirstRelease(h *harness) {
	h.controlRun("pause")
	for _, process := range slices.Concat(h.Workers, h.Servers) {
		process.Terminate()
	}
	h.recorder.RecordUpgrade(false)
}

func killFirstRelease(h *harness, runningServers []*cluster.Process) {
	h.allowOneDuplicatePerAgent()
	cluster.Kill(slices.Concat(runningServers, h.Workers)...)
	h.waitForStartedCalls()
	h.recorder.RecordUpgrade(true)
}

// killFirstReleaseWithLaggingServer leaves the first server with a short log, which may end in uncommitted entries.
func killFirstReleaseWithLaggingServer(h *harness) {
	cluster.Kill(h.Servers[0])
	h.requireProgress()
	killFirstRelease(h, h.Servers[1:])
}

// killFirstReleaseDuringRebuild leaves the first server with a directory whose replicas are not voters yet.
// The first release needs both peers for a rebuild, and one of them is down.
func killFirstReleaseDuringRebuild(h *harness) {
	cluster.Kill(h.Servers[:2]...)
	h.Servers[0].EraseDisk()
	h.Servers[0].Start()
	sleepThroughTimeouts()
	killFirstRelease(h, h.GetActiveServers(h.Servers[1]))
}
