package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/world"
)

func TestBuildGPUCall_UsesTheTokenCountsOfAPilot(t *testing.T) {
	recordPilot := func(cachedCount float64) *Trace {
		recorder := NewRecorder(world.Rules{Width: 10, Height: 10}, 0, 3)
		// Each row has the prompt, cached and output tokens of a record. Agent 2 reports nothing.
		for index, counts := range [][3]float64{
			{}, {}, {}, {8000, 0, 900}, {2000, 0, 100}, {}, {12_000, cachedCount, 700}, {2000, 0, 300}, {},
		} {
			require.NoError(t, recorder.AddRecord(&world.Record{
				AgentStep: world.AgentStep{Agent: world.AgentIndex(index % 3), Step: world.Step(index / 3)},
				Usage: []world.Usage{
					{Name: "cached_tokens", Amount: counts[1]}, {Name: "completion_tokens", Amount: counts[2]},
					{Name: "prompt_tokens", Amount: counts[0]},
				},
			}))
		}
		return recorder.GetTrace()
	}
	trace := recordPilot(6000)
	for agent, expected := range [][2]int{{10_000, 700}, {2000, 300}, {6000, 500}} {
		call := trace.BuildGPUCall(world.AgentStep{Agent: world.AgentIndex(agent), Step: 2}, 0, 0)
		require.Equal(t, backend.PromptSize{TokenCount: expected[0], StableTokenCount: expected[0] / 2}, call.Prompt)
		require.Equal(t, expected[1], call.OutputTokenCount)
	}
	require.Equal(t, "the pilot's prompts of 6000 tokens (50% cacheable) and outputs of 500", trace.DescribeTokens())
	require.Contains(t, recordPilot(0).DescribeTokens(), "assumed to be 90% cacheable")
}
