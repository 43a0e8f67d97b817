package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

// A lower skew limit would cause only delay, so no seed fails with it.
func TestStepsRunAsFarAheadAsTheLookaheadAllows(t *testing.T) {
	t.Parallel()
	seed := findSeedFrom(firstRemoteSeed, func(s *Simulation) bool {
		return s.lookahead == 2 && s.idleRate > 0 && s.neverWakeRate > 0 && !s.hasMembershipChanges &&
			s.agentCount < 12
	})
	_, err := runScript(seed, getLog(), func(s *Simulation) {
		if !s.runUntil(recoveryTimeout, func() bool { return s.counts[fullLookaheadEvent] > 0 }) {
			fail("unused lookahead: no step was %d above the lowest clock", s.lookahead)
		}
	})
	require.NoError(t, err)
}

// About 1 in 100 seeds reach this reload, since it needs a follower that lags far behind. Nothing else causes one here.
func TestReloadForTheFirstFollowerRepeatsNoCall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	seed := uint64(firstRemoteSeed)
	for range 100 {
		seed = findSeedFrom(seed+1, func(s *Simulation) bool {
			return s.lookahead == 0 && s.followRate > 0 && s.firstFollowStep > s.firstStep+10 && s.slotCount > 1 &&
				s.agentCount < 12 && !s.hasMembershipChanges
		})
		result, err := runScript(seed, getLog(), func(*Simulation) {})
		require.NoError(t, err)
		if result.Counts[reloadEvent] > 0 {
			require.Zero(t, result.Counts["repeated call"])
			checkFaultsAtFirstFollower(t, seed)
			return
		}
	}
	require.Fail(t, "no run was loaded again")
}

// checkFaultsAtFirstFollower aims each fault at the coordinator, during the reload and just after it.
func checkFaultsAtFirstFollower(t *testing.T, seed uint64) {
	for index, injected := range slices.Concat(faults, loadFaults) {
		for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
			_, err := runScript(seed, getLog(), func(s *Simulation) {
				require.True(t, s.runUntil(recoveryTimeout, func() bool { return s.counts[reloadEvent] > 0 }))
				target := s.findLeader(0).server
				s.runFor(delay)
				s.injectFault(injected, target)
				s.runFor(3 * time.Second)
			})
			require.NoError(t, err, "%s after %v", injected.name, delay)
		}
		if isQuick() && index > 0 {
			return
		}
	}
}

// In a random seed, another lost step almost always gets the run refused first.
// Even here that happens in about one of six seeds.
func TestRollbackOfOnlyAnArrivalIsRefused(t *testing.T) {
	t.Parallel()
	const reader, traveler, lookahead, arrivalStep = 0, 1, 8, 21
	for seed, injectionCount := uint64(firstRemoteSeed), 0; injectionCount < 5; {
		seed = findSeedFrom(seed+1, func(s *Simulation) bool {
			return s.shardCount == 2 && s.responses != nil && s.cachedAgents == nil && !s.hasRegions &&
				!s.hasMembershipChanges
		})
		_, err := runScript(seed, getLog(), func(s *Simulation) {
			s.agentCount, s.idleRate, s.changeRate, s.failureRate, s.operators[0].stepCount = 2, 0, 1, 0, 30
			s.remoteSettings = remoteSettings{hasRemoteEffects: true, lookahead: lookahead}
			s.runUntil(time.Minute, func() bool { return len(s.towns) > 0 })
			town := s.towns[0]
			rules, destination := town.spec.GetRules(), town.initialRecords[reader].Position
			origin := town.initialRecords[traveler].Position
			if rules.MaxSpeed != 0 || rules.MaxSkew < lookahead ||
				rules.Metric.IsWithin(origin, destination, rules.Radius) {
				s.maxLatency = 2 * s.minLatency
				return
			}
			injectionCount++
			path := append(slices.Repeat([]world.Position{origin}, arrivalStep-2), destination)
			s.scriptedPaths = map[world.AgentStep][]world.Position{{Agent: traveler, Step: 1}: path}
			s.minLatency, s.maxLatency = time.Second, 2*time.Second // Idle steps are then saved in short spans.
			getClock := func(agent world.AgentIndex) int { return len(s.history.getRecords(town.uid, agent)) - 1 }
			s.runUntil(time.Minute, func() bool { return getClock(traveler) >= arrivalStep+2-lookahead })
			require.Less(t, getClock(traveler), arrivalStep)
			source := s.takeSnapshot()
			require.True(t, s.runUntil(time.Minute, func() bool { return getClock(reader) == arrivalStep+2 }))
			s.rollBackShard(source, traveler, 0)
		})
		require.NoError(t, err)
	}
}
