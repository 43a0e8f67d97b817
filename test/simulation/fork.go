package simulation

import (
	"fmt"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// This file draws what a fork takes from its origin: idle periods, undelivered messages and earlier totals.
// The origin itself is not simulated.

// removedSenderID has sent every carried message. No fork has that agent.
const removedSenderID = "removed"

// forkSteps includes one from which a run crosses a period of the message index.
var forkSteps = []world.Step{1, 2, 5, 110}

func (s *Simulation) drawInheritance(t *town) {
	for range min(s.lookahead-1, s.firstStep) {
		t.spec.EarlierTotals = append(t.spec.EarlierTotals, s.drawCounters())
	}
	for agent := range world.AgentIndex(s.agentCount) {
		if record := &t.initialRecords[agent]; s.drawBool(s.idleRate) {
			record.Idle.ElapsedStepCount = world.Step(s.random.IntN(int(min(s.lookahead, s.firstStep)) + 1))
			t.initialPeriods[agent] = s.drawIdlePeriod(record, t.spec.GetRules())
		}
		if s.lookahead > 0 {
			s.drawCarriedMessages(t, agent)
		}
	}
}

func (s *Simulation) drawCarriedMessages(t *town, recipient world.AgentIndex) {
	var ordinal world.AgentIndex
	for step := world.Step(1); step <= s.firstStep; step++ {
		count := 0
		if recipient == floodRecipient && step == 1 && !s.hasBirths && s.drawBool(0.3) {
			count = world.MaxInboxCount - 1 + s.random.IntN(3)
		} else if isRecent := step+s.lookahead >= s.firstStep; isRecent && s.drawBool(0.3) || s.drawBool(0.002) {
			count = 1 + s.random.IntN(2)
		}
		for range count {
			key := world.MessageKey{AgentStep: world.AgentStep{Agent: ordinal, Step: step}}
			t.carriedMessages = append(t.carriedMessages, lockstep.Message{
				Recipient: recipient, Key: key, From: removedSenderID, Body: fmt.Append(nil, ordinal),
			})
			ordinal++
		}
	}
}

func (t *town) listCarriedMessages(shard, shardCount int) (messages []*pb.Message) {
	for _, carried := range t.carriedMessages {
		if carried.Recipient.GetShard(shardCount) == shard {
			key := pb.NewMailboxKey(carried.Recipient, carried.Key)
			messages = append(messages, &pb.Message{Key: key, From: carried.From, Body: carried.Body})
		}
	}
	return messages
}
