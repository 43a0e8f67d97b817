package regionserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// buildFirstUpdate returns the creation of a region with two agents that see each other.
func buildFirstUpdate(id uint64) *pb.RegionUpdate {
	spec := &pb.RunSpec{Steps: 9, AgentCount: 2, Width: 20, Height: 20, Radius: 3, MaxSpeed: 1, MaxSkew: 4}
	states := []world.State{{Public: &world.Value{}}, {Position: world.Position{X: 2}, Public: &world.Value{}}}
	board := scoreboard.New(scoreboard.Config{Rules: spec.GetRules(), LastStep: world.Step(spec.Steps)}, states)
	board.DrainReady(nil)
	delegation := board.Delegate(board.PlanPartition(1, 1))
	delegation.CopyAgents()
	update := delegation.TakeUpdate(0)
	update.RegionId, update.Config.Spec = id, spec
	return update
}

func createRegion(t *testing.T, service *Service, id uint64) {
	report, err := service.UpdateRegion(t.Context(), buildFirstUpdate(id))
	require.NoError(t, err)
	require.Equal(t, []int32{0, 0, 0, 1, 0, 0}, report.Releases)
	require.EqualValues(t, 1, scoreboard.NeighborList(report.NeighborLists[0]).GetAgent(0))
}

func sendHeartbeat(t *testing.T, service *Service, id, sequenceNumber uint64) error {
	update := &pb.RegionUpdate{RegionId: id, SequenceNumber: sequenceNumber, HasAllAgents: true}
	_, err := service.UpdateRegion(t.Context(), update)
	return err
}

func TestRegionExpiresWithoutUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{}
		createRegion(t, service, 1)
		createRegion(t, service, 2)
		for sequenceNumber := range uint64(2) {
			time.Sleep(coordinator.RegionExpiry - 1)
			require.NoError(t, sendHeartbeat(t, service, 1, 1+sequenceNumber))
		}
		require.ErrorContains(t, sendHeartbeat(t, service, 2, 1), "no region 2")
		time.Sleep(coordinator.RegionExpiry + 1)
		require.ErrorContains(t, sendHeartbeat(t, service, 1, 3), "no region 1")
	})
}

func TestRepeatedOrSkippedUpdateDeletesOnlyItsRegion(t *testing.T) {
	for _, sequenceNumber := range []uint64{0, 2} {
		service := &Service{}
		createRegion(t, service, 1)
		createRegion(t, service, 2)
		err := sendHeartbeat(t, service, 1, sequenceNumber)
		require.ErrorContains(t, err, "expected 1")
		require.Equal(t, codes.Aborted, status.Code(err))
		require.ErrorContains(t, sendHeartbeat(t, service, 1, 1), "no region 1")
		require.NoError(t, sendHeartbeat(t, service, 2, 1))
	}
}

func TestRepeatedCreationIsRefused(t *testing.T) {
	service := &Service{}
	createRegion(t, service, 1)
	_, err := service.UpdateRegion(t.Context(), buildFirstUpdate(1))
	require.ErrorContains(t, err, "sequence_number 0")
}

func TestMalformedUpdateIsRefusedAndLeavesNoRegion(t *testing.T) {
	for name, corrupt := range map[string]func(*pb.RegionUpdate){
		"no spec":         func(update *pb.RegionUpdate) { update.Config.Spec = nil },
		"too many agents": func(update *pb.RegionUpdate) { update.Config.Spec.AgentCount = world.MaxAgentCount + 1 },
		"unknown agent":   func(update *pb.RegionUpdate) { update.Config.Spec.AgentCount = 1 },
		"outside world":   func(update *pb.RegionUpdate) { update.Config.Spec.Width = 2 },
		"below lowest":    func(update *pb.RegionUpdate) { update.Config.LowestSavedClock = 1 },
		"unknown kind":    func(update *pb.RegionUpdate) { update.Changes[0] = 99 },
		"truncated":       func(update *pb.RegionUpdate) { update.Changes = update.Changes[:len(update.Changes)-1] },
		"repeated agents": func(update *pb.RegionUpdate) { update.Changes = append(update.Changes, update.Changes...) },
		"past last step":  func(update *pb.RegionUpdate) { update.LowestSavedClock = 10 },
	} {
		t.Run(name, func(t *testing.T) {
			service, update := &Service{}, buildFirstUpdate(1)
			corrupt(update)
			_, err := service.UpdateRegion(t.Context(), update)
			require.Contains(t, []codes.Code{codes.InvalidArgument, codes.Aborted}, status.Code(err))
			require.ErrorContains(t, sendHeartbeat(t, service, 1, 1), "no region 1")
		})
	}
}
