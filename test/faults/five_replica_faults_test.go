//go:build linux

package faults

import (
	"fmt"
	"slices"

	"outstep/test/faults/cluster"
)

var fiveReplicaLayouts = []topology{{5, 5, 5}, {1, 5, 5}, {3, 5, 5}}

type namedOutage struct {
	name   string
	inject serverOutage
}

// listFiveReplicaCases has each outage for each pair of five servers.
func listFiveReplicaCases() []targetedFault {
	cases := []targetedFault{
		{fault{"two_empty_disks_without_leader", eraseTwoDisksWithoutLeader, options{}},
			listPlazas(varyingModel, fiveReplicaLayouts[2])},
	}
	for _, outage := range []namedOutage{
		{"kill", killServers}, {"pause", pauseServers}, {"partition", partitionServers}, {"erase", replaceFourDisks},
	} {
		for second := range 5 {
			for first := range second {
				name := fmt.Sprintf("%s_pair_%d_%d", outage.name, first+1, second+1)
				inject := func(h *harness) { outage.inject(h, h.Servers[first], h.Servers[second]) }
				layout := fiveReplicaLayouts[len(cases)%len(fiveReplicaLayouts)]
				cases = append(cases, targetedFault{fault{name, inject, options{}}, listPlazas(varyingModel, layout)})
			}
		}
	}
	return cases
}

// replaceFourDisks erases two more disks as soon as pair is ready again, so the run then depends on both of pair.
func replaceFourDisks(h *harness, pair ...*cluster.Process) {
	replaceDisks(h, pair...)
	for _, server := range pair {
		h.WaitUntil(server.Name+" is ready", server.IsReady)
	}
	others := h.GetActiveServers(pair...)[:2]
	cluster.Kill(others...)
	eraseDisks(others...)
	h.requireProgress()
	startProcesses(others...)
}

// eraseTwoDisksWithoutLeader leaves the latest steps only on a server that is down. The other four, of which
// two have lost those steps and two never had them, must wait for it.
func eraseTwoDisksWithoutLeader(h *harness) {
	leader, followers := h.FindReplicas(0)
	damaged, lagging := followers[:2], followers[2:]
	cluster.Kill(lagging...)
	h.requireProgress()
	h.waitForAcknowledgedStep(h.getStatus().MinStep)
	h.recordOutageUntilProgress(func() {
		cluster.Kill(append(slices.Clone(damaged), leader)...)
		eraseDisks(damaged...)
		startProcesses(followers...)
		sleepThroughElections(h)
		leader.Start()
	})
}
