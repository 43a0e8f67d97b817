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
