package fork

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"outstep/internal/cli/client"
	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

func (snapshot *Snapshot) mayHaveEffects() bool {
	return snapshot.originRules.Lookahead > 0 && snapshot.step > 0
}

// readEarlierTotals reads the totals that any lookahead can need, so that a fork of the fork may raise its own.
func (snapshot *Snapshot) readEarlierTotals(ctx context.Context, cluster *client.Client) (err error) {
	if snapshot.mayHaveEffects() {
		firstStep := world.GetFirstCarriedTotalsStep(snapshot.step)
		snapshot.earlierTotals, err = cluster.GetTotals(ctx, snapshot.origin, firstStep, snapshot.step-1)
	}
	return err
}

// ErrNeedsLookahead is wrapped by the error of ScanMessages for a fork that cannot deliver a message.
var ErrNeedsLookahead = errors.New("needs lookahead")

// ScanMessages visits the origin's undelivered messages to the agents of a fork with spec.
func (snapshot *Snapshot) ScanMessages(
	ctx context.Context, cluster *client.Client, spec *pb.RunSpec, agents world.SortedAgents,
	visit func(*pb.Message) error,
) error {
	if !snapshot.mayHaveEffects() {
		return nil
	}
	convertMessage := func(recipientID string, message world.InboxMessage) error {
		recipient, exists := agents.FindIndex(recipientID)
		if !exists {
			return nil
		}
		if spec.GetLookahead() == 0 {
			return fmt.Errorf("agent %q has an undelivered message, which %w", recipientID, ErrNeedsLookahead)
		}
		key := &pb.MailboxKey{Recipient: int32(recipient), Step: int32(message.Step)}
		return visit(&pb.Message{Key: key, From: message.From, Body: message.Body})
	}
	ctx = client.WithHistoryGuard(ctx, &snapshot.history)
	return cluster.ScanUndeliveredMessages(ctx, snapshot.origin, snapshot.step, convertMessage)
}

// CarryCounters sets spec.EarlierTotals. It fails if spec lacks a counter name that the fork needs.
func (snapshot *Snapshot) CarryCounters(spec *pb.RunSpec, agents []world.Agent) error {
	for _, agent := range agents {
		if agent.Attributes == nil {
			continue
		}
		if err := settings.CheckCounterNames(spec, agent.Attributes.Counters); err != nil {
			return fmt.Errorf("agent %q: %w", agent.ID, err)
		}
	}
	return snapshot.carryTotals(spec)
}

// carryTotals omits leading empty totals, and undeclared names in the steps that no request of the fork reads.
func (snapshot *Snapshot) carryTotals(spec *pb.RunSpec) error {
	spec.EarlierTotals = nil
	for index, totals := range snapshot.earlierTotals {
		step := snapshot.step - world.Step(len(snapshot.earlierTotals)-index)
		isRead := step+world.Step(spec.GetLookahead()) > snapshot.step
		if err := settings.CheckCounterNames(spec, totals); err != nil && isRead {
			return fmt.Errorf("the fork's requests include the totals of step %d, whose %w", step, err)
		}
		amounts := map[string]int64{}
		for name, amount := range totals.All() {
			if slices.Contains(spec.GetCounterNames(), string(name)) {
				amounts[string(name)] = amount
			}
		}
		if len(amounts) > 0 || spec.EarlierTotals != nil {
			spec.EarlierTotals = append(spec.EarlierTotals, world.EncodeCounters(amounts))
		}
	}
	return nil
}

// CheckIdlePeriods returns an error if rules lacks a lookahead that a period needs. It must precede TrimIdlePeriods.
func (snapshot *Snapshot) CheckIdlePeriods(rules world.Rules, agents []world.Agent) error {
	if rules.Lookahead > 0 || snapshot.originRules.Lookahead == 0 {
		return nil
	}
	// A move is travel only if it exceeds the max_speed of both runs.
	walkingRules := snapshot.originRules
	walkingRules.Lookahead, walkingRules.MaxSpeed = 0, max(walkingRules.MaxSpeed, rules.MaxSpeed)
	for _, agent := range agents {
		if agent.Idle == nil {
			continue
		}
		if path, _ := walkingRules.TrimPath(agent.Position, agent.Idle); len(path) < len(agent.Idle.Path) {
			return fmt.Errorf("agent %q has an idle path that exceeds max_speed, which needs lookahead", agent.ID)
		}
	}
	return nil
}
