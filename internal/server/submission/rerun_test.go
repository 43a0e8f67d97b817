package submission

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestARerunCountsAgainstTheBudgetsFromItsReservation(t *testing.T) {
	catalog := &memoryCatalog{
		entry: newOriginalRun(paused, 1), clocks: []int32{0},
		progress: &pb.Progress{SavedSteps: 10, Usage: map[string]float64{"tokens": 50}},
	}
	catalog.entry.Spec.Model.Budget = map[string]float64{"calls": 100, "tokens": 150}
	reserveCalls := func(id uint64, callCount int64) (*pb.Reservation, error) {
		request := &pb.ReserveRerunRequest{RerunId: id, CallCount: callCount, MaxCallCount: 3 * callCount}
		return ReserveRerun(t.Context(), catalog, request)
	}
	settleUsage := func(id uint64, usage map[string]float64) error {
		return SettleRerun(t.Context(), catalog, &pb.SettleRerunRequest{RerunId: id, Usage: usage})
	}
	_, err := reserveCalls(1, 21)
	require.ErrorContains(t, err, "needs 21 calls, but what is left of the budget for tokens covers 20")
	_, err = reserveCalls(1, -1)
	require.ErrorContains(t, err, "call_count")

	for range 2 { // Each request may be repeated.
		reservation, err := reserveCalls(1, 10)
		require.NoError(t, err)
		require.Equal(t, map[string]float64{"calls": 30, "tokens": 100}, reservation.GetAllowances())
	}
	_, err = reserveCalls(2, 1)
	require.ErrorContains(t, err, "covers 0")
	require.ErrorContains(t, catalog.entry.CheckBudgets(catalog.progress), "plus 100 for verify --rerun")

	require.ErrorContains(t, settleUsage(1, map[string]float64{"tokens": math.NaN()}), "not finite")
	for range 2 {
		require.NoError(t, settleUsage(1, map[string]float64{"calls": 10, "tokens": 60, "other": 1}))
	}
	require.Equal(t, map[string]float64{"calls": 10, "tokens": 60}, catalog.entry.GetReruns().GetUsage())
	_, err = reserveCalls(2, 9)
	require.ErrorContains(t, err, "covers 8")

	catalog.entry.State = pb.RunState_RUN_STATE_RUNNING
	_, err = reserveCalls(2, 1)
	require.ErrorContains(t, err, "pause it first")
}

func TestARerunIsRefusedUnderABudgetThatNoResponseReports(t *testing.T) {
	entry := newOriginalRun(completed, 1)
	progress := &pb.Progress{SavedSteps: 10, Usage: map[string]float64{"tokens": 5}}
	entry.Spec.Model.Budget = map[string]float64{"total_tokens": 50}
	err := addReservation(entry, progress, nil, &pb.ReserveRerunRequest{CallCount: 10, MaxCallCount: 10})
	require.ErrorContains(t, err, `no response has reported "total_tokens"`)
}

func TestARerunOfMostlyFreeStepsReservesForPaidOnes(t *testing.T) {
	entry := newOriginalRun(completed, 1)
	entry.Spec.Model.Budget = map[string]float64{"tokens": 1e6}
	entry.Ledger = &pb.Ledger{CostSamples: map[string]*pb.CostSample{"tokens": {Total: 1000, ResponseCount: 10}}}
	progress := &pb.Progress{SavedSteps: 1000, Usage: map[string]float64{"tokens": 1000}}
	require.NoError(t, addReservation(entry, progress, nil, &pb.ReserveRerunRequest{CallCount: 5, MaxCallCount: 30}))
	reservation := entry.GetReruns().GetReservations()[0]
	require.Equal(t, map[string]float64{"tokens": 100}, reservation.GetMeanCosts())
	require.Equal(t, map[string]float64{"tokens": 3000}, reservation.GetAllowances())
}

func TestARerunIsPricedAtTheUsageOfItsSteps(t *testing.T) {
	entry := newOriginalRun(completed, 1)
	entry.Spec.Model.Budget = map[string]float64{"tokens": 1500}
	progress := &pb.Progress{SavedSteps: 1000, Usage: map[string]float64{"tokens": 1000}}
	request := &pb.ReserveRerunRequest{CallCount: 9, MaxCallCount: 9, ExpectedUsage: map[string]float64{"tokens": 900}}
	require.ErrorContains(t, addReservation(entry, progress, nil, request), "covers 5")
}
