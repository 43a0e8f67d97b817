package shardserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestOnlyManyBusyFeedsWaitAndOnlyForAPartOfTheirLatency(t *testing.T) {
	record := &world.Record{AgentStep: world.AgentStep{Step: 1}, Latency: 100 * time.Millisecond}
	response := &pb.FollowResponse{Records: world.AppendRecord(nil, record)}
	findLastInterval := func(feedCount int64, messageInterval time.Duration) (interval time.Duration) {
		pacer := newFeedPacer()
		pacer.feedCount.Store(feedCount)
		for index := range time.Duration(1000) {
			interval = pacer.getInterval(time.Unix(1, int64(index*messageInterval)), response)
		}
		return interval
	}
	require.Zero(t, findLastInterval(minPacedFeedCount-1, 0))
	require.Zero(t, findLastInterval(minPacedFeedCount, time.Millisecond))
	require.Equal(t, 20*time.Millisecond, findLastInterval(minPacedFeedCount, 0))
}
