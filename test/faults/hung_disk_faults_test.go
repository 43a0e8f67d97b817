//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
)

// maxHungDiskPause bounds the pause in saving that one hung disk causes.
const maxHungDiskPause = 3 * time.Second

var diskHangs = []faultyfs.Fault{faultyfs.Frozen, faultyfs.Hung, faultyfs.Stalled}

// listHungDiskCases returns cases that allow no repeated call.
func listHungDiskCases() []targetedFault {
	withoutMoves := options{serverBinary: faultyServerBinary, maxSavingPause: maxHungDiskPause}
	withFetches, withMoves := withoutMoves, withoutMoves
	withFetches.hasLargeValues, withMoves.hasMoves = true, true
	withHealing, withForbiddenHealing := withMoves, withoutMoves
	withHealing.healingDelay, withForbiddenHealing.healingDelay = shortHealingDelay, shortHealingDelay
	cases := []targetedFault{
		{fault{"hung_disks_at_random", hangRandomDisks, withFetches},
			listPlazas(varyingModel, threeOnThree, topology{3, 6, 5})},
		{fault{"hung_leaders_in_turn", hangLeadersInTurn, withoutMoves}, listPlazas(varyingModel, oneOnThree)},
		{fault{"hung_disk_at_start", hangDiskAtStart, withoutMoves}, listPlazas(varyingModel, threeOnThree)},
		{fault{"hung_disks_together", hangAllDisks, withForbiddenHealing}, listPlazas(varyingModel, fiveOnFive)},
		{fault{"hung_disk_is_healed", healHungDisk, withHealing}, listPlazas(varyingModel, fiveOnFive)},
		{fault{"hung_disk_is_decommissioned", decommissionHungDisk, withMoves}, listPlazas(varyingModel, fiveOnFive)},
	}
	for index, role := range moveRoles {
		interrupt := func(h *harness, current move) {
			server := role.findServer(current)
			hangDiskDuring(h, server, diskHangs[(index+server.ID)%2], func() { waitForEndOfMove(h, current, server) })
		}
		for _, row := range []targetedFault{
			buildMoveCase("hung_disk_"+role.name, interrupt), buildCopyCase("hung_disk_"+role.name, interrupt),
		} {
			row.options.maxSavingPause, row.options.healingDelay = maxHungDiskPause, shortHealingDelay
			// After three decommissionings, the seventh server remains as a target for healing.
			cases = append(cases, targetedFault{row.fault, listPlazas(varyingModel, topology{2, 7, 3})})
		}
	}
	for index := range cases {
		cases[index].options.limitsShardPauses = true
	}
	return cases
}

var partialHangCases = []targetedFault{
	{fault{"hung_reads_or_store_files", hangSomeOperations, options{
		serverBinary: faultyServerBinary, tuning: shortLogTuning, outputBytes: 2048, hasLargeValues: true,
		maxSavingPause: maxHungDiskPause, limitsShardPauses: true,
	}}, listPlazas(varyingModel, threeOnThree)},
}

var randomHangCases = []targetedFault{
	{fault{"random_overlapping_with_hung_disks", injectRandomHangs,
		options{serverBinary: faultyServerBinary, healingDelay: 500 * time.Millisecond, hasMoves: true}},
		listPlazas(varyingModel, fiveOnFive, threeOnThree)},
}

// injectRandomHangs is injectRandomFaults with hangs of any number of disks in addition.
func injectRandomHangs(h *harness) {
	runRandomRounds(h, func(h *harness, random *rand.Rand, erasable *cluster.Process) {
		injectRandomFault(h, random, erasable)
		if random.IntN(4) == 0 {
			h.Servers[random.IntN(h.serverCount)].SetDiskFault(diskHangs[random.IntN(len(diskHangs))])
		}
	}, h.requireProgress)
}

// hangDiskDuring requires progress while the disk hangs, and then runs action before the disk returns.
func hangDiskDuring(h *harness, server *cluster.Process, hang faultyfs.Fault, action func()) {
	server.SetDiskFault(hang)
	h.requireProgress()
	action()
	h.requireProgress()
	server.SetDiskFault(faultyfs.NoFault)
}

