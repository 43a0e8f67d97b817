package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestALoadedRunLeavesItsBudgetToALaterRerun(t *testing.T) {
	f := newFixture(t)
	f.entry.State, f.entry.Spec.Model.Budget = paused, map[string]float64{"calls": 5}
	f.startCore()
	f.openSession(1)
	f.handleEvents(UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		reservation := &pb.Reservation{Allowances: map[string]float64{"calls": 3}}
		entry.Reruns = &pb.Reruns{
			Usage: map[string]float64{"calls": 1}, Reservations: map[uint64]*pb.Reservation{1: reservation},
		}
		return nil
	}})
	require.NoError(t, f.takeReply().Err)
	f.requestState(running)
	require.Len(t, f.listCalledSteps(), 1, "two steps are ready, and one call is left")
}

func TestAStagingRunIsDroppedOnlyIfNoShardHasOpenedIt(t *testing.T) {
	for generation, isKept := range []bool{false, true} {
		f := newFixture(t)
		f.entry.State, f.shards[1].generation, f.shards[1].clock = pb.RunState_RUN_STATE_STAGING, uint64(generation), 5
		f.entry.OriginalUid = 7
		f.startCore()
		require.Equal(t, isKept, f.shards[1].clock == 5)
		require.Equal(t, isKept, f.core.catalog.Get(runUID) != nil)
	}
}

func TestAnEarlierReleasesRestoreIsKeptUntilItIsDeleted(t *testing.T) {
	f := newFixture(t)
	f.entry.State, f.shards[1].generation, f.shards[1].clock = pb.RunState_RUN_STATE_STAGING, 0, 5
	f.startCore()
	require.EqualValues(t, 5, f.shards[1].clock)
	f.handleEvents(StateRequested{Run: runUID, State: pb.RunState_RUN_STATE_DELETING})
	require.NotEqualValues(t, 5, f.shards[1].clock)
	require.Nil(t, f.core.catalog.Get(runUID))
}

func TestModelChangeCoversEveryCallOfThePreviousModel(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	// The submission read the progress at step 0. Steps are saved before its update, and during the commit.
	f.saveStep(2)
	f.openSession(1)
	f.holdsCommands = true
	f.handleEvents(UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		entry.Spec.Model.Version, entry.ModelChanges = "2", []*pb.ModelChange{{MaxStep: 0}}
		return nil
	}})
	require.Equal(t, listBothSteps(3), f.listCalledSteps())
	f.saveStep(3)
	assert.Empty(t, f.listCalledSteps(), "step 4 must wait for the new model")

	f.holdsCommands = false
	f.handleEvents()
	assert.Empty(t, f.listCalledSteps(), "no shard would reveal the loss of the change")
	f.handleEvents(f.readFeed(0))
	require.NotEmpty(t, f.shards[1].reopenings)
	require.EqualValues(t, 2, f.entry.GetModelChanges()[0].GetMaxStep())
	require.Equal(t, listBothSteps(4), f.listCalledSteps())
}

func TestNewCallLimitsAndURLsRecallPrefetchedTasks(t *testing.T) {
	for _, model := range []*pb.Model{
		{MaxConcurrentCalls: 1}, {MaxCallsPerSecond: 1}, {CallsPerEndpoint: 1},
		{MaxUsagePerSecond: map[string]float64{"tokens": 1}}, {Urls: []string{"http://a.invalid"}},
	} {
		f := newFixture(t)
		f.startCore()
		f.openSession(1)
		for range 2 {
			f.handleEvents(UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
				entry.Spec.Model = model
				return nil
			}})
			require.NoError(t, f.takeReply().Err)
			require.EqualValues(t, 1, f.sent.Barrier, model)
		}
	}
}
