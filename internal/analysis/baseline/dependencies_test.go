package baseline_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/baseline"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// Step 1 of agent 0 takes 100 µs and its others none. Each of the 5 steps of the distant agent 1 takes 1 µs.
func TestCriticalPathFollowsRemoteDependencies(t *testing.T) {
	counters, follows := world.EncodeCounters(map[string]int64{"a": 1}), world.EncodeFollows([]world.AgentIndex{0})
	for name, test := range map[string]struct {
		effects              workload.CallEffects
		expectedMicroseconds int
	}{
		"none":    {workload.CallEffects{}, 100},
		"message": {workload.CallEffects{Send: world.SentMessages{}.AppendMessage(1, nil)}, 102},
		"totals":  {workload.CallEffects{Attributes: world.EncodeAttributes(nil, nil, counters)}, 102},
		"follows": {workload.CallEffects{Agent: 1, Attributes: world.EncodeAttributes(nil, follows, nil)}, 104},
	} {
		var frames []*workload.Frame
		for step := range world.Step(6) {
			frames = append(frames, &workload.Frame{
				Step: step, Positions: []world.Position{{}, {X: 99}}, LatencyMicroseconds: []uint32{0, 1},
				Kinds: make([]workload.StepKind, 2), Effects: []workload.CallEffects{test.effects},
			})
		}
		frames[1].LatencyMicroseconds[0] = 100
		times := baseline.ComputeTimes(world.Rules{Lookahead: 3}, slices.Values(frames), backend.Cache{}, 2)
		require.Equal(t, time.Duration(test.expectedMicroseconds)*time.Microsecond, times[0].CriticalPath, name)
	}
}
