package simulation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// This file has the workload and the final check of the seeds with births and removals.
//
// The product reuses the index of a removed agent. The oracle shares no such rule: it gives each id an index of its
// own, in the shard of its parent. That agent's records are nil below its first step, and end with its removal.

// From firstBirthSeed, runs have births. Everything else is that of one of birthBaseKinds, often with remote effects.
const firstBirthSeed = 10_000_000_000

var birthBaseKinds = []uint64{
	0, firstIdleSeed, firstIdleSeed, firstMembershipSeed, firstIdleSeed, firstCachingSeed, 0, firstCorruptionSeed,
}

const (
	birthEvent, removalEvent = "birth", "removal"
	reusedIndexEvent         = "birth with a reused index"
	extinctionEvent          = "run without living agents"
)

// birthSettings has the probability that a response spawns children, and that it removes its agent.
type birthSettings struct {
	hasBirths            bool
	spawnRate, deathRate float64
	// unseenNameRate is the share of names that are drawn from the whole run, and not from the request.
	unseenNameRate float64
	// minLivingCount stops removals. With 0, runs may end early.
	minLivingCount int
}

// drawBirthSettings returns the seed that selects the cluster and the faults.
func (s *Simulation) drawBirthSettings(seed uint64) uint64 {
	s.birthSettings = birthSettings{
		hasBirths: true, spawnRate: drawElement(s, []float64{0.03, 0.1, 0.3}),
		deathRate: drawElement(s, []float64{0.03, 0.15, 0.4}), minLivingCount: drawElement(s, []int{0, 4, 4, 8}),
		unseenNameRate: drawElement(s, []float64{0, 0.2, 0.8}),
	}
	if s.hasRemoteEffects = s.drawBool(0.7) || s.hasMessageDelay; s.hasRemoteEffects {
		s.drawRemoteSettings()
		s.hasFlood = false
	}
	index, kindCount := seed-firstBirthSeed, uint64(len(birthBaseKinds))
	return birthBaseKinds[index%kindCount] + index/kindCount
}

// allowBirths rewrites the initial records, which name agents by index. A fork may begin with removals.
func (s *Simulation) allowBirths(t *town) {
	t.spec.MaxAgents, t.agentsByID = world.MaxAgentCount, map[string]world.AgentIndex{}
	for agent, id := range t.ids {
		record := &t.initialRecords[agent]
		record.ID, record.Attributes = []byte(id), record.Attributes.ResolveIDs(t.getID).EncodeWithIDs()
		record.IsRemoved = s.firstStep > 0 && !record.Idle.IsDeclared() && s.drawBool(0.1)
		t.agentsByID[id] = record.Agent
	}
}

// findAgent returns the oracle's index of id. index is the product's.
func (s *Simulation) findAgent(t *town, id string, index world.AgentIndex) world.AgentIndex {
	if _, isKnown := t.agentsByID[id]; !isKnown {
		for world.AgentIndex(len(t.ids)).GetShard(s.shardCount) != index.GetShard(s.shardCount) {
			t.ids = append(t.ids, "")
		}
		t.agentsByID[id], t.ids = world.AgentIndex(len(t.ids)), append(t.ids, id)
	}
	return t.agentsByID[id]
}

// getOracleStep returns the task's step with the oracle's index.
func (s *Simulation) getOracleStep(task *coordinator.Task) world.AgentStep {
	if !s.hasBirths {
		return task.AgentStep
	}
	agent := s.findAgent(s.getTown(task.Run), task.InputIDs[len(task.Neighbors)], task.Agent)
	return world.AgentStep{Agent: agent, Step: task.Step}
}

// admitRecord gives record the oracle's index, and reports whether its agent is living. It prepares for a birth.
func (s *Simulation) admitRecord(run *shardRun, t *town, record *world.Record, isParentSaved bool) bool {
	record.Agent = s.findAgent(t, string(record.ID), record.Agent)
	for int(record.Agent) >= len(run.records) {
		run.records = append(run.records, nil)
	}
	saved := &run.records[record.Agent]
	if record.IsBirth() && isParentSaved {
		*saved = make([]*agentState, record.Step)
	}
	return !record.IsBirth() && !isRemoved(*saved) || record.IsBirth() && isParentSaved
}

