package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
)

const deleting = pb.RunState_RUN_STATE_DELETING

func (f *fixture) newCondition(requestID uint64) *pb.ControlCondition {
	return &pb.ControlCondition{Version: proto.Uint64(f.core.GetControlVersion("demo")), RequestId: requestID}
}

func newBudgetUpdate(callCount float64, condition *pb.ControlCondition) UpdateRequested {
	return UpdateRequested{Run: runUID, Condition: condition, Edit: func(entry *pb.Run) error {
		entry.Spec.Model.Budget, entry.Spec.Model.PredictionBudget = map[string]float64{"calls": callCount}, 0
		return nil
	}}
}

// listControlEvents returns one request of each kind.
func listControlEvents(condition *pb.ControlCondition) map[string]Event {
	return map[string]Event{
		"pause":      StateRequested{Run: runUID, State: paused, Condition: condition},
		"resume":     StateRequested{Run: runUID, State: running, Condition: condition},
		"cancel":     StateRequested{Run: runUID, State: canceled, Condition: condition},
		"delete":     StateRequested{Run: runUID, State: deleting, Condition: condition},
		"pause step": PauseStepRequested{Run: runUID, Step: 5, Condition: condition},
		"rewind":     RewindRequested{Run: runUID, Condition: condition},
		"update":     newBudgetUpdate(9, condition),
	}
}

// startSlowLoad replaces the coordinator with one whose load lasts until finishLoad is called.
func (f *fixture) startSlowLoad() (finishLoad func()) {
	f.shards[1].isSilent = true
	f.startCore()
	return func() {
		f.shards[1].isSilent = false
		f.handleEvents(f.loadMirror())
	}
}

func TestDelayedRequestIsRefusedAfterALaterOneOrAFailover(t *testing.T) {
	f := newFixture(t)
	f.entry.State = paused
	f.startCore()
	delayed := listControlEvents(f.newCondition(1))
	f.requestState(paused)
	require.NoError(t, f.takeReply().Err)
	for range 2 {
		entry := f.entry
		for name, event := range delayed {
			f.handleEvents(event)
			require.ErrorContains(t, f.takeReply().Err, "no longer current", name)
			require.Same(t, entry, f.entry, name)
		}
		f.startCore()
	}
}

func TestDelayedSubmissionDoesNotRecreateADeletedRun(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	delayed := PutRequested{Entry: proto.CloneOf(f.entry), Condition: f.newCondition(1)}
	f.requestState(deleting)
	require.NoError(t, f.takeReply().Err)
	f.handleEvents(delayed)
	require.ErrorContains(t, f.takeReply().Err, "no longer current")
	require.Empty(t, f.core.catalog.ListUIDs())
}

func TestRepeatedResumeDoesNotPassThePauseStep(t *testing.T) {
	for _, state := range []pb.RunState{paused, running} {
		f := newFixture(t)
		f.entry.State, f.entry.PauseStep = state, 2
		f.startCore()
		resumeRun := func(requestID uint64) {
			f.handleEvents(StateRequested{Run: runUID, State: running, Condition: f.newCondition(requestID)})
			require.NoError(t, f.takeReply().Err)
		}
		resumeRun(1)
		f.saveStep(2)
		f.startCore()
		resumeRun(1)
		require.Equal(t, paused, f.entry.State)
		resumeRun(2)
		require.Equal(t, running, f.entry.State)
	}
}

func TestPauseRefusesAResumeThatWaitsForTheLoad(t *testing.T) {
	f := newFixture(t)
	f.entry.State = paused
	finishLoad := f.startSlowLoad()
	f.handleEvents(StateRequested{Request: 1, Run: runUID, State: running})
	f.handleEvents(StateRequested{Request: 2, Run: runUID, State: paused})
	finishLoad()
	require.Equal(t, paused, f.entry.State)
	require.ErrorContains(t, f.sent.Replies[0].Err, "a later request")
	require.Equal(t, []Reply{{Request: 2}}, f.sent.Replies[1:])
}

func TestAbandonedRequestDoesNotTakeEffectAfterItsWait(t *testing.T) {
	for name, event := range listControlEvents(&pb.ControlCondition{}) {
		f, state := newFixture(t), paused
		if name == "pause" {
			state = running
		}
		f.entry.State, f.entry.Spec.Model.PredictionBudget = state, 1
		f.roster = &pb.Roster{WorkerIds: []uint64{1}}
		finishLoad := f.startSlowLoad()
		f.handleEvents(event)
		f.openSession(1)
		require.Empty(t, f.sent.Replies, name)
		f.handleEvents(RequestAbandoned{})
		finishLoad()
		f.echoBarrier(1)
		require.Equal(t, state, f.entry.State, name)
		require.Zero(t, f.entry.PauseStep, name)
		require.Empty(t, f.entry.Spec.Model.Budget, name)
		require.ErrorContains(t, f.takeReply().Err, "abandoned", name)
	}
}

