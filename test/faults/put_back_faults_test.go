//go:build linux

package faults

import (
	"time"

	"outstep/test/faults/cluster"
)

var putBackCases = []targetedFault{
	{buildPutBackFault("newer_disks_return", (*cluster.Process).SwapDisk, 1, 2, 3, 4, 5),
		listPlazas(varyingModel, fiveOnFive)},
	{buildPutBackFault("newer_disks_return_first", (*cluster.Process).SwapDisk, 5, 4, 3, 2, 1),
		listPlazas(varyingModel, fiveOnFive)},
	{buildPutBackFault("newer_disks_return_as_copies", func(server *cluster.Process) {
		server.SwapDisk()
		server.BackUpDisk()
		server.RestoreDisk()
	}, 3, 1, 4, 2, 5), listPlazas(varyingModel, fiveOnFive)},
}

// buildPutBackFault rolls back servers 3 to 5, and then follows the manual: it stops all servers, applies putBack to
// those three, and starts the servers 3 s apart in startOrder. Server 2 lags at the rollback, so an epoch with the old
// disks would lack saved steps. The shards must wait instead, and every step must return without a command.
func buildPutBackFault(name string, putBack func(*cluster.Process), startOrder ...int) fault {
	return fault{name, func(h *harness) {
		keptStep := backUpStoppedCluster(h)
		h.Servers[1].Terminate()
		h.requireProgress()
		h.recorder.RecordUndoneRollback(keptStep, func() {
			for _, server := range h.GetActiveServers(h.Servers[1]) {
				server.Terminate()
			}
			for _, server := range h.Servers[2:] {
				server.SwapDisk()
			}
			startProcesses(h.Servers...)
			h.WaitUntil("a shard waits for the newer disks", h.isRecoveryAdvised)
			cluster.Kill(h.Servers...)
		})
		for _, server := range h.Servers[2:] {
			putBack(server)
		}
		for _, id := range startOrder {
			h.Servers[id-1].Start()
			time.Sleep(3 * time.Second)
		}
		h.WaitUntilReady()
		h.requireProgress()
	}, options{}}
}
