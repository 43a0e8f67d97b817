package lockstep

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"outstep/internal/world"
)

// Population is the reference for a run with births. It knows agents only by id, so it shares no assumption about
// indexes with the code that it checks. All its records are resolved, have Record.ID, and are in id order.
type Population struct {
	config Config
	// current is the latest step. previous is nil at Config.FirstStep.
	current, previous *frame
	// firstSteps has every id so far.
	firstSteps map[string]world.Step
	// mailboxes holds the undelivered messages of the living agents, in inbox order.
	mailboxes map[string][]Message
	inputs    inputQueues
	// totals holds those of at most lookahead steps. The last is that of current.
	totals []world.Counters
	// callCount is the number of calls that VerifyStep has checked.
	callCount int64
}

// frame holds the agents that exist at one step. A rank is an index in its slices.
type frame struct {
	step    world.Step
	ids     world.AgentIDs
	records []world.Record
	// periods has the latest period that each agent has declared, with the moves that remain.
	periods []world.IdlePeriod
	grid    *Grid
}

// NewPopulation retains records, which are those of config.FirstStep.
func NewPopulation(config Config, records []world.Record) *Population {
	population := &Population{
		config: config, firstSteps: map[string]world.Step{}, mailboxes: map[string][]Message{},
		totals: slices.Clip(config.EarlierTotals), inputs: newInputQueues(config.Inputs),
	}
	for _, id := range config.InheritedIDs {
		population.firstSteps[id] = config.FirstStep
	}
	for _, message := range config.CarriedMessages {
		population.postMessage(string(records[message.Recipient].ID), message.Key.Step, message.From, message.Body)
	}
	population.applyStep(config.FirstStep, records)
	return population
}

// BuildInitialRecords returns the argument of NewPopulation for agents, which are in id order.
func BuildInitialRecords(step world.Step, agents []world.Agent) []world.Record {
	records := make([]world.Record, len(agents))
	for index := range agents {
		unborn := world.Record{AgentStep: world.AgentStep{Agent: world.AgentIndex(index), Step: step}}
		records[index] = world.NewBirthRecord(&unborn, &agents[index])
	}
	return records
}

// GetRecords returns those of the latest step, which no later step modifies.
func (population *Population) GetRecords() []world.Record { return population.current.records }

// HasLivingAgent reports whether the run has a further step.
func (population *Population) HasLivingAgent() bool {
	return slices.ContainsFunc(population.current.records, func(record world.Record) bool { return !record.IsRemoved })
}

// Advance computes the next step with Config.Model. An invalid response is an error.
func (population *Population) Advance(ctx context.Context) error {
	records, err := population.computeStep(func(rank world.AgentIndex, request *world.Request) (Result, error) {
		return population.config.Model(ctx, rank, request)
	})
	if err == nil {
		population.applyStep(population.current.step+1, records)
	}
	return err
}

func (population *Population) applyStep(step world.Step, records []world.Record) {
	previous, next := population.current, &frame{step: step, records: records}
	positions, attributes := make([]world.Position, len(records)), make([]world.Attributes, len(records))
	for index := range records {
		next.ids = append(next.ids, string(records[index].ID))
	}
	for index := range records {
		record, id, period := &records[index], next.ids[index], records[index].Idle
		switch {
		case previous == nil:
			population.firstSteps[id] = step
		case record.IsBirth():
			population.firstSteps[id] = step
			population.inputs.addChild(id, step)
		case record.IsSpan():
			rank, _ := previous.ids.FindIndex(id)
			period = previous.periods[rank]
			_, period.Path = period.Path.Follow(record.Position, 1)
		default:
			population.inputs.deliver(id, step)
			inbox, _ := population.getInbox(id)
			population.mailboxes[id] = population.mailboxes[id][len(inbox):]
		}
		next.periods = append(next.periods, period)
		positions[index], attributes[index] = record.Position, next.rankAttributes(record.Attributes)
	}
	next.grid = NewGrid(population.config.Rules, positions).WithAttributes(attributes)
	population.previous, population.current = previous, next
	population.postMessages()
	if lookahead := int(population.config.Rules.Lookahead); lookahead > 0 {
		population.totals = append(population.totals, sumCounters(attributes))
		population.totals = population.totals[max(0, len(population.totals)-lookahead):]
	}
}

