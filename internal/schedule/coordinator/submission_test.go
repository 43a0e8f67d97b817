package coordinator

import (
	"testing"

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
