package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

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

// About 1 in 100 seeds reach this restart, since it needs a follower that lags far behind.
func TestRestartForTheFirstFollowerRepeatsNoCall(t *testing.T) {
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
		if result.Counts[firstFollowerEvent] > 0 {
			require.Zero(t, result.Counts["repeated call"])
			return
		}
	}
	require.Fail(t, "no coordinator restarted")
}