func isRemoved(records []*agentState) bool {
	return len(records) > 0 && records[len(records)-1].IsRemoved
}

// getState returns nil unless the agent is known to exist at step.
func getState(records []*agentState, step world.Step) *agentState {
	if int(step) < len(records) {
		return records[step]
	}
	return nil
}

func (h history) countLiving(t *town) (count int) {
	for agent := range world.AgentIndex(len(t.ids)) {
		if records := h.getRecords(t.uid, agent); len(records) > 0 && !isRemoved(records) {
			count++
		}
	}
	return count
}

// drawFamily completes the record of a call, and appends it and those of its children.
func (s *Simulation) drawFamily(t *task, record *world.Record) []byte {
	own, livingCount := &t.request.Agent, s.history.countLiving(s.getTown(t.Run))
	record.ID = []byte(own.ID)
	record.IsRemoved = !record.Idle.IsDeclared() && livingCount > s.minLivingCount && s.drawBool(s.deathRate)
	names := []string{own.ID}
	for _, neighbor := range t.request.Neighbors {
		names = append(names, neighbor.ID)
	}
	for _, message := range t.request.Inbox {
		names = append(names, message.From)
	}
	names = append(names, cmp.Or(own.Attributes, &world.NamedAttributes{}).Follows...)
	var children []world.Agent
	for livingCount+len(children) < int(s.agentCount)+3 && s.drawBool(s.spawnRate) {
		children = append(children, world.Agent{
			ID: world.DeriveChildID(own.ID, t.Step, len(children)), Public: record.Output, Private: record.Output,
			Position: s.drawMove(own.Position, t.Description.Spec.GetRules()),
		})
		names = append(names, children[len(children)-1].ID)
	}
	// The remote workload draws indexes. They stand for initial agents, or for the ids that the request shows.
	drawID := func(agent world.AgentIndex) string {
		if id := t.drawUnseenName(); id != "" {
			return id
		}
		return drawElement(s, []string{s.getTown(t.Run).ids[agent], drawElement(s, names), drawElement(s, names)})
	}
	drawAttributes := func(id string, previous world.Attributes) *world.NamedAttributes {
		named := s.drawAttributes(t.AgentStep, previous).ResolveIDs(drawID)
		if named != nil {
			slices.Sort(named.Follows)
			named.Follows = slices.DeleteFunc(slices.Compact(named.Follows), func(other string) bool {
				return other == id
			})
		}
		return named
	}
	if s.hasRemoteEffects {
		record.Attributes = drawAttributes(own.ID, t.attributes).EncodeWithIDs()
		record.Send = world.EncodeEnvelopes(own.ID, s.drawMessages(t.Step).ResolveIDs(drawID))
	}
	encoded := world.AppendRecord(nil, record)
	for _, child := range children {
		if s.hasRemoteEffects {
			child.Attributes = drawAttributes(child.ID, nil)
		}
		birth := world.NewBirthRecord(record, &child)
		encoded = world.AppendRecord(encoded, &birth)
	}
	return encoded
}

// followsRemoval reports whether the saved history removes the task's agent below its step. After a rollback, such a
// result is discarded like one that fails its recheck, although a second rollback may bring its input back.
func (t *task) followsRemoval() bool {
	records := t.worker.history.getRecords(t.Run, t.oracleStep.Agent)
	return isRemoved(records) && len(records) <= int(t.Step)
}

// hasIndexOfLostBirth reports whether a rollback has lost the birth of the agent of both tasks, which has since got
// another index. A worker announces only the index, so that call of a lost step's descendant is repeated.
func (t *task) hasIndexOfLostBirth(later *task) bool {
	firstStep, isChild := world.ParseChildID(t.request.Agent.ID)
	birth := runStep{t.Run, world.AgentStep{Agent: t.oracleStep.Agent, Step: firstStep}}
	return isChild && t.Agent != later.Agent && t.worker.lossTimes[birth] >= t.assignTime
}

