package world

import (
	"cmp"
	"encoding/binary"
	"iter"
	"strconv"
)

// Inclusive limits of messages.
const (
	MaxSendCount        = 100
	MaxMessageBodyBytes = 4 << 10
	// MaxInboxCount is the most messages that one call receives. The others stay due.
	MaxInboxCount = 1000
)

// maxSendBytes bounds the size of SentMessages.
const maxSendBytes = MaxSendCount * (2*binary.MaxVarintLen32 + MaxMessageBodyBytes)

// SentMessages lists the messages of one response, in its order. It is part of the on-disk format. Each is the
// recipient's index as a uvarint, and a body (uvarint length, then compact JSON).
type SentMessages []byte

// AppendMessage appends one message.
func (messages SentMessages) AppendMessage(recipient AgentIndex, body []byte) SentMessages {
	return appendField(appendNumbers(messages, int64(recipient)), body)
}

// All yields each recipient with the body, which aliases messages.
func (messages SentMessages) All() iter.Seq2[AgentIndex, []byte] {
	return func(yield func(AgentIndex, []byte) bool) {
		for decoder := (recordDecoder{remaining: messages}); len(decoder.remaining) > 0; {
			recipient, body := AgentIndex(decoder.readNumber(MaxAgentCount-1)), decoder.readField()
			if decoder.failed || !yield(recipient, body) {
				return
			}
		}
	}
}

// MessageKey identifies a message within a run.
type MessageKey struct {
	// AgentStep names the record that sends it.
	AgentStep
	// SendIndex is its index in that record's Send.
	SendIndex int32
}

// Compare orders messages as an inbox does.
func (key MessageKey) Compare(other MessageKey) int {
	return cmp.Or(key.AgentStep.Compare(other.AgentStep), cmp.Compare(key.SendIndex, other.SendIndex))
}

// InboxMessage is a message as its recipient sees it.
type InboxMessage struct {
	// From is the sender's id. A fork may have removed that agent.
	From string
	// Step is the step of the response that sent it.
	Step Step
	Body []byte // compact JSON; nil stands for null
}

func appendInbox(buffer []byte, inbox []InboxMessage) []byte {
	buffer = append(buffer, `,"inbox":[`...)
	for _, message := range inbox {
		buffer = appendString(append(appendSeparator(buffer), `{"from":`...), message.From)
		buffer = strconv.AppendInt(append(buffer, `,"step":`...), int64(message.Step), 10)
		buffer = append(appendValue(append(buffer, `,"body":`...), message.Body), '}')
	}
	return append(buffer, ']')
}

func (messages SentMessages) appendJSON(buffer []byte, ids AgentIDs) []byte {
	buffer = append(buffer, '[')
	for recipient, body := range messages.All() {
		envelope := DecodeEnvelope(body)
		buffer = append(appendSeparator(buffer), `{"to":`...)
		if envelope.To != nil {
			buffer = appendString(buffer, envelope.To)
		} else {
			buffer = appendString(buffer, ids[recipient])
		}
		buffer = append(appendValue(append(buffer, `,"body":`...), envelope.Body), '}')
	}
	return append(buffer, ']')
}

// NamedMessage is a message as a response lists it.
type NamedMessage struct {
	To   string
	Body []byte // compact JSON
}
