package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world/provenance"
)

const serviceURL = "http://service/step"

// holdResult reports the success of task with a version that its description does not list.
func (f *fixture) holdResult(task Task, version string) {
	responder := &pb.Responder{UrlDigest: provenance.ComputeURLDigest(serviceURL), ServiceVersion: version}
	f.handleEvents(MessageReceived{task.Session, &pb.WorkerMessage{
		Reports:     []*pb.CallReport{{CallId: uint64(task.Call), Responder: responder}},
		HeldResults: []*pb.HeldResult{{CallId: uint64(task.Call), Responder: responder}},
	}})
}

func (f *fixture) listRechecks() []Task {
	return slices.DeleteFunc(slices.Clone(f.sent.Tasks), func(task Task) bool { return !task.Recheck })
}

func startWithService(t *testing.T) *fixture {
	f := newFixture(t)
	f.entry.Spec.Model.Urls = []string{serviceURL}
	f.startCore()
	f.openSession(1)
	require.Len(t, f.sent.Tasks, 2)
	return f
}

func TestTheFirstVersionIsOnEveryShardBeforeItsResultMayBeSaved(t *testing.T) {
	f := startWithService(t)
	first, second := f.sent.Tasks[0], f.sent.Tasks[1]
	f.holdsReopenings = true
	f.holdResult(first, "1")
	f.holdResult(second, "2")
	require.Equal(t, []string{"1"}, f.entry.GetProvenance().GetServiceVersions())
	require.Empty(t, f.listRechecks())
	require.Equal(t, []SessionCall{{1, second.Call}}, slices.Compact(f.sent.Cancels))

	f.echoBarrier(1)
	require.Contains(t, f.entry.GetReason(), `service version "2"`)
	f.holdsReopenings = false
	f.handleEvents(f.readFeed(0))
	for _, operation := range f.heldReopenings {
		f.handleEvents(f.performOperation(operation))
	}
	require.Len(t, f.listRechecks(), 1)
	require.Equal(t, first.Call, f.listRechecks()[0].Call)
	require.Equal(t, []string{"1"}, f.listRechecks()[0].Description.GetProvenance().GetServiceVersions())
}

func TestAResumeAcceptsNoVersionThatItsPauseDoesNotName(t *testing.T) {
	f := startWithService(t)
	f.holdResult(f.sent.Tasks[0], "1")
	f.handleEvents(f.readFeed(0))
	f.requestState(pb.RunState_RUN_STATE_PAUSED)
	f.echoBarrier(1)
	f.holdResult(f.sent.Tasks[1], "2")
	f.requestState(running)
	require.Equal(t, running, f.entry.GetState())
	require.Equal(t, []string{"1"}, f.entry.GetProvenance().GetServiceVersions())
}

func TestALoadLowersTheChangesOfStepsThatAreComputedAgain(t *testing.T) {
	f := newFixture(t)
	f.entry.ModelChanges = []*pb.ModelChange{{MinStep: 5, MaxStep: 6}}
	f.shards[0].clock, f.shards[1].clock = 2, 2
	f.startCore()
	require.EqualValues(t, 2, f.entry.GetModelChanges()[0].GetMinStep())
	require.EqualValues(t, 6, f.entry.GetModelChanges()[0].GetMaxStep())
}
