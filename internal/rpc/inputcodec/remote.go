package inputcodec

import (
	"math"
	"slices"

	"outstep/internal/world"
)

// An input with a world.RemoteInput continues after its neighbors:
//
//	remote  attributes field, and with lookahead: totals, inbox
//	totals  entry index << 1 | 1 and a field, or entry index << 1 if that entry of the session has them
//	inbox   message count << 1, then for each an id field, step and body field; or 1, then a cursor
//	cursor  step, sender, send index

// totalsEntryCount covers every step whose totals one run's tasks can have at a time.
const totalsEntryCount = 2 * world.MaxSkew

type totalsKey struct {
	uid  world.RunUID
	step world.Step
}

// Remote is a world.RemoteInput as the worker receives it.
type Remote struct {
	Attributes world.Attributes
	Totals     world.Counters
	Inbox      []world.InboxMessage
	// InboxCursor is nil unless the inbox must be read.
	InboxCursor *world.MessageKey
}

func (encoder *Encoder) appendRemote(output *writer, uid world.RunUID, ids []string, input *world.RemoteInput) {
	appendField(output, input.Attributes)
	if !input.HasLookahead {
		return
	}
	encoder.appendTotals(output, totalsKey{uid, input.TotalsStep}, input.Totals)
	if cursor := input.InboxCursor; input.IsInboxOmitted {
		for _, number := range [...]int{1, int(cursor.Step), int(cursor.Agent), int(cursor.SendIndex)} {
			output.appendNumber(number)
		}
		return
	}
	output.appendNumber(len(input.Inbox) << 1)
	for _, message := range input.Inbox {
		envelope := world.DecodeEnvelope(message.Body)
		if envelope.From != nil {
			appendField(output, envelope.From)
		} else {
			appendField(output, ids[message.Agent])
		}
		output.appendNumber(int(message.Step))
		appendField(output, envelope.Body)
	}
}

func (encoder *Encoder) appendTotals(output *writer, key totalsKey, totals world.Counters) {
	if encoder.totalsKeys == nil {
		encoder.totalsKeys = new([totalsEntryCount]totalsKey)
	}
	index := int((uint64(key.uid) + uint64(key.step)) % totalsEntryCount)
	if encoder.totalsKeys[index] == key {
		output.appendNumber(index << 1)
		return
	}
	encoder.totalsKeys[index] = key
	output.appendNumber(index<<1 | 1)
	appendField(output, totals)
}

func appendField[Bytes string | ~[]byte](output *writer, field Bytes) {
	output.appendNumber(len(field))
	output.buffer = append(output.buffer, field...)
}

func (decoder *Decoder) readRemote(source *reader) (remote Remote) {
	remote.Attributes = source.readLongField()
	if len(source.remaining) == 0 {
		return remote
	}
	remote.Totals = decoder.readTotals(source)
	header := source.readNumber(world.MaxInboxCount << 1)
	if header == 1 {
		remote.InboxCursor = new(world.MessageKey)
		remote.InboxCursor.Step = world.Step(source.readNumber(world.MaxStep))
		remote.InboxCursor.Agent = world.AgentIndex(source.readNumber(math.MaxInt32))
		remote.InboxCursor.SendIndex = int32(source.readNumber(math.MaxInt32))
	}
	for range header >> 1 {
		source.stateCount++
		remote.Inbox = append(remote.Inbox, world.InboxMessage{
			From: string(source.readField()), Step: world.Step(source.readNumber(world.MaxStep)),
			Body: source.readLongField(),
		})
	}
	return remote
}

func (decoder *Decoder) readTotals(source *reader) world.Counters {
	if decoder.totals == nil {
		decoder.totals = new([totalsEntryCount]world.Counters)
	}
	header := source.readNumber(totalsEntryCount<<1 - 1)
	if header&1 == 1 {
		decoder.totals[header>>1] = slices.Clone(source.readLongField()) // an entry must not retain the whole input
	}
	return decoder.totals[header>>1]
}

// readLongField is readField without the limit of world.MaxInlineBytes.
func (source *reader) readLongField() []byte {
	return source.readBytes(source.readNumber(len(source.remaining)))
}
