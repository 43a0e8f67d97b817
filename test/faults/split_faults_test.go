//go:build linux

package faults

import "github.com/stretchr/testify/require"

var splitCases = []targetedFault{
	{fault{"majorities_on_both_sides", splitMajorities, options{}}, listPlazas(varyingModel, fiveOnFive)},
}

// splitMajorities covers a limit of promise 5. Servers 1 and 2 have the majority of shard 0, and the other servers
// that of shard 1. The run waits, and must continue by itself once the partition ends.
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
	h.HealNetwork()
}
