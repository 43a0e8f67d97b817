package shardserver

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Each of many runs saves few steps a second, so its feed would send a message for each step. That costs the
// coordinator more than the rest of the step. So a server with many busy feeds lets each collect steps for a part of
// its calls' latency. journal/many-active-runs.md has the measurements.
const (
	minPacedFeedCount        = 64
	unpacedMessagesPerSecond = 2000
	feedIntervalsPerLatency  = 5
	maxFeedInterval          = 200 * time.Millisecond
)

// feedPacer covers all feeds of a server. It is safe for concurrent use.
type feedPacer struct {
	feedCount atomic.Int64
	unpaced   *rate.Limiter
}

func newFeedPacer() *feedPacer {
	return &feedPacer{unpaced: rate.NewLimiter(unpacedMessagesPerSecond, unpacedMessagesPerSecond/10)}
}

// getInterval returns the time for which a feed waits after it has sent response.
func (pacer *feedPacer) getInterval(now time.Time, response *pb.FollowResponse) time.Duration {
	if pacer.feedCount.Load() < minPacedFeedCount || len(response.GetRecords()) == 0 || pacer.unpaced.AllowN(now, 1) {
		return 0
	}
	var first world.Record
	if _, err := world.DecodeRecord(response.GetRecords(), &first); err != nil {
		return 0
	}
	return min(first.Latency/feedIntervalsPerLatency, maxFeedInterval)
}
