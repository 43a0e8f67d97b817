package coordinator

import "fmt"

// A scoreboard discards most past states until it sees a run's first follows (scoreboard/follows.go). If that follower
// needs one of them, the run is loaded again (reload.go). A load that discards the state
// again is repeated with MirrorConfig.keepsHistories.

var errFollowedStateDiscarded = fmt.Errorf(
	"%w: a followed state was discarded before the first follows, and must be read again", ErrAbsent)
