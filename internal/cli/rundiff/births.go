package rundiff

import (
	"context"
	"maps"
	"slices"
	"sync"

	"outstep/internal/world"
)

// comparedAgent is what ComparePopulations knows of one id.
type comparedAgent struct {
	isInRun     [2]bool
	hasDiverged bool
}

// ComparePopulations is CompareRuns for runs of which at least one has births. Their ScanSteps must visit resolved
// records. An agent is in a run if it exists at one of the compared steps.
func ComparePopulations(ctx context.Context, a, b Run, firstStep, lastStep world.Step) (*Result, error) {
	var scans sync.WaitGroup
	defer scans.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var streams [2]chan map[string]fingerprint
	for side, run := range []Run{a, b} {
		streams[side] = make(chan map[string]fingerprint, 1)
		scans.Go(func() {
			if err := run.sendPopulations(ctx, firstStep, lastStep, streams[side]); err != nil {
				cancel(err)
			}
		})
	}
	result, agents := &Result{FirstStep: firstStep, LastStep: lastStep}, map[string]comparedAgent{}
	for step := firstStep; step <= lastStep; step++ {
		var populations [2]map[string]fingerprint
		for side, stream := range streams {
			select {
			case populations[side] = <-stream:
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
			for id := range populations[side] {
				agent := agents[id]
				agent.isInRun[side] = true
				agents[id] = agent
			}
		}
		for _, id := range slices.Sorted(maps.Keys(populations[0])) {
			inA, agent := populations[0][id], agents[id]
			inB, isCommon := populations[1][id]
			if step == a.FirstStep || step == b.FirstStep {
				inA.copyResponseParts(&inB)
			}
			if isCommon && !agent.hasDiverged && inA != inB {
				agent.hasDiverged, result.Divergences = true, append(result.Divergences,
					Divergence{id, step, listDifferingFields(inA, inB)})
				agents[id] = agent
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(agents)) {
		switch isInRun := agents[id].isInRun; {
		case !isInRun[1]:
			result.OnlyInA = append(result.OnlyInA, id)
		case !isInRun[0]:
			result.OnlyInB = append(result.OnlyInB, id)
		default:
			result.CommonAgentCount++
		}
	}
	return result, nil
}

// sendPopulations sends the fingerprints of each step by id. A step may have none.
func (run *Run) sendPopulations(
	ctx context.Context, first, last world.Step, populations chan<- map[string]fingerprint,
) error {
	step, current := first, map[string]fingerprint{}
	sendStepsBelow := func(end world.Step) error {
		for ; step < end; step, current = step+1, map[string]fingerprint{} {
			select {
			case populations <- current:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	err := run.ScanSteps(ctx, first, last, func(record *world.Record) error {
		err := sendStepsBelow(record.Step)
		var added fingerprint
		added.applyRecord(record, run.IDs, true)
		current[record.GetID(run.IDs)] = added
		return err
	})
	if err != nil {
		return err
	}
	return sendStepsBelow(last + 1)
}
