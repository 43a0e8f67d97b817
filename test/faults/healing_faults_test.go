//go:build linux

package faults

import (
	"slices"
	"syscall"
	"time"

	"outstep/test/faults/cluster"
)

const shortHealingDelay = 2 * time.Second

var (
	withHealing = options{healingDelay: shortHealingDelay, hasMoves: true}
	// Without regard to these zones, every shard of sixOnSix would have two replicas in one of them.
	withZones = options{healingDelay: shortHealingDelay, hasMoves: true, zones: []string{"a", "a", "b", "b", "c", "c"}}
)

var healingCases = []targetedFault{
	{fault{"random_overlapping_with_healing", injectRandomFaults,
		options{serverBinary: faultyServerBinary, healingDelay: 500 * time.Millisecond, hasMoves: true}},
		listPlazas(varyingModel, fiveOnFive, topology{3, 6, 5})},
	{fault{"three_servers_crash_for_good", func(h *harness) { loseThreeServers(h, syscall.SIGKILL) }, withHealing},
		listPlazas(varyingModel, sixOnSix)},
	{fault{"three_servers_hang_for_good", func(h *harness) { loseThreeServers(h, syscall.SIGSTOP) }, withHealing},
		listPlazas(varyingModel, sixOnSix)},
	{fault{"replaced_majority_returns", returnReplacedMajority, withHealing}, listPlazas(varyingModel, fiveOnFive)},
	{fault{"replaced_leader_wakes", wakeReplacedLeader, withHealing}, listPlazas(varyingModel, topology{3, 6, 5})},
	{fault{"zone_outages", loseZones, withZones}, listPlazas(varyingModel, sixOnSix)},
	{fault{"brief_outages", interruptServersBriefly, options{healingDelay: 5 * outageDuration}},
		listPlazas(varyingModel, sixOnSix)},
}

var jointCrashCases = []targetedFault{
	{fault{"coordinator_and_worker_crash", crashCoordinatorAndWorker, options{maxSavingPause: maxSavingPause}},
		listPlazas(varyingModel, oneOnThree)},
}

// crashCoordinatorAndWorker leaves no coordinator that has seen the worker's session end. The second crash
// would restart the timeout of a worker that is still awaited.
func crashCoordinatorAndWorker(h *harness) {
	h.allowOneDuplicatePerAgent()
	crashed := []*cluster.Process{h.findLeader(), h.Workers[0]}
	cluster.Kill(crashed...)
	startProcesses(crashed...)
	time.Sleep(time.Second)
	killServer(h, h.findLeader())
}

// loseCoordinator sends signal to the coordinator, and returns it once its replicas have been rebuilt elsewhere.
func loseCoordinator(h *harness, signal syscall.Signal) *cluster.Process {
	server := h.findLeader()
	loseServer(h, server, signal)
	return server
}

func loseServer(h *harness, server *cluster.Process, signal syscall.Signal) {
	cluster.Retire(server)
	server.SendSignal(signal)
	h.requireProgress()
	h.WaitUntilSettled()
}

func loseThreeServers(h *harness, signal syscall.Signal) {
	for range 3 {
		loseCoordinator(h, signal)
	}
}

// returnReplacedMajority brings back, with their old disks, two servers that were once a majority of shard 0.
// They must get replicas again, and the run must then survive the loss of another server.
func returnReplacedMajority(h *harness) {
	leader, followers := h.FindReplicas(0)
	lost := []*cluster.Process{leader, followers[0]}
	for _, server := range lost {
		loseServer(h, server, syscall.SIGKILL)
	}
	for _, server := range lost {
		server.Start()
		server.Reactivate()
	}
	h.WaitUntilSettled()
	loseCoordinator(h, syscall.SIGKILL)
}

// wakeReplacedLeader resumes a process that still takes itself for the coordinator and a member of its shards.
func wakeReplacedLeader(h *harness) {
	server := loseCoordinator(h, syscall.SIGSTOP)
	server.SendSignal(syscall.SIGCONT)
	server.Reactivate()
	h.WaitUntilSettled()
}

// loseZones requires that the run survives a zone's outage after each event that places replicas:
// the creation of the cluster, a zone's return, and healing.
func loseZones(h *harness) {
	killServers(h, h.Servers[0:2]...)
	waitForSeparateZones(h)
	pauseServers(h, h.Servers[2:4]...)
	waitForSeparateZones(h)
	loseServer(h, h.Servers[0], syscall.SIGKILL)
	killServers(h, h.Servers[4:6]...)
	waitForSeparateZones(h)
}

func waitForSeparateZones(h *harness) {
	h.WaitUntil("no two replicas of a shard share a zone", func() bool {
		return !slices.ContainsFunc(h.WaitUntilSettled().Shards, func(shard cluster.ShardHealth) bool {
			zones := map[string]bool{}
			for _, id := range shard.Voters {
				zones[h.zones[id-1]] = true
			}
			return len(zones) < len(shard.Voters)
		})
	})
}

// interruptServersBriefly checks the placement before each server returns, since its return would cancel a move.
func interruptServersBriefly(h *harness) {
	requireNoMove := func(server *cluster.Process) {
		sleepThroughTimeouts()
		h.requireInitialPlacement(server)
	}
	cluster.Kill(h.Servers[0])
	requireNoMove(h.Servers[0])
	h.Servers[0].Start()
	h.WaitUntilSettled()

	pauseDuring(func() { requireNoMove(h.Servers[3]) }, h.Servers[3])
	h.WaitUntilSettled()

	h.Isolate(h.Servers[1])
	requireNoMove(h.Servers[1])
	h.HealNetwork()
}
