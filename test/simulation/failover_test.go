package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

// A standby whose feed of one shard lags has an inconsistent cut, although no shard has lost a step.
func TestFailoverDoesNotUseAStandbyWithAStalledFeed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const requiredCount, maxSeedCount = 8, 200
	stalledCount := 0
	for seed := uint64(0); stalledCount < requiredCount && seed < maxSeedCount; seed++ {
		if newSimulation(seed, nil).shardCount != 2 {
			continue
		}
		require.NoError(t, runScenario(seed, func(s *Simulation, leader, follower, other *server) {
			consumers := []*process{follower.replicas[0].process, other.replicas[0].process}
			feeds := slices.Concat(follower.replicas[1].machine.feeds, other.replicas[1].machine.feeds)
			feeds = slices.DeleteFunc(feeds, func(f *feed) bool { return !slices.Contains(consumers, f.peer.process) })
			for _, f := range feeds {
				f.peer.stalledUntil = s.now + time.Hour
			}
			if len(feeds) == len(consumers) {
				stalledCount++
			}
			s.runFor(feedTimeout / 2)
			s.crashServer(leader, true)
		}))
	}
	require.Equal(t, requiredCount, stalledCount)
}
