package rundiff

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestOnlyThePresenceOfAnErrorIsCompared(t *testing.T) {
	buildRunWithErrors := func(message string, stepsByID map[string]world.Step) Run {
		return buildRun([]string{"a", "b"}, func(id string, record *world.Record) error {
			if record.Step == stepsByID[id] {
				record.Error = []byte(message)
			}
			return nil
		})
	}
	result, err := CompareRuns(t.Context(), buildRunWithErrors("one", map[string]world.Step{"a": 1, "b": 2}),
		buildRunWithErrors("other", map[string]world.Step{"a": 1, "b": 3}), 0, 3)
	require.NoError(t, err)
	require.Equal(t, []Divergence{{"b", 2, []string{"error"}}}, result.Divergences)
}
