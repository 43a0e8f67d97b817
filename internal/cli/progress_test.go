package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
)

func TestTheEstimateIgnoresAStallButNotASlowPace(t *testing.T) {
	follow := func(lastSecond int64, getSavedSteps func(second int64) int64) *progressMeter {
		meter := newProgressMeter(time.Unix(0, 0), &api.RunStatus{})
		for second := range lastSecond {
			status := &api.RunStatus{AgentCount: 10, Steps: 201, SavedSteps: getSavedSteps(second + 1)}
			meter.addSample(time.Unix(second+1, 0), status)
		}
		return &meter
	}
	stalling := func(second int64) int64 { return 10 * (min(second, 100) + second/200) }
	require.Contains(t, follow(155, stalling).formatLine(), "ETA ?")
	require.InEpsilon(t, 100, follow(200, stalling).estimateRemainingSeconds(), 0.001)
	slow := func(second int64) int64 { return second / 20 }
	require.InEpsilon(t, 2000*20, follow(200, slow).estimateRemainingSeconds(), 0.001)
}
