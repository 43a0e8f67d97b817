// Package fork builds the initial agents of a run that continues a snapshot of another.
package fork

import (
	"bytes"
	"context"
	"slices"

	"outstep/internal/cli/client"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// Snapshot holds the origin's states at one step, and what the wake test of the next step needs.
type Snapshot struct {
	origin      api.RunReference
	step        world.Step
	originRules world.Rules
	// Agents has the rest of each idle period that covers the next step.
	Agents []world.Agent
	// baseline is nil if no agent can wake.
	baseline *wakeBaseline
	// originWakeTest is nil unless step is the origin's first.
	originWakeTest *pb.WakeTest
	// earlierTotals ends with the totals of step - 1.
	earlierTotals []world.Counters
	// history guards the first and the last read of the origin, and so those in between.
	history client.HistoryGuard
}

// ReadSnapshot requires that every agent of origin has step.
func ReadSnapshot(
	ctx context.Context, cluster *client.Client, origin *api.RunStatus, step world.Step,
) (*Snapshot, error) {
	spec, err := cluster.GetSpec(ctx, origin.RunReference)
	if err != nil {
		return nil, err
	}
	ids, err := cluster.GetInitialIDs(ctx, origin)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{origin: origin.RunReference, step: step, originRules: spec.GetRules()}
	if step == origin.FirstStep {
		snapshot.originWakeTest = spec.GetOrigin().GetWakeTest()
	}
	selection := api.Selection{FirstStep: step, LastStep: step, Omitted: api.Omission{Output: true, Costs: true}}
	guardedCtx := client.WithHistoryGuard(ctx, &snapshot.history)
	err = cluster.ScanStoredRecords(guardedCtx, origin.RunReference, selection, func(record *world.Record) error {
		snapshot.Agents = append(snapshot.Agents, copyAgent(ids, record))
		return nil
	})
	if origin.HasBirths() {
		slices.SortFunc(snapshot.Agents, compareIDs)
	}
	if err == nil {
		err = snapshot.readEarlierTotals(ctx, cluster)
	}
	if err != nil || snapshot.originWakeTest == nil && !slices.ContainsFunc(snapshot.Agents, canWake) {
		return snapshot, err
	}
	// The origin has no input for its first step. But a period in its initial records has passed the wake test
	// against that input, so the neighbors that the origin's rules give at this very step are known not to be new.
	baseline := &wakeBaseline{runID: origin.ID, rules: snapshot.originRules, ids: ids}
	previousStep := max(step-1, origin.FirstStep)
	selection.FirstStep, selection.LastStep, selection.Omitted.Private = previousStep, previousStep, true
	addRecord := func(record *world.Record) error {
		baseline.positions = append(baseline.positions, record.Position)
		baseline.attributes = append(baseline.attributes, slices.Clone(record.Attributes))
		public := snapshot.Agents[record.Agent].Public
		if !bytes.Equal(public, record.Public.Bytes) {
			public = bytes.Clone(record.Public.Bytes)
		}
		baseline.publics = append(baseline.publics, public)
		return nil
	}
	if origin.HasBirths() {
		baseline.ids = nil
		err = baseline.readPopulation(ctx, cluster, origin.RunReference, selection)
	} else {
		err = cluster.ScanStoredRecords(ctx, origin.RunReference, selection, addRecord)
	}
	if err != nil {
		return nil, err
	}
	snapshot.baseline, baseline.digest = baseline, baseline.computeDigest(snapshot.Agents)
	if snapshot.mayHaveEffects() || origin.HasBirths() { // ScanMessages or ListIDs makes the last read.
		return snapshot, nil
	}
	selection.FirstStep, selection.LastStep, selection.Agents = step, step, []api.AgentRange{{0, 1}}
	return snapshot,
		cluster.ScanStoredRecords(guardedCtx, origin.RunReference, selection, func(*world.Record) error { return nil })
}

// GetHistoryID returns pb.ForkOrigin.history_id.
func (snapshot *Snapshot) GetHistoryID() string { return snapshot.history.GetHistoryID() }

func copyAgent(ids world.AgentIDs, record *world.Record) world.Agent {
	agent := world.Agent{
		ID: record.GetID(ids), Position: record.Position, IsRemoved: record.IsRemoved,
		Public: bytes.Clone(record.Public.Bytes), Private: bytes.Clone(record.Private.Bytes),
		Attributes: slices.Clone(record.Attributes).ResolveIDs(ids.GetID),
	}
	if period := record.Idle; period.Covers(record.Step + 1) {
		period.ElapsedStepCount += record.Step - period.SourceStep
		period.SourceStep, period.Path = record.Step, bytes.Clone(period.Path)
		agent.Idle = &period
	}
	return agent
}