func TestResumeFollowsAPauseThatWaitsForItsBarrier(t *testing.T) {
	for name, beginPause := range map[string]func(*fixture){
		"requested": func(f *fixture) { f.requestState(paused) },
		"automatic": func(f *fixture) { f.core.pauseRun(f.core.runs[runUID], "the disks are nearly full", nil) },
	} {
		f := newFixture(t)
		f.startCore()
		f.openSession(1)
		beginPause(f)
		f.requestState(running)
		f.echoBarrier(1)
		require.Equal(t, running, f.entry.State, name)
		require.NotEmpty(t, f.sent.Replies, name)
		for _, reply := range f.sent.Replies {
			require.NoError(t, reply.Err, name)
		}
	}
}

func TestBudgetPauseIsDecidedAgainAfterAResubmission(t *testing.T) {
	for budget, expected := range map[float64]pb.RunState{100: running, 1: paused} {
		f := newFixture(t)
		f.entry.Spec.Model.Budget = map[string]float64{"calls": 2}
		f.shards[0].clock, f.shards[1].clock = 1, 1
		f.roster = &pb.Roster{WorkerIds: []uint64{1}}
		f.startCore()
		f.openSession(2)
		f.handleEvents(SessionClosed{Session: 2}) // The barrier waits for that worker.
		f.openSession(1)
		require.NotZero(t, f.sent.Barrier)
		f.handleEvents(newBudgetUpdate(budget, f.newCondition(1)))
		require.Equal(t, running, f.takeReply().Run.State)
		f.openSession(2)
		f.echoBarrier(2)
		require.Equal(t, expected, f.entry.State)
	}
}

func TestRepetitionAfterADeletionChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.entry.ControlRequestIds = []uint64{1}
	f.startCore()
	next := proto.CloneOf(f.entry)
	next.Uid, next.State, next.ControlRequestIds = next.Uid+1, canceled, nil
	f.handleEvents(StateRequested{Run: runUID, State: deleting, Condition: f.newCondition(2)})
	require.NoError(t, f.takeReply().Err)
	f.handleEvents(PutRequested{Entry: next, Condition: f.newCondition(1)})
	require.ErrorContains(t, f.takeReply().Err, "deleted since")
	f.handleEvents(PutRequested{Entry: next, Condition: f.newCondition(3)})
	require.NoError(t, f.takeReply().Err)
	f.handleEvents(StateRequested{Run: runUID + 1, State: deleting, Condition: f.newCondition(2)})
	require.NoError(t, f.takeReply().Err)
	require.NotNil(t, f.core.catalog.FindVisible("demo"))
}

func TestRepetitionAfterADeletionAndAFailoverChangesNothing(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		f := newFixture(t)
		f.entry.ControlRequestIds = []uint64{1}
		f.startCore()
		next := proto.CloneOf(f.entry)
		next.Uid, next.State, next.ControlRequestIds = next.Uid+1, canceled, nil
		f.shards[1].isSilent = !isDropped
		f.handleEvents(StateRequested{Run: runUID, State: deleting, Condition: f.newCondition(2)})
		f.shards[1].isSilent = false
		if isDropped {
			f.entry = &pb.Run{Uid: uint64(runUID), Name: "other", State: canceled}
		}
		f.startCore()
		f.handleEvents(PutRequested{Entry: next, Condition: f.newCondition(1)})
		require.ErrorContains(t, f.takeReply().Err, "deleted since")
		f.handleEvents(PutRequested{Entry: next, Condition: f.newCondition(3)})
		require.NoError(t, f.takeReply().Err)
		f.startCore()
		f.handleEvents(StateRequested{Run: runUID + 1, State: deleting, Condition: f.newCondition(2)})
		require.NoError(t, f.takeReply().Err)
		require.NotNil(t, f.core.catalog.FindVisible("demo"))
	}
}

func TestAWaitingRequestGetsAVersionConflictOnceALaterOneOfAnotherKindTakesEffect(t *testing.T) {
	for _, state := range []pb.RunState{deleting, canceled, paused} {
		f := newFixture(t)
		f.startCore()
		f.openSession(1)
		f.handleEvents(StateRequested{Request: 1, Run: runUID, State: state, Condition: f.newCondition(1)})
		f.handleEvents(newBudgetUpdate(9, f.newCondition(2)))
		f.echoBarrier(1)
		require.Equal(t, running, f.entry.State)
		var refusal *catalog.Refusal
		require.ErrorAs(t, f.sent.Replies[0].Err, &refusal)
		require.Equal(t, catalog.VersionConflict, refusal.Kind)

		f.handleEvents(StateRequested{Request: 3, Run: runUID, State: state, Condition: f.newCondition(1)})
		f.echoBarrier(1)
		require.NotEqual(t, running, f.core.catalog.Get(runUID).GetState())
	}
}
