package query

import (
	"bytes"
	"context"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// ReadTotals returns the sums of the counters in the states of each step from firstStep to lastStep, inclusive.
// A fork answers for the steps before its own with its origin's. Every agent must have saved lastStep.
func (cluster *Cluster) ReadTotals(
	ctx context.Context, run *pb.Run, firstStep, lastStep world.Step,
) ([]world.Counters, error) {
	spec, totals, next := run.GetSpec(), make([]world.Counters, lastStep-firstStep+1), firstStep
	for ; next <= lastStep && next < world.Step(spec.GetFirstStep()); next++ {
		totals[next-firstStep] = spec.FindEarlierTotals(next)
	}
	if next > lastStep || len(spec.GetCounterNames()) == 0 {
		return totals, nil
	}
	sums, latest := map[string]int64{}, make([]world.Counters, spec.GetAgentCount())
	finishStepsBelow := func(limit world.Step) {
		for ; next < limit; next++ {
			totals[next-firstStep] = world.EncodeCounters(sums)
		}
	}
	selection := api.Selection{FirstStep: next, LastStep: lastStep, Omitted: api.AllButPositions}
	addRecord := func(record *world.Record, _ []byte) error {
		finishStepsBelow(record.Step)
		_, _, counters := record.Attributes.Split()
		if record.IsSpan() && record.Step > selection.FirstStep || bytes.Equal(counters, latest[record.Agent]) {
			return nil
		}
		for name, amount := range latest[record.Agent].All() {
			sums[string(name)] -= amount
		}
		for name, amount := range counters.All() {
			sums[string(name)] += amount
		}
		latest[record.Agent] = world.OverwriteBytes(latest[record.Agent], counters)
		return nil
	}
	if err := cluster.ScanSelection(ctx, run, &api.ScanRequest{Selection: selection}, addRecord); err != nil {
		return nil, err
	}
	finishStepsBelow(lastStep + 1)
	return totals, nil
}
