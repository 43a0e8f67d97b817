package coordinator

import (
	"fmt"
	"slices"

	"outstep/internal/world"
)

// A scoreboard discards most past states until it sees a run's first follows (scoreboard/follows.go). If that follower
// needs one of them, the Core ends, as for a long path (paths.go), and repeats no call. A load that discards the state
// again is repeated with MirrorConfig.keepsHistories.

var errFollowedStateDiscarded = fmt.Errorf(
	"%w: a followed state was discarded before the first follows, and must be read again", ErrAbsent)

// ListRunsWithFollows returns the runs that have had a follows. A load sees only the recent ones, so without
// Config.RunsWithFollows, runs whose agents follow only at times would keep ending the Core for each other.
func (core *Core) ListRunsWithFollows() []world.RunUID {
	return slices.DeleteFunc(core.listActiveUIDs(), func(uid world.RunUID) bool {
		load := core.runs[uid].load
		return !load.keepsHistories && (load.board == nil || !load.board.KeepsHistories())
	})
}
