package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

var errCallFound = errors.New("the scan has found a call")

// ReadKeptInput rebuilds the input of a saved call at the first step of a run without births. It returns nil if there
// is none. If it can, it chooses that of agent if prefersAgent, and otherwise that of another agent.
func (cluster *Cluster) ReadKeptInput(
	ctx context.Context, run *pb.Run, agent world.AgentIndex, prefersAgent bool,
) (input *pb.KeptInput, err error) {
	stateStep, rules := world.Step(run.GetSpec().GetFirstStep()), run.GetSpec().GetRules()
	err = cluster.ScanStoredRecords(ctx, run, stateStep+1, stateStep+1, func(record *world.Record, _ []byte) error {
		if record.InputDigest == 0 || record.IsSkipped() {
			return nil
		}
		input = &pb.KeptInput{
			Agent: int32(record.Agent), Step: int32(record.Step), LatencyMicroseconds: record.Latency.Microseconds(),
		}
		if record.Inputs.RequiredCount > 0 {
			input.InputCursor = new(pb.InputCursor)
		}
		if (record.Agent == agent) != prefersAgent {
			return nil
		}
		return errCallFound
	})
	if err != nil && !errors.Is(err, errCallFound) {
		return nil, err
	} else if input == nil {
		return nil, nil
	}
	own, err := cluster.GetRecord(ctx, run, world.AgentStep{Agent: world.AgentIndex(input.Agent), Step: stateStep}, 0)
	if err != nil {
		return nil, err
	}
	neighbors, err := cluster.readNeighbors(ctx, run, own)
	if err != nil {
		return nil, err
	}
	input.PrivateStep = int32(own.Private.Step)
	for _, seen := range slices.Concat([]neighborState{{own.Agent, own.Position, own.Public.Step}}, neighbors) {
		input.States = append(input.States, int32(seen.agent), seen.position.X, seen.position.Y, int32(seen.publicStep))
	}
	input.Remote = &pb.KeptRemoteInput{Attributes: own.Attributes}
	if rules.Lookahead == 0 {
		return input, nil
	}
	totalsStep := max(0, stateStep+1-rules.Lookahead)
	totals, err := cluster.ReadTotals(ctx, run, totalsStep, totalsStep)
	if err != nil {
		return nil, err
	}
	input.Remote.HasLookahead, input.Remote.Totals, input.Remote.TotalsStep = true, totals[0], int32(totalsStep)
	if stateStep > 0 { // Only a fork begins with messages.
		input.Remote.InboxCursor = pb.NewMailboxKey(own.Agent, world.MessageKey{})
	}
	return input, nil
}

type neighborState struct {
	agent      world.AgentIndex
	position   world.Position
	publicStep world.Step
}

// readNeighbors returns those of own at its step, by index. Every agent must have saved that step.
func (cluster *Cluster) readNeighbors(ctx context.Context, run *pb.Run, own *world.Record) ([]neighborState, error) {
	rules := run.GetSpec().GetRules()
	ownRoom, follows, _ := own.Attributes.Split()
	followedAgents := slices.Collect(follows.All())
	var near, followed []neighborState
	omitted := api.Omission{Private: true, Output: true, Costs: true}
	err := cluster.ScanRecords(ctx, run, own.Step, own.Step, omitted, func(record *world.Record, _ []byte) error {
		state := neighborState{record.Agent, record.Position, record.Public.Step}
		if room, _, _ := record.Attributes.Split(); record.Agent != own.Agent && bytes.Equal(room, ownRoom) &&
			rules.Metric.IsWithin(own.Position, record.Position, rules.Radius) {
			near = append(near, state)
		}
		if slices.Contains(followedAgents, record.Agent) {
			followed = append(followed, state)
		}
		return nil
	})
	if rules.MaxNeighbors > 0 && len(near) > rules.MaxNeighbors {
		getDistance := func(state neighborState) int64 {
			return rules.Metric.GetSquaredDistance(own.Position, state.position)
		}
		slices.SortStableFunc(near, func(a, b neighborState) int { return cmp.Compare(getDistance(a), getDistance(b)) })
		near = near[:rules.MaxNeighbors]
	}
	near = append(near, followed...)
	slices.SortFunc(near, func(a, b neighborState) int { return cmp.Compare(a.agent, b.agent) })
	return slices.Compact(near), err
}
