package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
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
