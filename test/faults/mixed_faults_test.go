//go:build linux

package faults

import (
	"flag"
	"math/rand/v2"
	"syscall"
	"time"

	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
	"outstep/test/faults/modelservice"
)

var mixedSeed = flag.Uint64("seed", 1, "seed of the random fault sequences and bit flips")

var mixedFaults = []fault{{"random_overlapping", injectRandomFaults, withFaultyDisks}}

var mixedCases = []targetedFault{
	{mixedFaults[0], listPlazas(cachingModel, fiveOnFive)},
	{fault{"overlapping_minority_faults", overlapMinorityFaults, withFaultyDisks},
		append(listPlazas(cachingModel, oneOnThree, fiveOnFive), getSpeculativePlaza(threeOnThree))},
	{fault{"crashes_during_recovery", crashDuringRecovery, withFaultyDisks},
		listPlazas(varyingModel, threeOnThree, fiveOnFive)},
	{fault{"temporal_blocks", interruptTemporalBlocks, withPrefixCache}, listPlazas(varyingModel, threeOnThree)},
	{fault{"random_minority_faults", injectRandomMinorityFaults, withFaultyDisks},
		listPlazas(varyingModel, oneOnThree, fiveOnFive)},
}

var withPrefixCache = options{
	serverBinary: faultyServerBinary, agentCount: 160, workerCount: 2, slotCount: 8, cacheSize: 50,
	hasLargeValues: true,
}

// interruptTemporalBlocks requires cache hits to resume after each fault. Lowest step first has almost none.
func interruptTemporalBlocks(h *harness) {
	for _, injectFault := range []func(){
		func() {},
		func() { killServer(h, h.findLeader()) },
		func() { crashAllServers(h, cluster.CutPower) },
	} {
		injectFault()
		h.WaitUntilReady()
		hitCount, callCount := h.town.HitCount.Load(), h.recorder.GetFrontier().CallCount
		h.WaitUntil("a quarter of 2,000 or more calls hit the cache", func() bool {
			newCallCount := h.recorder.GetFrontier().CallCount - callCount
			return newCallCount >= 2000 && 4*int(h.town.HitCount.Load()-hitCount) >= newCallCount
		})
	}
}

// In a large town, workers fetch nearly every value of an input from its shard.
var withLargeTown = options{serverBinary: faultyServerBinary, agentCount: 2000, slotCount: 50, hasLargeValues: true}

var largeTownCases = []targetedFault{
	{fault{"large_town_failovers", failOverAndCutPower, withLargeTown}, listPlazas(varyingModel, fiveOnFive)},
	{fault{"large_town_overlapping", overlapMinorityFaults, withLargeTown}, listPlazas(varyingModel, threeOnThree)},
	{fault{"large_town_rollback", rollBackCluster, withLargeTown}, listPlazas(cachingModel, oneOnThree)},
}

func failOverAndCutPower(h *harness) {
	killServer(h, h.findLeader())
	h.WaitUntilReady()
	crashAllServers(h, cluster.CutPower)
}

// overlapMinorityFaults requires progress while the coordinator, three of the four workers and the model all fail.
func overlapMinorityFaults(h *harness) {
	h.allowOneDuplicatePerAgent()
	leader, followers := h.FindReplicas(0)
	h.service.SetFault(modelservice.CloseMidBody, 200)
	h.Isolate(h.Workers[0])
	h.Partition(h.Workers[3], followers[0])
	pauseDuring(func() {
		cluster.CutPower(leader)
		cluster.Kill(h.Workers[2])
		resetConnections(followers...)
		sleepThroughTimeouts()
		h.requireProgress()
	}, h.Workers[1])
	// The late records of two workers arrive while the server rebuilds its disk.
	leader.EraseDisk()
	startProcesses(leader, h.Workers[2])
	h.HealNetwork()
	h.service.ClearFault()
	h.allowRepeatOfAbortedCalls()
}

