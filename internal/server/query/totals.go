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
	replaceCounters := func(agent world.AgentIndex, counters world.Counters) {
		for name, amount := range latest[agent].All() {
			sums[string(name)] -= amount
		}
		for name, amount := range counters.All() {
			sums[string(name)] += amount
		}
		latest[agent] = world.OverwriteBytes(latest[agent], counters)
	}
	var removedAgents []world.AgentIndex
	finishStepsBelow := func(limit world.Step) {
		for ; next < limit; next, removedAgents = next+1, nil {
			totals[next-firstStep] = world.EncodeCounters(sums)
			for _, agent := range removedAgents {
				replaceCounters(agent, nil)
			}
		}
	}
	selection := api.Selection{FirstStep: next, LastStep: lastStep, Omitted: api.AllButPositions}
	addRecord := func(record *world.Record, _ []byte) error {
		finishStepsBelow(record.Step)
		latest = append(latest, make([]world.Counters, max(int(record.Agent)+1-len(latest), 0))...)
		_, _, counters := record.Attributes.Split()
		if (!record.IsSpan() || record.Step == selection.FirstStep) && !bytes.Equal(counters, latest[record.Agent]) {
			replaceCounters(record.Agent, counters)
		}
		if record.IsRemoved {
			removedAgents = append(removedAgents, record.Agent)
		}
		return nil
	}
	if err := cluster.ScanSelection(ctx, run, &api.ScanRequest{Selection: selection}, addRecord); err != nil {
		return nil, err
	}
	finishStepsBelow(lastStep + 1)
	return totals, nil
}
