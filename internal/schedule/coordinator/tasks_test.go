package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

func TestAReplayHasTheInputOfItsOriginalTask(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	reportOutcome := func(task Task, outcome pb.Outcome) {
		report := &pb.CallReport{CallId: uint64(task.Call), Outcome: outcome}
		f.handleEvents(MessageReceived{1, &pb.WorkerMessage{Reports: []*pb.CallReport{report}}})
	}
	original := f.sent.Tasks[0]
	expectedNeighbors := slices.Clone(original.Neighbors)
	require.NotEmpty(t, expectedNeighbors)
	clear(original.Neighbors) // The driver reuses the buffer.
	reportOutcome(original, pb.Outcome_OUTCOME_SUCCEEDED)

	latest := f.sent.Tasks[1]
	for ; !latest.IsReplay; latest = f.sent.Tasks[len(f.sent.Tasks)-1] {
		require.Less(t, f.now, 2*time.Minute)
		reportOutcome(latest, pb.Outcome_OUTCOME_REJECTED)
		f.advanceTime(time.Second)
		f.sent.Tasks = slices.DeleteFunc(f.sent.Tasks, func(task Task) bool { return task.Recheck })
	}
	require.True(t, latest.Predicted)
	// The worker reads each value by its step.
	omitBytes := func(state *world.State) { state.Public = &world.Value{Step: state.Public.Step} }
	omitBytes(&original.State)
	original.Private = world.Value{Step: original.Private.Step}
	for index := range expectedNeighbors {
		omitBytes(&expectedNeighbors[index].State)
	}
	require.Equal(t,
		[]any{original.AgentStep, original.Generation, original.State, original.Private, expectedNeighbors},
		[]any{latest.AgentStep, latest.Generation, latest.State, latest.Private, latest.Neighbors})
}

// In a run with births, a load has no index for an agent that was removed before it.
func TestAReplayNeedsNoValuesOfItsAgent(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	start := f.sent.Tasks[0].Start
	start.Agent, start.IsReplay = 50, true
	start.KeptInput = &pb.KeptInput{Agent: 50, Step: 1, States: []int32{50, 2, 3, 0}, Ids: []string{"removed"}}
	f.core.buildTasks([]dispatch.Start{start})
	require.Equal(t, []string{"removed"}, f.core.output.Tasks[0].InputIDs)
}
