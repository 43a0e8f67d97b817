package lockstep

import (
	"bytes"
	"slices"

	"golang.org/x/sys/cpu"

	"outstep/internal/world"
)

// Message is a message that has been sent and not yet delivered.
type Message struct {
	Recipient world.AgentIndex
	// Key needs only its Step in Config.CarriedMessages.
	Key world.MessageKey
	// From is the sender's id. A fork may have removed that agent.
	From string
	// Body is nil if a BodyStore has spilled it to its file.
	Body    []byte
	spilled fileRange
}

// Effects derives from a run's records what acts at a distance: attributes, undelivered messages and totals.
// Its queries describe the input of the step whose records are being added. They may run concurrently with each other
// and with AddRecord, but not with EndStep.
type Effects struct {
	lookahead, messageDelay, firstStep, step world.Step
	ids                                      world.AgentIDs
	bodies                                   *BodyStore
	// attributes is immutable and indexed by agent. It is nil until some agent has any.
	attributes []world.Attributes
	// mailboxes holds each recipient's undelivered messages in inbox order. No entry is empty.
	mailboxes map[world.AgentIndex][]Message
	inputs    inputQueues
	// totals holds those of at most lookahead steps. The last is that of step-1.
	totals []world.Counters

	// AddRecord writes only the fields below.
	_ cpu.CacheLinePad
	// nextAttributes aliases attributes unless hasNewAttributes is set.
	nextAttributes   []world.Attributes
	hasNewAttributes bool
	calledRecipients []world.AgentIndex
	sent             []Message
}

// NewEffects returns the effects after agents, the states at config.FirstStep. It panics if one follows an unknown id.
func NewEffects(config *Config, agents []world.Agent) *Effects {
	effects := newEmptyEffects(config, ListIDs(agents))
	for index := range agents {
		attributes, err := agents[index].Attributes.Encode(effects.ids.FindIndex)
		if err != nil {
			panic(err)
		}
		key := world.AgentStep{Agent: world.AgentIndex(index), Step: config.FirstStep}
		effects.AddRecord(&world.Record{AgentStep: key, Attributes: attributes})
	}
	effects.EndStep()
	return effects
}

// newEmptyEffects returns effects that expect the records of config.FirstStep.
func newEmptyEffects(config *Config, ids world.AgentIDs) *Effects {
	return &Effects{
		lookahead: config.Rules.Lookahead, messageDelay: config.Rules.GetMessageDelay(),
		firstStep: config.FirstStep, step: config.FirstStep, ids: ids,
		mailboxes: map[world.AgentIndex][]Message{}, totals: slices.Clip(config.EarlierTotals),
		sent: slices.Clip(config.CarriedMessages), bodies: config.Bodies, inputs: newInputQueues(config.Inputs),
	}
}

// AddRecord takes a step's records in id order, and retains none. Idle ones may be omitted after the first step.
func (effects *Effects) AddRecord(record *world.Record) {
	isInitial := record.Step == effects.firstStep
	if record.IsSpan() && !isInitial {
		return
	}
	if !bytes.Equal(record.Attributes, effects.GetAttributes(record.Agent)) {
		if !effects.hasNewAttributes {
			effects.nextAttributes, effects.hasNewAttributes = make([]world.Attributes, len(effects.ids)), true
			copy(effects.nextAttributes, effects.attributes)
		}
		effects.nextAttributes[record.Agent] = bytes.Clone(record.Attributes)
	}
	if isInitial { // Config.CarriedMessages already accounts for its inbox and its messages.
		return
	}
	if effects.HasDueMessage(record.Agent) {
		effects.calledRecipients = append(effects.calledRecipients, record.Agent)
	}
	key := world.MessageKey{AgentStep: record.AgentStep}
	for recipient, body := range record.Send.All() {
		message := Message{Recipient: recipient, Key: key, From: effects.ids[record.Agent], Body: body}
		effects.sent = append(effects.sent, effects.bodies.Keep(message))
		key.SendIndex++
	}
}

