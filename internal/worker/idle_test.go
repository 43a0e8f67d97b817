package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
	"outstep/test/fixtures/virtualtime"
)

func TestRecord_CarriesTheIdlePeriodOfEveryKindOfCall(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster, session := startSession(t, calltable.Limits{})
		for _, task := range []*pb.Task{{CallId: 1}, {CallId: 2, KeyVariant: 9}, {CallId: 3, Predicted: true}} {
			session.startCall(task).response <- `{"x":11,"idle":{"steps":30,"path":[[11,22]],"wake":"never"}}`
			session.requireReport(task.CallId, pb.Outcome_OUTCOME_SUCCEEDED)
			if task.Predicted {
				session.outgoing <- &pb.CoordinatorMessage{ConfirmedCallIds: []uint64{task.CallId}}
			}
			path := world.Path(nil).AppendMove(world.Position{X: 11, Y: 20}, world.Position{X: 11, Y: 22})
			require.Equal(t, world.IdlePeriod{SourceStep: 5, LastStep: 35, Wake: world.WakeNever, Path: path},
				receive(t, cluster.saves).record.Idle)
		}
	})
}
