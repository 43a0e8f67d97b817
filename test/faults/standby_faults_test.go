//go:build linux

package faults

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"outstep/internal/server"
	"outstep/internal/server/coordinatorserver"
	"outstep/test/faults/cluster"
	"outstep/test/faults/modelservice"
)

// standbyTuning keeps a standby for every run. By default, only runs too large to record have one.
var standbyTuning = server.Tuning{Coordinator: coordinatorserver.Tuning{StandbyStepCount: 1}}

var standbyCases = []targetedFault{
	{buildStandbyFault("kill_leader", requireTakeover(killServer)),
		[]setting{{threeOnThree, modelservice.Straggler, varyingModel, false}, getPlaza(sixOnSix)}},
	{buildStandbyFault("isolate_leader", requireTakeover(isolateServer)),
		[]setting{getPlaza(oneOnThree), getSpeculativePlaza(fiveOnFive)}},
	// The standbys outlive the rollback, and hold steps that no shard has.
	{buildStandbyFault("rolled_back_shards", rollBackShards), listPlazas(varyingModel, sixOnSix)},
}

// buildStandbyFault calls inject once both followers of shard 0 have a standby.
func buildStandbyFault(name string, inject func(*harness)) fault {
	return fault{"standby_" + name, func(h *harness) {
		_, followers := h.FindReplicas(0)
		for _, follower := range followers {
			h.WaitUntil(follower.Name+" has a standby",
				func() bool { return strings.Contains(follower.ReadLog(), "standby started") })
		}
		h.requireProgress()
		inject(h)
	}, options{tuning: standbyTuning}}
}

func requireTakeover(inject func(*harness, *cluster.Process)) func(*harness) {
	return func(h *harness) {
		inject(h, h.findLeader())
		require.True(h.t, slices.ContainsFunc(h.Servers, func(server *cluster.Process) bool {
			return strings.Contains(server.ReadLog(), "from_standby=true")
		}), "no coordinator took the run from its standby")
	}
}
