package coordinator

import (
	"fmt"
	"slices"

	"outstep/internal/world"
)

// One path takes up to 1 MB, and every agent may have one. A path that exceeds the remaining budget is therefore held
// only as a prefix. The saved record has all of it, and a load reads the moves from the agent's clock on, so the run is
// loaded again before a prefix ends (reload.go).
//
// Invariant: no step above lastCoveredStep is derived. One Decide derives steps up to MaxSkew above the lowest saved
// clock, which can then rise by as much, and one more Decide follows the request for that. The margin covers both.

// PathPolicy bounds the memory for idle paths. The zero value selects defaultPathPolicy.
type PathPolicy struct {
	// ByteBudget is for the whole paths of all runs.
	ByteBudget int64
	// StepsPerLoad is the length of a prefix without the margin. It must be at least 2.
	StepsPerLoad world.Step
}

// A prefix takes at most 6.4 KB.
var defaultPathPolicy = PathPolicy{ByteBudget: 2 << 30, StepsPerLoad: 512}

// admitPath charges the budget for the path that saved declares, in place of the agent's previous one,
// and returns the charge. The cursor and the scoreboard share the moves that it leaves in saved.
func (table *valueTable) admitPath(saved *SavedStep) int32 {
	table.budgets.path += byteBudget(table.cursors[saved.Agent].pathBytes)
	truncatePath(&saved.Idle.Path, table.lastStep-saved.Step)
	if len(saved.Idle.Path) > int(table.budgets.path) {
		isTruncated := truncatePath(&saved.Idle.Path, table.prefixMoveCount)
		if isTruncated {
			table.lastCoveredStep = min(table.lastCoveredStep, saved.Step+table.prefixMoveCount)
		}
	}
	table.budgets.path -= byteBudget(len(saved.Idle.Path))
	return int32(len(saved.Idle.Path))
}

// truncatePath frees the moves after the first moveCount, and reports whether there were any.
func truncatePath(path *world.Path, moveCount world.Step) bool {
	const minMoveBytes = 2
	if len(*path) <= minMoveBytes*int(moveCount) {
		return false
	}
	_, unused := path.Follow(world.Position{}, moveCount)
	if len(unused) > 0 {
		*path = slices.Clone((*path)[:len(*path)-len(unused)])
	}
	return len(unused) > 0
}

// checkPathCoverage returns an error once the table must be replaced by that of a new load.
func (table *valueTable) checkPathCoverage(lowestClock world.Step) error {
	if lowestClock+table.pathMargin <= table.lastCoveredStep {
		return nil
	}
	return fmt.Errorf("the idle paths after step %d exceeded their memory budget, and must be read again",
		table.lastCoveredStep)
}
