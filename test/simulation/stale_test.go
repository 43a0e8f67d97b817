package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembership_StaleServerAndEmptyDisksWaitForTheOthers(t *testing.T) {
	t.Parallel()
	counts := runMembershipScenario(t, 5, 1, func(s *Simulation) {
		if !s.startStaleServersAlone(nil) {
			fail("no progress: the shard has not left its first two servers")
		}
	})
	require.Zero(t, counts["new epoch"])
}
