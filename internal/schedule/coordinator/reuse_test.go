package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// startFork returns a fork that looks up its steps from step 2 on, and its origin, which is only a catalog entry.
func startFork(t *testing.T) (*fixture, *pb.Run) {
	f := newFixture(t)
	origin := &pb.Run{Uid: runUID + 1, Name: "origin", State: running, Spec: proto.CloneOf(f.entry.Spec)}
	f.entry.Spec.ReusedRun, f.entry.ReusedUid = origin.Name, origin.Uid
	f.startCore()
	f.core.catalog.Put(origin)
	return f, origin
}

func TestLookupThatOverlapsAModelChangeOfTheOriginIsDiscarded(t *testing.T) {
	f, origin := startFork(t)
	f.saveStep(1)
	f.openSession(1)
	answerWithHits := func() {
		var answers []Answer
		for _, lookup := range f.lookingUp.Batch.Lookups {
			record := &world.Record{AgentStep: lookup.AgentStep}
			answers = append(answers, Answer{IsFinal: true, Record: world.AppendRecord(nil, record)})
		}
		f.handleEvents(OperationEnded{Operation: f.lookingUp.ID, Lookups: LookupResult{Answers: answers}})
		f.handleEvents(f.readFeed(0), f.readFeed(1))
	}
	answerWithHits()
	require.EqualValues(t, 2, f.shards[0].clock)
	require.Empty(t, f.listCalledSteps())

	origin = proto.CloneOf(origin)
	origin.Spec.Model.Version, origin.ModelChanges = "2", []*pb.ModelChange{{MaxStep: 2}}
	f.core.catalog.Put(origin)
	answerWithHits()
	require.EqualValues(t, 2, f.shards[0].clock)
	require.Equal(t, listBothSteps(3), f.listCalledSteps())
}

func TestForkStopsWaitingForAnOriginThatDoesNotLoad(t *testing.T) {
	f, origin := startFork(t)
	f.core.runs[world.RunUID(origin.Uid)] = &activeRun{load: &load{phase: phaseCatchingUp}}
	f.saveStep(1)
	f.advanceTime(originLoadTimeout - 1)
	require.Nil(t, f.lookingUp.Batch)
	f.advanceTime(1)
	require.NotNil(t, f.lookingUp.Batch)
}
