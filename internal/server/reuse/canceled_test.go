package reuse

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// rolledBackReader lacks every step of agent b but the initial one.
type rolledBackReader struct{ fakeReader }

func (*rolledBackReader) GetShardLineage(context.Context, int, world.RunUID) (*pb.Progress, error) {
	return &pb.Progress{MaxStep: stepCount}, nil
}

func (reader *rolledBackReader) ScanSelection(
	ctx context.Context, run *pb.Run, request *api.ScanRequest, visit world.RecordVisitor,
) error {
	return reader.fakeReader.ScanSelection(ctx, run, request, func(record *world.Record, encoded []byte) error {
		if record.Agent == 1 && record.Step > 0 {
			return nil
		}
		return visit(record, encoded)
	})
}

func TestACallOfACanceledOriginIsAMissIfALostStepMayHaveBeenItsNeighbor(t *testing.T) {
	spec := &pb.RunSpec{Steps: stepCount, Width: 100, Height: 100, Radius: 10, MaxSpeed: 10, MaxSkew: world.MaxSkew}
	// Agent b starts 50 away, so its step 4 can be in the input of step 5.
	for step, expected := range map[world.Step]coordinator.Answer{4: buildHit(0, 4), 5: miss} {
		previous := buildRecord(world.AgentStep{Step: step - 1})
		previous.Private.Bytes = nil
		result, err := LookUp(t.Context(), new(rolledBackReader), &coordinator.LookupBatch{
			Fork:   &pb.Run{Uid: forkUID, Spec: spec},
			Origin: &pb.Run{Uid: originUID, Name: "origin", Spec: spec, State: pb.RunState_RUN_STATE_CANCELED},
			IDs:    agentIDs[:1], LowestClock: step - 1,
			Lookups: []coordinator.Lookup{{
				AgentStep: world.AgentStep{Step: step}, State: world.State{Public: &previous.Public},
				Private: previous.Private,
			}},
		})
		require.NoError(t, err)
		require.Equal(t, []coordinator.Answer{expected}, result.Answers, "step %d", step)
	}
}

func TestAnAbsentStateMattersOnlyIfItMayDisplaceANeighbor(t *testing.T) {
	neighbors := []world.Neighbor{{State: world.State{Position: world.Position{X: 10}}}}
	for _, testCase := range []struct {
		maxNeighbors int
		maxDistance  int64
		expected     bool
	}{{1, 38, false}, {1, 40, true}, {2, 0, true}, {0, 0, true}} {
		frame := newFrame(world.Rules{Radius: 100, MaxNeighbors: testCase.maxNeighbors}, 3)
		frame.absentStates = []absentState{{lastPosition: world.Position{X: 50}, maxDistance: testCase.maxDistance}}
		require.Equal(t, testCase.expected, frame.mayLackNeighbor(world.Position{}, neighbors), "%+v", testCase)
	}
}