// rankAttributes replaces the followed ids by the ranks of those that exist.
func (frame *frame) rankAttributes(attributes world.Attributes) world.Attributes {
	room, follows, counters := attributes.Split()
	var ranks []world.AgentIndex
	for id := range follows.IDs() {
		if rank, exists := frame.ids.FindIndex(string(id)); exists {
			ranks = append(ranks, rank)
		}
	}
	return world.EncodeAttributes(room, world.EncodeFollows(ranks), counters)
}

// postMessage gives the key the message's ordinal among those of its step and recipient, in place of a sender.
func (population *Population) postMessage(to string, step world.Step, from string, body []byte) {
	mailbox, key := population.mailboxes[to], world.MessageKey{AgentStep: world.AgentStep{Step: step}}
	if count := len(mailbox); count > 0 && mailbox[count-1].Key.Step == step {
		key.Agent = mailbox[count-1].Key.Agent + 1
	}
	population.mailboxes[to] = append(mailbox, Message{Key: key, From: from, Body: body})
}

// postMessages adds the messages of the current step, and drops those that no agent will live to receive.
func (population *Population) postMessages() {
	current := population.current
	for index := range current.records {
		record := &current.records[index]
		for _, message := range record.Send.ResolveIDs(nil) {
			population.postMessage(message.To, current.step, current.ids[index], message.Body)
		}
	}
	for id, mailbox := range population.mailboxes {
		if rank, exists := current.ids.FindIndex(id); !exists || current.records[rank].IsRemoved || len(mailbox) == 0 {
			delete(population.mailboxes, id)
		}
	}
}

// getInbox is Effects.GetInbox for a call of the next step.
func (population *Population) getInbox(id string) (inbox []Message, backlog world.MessageKey) {
	return splitInbox(population.mailboxes[id], population.current.step+1-population.config.Rules.GetMessageDelay())
}

func (population *Population) isIdle(rank world.AgentIndex) bool {
	current, previous := population.current, population.previous
	period := &current.periods[rank]
	if isCovered := period.Covers(current.step + 1); !isCovered || period.NeverWakes() {
		return isCovered
	}
	inbox, _ := population.getInbox(current.ids[rank])
	if len(inbox) > 0 || population.inputs.hasDueInput(current.ids[rank], current.step+1) {
		return false
	}
	if period.Wake == world.WakeOnMessage || previous == nil {
		return true
	}
	previousRank, _ := previous.ids.FindIndex(current.ids[rank])
	seen := previous.grid.FindNeighbors(nil, previousRank)
	return !slices.ContainsFunc(current.grid.FindNeighbors(nil, rank), func(neighbor world.AgentIndex) bool {
		neighborRank, existed := previous.ids.FindIndex(current.ids[neighbor])
		_, wasSeen := slices.BinarySearch(seen, neighborRank)
		return !existed || !wasSeen ||
			!bytes.Equal(previous.records[neighborRank].Public.Bytes, current.records[neighbor].Public.Bytes)
	})
}

func (frame *frame) getAgent(rank world.AgentIndex) world.Agent {
	record := &frame.records[rank]
	return world.Agent{ID: frame.ids[rank], Position: record.Position, Public: record.Public.Bytes}
}

// BuildInput overwrites input with the request for the next step of the agent with this index in GetRecords.
func (population *Population) BuildInput(input *Input, rank world.AgentIndex) {
	config, current := &population.config, population.current
	request := world.Request{
		Run: config.Run, Seed: config.Seed, Step: current.step + 1, Params: config.findParams(current.step + 1),
		Agent: current.getAgent(rank), Neighbors: input.Request.Neighbors[:0], HasLookahead: config.Rules.Lookahead > 0,
	}
	request.Agent.Private = current.records[rank].Private.Bytes
	request.Agent.Attributes = current.records[rank].Attributes.ResolveIDs(nil)
	input.buffers.current = current.grid.FindNeighbors(input.buffers.current, rank)
	for _, neighbor := range input.buffers.current {
		request.Neighbors = append(request.Neighbors, current.getAgent(neighbor))
	}
	var inbox []Message
	inbox, input.InboxBacklog = population.getInbox(request.Agent.ID)
	for _, message := range inbox {
		request.Inbox = append(request.Inbox,
			world.InboxMessage{From: message.From, Step: message.Key.Step, Body: message.Body})
	}
	if request.HasLookahead {
		request.Totals = population.totals[0]
	}
	request.Inputs, input.Receipt = population.inputs.getReceived(request.Agent.ID, request.Step)
	input.Request = request
}

