//go:build linux

package faults

import "github.com/stretchr/testify/require"

var splitCases = []targetedFault{
	{fault{"majorities_on_both_sides", splitAndHeal, options{}}, listPlazas(varyingModel, fiveOnFive)},
	{fault{"paused_tunnel_workers", pauseTunnelWorkers, options{}}, listPlazas(varyingModel, fiveOnFive)},
}

// splitMajorities leaves servers 1 and 2 with the majority of shard 0, and the other servers with that of shard 1.
// The run must advance through the workers.
func splitMajorities(h *harness) {
	h.allowOneDuplicatePerAgent()
	for _, server := range h.Servers[:2] {
		h.Partition(server, h.Servers[2:]...)
	}
	sleepThroughTimeouts()
	h.WaitUntil("each side leads a shard for which the other knows no leader", func() bool {
		first, second := h.Servers[0].WaitForHealth().Shards, h.Servers[4].WaitForHealth().Shards
		return first[0].Leader != 0 && first[1].Leader == 0 && second[0].Leader == 0 && second[1].Leader != 0
	})
	require.ErrorContains(h.t, h.runClusterCommand("status"), "unavailable")
	h.requireProgress()
}

func splitAndHeal(h *harness) {
	splitMajorities(h)
	h.HealNetwork()
}

// pauseTunnelWorkers pauses each worker in turn, and so those that carry the tunnels.
func pauseTunnelWorkers(h *harness) {
	splitMajorities(h)
	for _, worker := range h.Workers {
		h.allowOneDuplicatePerAgent()
		pauseDuring(h.requireProgress, worker)
	}
	h.HealNetwork()
}