// selectEnvelopes turns the messages of a mailbox into those to the task's agent, as package query does. Without a
// flood, no inbox overflows, so the cursor is the start of a step.
func (t *task) selectEnvelopes(messages []*pb.Message) (inbox []world.InboxMessage) {
	for _, message := range messages {
		if message.From != "" {
			inbox = append(inbox, message.ConvertToInboxMessage())
		} else if envelope := world.DecodeEnvelope(message.Body); string(envelope.To) == t.request.Agent.ID {
			step := world.Step(message.Key.Step)
			inbox = append(inbox, world.InboxMessage{From: string(envelope.From), Step: step, Body: envelope.Body})
		}
	}
	sortInbox(inbox)
	return inbox
}

func sortInbox(inbox []world.InboxMessage) {
	slices.SortStableFunc(inbox, func(a, b world.InboxMessage) int {
		return cmp.Or(cmp.Compare(a.Step, b.Step), cmp.Compare(a.From, b.From))
	})
}

func compareByStepAndID(a, b *world.Record) int {
	return cmp.Or(cmp.Compare(a.Step, b.Step), bytes.Compare(a.ID, b.ID))
}

// checkFinalPopulation is the end of checkFinalState for a run with births.
func (s *Simulation) checkFinalPopulation(t *town, lastStep world.Step) {
	var records []*world.Record
	for agent := range world.AgentIndex(len(t.ids)) {
		for _, state := range s.history.getRecords(t.uid, agent) {
			if state != nil {
				records = append(records, &state.Record)
			}
		}
	}
	slices.SortFunc(records, compareByStepAndID)
	config := s.getLockstepConfig(t)
	config.InheritedIDs = []string{removedSenderID}
	verifier, expected := lockstep.NewPopulationVerifier(config), make([][]byte, s.shardCount)
	for _, record := range records {
		check(verifier.AddRecord(context.Background(), record))
		shard := record.Agent.GetShard(s.shardCount)
		expected[shard] = world.AppendRecord(expected[shard], record)
		if record.IsBirth() {
			s.counts[birthEvent]++
		} else if record.IsRemoved {
			s.counts[removalEvent]++
		}
	}
	check(verifier.Finish(context.Background(), lastStep))
	if s.history.countLiving(t) == 0 {
		s.counts[extinctionEvent]++
	}
	for _, r := range s.listReplicas() {
		if !bytes.Equal(r.scanInIDOrder(t, lastStep), expected[r.shard]) {
			fail("changed record: node %d does not store the first writes of run %d in shard %d", r.node, t.uid,
				r.shard)
		}
	}
}

// scanInIDOrder returns the replica's records with the oracle's indexes.
func (r *replica) scanInIDOrder(t *town, lastStep world.Step) (encoded []byte) {
	var records []*world.Record
	usedIndexes, request := map[world.AgentIndex]bool{}, store.ScanRequest{FirstStep: r.firstStep, LastStep: lastStep}
	check(r.machine.Scan(t.uid, request, func(batch *pb.RecordBatch) error {
		for rest := bytes.Clone(batch.Records); len(rest) > 0; {
			record := new(world.Record)
			rest = must(world.DecodeRecord(rest, record))
			if record.IsBirth() && usedIndexes[record.Agent] {
				r.counts[reusedIndexEvent]++
			}
			agent, isKnown := t.agentsByID[string(record.ID)]
			if !isKnown {
				return fmt.Errorf("changed record: node %d stores the unknown id %q", r.node, record.ID)
			}
			usedIndexes[record.Agent], record.Agent, records = true, agent, append(records, record)
		}
		return nil
	}))
	slices.SortFunc(records, compareByStepAndID)
	for _, record := range records {
		encoded = world.AppendRecord(encoded, record)
	}
	return encoded
}