// computeStep returns the records of the next step. respond may run concurrently.
func (population *Population) computeStep(
	respond func(rank world.AgentIndex, request *world.Request) (Result, error),
) ([]world.Record, error) {
	current := population.current
	families := make([][]world.Record, len(current.records))
	err := ForEachAgent(len(families), population.config.Concurrency, func(input *Input, rank world.AgentIndex) error {
		switch {
		case current.records[rank].IsRemoved:
			return nil
		case population.isIdle(rank):
			families[rank] = []world.Record{current.buildIdleRecord(rank)}
			return nil
		}
		population.BuildInput(input, rank)
		result, err := respond(rank, &input.Request)
		if err != nil {
			return err
		}
		if cause := population.checkResult(&input.Request, &result); cause != "" {
			return &Difference{current.ids[rank], input.Request.Step, cause}
		}
		families[rank] = buildFamily(&current.records[rank], input, &result)
		return nil
	})
	records := slices.Concat(families...)
	slices.SortFunc(records, func(a, b world.Record) int { return bytes.Compare(a.ID, b.ID) })
	return records, err
}

func (frame *frame) buildIdleRecord(rank world.AgentIndex) world.Record {
	previous := &frame.records[rank]
	record := world.Record{
		AgentStep: world.AgentStep{Agent: previous.Agent, Step: frame.step + 1}, ID: previous.ID,
		Public: previous.Public, Private: previous.Private, Attributes: previous.Attributes,
		IdleStepCount: 1, Idle: frame.periods[rank],
	}
	record.Position, _ = record.Idle.Path.Follow(previous.Position, 1)
	record.Idle.Path = nil
	return record
}

// buildFamily returns the record of a call, followed by those of its children.
func buildFamily(previous *world.Record, input *Input, result *Result) []world.Record {
	request := &input.Request
	agent := result.ApplyTo(request.Agent)
	replaceValue := func(value world.Value, next []byte) world.Value {
		if next = getValueOrNull(next); bytes.Equal(value.Bytes, next) {
			return value
		}
		return world.Value{Step: request.Step, Bytes: bytes.Clone(next)}
	}
	parent := world.Record{
		AgentStep: world.AgentStep{Agent: previous.Agent, Step: request.Step}, ID: previous.ID,
		Position: agent.Position,
		Public:   replaceValue(previous.Public, agent.Public), Private: replaceValue(previous.Private, agent.Private),
		Output: result.Output, InputDigest: input.hasher.ComputeDigest(request), Idle: result.Idle,
		Attributes: agent.Attributes.EncodeWithIDs(), Send: world.EncodeEnvelopes(agent.ID, result.Send),
		InboxBacklog: input.InboxBacklog, Inputs: input.Receipt, IsRemoved: result.IsRemoved,
	}
	family := []world.Record{parent}
	for index, child := range result.Spawn {
		child.ID = world.DeriveChildID(agent.ID, request.Step, index)
		family = append(family, world.NewBirthRecord(&parent, &child))
	}
	return family
}

// checkResult returns why a response is invalid, or "".
func (population *Population) checkResult(request *world.Request, result *Result) string {
	rules, step, from := &population.config.Rules, request.Step, request.Agent.Position
	cause := checkMove(rules, from, &world.Record{Position: result.Position})
	switch {
	case result.IsRemoved && result.Idle.IsDeclared():
		return "is a removal, but declares idle steps"
	case len(result.Spawn) > world.MaxSpawnCount:
		return fmt.Sprintf("has %d children", len(result.Spawn))
	case rules.Lookahead == 0 && len(result.Send) > 0:
		return "sends a message, but the run has no lookahead"
	}
	var childIDs, names []string
	addFollows := func(attributes *world.NamedAttributes) {
		names = append(names, cmp.Or(attributes, &world.NamedAttributes{}).Follows...)
	}
	addFollows(result.Attributes)
	for _, message := range result.Send {
		names = append(names, message.To)
	}
	for index, child := range result.Spawn {
		childIDs = append(childIDs, world.DeriveChildID(request.Agent.ID, step, index))
		if _, isTaken := population.firstSteps[childIDs[index]]; isTaken {
			return fmt.Sprintf("spawn[%d] has the id %q of an initial agent", index, childIDs[index])
		}
		if childCause := checkMove(rules, from, &world.Record{Position: child.Position}); childCause != "" {
			return fmt.Sprintf("spawn[%d]: %s", index, childCause)
		}
		addFollows(child.Attributes)
	}
	for _, id := range names {
		if _, hasExisted := population.firstSteps[id]; !hasExisted && !slices.Contains(childIDs, id) {
			return fmt.Sprintf("names %q, which is neither a child of it nor an agent of an earlier step", id)
		}
	}
	return cause
}
