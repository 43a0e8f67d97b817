package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestALaterLoadKeepsHistoriesAfterTheLastFollowsHasEnded(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	require.False(t, f.loading.Mirror.keepsHistories)

	f.shards[0].clock = 1
	event := f.readFeed(0).(StepsReceived)
	event.Steps[1].Attributes = world.EncodeAttributes(nil, world.EncodeFollows([]world.AgentIndex{1}), nil)
	f.handleEvents(event)
	for range 2 { // No later feed has the follows.
		generation := f.shards[0].generation
		f.extendRun(f.entry.Spec.Steps + 1)
		require.NotEqual(t, generation, f.shards[0].generation)
		require.True(t, f.core.runs[runUID].load.board.KeepsHistories())
	}
}
