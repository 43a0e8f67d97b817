package world

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// In a run with births, an AgentIndex is neither a rank nor permanent. A child's shard assigns it, and assigns it
// again some steps after a removal, so only an AgentStep identifies an agent. Each record therefore has its agent's
// id, and Follows and SentMessages name agents by id. journal/births.md has the design.

// MaxSpawnCount is the inclusive limit of the children of one response.
const MaxSpawnCount = 100

const childHashBytes = 10

// maxRecordIDBytes bounds what ids add to a record of a run with births.
const maxRecordIDBytes = (2 + MaxFollowCount + 2*MaxSendCount) * (MaxIDBytes + binary.MaxVarintLen32)

// DeriveChildID returns the id of the child at index in the spawn list of the parent's response for step.
func DeriveChildID(parentID string, step Step, index int) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s\x00%d\x00%d", parentID, step, index))
	return strconv.Itoa(int(step)) + "-" + hex.EncodeToString(hash[:childHashBytes])
}

// ParseChildID returns the step in an id of the form that DeriveChildID returns. An initial agent may have such an id.
func ParseChildID(id string) (firstStep Step, ok bool) {
	digits, hash, _ := strings.Cut(id, "-")
	if len(hash) != 2*childHashBytes || strings.Trim(hash, "0123456789abcdef") != "" {
		return 0, false
	}
	step, err := strconv.Atoi(digits)
	if err != nil || step < 1 || step > MaxStep || strconv.Itoa(step) != digits {
		return 0, false
	}
	return Step(step), true
}

// NamedChild is a child's id in a response, and what the judgment of that response has assumed about it.
type NamedChild struct {
	ID     string
	Exists bool
}

// IsBirth reports whether the record is the first of a child.
func (record *Record) IsBirth() bool { return record.Parent != nil }

// ListNames returns the ids in the follows and the messages of a record of a run with births.
func (record *Record) ListNames() (ids []string) {
	_, follows, _ := record.Attributes.Split()
	for id := range follows.IDs() {
		ids = append(ids, string(id))
	}
	for _, body := range record.Send.All() {
		ids = append(ids, string(DecodeEnvelope(body).To))
	}
	return ids
}

// GetID returns the id of the record's agent. ids is read only in a run without births.
func (record *Record) GetID(ids AgentIDs) string {
	if record.ID != nil {
		return string(record.ID)
	}
	return ids[record.Agent]
}

// NewBirthRecord returns the first record of a child. It has the parent's index until the shard assigns one.
func NewBirthRecord(parent *Record, child *Agent) Record {
	getValue := func(value []byte) Value { return Value{Step: parent.Step, Bytes: appendValue(nil, value)} }
	return Record{
		AgentStep: parent.AgentStep, ID: []byte(child.ID), Parent: parent.ID, Position: child.Position,
		Public: getValue(child.Public), Private: getValue(child.Private), Attributes: child.Attributes.EncodeWithIDs(),
	}
}

func (record *Record) findLifeError(firstStep Step) error {
	switch {
	case record.ID == nil && (record.IsBirth() || record.IsRemoved):
		return errors.New("is a birth or a removal, but has no id")
	case max(len(record.ID), len(record.Parent)) > MaxIDBytes || !utf8.Valid(record.ID) || !utf8.Valid(record.Parent):
		return errors.New("has an invalid id or parent")
	case record.IsRemoved && record.Idle.IsDeclared():
		return errors.New("is a removal, but is idle")
	case !record.IsBirth():
		return nil
	}
	if step, _ := ParseChildID(string(record.ID)); step != record.Step || step <= firstStep {
		return fmt.Errorf("is a birth, but is initial or has the id %q", record.ID)
	}
	if min(record.Public.Step, record.Private.Step) < record.Step || record.HasDelta() || record.IsRemoved ||
		record.Idle.IsDeclared() || record.Output != nil || record.Send != nil || len(record.Usage) > 0 {
		return errors.New("is a birth, but has more than a whole state")
	}
	return nil
}

// followsByID begins a Follows that continues with one field for each id, in ascending order. As a uvarint it exceeds
// every gap between indexes, so Follows.All yields nothing for such a list.
var followsByID = binary.AppendUvarint(nil, 1<<agentIndexBits)

