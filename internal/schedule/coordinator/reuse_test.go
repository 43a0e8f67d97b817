package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestLookupThatOverlapsAModelChangeOfTheOriginIsDiscarded(t *testing.T) {
	f := newFixture(t)
	origin := &pb.Run{Uid: runUID + 1, Name: "origin", State: running, Spec: proto.CloneOf(f.entry.Spec)}
	f.entry.Spec.ReusedRun, f.entry.ReusedUid = origin.Name, origin.Uid
	f.startCore()
	f.core.catalog.Put(origin)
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
