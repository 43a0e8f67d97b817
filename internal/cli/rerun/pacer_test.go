package rerun

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestPacerFollowsTheMeanUsageOfACall(t *testing.T) {
	pacer := newPacer(&pb.Model{MaxCallsPerSecond: 15, MaxUsagePerSecond: map[string]float64{"tokens": 1000}})
	require.EqualValues(t, trialRate, pacer.limiter.Limit())
	pacer.addUsage(cost{usage: []world.Usage{{Name: "tokens", Amount: 100}}})
	require.EqualValues(t, 10, pacer.limiter.Limit())
	pacer.addUsage(cost{})
	pacer.addUsage(cost{isUnbilled: true})
	require.EqualValues(t, 10, pacer.limiter.Limit(), "after a call of unknown cost and a rejection")
	pacer.addUsage(cost{mayBeFree: true})
	require.EqualValues(t, 15, pacer.limiter.Limit())
}
