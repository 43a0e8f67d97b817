package regionserver

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// buildWalkerUpdate returns the first update of a region whose only agent follows a path.
func buildWalkerUpdate() *pb.RegionUpdate {
	spec := &pb.RunSpec{AgentCount: 1, Width: 10, Height: 10, MaxSpeed: 1, MaxSkew: 4}
	state := world.State{Public: &world.Value{}}
	board := scoreboard.New(scoreboard.Config{Rules: spec.GetRules(), LastStep: world.MaxStep}, []world.State{state})
	board.DrainReady(nil)
	delegation := board.Delegate(board.PlanPartition(1, 1))
	board.Advance(0, state)
	board.SetIdlePeriod(0, world.IdlePeriod{SourceStep: 1, LastStep: 3, Path: world.Path{2, 0}})
	delegation.CopyAgents()
	update := delegation.TakeUpdate(0)
	update.Config.Spec = spec
	return update
}

func TestAnIllegalUpdateEndsOnlyItsRegion(t *testing.T) {
	const clockIndex = 2
	var service Service
	for name, corrupt := range map[string]func(*pb.RegionUpdate){
		"overflowing move":     func(update *pb.RegionUpdate) { update.Paths[0] = bytes.Repeat([]byte{0xff}, 12) },
		"distant lowest clock": func(update *pb.RegionUpdate) { update.LowestSavedClock = world.MaxStep },
		"distant clock":        func(update *pb.RegionUpdate) { update.Changes[clockIndex] = world.MaxStep },
		"truncated changes":    func(update *pb.RegionUpdate) { update.Changes = update.Changes[:7] },
	} {
		update := buildWalkerUpdate()
		corrupt(update)
		_, err := service.UpdateRegion(t.Context(), update)
		require.Equal(t, codes.Aborted, status.Code(err), name)
	}
	report, err := service.UpdateRegion(t.Context(), buildWalkerUpdate())
	require.NoError(t, err)
	require.Equal(t, []int32{0, 3}, report.GetIdleSaves())
	service.deleteRegion(0)
}
