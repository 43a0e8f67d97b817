//go:build linux

package faults

import (
	"syscall"
	"time"

	"outstep/test/faults/cluster"
)

var staleMapCases = []targetedFault{
	{fault{"random_stale_maps", startRandomStaleServers, withHealing},
		listPlazas(varyingModel, topology{1, 5, 3}, fiveOnFive)},
}

// startRandomStaleServers lets healing replace two replicas of a random shard. Its three former servers then run
// alone, each with an outdated map or none. Only the last of them loses any current data.
func startRandomStaleServers(h *harness) {
	const roundCount = 2
	type diskChange = func(*cluster.Process)
	keepDisk, eraseDisk := func(*cluster.Process) {}, (*cluster.Process).EraseDisk
	restoreMap := func(server *cluster.Process) { server.RunScriptOnDisk(`cp -a "$0.backup"/NODE* "$0"`) }
	random := h.newRandom("")
	for range roundCount {
		former := drawReplicas(h, random, random.IntN(h.shardCount))
		backUpServer(h, former[2])
		for _, server := range former[:2] {
			loseServer(h, server, syscall.SIGKILL)
		}
		h.requireProgress()
		holders := h.GetActiveServers(former[2])
		h.allowOneDuplicatePerAgent()
		h.recordOutageUntilProgress(func() {
			cluster.Kill(h.GetActiveServers()...)
			drawElement(random, []diskChange{keepDisk, eraseDisk, eraseDisk})(former[1])
			drawElement(random, []diskChange{eraseDisk, (*cluster.Process).RestoreDisk, restoreMap})(former[2])
			for _, server := range shuffleProcesses(random, former) {
				server.Start()
				server.Reactivate()
				time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
			}
			sleepThroughElections(h)
			startProcesses(holders...)
		})
		h.WaitUntilSettled()
	}
}