// EncodeWithIDs is Encode for a run with births.
func (named *NamedAttributes) EncodeWithIDs() Attributes {
	if named == nil {
		return nil
	}
	var follows Follows
	if len(named.Follows) > 0 {
		follows = append(follows, followsByID...)
	}
	for _, id := range named.Follows {
		follows = appendField(follows, id)
	}
	return EncodeAttributes([]byte(named.Room), follows, named.Counters)
}

// IDs yields, in ascending order, the ids in a list of a run with births. They alias follows.
func (follows Follows) IDs() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		fields, hasIDs := bytes.CutPrefix(follows, followsByID)
		for decoder := (recordDecoder{remaining: fields}); hasIDs && len(decoder.remaining) > 0; {
			if !yield(decoder.readField()) {
				return
			}
		}
	}
}

// Envelope is a message of a run with births. In SentMessages and in the message index, its encoding takes the
// position of a body, and GetMailbox(To) that of the recipient's index. The encoding is part of the on-disk format:
//
//	byte    0, with which no JSON value begins
//	field   To, From
//	rest    Body
type Envelope struct{ To, From, Body []byte }

// GetMailbox returns the number under which the messages to id are indexed. Other ids may share it.
func GetMailbox(id string) AgentIndex { return AgentIndex(xxhash.Sum64String(id) % MaxAgentCount) }

// AppendEnvelope is AppendMessage for a run with births.
func (messages SentMessages) AppendEnvelope(envelope Envelope) SentMessages {
	return messages.AppendMessage(GetMailbox(string(envelope.To)), envelope.Encode())
}

// Encode returns the stored form.
func (envelope Envelope) Encode() []byte {
	return append(appendField(appendField([]byte{0}, envelope.To), envelope.From), envelope.Body...)
}

// DecodeEnvelope returns an envelope that aliases encoded. That of a plain body has only Body.
func DecodeEnvelope(encoded []byte) Envelope {
	if len(encoded) == 0 || encoded[0] != 0 {
		return Envelope{Body: encoded}
	}
	decoder := recordDecoder{remaining: encoded[1:]}
	return Envelope{decoder.readField(), decoder.readField(), decoder.readBytes(len(decoder.remaining))}
}

// EncodeEnvelopes is EncodeMessages for a run with births.
func EncodeEnvelopes(senderID string, named []NamedMessage) (messages SentMessages) {
	for _, message := range named {
		messages = messages.AppendEnvelope(Envelope{[]byte(message.To), []byte(senderID), message.Body})
	}
	return messages
}

// OmitBodies returns a copy that has only the recipients.
func (messages SentMessages) OmitBodies() (reduced SentMessages) {
	for recipient, body := range messages.All() {
		if to := DecodeEnvelope(body).To; to != nil {
			reduced = reduced.AppendEnvelope(Envelope{To: to})
		} else {
			reduced = reduced.AppendMessage(recipient, nil)
		}
	}
	return reduced
}

// ResolveIDs returns the messages as a response lists them. getID is called only in a run without births.
func (messages SentMessages) ResolveIDs(getID func(AgentIndex) string) (named []NamedMessage) {
	for recipient, body := range messages.All() {
		if envelope := DecodeEnvelope(body); envelope.To != nil {
			named = append(named, NamedMessage{string(envelope.To), envelope.Body})
		} else {
			named = append(named, NamedMessage{getID(recipient), body})
		}
	}
	return named
}

func (follows Follows) hasValidIDs(ownID []byte) bool {
	var previous []byte
	count := 0
	for id := range follows.IDs() {
		count++
		if bytes.Compare(previous, id) >= 0 || bytes.Equal(id, ownID) || len(id) > MaxIDBytes || !utf8.Valid(id) {
			return false
		}
		previous = id
	}
	return len(follows) == 0 || 0 < count && count <= MaxFollowCount
}

func (envelope Envelope) isValid(mailbox AgentIndex, senderID []byte) bool {
	return len(envelope.To) > 0 && len(envelope.To) <= MaxIDBytes && utf8.Valid(envelope.To) &&
		mailbox == GetMailbox(string(envelope.To)) && bytes.Equal(envelope.From, senderID)
}
