// Package rundiff finds the step from which each agent differs between two runs. It reads both in stored form, and
// its memory depends on neither their length nor the size of their values.
package rundiff

import (
	"context"
	"slices"
	"sync"

	"outstep/internal/world"
)

// Run is one side of a comparison.
type Run struct {
	// IDs is in id order.
	IDs []string
	// FirstStep is the step of the initial records.
	FirstStep world.Step
	// ScanSteps visits every step from first to last, as client.Client.ScanSteps does.
	ScanSteps func(ctx context.Context, first, last world.Step, visit func(*world.Record) error) error
}

// Result lists the differences between runs A and B.
type Result struct {
	// The compared steps, inclusive.
	FirstStep        world.Step `json:"first_step"`
	LastStep         world.Step `json:"last_step"`
	CommonAgentCount int        `json:"common_agent_count"`
	OnlyInA          []string   `json:"only_in_a"`
	OnlyInB          []string   `json:"only_in_b"`
	// Divergences is ordered by step, then id.
	Divergences []Divergence `json:"divergences"`
}

// Divergence is the first compared step at which an agent's records differ.
type Divergence struct {
	AgentID string     `json:"id"`
	Step    world.Step `json:"step"`
	Fields  []string   `json:"fields"`
}

// IsEqual reports whether the runs have the same agents, and equal records in the compared steps.
func (result *Result) IsEqual() bool {
	return len(result.OnlyInA)+len(result.OnlyInB)+len(result.Divergences) == 0
}

// agentPair holds one agent's index in each run.
type agentPair struct{ a, b int }

func (result *Result) pairAgents(idsA, idsB []string) (pairs []agentPair) {
	for a, b := 0, 0; a < len(idsA) || b < len(idsB); {
		switch {
		case b == len(idsB) || a < len(idsA) && idsA[a] < idsB[b]:
			result.OnlyInA, a = append(result.OnlyInA, idsA[a]), a+1
		case a == len(idsA) || idsB[b] < idsA[a]:
			result.OnlyInB, b = append(result.OnlyInB, idsB[b]), b+1
		default:
			pairs, a, b = append(pairs, agentPair{a, b}), a+1, b+1
		}
	}
	result.CommonAgentCount = len(pairs)
	return pairs
}

// CompareRuns requires steps that are complete in both runs. It stops reading once every agent has diverged.
func CompareRuns(ctx context.Context, a, b Run, firstStep, lastStep world.Step) (*Result, error) {
	var scans sync.WaitGroup
	defer scans.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var streams [2]chan []fingerprint
	for side, run := range []Run{a, b} {
		streams[side] = make(chan []fingerprint, 1)
		scans.Go(func() {
			if err := run.sendSnapshots(ctx, firstStep, lastStep, streams[side]); err != nil {
				cancel(err)
			}
		})
	}
	result := &Result{FirstStep: firstStep, LastStep: lastStep}
	equalPairs := result.pairAgents(a.IDs, b.IDs)
	for step := firstStep; step <= lastStep && len(equalPairs) > 0; step++ {
		var snapshots [2][]fingerprint
		for side, stream := range streams {
			select {
			case snapshots[side] = <-stream:
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		}
		equalPairs = slices.DeleteFunc(equalPairs, func(pair agentPair) bool {
			inA, inB := snapshots[0][pair.a], snapshots[1][pair.b]
			if step == a.FirstStep || step == b.FirstStep {
				inA.copyResponseParts(&inB)
			}
			if inA != inB {
				result.Divergences = append(result.Divergences,
					Divergence{a.IDs[pair.a], step, listDifferingFields(inA, inB)})
			}
			return inA != inB
		})
	}
	return result, nil
}
