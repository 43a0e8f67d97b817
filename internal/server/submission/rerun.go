package submission

import (
	"context"
	"maps"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// maxRerunReservations bounds the size of a catalog entry.
const maxRerunReservations = 1024

// ReserveRerun withholds a part of the run's and its group's budgets for the calls that a client will make itself. If
// that client crashes, the reservation stays counted. The result has no allowance if neither has a budget.
func ReserveRerun(ctx context.Context, catalog Catalog, request *pb.ReserveRerunRequest) (*pb.Reservation, error) {
	if request.GetCallCount() < 1 || request.GetMaxCallCount() < request.GetCallCount() {
		return nil, status.Error(codes.InvalidArgument, "call_count must be from 1 to max_call_count")
	}
	uid := world.RunUID(request.GetRunUid())
	run, err := catalog.UpdateRun(ctx, uid, nil, func(*pb.Run) error { return nil })
	if err != nil {
		return nil, err
	}
	progress, err := catalog.GetProgress(ctx, run)
	if err != nil {
		return nil, err
	}
	run, err = catalog.ReserveBudget(ctx, uid, func(entry *pb.Run, groupRemainders map[string]float64) error {
		return addReservation(entry, progress, groupRemainders, request)
	})
	return run.GetReruns().GetReservations()[request.GetRerunId()], err
}

func addReservation(
	entry *pb.Run, progress *pb.Progress, groupRemainders map[string]float64, request *pb.ReserveRerunRequest,
) error {
	model, reservations := entry.GetSpec().GetModel(), entry.GetReruns().GetReservations()
	switch {
	case reservations[request.GetRerunId()] != nil: // The request was repeated.
		return nil
	case len(listLimits(model)) > 0 && entry.GetState() == pb.RunState_RUN_STATE_RUNNING:
		return status.Errorf(codes.FailedPrecondition,
			"run %q is using its budgets and call limits itself; pause it first", entry.GetName())
	case len(model.GetBudget())+len(groupRemainders) == 0:
		return nil
	case len(reservations) >= maxRerunReservations:
		return status.Errorf(codes.FailedPrecondition, "the run has %d unfinished reruns", len(reservations))
	}
	reservation := &pb.Reservation{
		Allowances: map[string]float64{}, MeanCosts: map[string]float64{}, MaxCosts: map[string]float64{},
		CostCeilings: map[string]float64{}, UnreservedAmounts: map[string]float64{},
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(model.GetBudget())), maps.Keys(groupRemainders))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		spending := entry.ComputeSpending(name, progress)
		if !spending.IsReported && spending.MaxCost == 0 {
			return status.Errorf(codes.FailedPrecondition,
				"no response has reported %q to this run, so its budget cannot limit the rerun; "+
					"correct or remove it, or set max_usage_per_call", name)
		}
		remaining, owner, remedy := max(0, spending.Limit-spending.EstimateTotal()), "the", "submit a higher budget"
		if remainder, ok := groupRemainders[name]; ok && (spending.Limit == 0 || remainder < remaining) {
			remaining, owner, remedy = remainder, "the group's", "raise it with `outstep group set`"
		}
		meanCost := max(spending.GetMeanCost(), request.GetExpectedUsage()[name]/float64(request.GetCallCount()))
		if math.IsNaN(meanCost) {
			return status.Errorf(codes.InvalidArgument, "the expected_usage of %q is not a number", name)
		}
		if remaining == 0 || remaining < meanCost*float64(request.GetCallCount()) {
			return status.Errorf(codes.FailedPrecondition,
				"the rerun needs %d calls, but what is left of %s budget for %s covers %.0f; "+
					"select fewer with --sample or --steps, or %s", request.GetCallCount(), owner, name,
				math.Floor(remaining/max(meanCost, math.SmallestNonzeroFloat64)), remedy)
		}
		// The mean of all steps would be too low if most are free, because the selected steps may all be paid.
		paidCost, allowance := max(meanCost, spending.GetUnknownCost()), remaining
		if paidCost > 0 {
			allowance = min(remaining, paidCost*float64(request.GetMaxCallCount()))
		}
		reservation.Allowances[name], reservation.MeanCosts[name] = allowance, paidCost
		reservation.MaxCosts[name], reservation.UnreservedAmounts[name] = spending.MaxCost, remaining-allowance
		if name != pb.CallsUsage && spending.MaxCost == 0 {
			reservation.CostCeilings[name] = model.ComputeCostCeiling(spending)
		}
	}
	prepareReruns(entry).Reservations[request.GetRerunId()] = reservation
	return nil
}

// SettleRerun replaces a reservation with what was spent. It ignores an unknown one, so it can be repeated.
func SettleRerun(ctx context.Context, catalog Catalog, request *pb.SettleRerunRequest) error {
	_, err := catalog.UpdateRun(ctx, world.RunUID(request.GetRunUid()), nil, func(entry *pb.Run) error {
		for name := range entry.GetReruns().GetReservations()[request.GetRerunId()].GetAllowances() {
			total := entry.GetReruns().GetUsage()[name] + max(0, request.GetUsage()[name])
			if math.IsNaN(total) || math.IsInf(total, 0) {
				return status.Errorf(codes.InvalidArgument, "the usage of %q is not finite", name)
			}
			prepareReruns(entry).Usage[name] = total
		}
		delete(entry.GetReruns().GetReservations(), request.GetRerunId())
		return nil
	})
	return err
}

// prepareReruns returns entry.Reruns, with its maps allocated.
func prepareReruns(entry *pb.Run) *pb.Reruns {
	entry.Reruns = &pb.Reruns{
		Usage:        maps.Collect(maps.All(entry.GetReruns().GetUsage())),
		Reservations: maps.Collect(maps.All(entry.GetReruns().GetReservations())),
	}
	return entry.Reruns
}
