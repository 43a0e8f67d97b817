package coordinator

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestGroupsAreListedOnlyWithTheTotalsOfTheirRuns(t *testing.T) {
	entry := newFixture(t).entry
	entry.Ledger = &pb.Ledger{Version: 1, Calls: 2}
	core := New(Config{ShardCount: 2, Runs: []*pb.Run{entry}, Logger: slog.New(slog.DiscardHandler)})
	_, err := core.ListGroups()
	require.ErrorContains(t, err, "reading the runs' totals")

	for _, read := range core.Decide(0).Operations {
		progress := &pb.Progress{SavedSteps: 1, Usage: map[string]float64{"tokens": 5}}
		core.Handle(0, OperationEnded{Operation: read.ID, Progress: progress})
	}
	list, err := core.ListGroups()
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"calls": 2, "tokens": 10}, list.GetGroups()[0].GetUsage())
}

func TestRerunReservationsCountAgainstTheGroupBeforeTheyAreSaved(t *testing.T) {
	f := newFixture(t)
	f.entry.State = paused
	f.startCore()
	f.handleEvents(GroupRequested{Change: &pb.SetGroupRequest{
		Name: pb.DefaultGroup, Budget: map[string]float64{pb.CallsUsage: 1000},
	}})
	var remainders []float64
	reserve := RerunRequested{Run: runUID, Reserve: func(entry *pb.Run, groupRemainders map[string]float64) error {
		remainders = append(remainders, groupRemainders[pb.CallsUsage])
		entry.Reruns = &pb.Reruns{Reservations: map[uint64]*pb.Reservation{
			1: {Allowances: map[string]float64{pb.CallsUsage: 300}},
		}}
		return nil
	}}
	f.handleEvents(reserve, reserve)
	require.Equal(t, []float64{1000, 700}, remainders)
}
