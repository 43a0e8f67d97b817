//go:build linux

package faults

import (
	"regexp"
	"slices"
	"strconv"

	"outstep/test/faults/cluster"
)

// relayCases have sessions on every server. In those of buildRelayFault, one server's fault may repeat no call.
var relayCases = []targetedFault{
	buildRelayFault("relay_killed", findBusiestRelay, killThroughTimeouts, oneOnThree, sixOnSix),
	buildRelayFault("relay_frozen", findBusiestRelay, pauseThroughTimeouts, oneOnThree, threeOnThree),
	buildRelayFault("relay_isolated", findBusiestRelay, blockThroughTimeouts(
		func(h *harness, relay, _ *cluster.Process) { h.Isolate(relay) }), oneOnThree),
	buildRelayFault("relay_partitioned_from_servers", findBusiestRelay, blockThroughTimeouts(
		func(h *harness, relay, _ *cluster.Process) { h.Partition(relay, h.Servers...) }), threeOnThree),
	buildRelayFault("relay_partitioned_from_workers", findBusiestRelay, blockThroughTimeouts(
		func(h *harness, relay, _ *cluster.Process) { h.Partition(relay, h.Workers...) }), oneOnThree),
	buildRelayFault("relay_cannot_send", findBusiestRelay, blockThroughTimeouts(
		func(_ *harness, relay, leader *cluster.Process) { cluster.BlockBytes(relay, leader) }), oneOnThree),
	buildRelayFault("relay_cannot_receive", findBusiestRelay, blockThroughTimeouts(
		func(_ *harness, relay, leader *cluster.Process) { cluster.BlockBytes(leader, relay) }), oneOnThree),
	buildRelayFault("relay_loses_killed_coordinator", (*harness).findLeader, killThroughTimeouts, oneOnThree),
	buildRelayFault("relay_loses_frozen_coordinator", (*harness).findLeader, pauseThroughTimeouts, oneOnThree),
	addRelays(fault{"relay_loses_killed_workers", func(h *harness) { killWorkers(h, h.Workers[:4]) },
		options{slotCount: 5}}, oneOnThree),
	addRelays(fault{"relay_loses_frozen_workers", func(h *harness) { pauseWorkers(h, h.Workers[:4]) },
		options{slotCount: 5}}, oneOnThree),
	addRelays(fault{"relay_rolling_restart", func(h *harness) { restartGracefully(h, h.GetOthers()) }, options{}},
		threeOnThree),
	addRelays(fault{"relay_reset_connections", func(h *harness) { resetConnections(h.GetOthers()...) }, options{}},
		threeOnThree),
	// The coordinator and every relay come back as servers of a second cluster.
	addRelays(buildEmptiedFault("relay_of_another_cluster", 5, initAndEraseSecondCluster), threeOnThree),
}

// addRelays injects the fault once a relay has sessions. The chance that none of 8 workers selects one is 1 in 10^6.
func addRelays(injected fault, layouts ...topology) targetedFault {
	inject := injected.inject
	injected.options.workerCount, injected.options.tuning.Coordinator.MaxDirectSessionCount = 8, 1
	injected.inject = func(h *harness) {
		findBusiestRelay(h)
		sleepThroughTimeouts() // The other workers move meanwhile.
		inject(h)
	}
	return targetedFault{injected, listPlazas(varyingModel, layouts...)}
}

// buildRelayFault injects a fault while calls start and end. It does so again while the same calls keep running,
// which other workers have free slots to repeat.
func buildRelayFault(
	name string, findServer func(*harness) *cluster.Process, inject func(*harness, *cluster.Process, func()),
	layouts ...topology,
) targetedFault {
	return addRelays(fault{name, func(h *harness) {
		inject(h, findServer(h), h.requireProgress)
		findBusiestRelay(h)
		server := findServer(h)
		holdCallsDuring(h, func() { inject(h, server, sleepThroughTimeouts) })
	}, options{slotCount: 20}}, layouts...)
}

func killThroughTimeouts(_ *harness, server *cluster.Process, beforeRepair func()) {
	cluster.Kill(server)
	sleepThroughTimeouts()
	beforeRepair()
	server.Start()
}

func pauseThroughTimeouts(_ *harness, server *cluster.Process, beforeRepair func()) {
	pauseDuring(func() {
		sleepThroughTimeouts()
		beforeRepair()
	}, server)
}

func blockThroughTimeouts(
	block func(h *harness, relay, leader *cluster.Process),
) func(*harness, *cluster.Process, func()) {
	return func(h *harness, relay *cluster.Process, beforeRepair func()) {
		block(h, relay, h.findLeader())
		sleepThroughTimeouts()
		beforeRepair()
		h.HealNetwork()
	}
}

// sumMetric adds up the series of an integer metric. It returns 0 if the server does not answer.
func sumMetric(server *cluster.Process, name string) (sum int) {
	_, metrics := server.FetchPath("/metrics")
	for _, match := range regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\d+)$`).FindAllSubmatch(metrics, -1) {
		value, _ := strconv.Atoi(string(match[1]))
		sum += value
	}
	return sum
}

func countSessions(server *cluster.Process) int { return sumMetric(server, "outstep_worker_sessions") }

// findBusiestRelay waits until a server other than the coordinator has a session.
func findBusiestRelay(h *harness) (relay *cluster.Process) {
	h.WaitUntil("a relay has a session", func() bool {
		leader := h.findLeader()
		others := slices.DeleteFunc(slices.Clone(h.Servers), func(server *cluster.Process) bool {
			return server == leader
		})
		relay = slices.MaxFunc(others, func(a, b *cluster.Process) int { return countSessions(a) - countSessions(b) })
		return countSessions(relay) > 0
	})
	return relay
}