// requireReportedHang requires that the server is shown as failed, and that it answers from other replicas.
func requireReportedHang(h *harness, server *cluster.Process) {
	h.WaitUntil("a peer reports the hung disk of "+server.Name, func() bool {
		expected := cluster.ServerHealth{ID: server.ID, IsDiskHung: true}
		return slices.Contains(h.GetActiveServers(server)[0].WaitForHealth().Servers, expected)
	})
	for path, expectedCode := range map[string]int{
		"/readyz": http.StatusServiceUnavailable, "/healthz": http.StatusOK, "/metrics": http.StatusOK,
		"/v1/runs/" + runID: http.StatusOK, "/v1/runs/" + runID + "/snapshots/1": http.StatusOK,
	} {
		statusCode, body := server.FetchPath(path)
		require.Equal(h.t, expectedCode, statusCode, "%s of %s: %.200s", path, server.Name, body)
	}
}

// waitForEndOfMove requires that shard 0 leaves both the source and the server whose disk hangs.
func waitForEndOfMove(h *harness, current move, hung *cluster.Process) {
	h.WaitUntil("shard 0 has moved despite the hung disk", func() bool {
		shard := h.GetActiveServers(hung)[0].WaitForHealth().Shards[0]
		return !shard.IsMoving && len(shard.Voters) == h.replicaCount &&
			!slices.Contains(shard.Voters, current.source.ID) && !slices.Contains(shard.Voters, hung.ID)
	})
}

// hangRandomDisks begins each hang while the previous server is still catching up or taking back its leaderships.
func hangRandomDisks(h *harness) {
	random := h.newRandom("")
	for round := range 2 * len(diskHangs) {
		server := h.Servers[random.IntN(h.serverCount)]
		if round%2 == 0 {
			server = h.findLeader()
		}
		hangDiskDuring(h, server, diskHangs[round%len(diskHangs)], func() { requireReportedHang(h, server) })
		time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
	}
}

// hangSomeOperations lets the writes of logs and probes succeed. The hang begins with the next flush or compaction.
func hangSomeOperations(h *harness) {
	for _, hang := range []faultyfs.Fault{faultyfs.HungStore, faultyfs.HungReads} {
		server := h.findLeader()
		hangDiskDuring(h, server, hang, func() { requireReportedHang(h, server) })
		h.WaitUntilReady()
	}
}

// hangLeadersInTurn leaves the last leader only successors whose own disks have just hung.
func hangLeadersInTurn(h *harness) {
	for range 2*h.serverCount + 1 { // The handover of a slow leader can replace each server twice a minute.
		hangDiskDuring(h, h.findLeader(), faultyfs.Frozen, func() {})
	}
}

// hangDiskAtStart interrupts a server's start at later and later points.
func hangDiskAtStart(h *harness) {
	for delay := 5 * time.Millisecond; delay < time.Second; delay *= 3 {
		server := h.findLeader()
		restartProcess(h, server)
		time.Sleep(delay)
		hangDiskDuring(h, server, faultyfs.Hung, sleepThroughTimeouts)
	}
}

// hangAllDisks outlasts the healing delay. The final check requires that no replica has moved.
func hangAllDisks(h *harness) {
	h.recorder.RecordOutage(func() {
		setDiskFaults(h, faultyfs.Frozen)
		sleepThroughTimeouts()
		sleepThroughTimeouts()
		require.ErrorContains(h.t, h.runClusterCommand("status"), "the disk of server 1 does not respond")
		setDiskFaults(h, faultyfs.NoFault)
	})
	h.WaitUntilReady()
	for _, server := range h.Servers {
		for _, message := range []string{"the disk hangs", "storage is slow", "moving replicas"} {
			require.False(h.t, strings.Contains(server.ReadLog(), message), "%s logged %q", server.Name, message)
		}
	}
}

// healHungDisk requires that the server gets replicas again once its disk returns.
func healHungDisk(h *harness) {
	server := h.findLeader()
	cluster.Retire(server)
	hangDiskDuring(h, server, faultyfs.Hung, func() {
		h.WaitUntilSettled()
		requireReportedHang(h, server)
		require.Regexp(h.t, fmt.Sprintf(`(?m)^%d .* disk hung for \d`, server.ID), h.runClusterCommand("status"))
	})
	server.Reactivate()
	h.WaitUntilSettled()
}

func decommissionHungDisk(h *harness) {
	server := h.findLeader()
	cluster.Retire(server)
	hangDiskDuring(h, server, faultyfs.Frozen, func() {
		h.controlCluster([]*cluster.Process{server}, "decommission")
		h.WaitUntilSettled()
	})
	require.Zero(h.t, server.WaitForExit(), "exit code of the decommissioned %s", server.Name)
}
