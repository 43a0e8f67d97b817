package world

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"unicode/utf8"
)

// ValidateSections checks that the record's Attributes and Send are well formed, are within their limits, and name
// only agents of a run with agentCount agents. It does not check that an id exists.
func (record *Record) ValidateSections(agentCount int) error {
	switch {
	case len(record.Attributes) > 0 && !record.Attributes.isValid(record, agentCount):
		return fmt.Errorf("step %d of agent %d has an invalid room, follows or counters", record.Step, record.Agent)
	case len(record.Send) > 0 && !record.Send.isValid(record.ID, agentCount):
		return fmt.Errorf("step %d of agent %d has an invalid send", record.Step, record.Agent)
	}
	return nil
}

func (attributes Attributes) isValid(owner *Record, agentCount int) bool {
	decoder := recordDecoder{remaining: attributes}
	room, follows := decoder.readField(), Follows(decoder.readField())
	return !decoder.failed && follows.isValid(owner, agentCount) && len(room) <= MaxRoomBytes && utf8.Valid(room) &&
		Counters(decoder.remaining).isValid()
}

func (follows Follows) isValid(owner *Record, agentCount int) bool {
	if owner.ID != nil {
		return follows.hasValidIDs(owner.ID)
	}
	decoder := recordDecoder{remaining: follows}
	for agent, count := AgentIndex(-1), 0; len(decoder.remaining) > 0; count++ {
		agent += 1 + AgentIndex(decoder.readNumber(MaxAgentCount))
		if agent == owner.Agent || int(agent) >= agentCount || count == MaxFollowCount {
			return false
		}
	}
	return !decoder.failed
}

func (counters Counters) isValid() bool {
	var previousName []byte
	for decoder, count := (recordDecoder{remaining: counters}), 0; len(decoder.remaining) > 0; count++ {
		name := decoder.readField()
		amount, size := binary.Varint(decoder.remaining)
		if size <= 0 || amount == 0 || amount < -MaxCounterMagnitude || amount > MaxCounterMagnitude ||
			count == MaxCounterCount || len(name) > MaxCounterNameBytes || !utf8.Valid(name) ||
			count > 0 && bytes.Compare(previousName, name) >= 0 {
			return false
		}
		previousName, decoder.remaining = name, decoder.remaining[size:]
	}
	return true
}

func (messages SentMessages) isValid(senderID []byte, agentCount int) bool {
	decoder := recordDecoder{remaining: messages}
	for count := 0; len(decoder.remaining) > 0; count++ {
		recipient, body := AgentIndex(decoder.readNumber(MaxAgentCount-1)), decoder.readField()
		hasRecipient := int(recipient) < agentCount
		if senderID != nil {
			envelope := DecodeEnvelope(body)
			body, hasRecipient = envelope.Body, envelope.isValid(recipient, senderID)
		}
		if !hasRecipient || len(body) > MaxMessageBodyBytes || count == MaxSendCount {
			return false
		}
	}
	return !decoder.failed
}

// EncodeMessages fails if findIndex does not know a recipient.
func EncodeMessages(named []NamedMessage, findIndex func(id string) (AgentIndex, bool)) (SentMessages, error) {
	var messages SentMessages
	for index, message := range named {
		recipient, exists := findIndex(message.To)
		if !exists {
			return nil, fmt.Errorf("send[%d].to is %q, which is not the id of an agent", index, message.To)
		}
		messages = messages.AppendMessage(recipient, message.Body)
	}
	return messages, nil
}
