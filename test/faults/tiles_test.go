//go:build linux

package faults

import (
	"testing"

	"outstep/test/faults/modelservice"
)

// In smallTilesBinary, the coordinator treats a small town as it does a large one: it
// runs every batch in concurrent tiles, and leaves checks and saves for later decisions.
var smallTilesBinary = &binary{name: "outstep-small-tiles", mainPackage: productPackage, substitutions: []substitution{
	replaceCode("server/coordinatorserver", "driver.go",
		"WorkLimit: scoreboard.DefaultWorkLimit", "WorkLimit: 4096, MinSplitLoad: 2"),
	replaceCode("forkjoin", "forkjoin.go", "remainingWork/minWorkPerGoroutine", "remainingWork"),
}}

func TestFaultsWithSmallTiles(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	for name, selected := range map[string]setting{
		"kill_leader":                 getPlaza(threeOnThree),
		"isolate_leader":              getSpeculativePlaza(threeOnThree),
		"kill_everything":             {threeOnThree, modelservice.Straggler, varyingModel, false},
		"kill_half_of_workers":        getPlaza(oneOnThree),
		"call_budget_kill_everything": getPlaza(oneOnThree),
		"rolled_back_shards":          getPlaza(sixOnSix),
	} {
		injected := findFault(name)
		injected.options.binary = smallTilesBinary
		injected.options.hasIdlePeriods = selected.topology == threeOnThree
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFault(t, injected, selected)
		})
	}
}