// crashDuringRecovery interrupts the recovery from a power loss at later and later points. The workers live.
func crashDuringRecovery(h *harness) {
	h.recorder.RecordOutage(func() {
		cluster.CutPower(h.Servers...)
		for delay := 100 * time.Millisecond; delay < 2500*time.Millisecond; delay += delay / 2 {
			startProcesses(h.Servers...)
			time.Sleep(delay)
			cluster.Kill(h.Servers...)
		}
		startProcesses(h.Servers...)
	})
}

func injectRandomFaults(h *harness) { runRandomRounds(h, injectRandomFault, h.requireProgress) }

// injectRandomBitFlips also damages random files of the server that may lose its disk.
func injectRandomBitFlips(h *harness) {
	h.flushStores()
	runRandomRounds(h, func(h *harness, random *rand.Rand, erasable *cluster.Process) {
		kind, position := essentialKinds[random.IntN(len(essentialKinds))], random.Float64()
		if random.IntN(2) == 0 {
			erasable.FlipBit(findLargestFiles(erasable)[kind], position)
		}
		injectRandomFault(h, random, erasable)
	}, func() {
		h.requireProgress()
		h.requireRepair()
	})
}

// runRandomRounds overlaps faults without regard to the majority, so progress
// is required only after each round. One server per round may lose its disk.
func runRandomRounds(h *harness, inject func(*harness, *rand.Rand, *cluster.Process), requireRecovery func()) {
	const roundCount, faultsPerRound = 3, 16
	random := h.newRandom("")
	for range roundCount {
		erasable := h.Servers[random.IntN(h.serverCount)]
		runRandomRound(h, random, faultsPerRound, func() { inject(h, random, erasable) })
		requireRecovery()
	}
}

func runRandomRound(h *harness, random *rand.Rand, faultCount int, inject func()) {
	h.recorder.RecordOutage(func() {
		for range faultCount {
			h.allowOneDuplicatePerAgent()
			inject()
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		}
		repairFaults(h)
	})
	h.WaitUntilReady()
}

func injectRandomFault(h *harness, random *rand.Rand, erasable *cluster.Process) {
	injectRandomFaultInto(h, random, h.Servers[random.IntN(h.serverCount)], h.Workers[random.IntN(h.workerCount)],
		erasable)
}

// injectRandomMinorityFaults requires progress before any repair. It spares all servers but one, and one worker.
func injectRandomMinorityFaults(h *harness) {
	const roundCount, faultsPerRound = 3, 6
	random := h.newRandom("")
	for range roundCount {
		server := h.findLeader()
		for range faultsPerRound {
			h.allowOneDuplicatePerAgent()
			injectRandomFaultInto(h, random, server, h.Workers[1+random.IntN(h.workerCount-1)], server)
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		}
		h.requireProgress()
		repairFaults(h)
		h.WaitUntilReady()
	}
}

func injectRandomFaultInto(h *harness, random *rand.Rand, server, worker, erasable *cluster.Process) {
	switch random.IntN(11) {
	case 0:
		cluster.CutPower(server)
		server.Start()
	case 1:
		restartProcess(h, worker)
	case 2:
		cluster.Kill(erasable)
		erasable.EraseDisk()
		erasable.Start()
	case 3:
		h.Isolate(server)
	case 4:
		cluster.BlockBytes(server, h.Servers[random.IntN(h.serverCount)])
	case 5:
		server.ResetConnections()
	case 6:
		server.SetDiskFault(faultyfs.Slow)
	case 7:
		worker.SendSignal(syscall.SIGSTOP)
	case 8:
		pauseDuring(func() { time.Sleep(1200 * time.Millisecond) }, server)
	default:
		repairFaults(h)
	}
}

func repairFaults(h *harness) {
	h.HealNetwork()
	setDiskFaults(h, faultyfs.NoFault)
	for _, worker := range h.Workers {
		worker.SendSignal(syscall.SIGCONT)
	}
}
