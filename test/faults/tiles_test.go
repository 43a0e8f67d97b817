//go:build linux

package faults

import (
	"testing"

	"outstep/test/faults/modelservice"
)

func TestFaultsWithSmallTiles(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	var group caseGroup
	defer group.Wait()
	for name, selected := range map[string]setting{
		"kill_leader":                 getPlaza(threeOnThree),
		"isolate_leader":              getSpeculativePlaza(threeOnThree),
		"kill_everything":             {threeOnThree, modelservice.Straggler, varyingModel, false},
		"kill_half_of_workers":        getPlaza(oneOnThree),
		"call_budget_kill_everything": getPlaza(oneOnThree),
		"rolled_back_shards":          getPlaza(sixOnSix),
	} {
		injected := findFault(name)
		injected.options.tuning.Coordinator.HasSmallTiles = true
		injected.options.hasIdlePeriods = selected.topology == threeOnThree
		group.startCase(t, name, func(t *testing.T) {
			runFault(t, injected, selected)
		})
	}
}