// EndStep applies the records that have been added, and so advances the queries by one step.
func (effects *Effects) EndStep() {
	for _, agent := range effects.calledRecipients {
		effects.inputs.deliver(effects.ids[agent], effects.step)
		inbox, _ := effects.GetInbox(agent)
		for _, message := range inbox {
			effects.bodies.release(&message)
		}
		effects.mailboxes[agent] = effects.mailboxes[agent][len(inbox):]
		if len(effects.mailboxes[agent]) == 0 {
			delete(effects.mailboxes, agent)
		}
	}
	for _, message := range effects.sent {
		effects.mailboxes[message.Recipient] = append(effects.mailboxes[message.Recipient], message)
	}
	effects.attributes, effects.hasNewAttributes = effects.nextAttributes, false
	effects.calledRecipients, effects.sent = nil, nil
	effects.step++
	if effects.lookahead > 0 {
		effects.totals = append(effects.totals, sumCounters(effects.attributes))
		effects.totals = effects.totals[max(0, len(effects.totals)-int(effects.lookahead)):]
	}
}

func sumCounters(attributes []world.Attributes) world.Counters {
	sums := map[string]int64{}
	for _, agentAttributes := range attributes {
		_, _, counters := agentAttributes.Split()
		for name, amount := range counters.All() {
			sums[string(name)] += amount
		}
	}
	return world.EncodeCounters(sums)
}

// clone requires that no record has been added since EndStep.
func (effects *Effects) clone() *Effects {
	cloned := *effects
	cloned.inputs = effects.inputs.clone()
	cloned.totals, cloned.mailboxes = slices.Clip(effects.totals), map[world.AgentIndex][]Message{}
	for agent, mailbox := range effects.mailboxes {
		cloned.mailboxes[agent] = slices.Clip(mailbox)
	}
	return &cloned
}

// GetAllAttributes returns the argument of Grid.WithAttributes, which later steps do not modify.
func (effects *Effects) GetAllAttributes() []world.Attributes { return effects.attributes }

// GetAttributes returns those of the agent's state in the input.
func (effects *Effects) GetAttributes(agent world.AgentIndex) world.Attributes {
	if effects.attributes == nil {
		return nil
	}
	return effects.attributes[agent]
}

// GetTotals returns the sums over the states lookahead steps earlier, or over the earliest states.
func (effects *Effects) GetTotals() world.Counters {
	if effects.lookahead == 0 {
		return nil
	}
	return effects.totals[0]
}

func (effects *Effects) isDue(message *Message) bool {
	return message.Key.Step+effects.messageDelay <= effects.step
}

// HasDueMessage reports whether a call of the agent would have a message in its inbox, or an input.
func (effects *Effects) HasDueMessage(agent world.AgentIndex) bool {
	mailbox := effects.mailboxes[agent]
	return len(mailbox) > 0 && effects.isDue(&mailbox[0]) || effects.HasDueInput(agent)
}

// HasDueInput reports whether a call of the agent would receive an external input.
func (effects *Effects) HasDueInput(agent world.AgentIndex) bool {
	return effects.inputs.hasDueInput(effects.ids[agent], effects.step)
}

// GetInbox returns the messages that a call of the agent receives. backlog is the first due one that does not fit,
// or the zero value.
func (effects *Effects) GetInbox(agent world.AgentIndex) (inbox []Message, backlog world.MessageKey) {
	return splitInbox(effects.mailboxes[agent], effects.step-effects.messageDelay)
}

// splitInbox is GetInbox for a call that receives the messages of mailbox up to lastStep.
func splitInbox(mailbox []Message, lastStep world.Step) (inbox []Message, backlog world.MessageKey) {
	count := 0
	for ; count < len(mailbox) && mailbox[count].Key.Step <= lastStep; count++ {
		if count == world.MaxInboxCount {
			return mailbox[:count], mailbox[count].Key
		}
	}
	return mailbox[:count], world.MessageKey{}
}
