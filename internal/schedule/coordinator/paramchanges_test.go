package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func newParamChangeRequest(steps ...int32) UpdateRequested {
	return UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		entry.Spec.ParamChanges = nil
		for _, step := range steps {
			entry.Spec.ParamChanges = append(entry.Spec.ParamChanges, &pb.ParamChange{Step: step, Params: "1"})
		}
		return nil
	}}
}

func (f *fixture) requestParamChanges(steps ...int32) error {
	f.handleEvents(newParamChangeRequest(steps...))
	return f.takeReply().Err
}

func TestParamChangesAreFixedOnceTheirStepIsSent(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	require.NoError(t, f.requestParamChanges(2))
	f.saveStep(1)
	require.Equal(t, "1", f.sent.Tasks[0].Description.GetSpec().FindParams(2))
	for _, steps := range [][]int32{nil, {1, 2}, {3}} {
		require.ErrorContains(t, f.requestParamChanges(steps...), "still open is 3")
	}
	require.NoError(t, f.requestParamChanges(2, 3))
}

func TestParamChangesRespectAnEarlierCoordinatorsRequests(t *testing.T) {
	f := newFixture(t)
	f.entry.State, f.shards[0].clock, f.shards[1].clock = paused, 3, 3
	f.startCore()
	require.ErrorContains(t, f.requestParamChanges(4), "still open is 5")
	require.NoError(t, f.requestPauseStep(3))
	f.startCore()
	require.ErrorContains(t, f.requestParamChanges(4), "still open is 5", "the pause step was set too late")
}

func TestParamChangesRespectAnEarlierCoordinatorsPredictions(t *testing.T) {
	f := newFixture(t)
	f.entry.State, f.entry.Spec.MaxSkew, f.entry.Spec.Model = paused, 4, &pb.Model{PredictionBudget: 1}
	f.startCore()
	require.ErrorContains(t, f.requestParamChanges(4), "still open is 5")
	f.handleEvents(UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		entry.Spec.Model.PredictionBudget = 0
		return nil
	}})
	require.NoError(t, f.takeReply().Err)
	f.startCore()
	require.ErrorContains(t, f.requestParamChanges(4), "still open is 5")
}

func TestRewoundStepsStayClosedAfterAFailover(t *testing.T) {
	f := newFixture(t)
	f.entry.Spec.Steps, f.entry.Spec.MaxSkew, f.shards[0].clock, f.shards[1].clock = 20, 2, 5, 3
	f.startCore()
	f.handleEvents(RewindRequested{Run: runUID})
	require.EqualValues(t, 3, f.takeReply().Rewind.Step)
	f.startCore()
	require.ErrorContains(t, f.requestParamChanges(6), "still open is 8")
	require.NoError(t, f.requestParamChanges(8))
}

func TestStepAfterThePauseStepIsOpenAfterAFailover(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	require.NoError(t, f.requestPauseStep(1))
	f.saveStep(1)
	f.startCore()
	require.ErrorContains(t, f.requestParamChanges(1), "still open is 2")
	require.NoError(t, f.requestParamChanges(2))
}

func TestNoChangedStepStartsUntilEveryShardWouldDetectTheLossOfTheChange(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.holdsCommands = true
	f.handleEvents(newParamChangeRequest(2))
	f.saveStep(1)
	require.Empty(t, f.sent.Tasks)
	f.holdsCommands, f.holdsReopenings = false, true
	f.handleEvents()
	f.handleEvents(f.readFeed(0))
	require.Empty(t, f.sent.Tasks, "no shard lists the reopening")
	require.Len(t, f.heldReopenings, len(f.shards))
	f.holdsReopenings = false
	for _, operation := range f.heldReopenings {
		f.handleEvents(f.performOperation(operation))
	}
	require.Equal(t, listBothSteps(2), f.listCalledSteps())
	require.Equal(t, "1", f.sent.Tasks[0].Description.GetSpec().FindParams(2))
}

// After a rollback, a worker can hold the result of a step that is still open.
func TestNoRecheckUsesParamsThatAreBeingReplaced(t *testing.T) {
	f := newFixture(t)
	f.entry.State = paused
	f.startCore()
	f.saveStep(1)
	f.holdsCommands = true
	f.handleEvents(newParamChangeRequest(2))
	f.openSession(1, &pb.AnnouncedCall{CallId: 1, RunUid: runUID, Step: 2, Finished: true})
	require.Empty(t, f.sent.Tasks)
	f.holdsCommands = false
	f.handleEvents()
	f.handleEvents(f.readFeed(0))
	require.Len(t, f.sent.Tasks, 1)
	require.Equal(t, "1", f.sent.Tasks[0].Description.GetSpec().FindParams(2))
}
