package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// The message index has an entry for each message in the shard's records, written in the batch of that record. Its
// keys are ordered by a period of steps, then by recipient. Without the periods, each flush would overlap the run's
// whole index and compactions would rewrite it again and again. With them, a read costs one seek for each period.
//
// The messages that a fork carries from its origin have no record. They are staged on the recipient's shard, under
// keys of the same form, all in period 0.

const (
	// messagePeriodSteps is part of the on-disk format.
	messagePeriodSteps = 128
	// mailboxStepBytes is the part of a key that ends with the step.
	mailboxStepBytes = recordKeyBytes + 4
	messageKeyBytes  = mailboxStepBytes + 2*4
)

func getPeriodStart(step world.Step) world.Step { return step - step%messagePeriodSteps }

// mailboxKey is the decoded form of a key with prefixMessage or prefixCarried.
type mailboxKey struct {
	recipient world.AgentIndex
	world.MessageKey
}

func convertMailboxKey(key *pb.MailboxKey) mailboxKey {
	return mailboxKey{world.AgentIndex(key.GetRecipient()), key.GetMessageKey()}
}

func appendMessageKey(buffer []byte, prefix byte, uid world.RunUID, key mailboxKey) []byte {
	mailbox := world.AgentStep{Agent: key.recipient}
	if prefix == prefixMessage {
		mailbox.Step = getPeriodStart(key.Step)
	}
	buffer = appendStep(appendRecordKey(buffer, prefix, uid, mailbox), key.AgentStep)
	return binary.BigEndian.AppendUint32(buffer, uint32(key.SendIndex))
}

func decodeMessageKey(key []byte) mailboxKey {
	return mailboxKey{decodeRecordKey(key).Agent, world.MessageKey{
		AgentStep: decodeRecordKey(key[recordKeyBytes-runKeyBytes:]),
		SendIndex: int32(binary.BigEndian.Uint32(key[messageKeyBytes-4:])),
	}}
}

// makeMailboxStart returns the lowest key of the messages that were sent to recipient at step.
func makeMailboxStart(prefix byte, uid world.RunUID, recipient world.AgentIndex, step world.Step) []byte {
	key := mailboxKey{recipient: recipient}
	key.Step = step
	return appendMessageKey(nil, prefix, uid, key)
}

// queuedMessage is an index entry in a writeQueue.
type queuedMessage struct {
	uid world.RunUID
	mailboxKey
	body []byte
}

func (queue *writeQueue) addMessages(uid world.RunUID, record *world.Record) {
	key := world.MessageKey{AgentStep: record.AgentStep}
	for recipient, body := range record.Send.All() {
		queue.messages = append(queue.messages, queuedMessage{uid, mailboxKey{recipient, key}, body})
		key.SendIndex++
	}
}

func (queue *writeQueue) flushMessages(batch *pebble.Batch) error {
	slices.SortFunc(queue.messages, func(a, b queuedMessage) int { return cmp.Compare(a.recipient, b.recipient) })
	var buffer [messageKeyBytes]byte
	for _, queued := range queue.messages {
		key := appendMessageKey(buffer[:0], prefixMessage, queued.uid, queued.mailboxKey)
		if err := writeValue(batch, key, queued.body); err != nil {
			return err
		}
	}
	return nil
}

// stageMessages replaces a message that an earlier attempt has staged.
func (update *update) stageMessages(run *run, messages []*pb.Message) (err error) {
	for _, message := range messages {
		if key := convertMailboxKey(message.GetKey()); run.hasAgent(key.recipient) && key.Step <= run.firstStep {
			err = cmp.Or(err, writeMessage(update.batch, appendMessageKey(nil, prefixCarried, run.uid, key),
				&pb.Message{From: message.GetFrom(), Body: message.GetBody()}))
		}
	}
	return err
}

func (store *Store) validateCarriedMessages(messages []*pb.Message) error {
	for _, message := range messages {
		key := convertMailboxKey(message.GetKey())
		if key.isNegative() || key.Step == 0 || key.recipient.GetShard(store.config.ShardCount) != store.config.Shard {
			return newArgumentError("shard %d cannot store a carried message with key %+v", store.config.Shard, key)
		}
	}
	return nil
}

func (key mailboxKey) isNegative() bool {
	return key.recipient < 0 || key.Step < 0 || key.Agent < 0 || key.SendIndex < 0
}

// listMessageRangesAbove returns ranges that hold exactly the run's index entries above keptStep.
func listMessageRangesAbove(database *pebble.DB, uid world.RunUID, keptStep world.Step) ([]pebble.KeyRange, error) {
	periodStart := getPeriodStart(keptStep + 1)
	ranges := []pebble.KeyRange{makeRangeAbove(prefixMessage, uid, periodStart+messagePeriodSteps-1)}
	period := pebble.KeyRange{Start: makeRangeAbove(prefixMessage, uid, periodStart-1).Start, End: ranges[0].Start}
	err := useIterator(database, period, func(iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.SeekGE(ranges[len(ranges)-1].End) {
			recipient := decodeMessageKey(iterator.Key()).recipient
			ranges = append(ranges, pebble.KeyRange{
				Start: makeMailboxStart(prefixMessage, uid, recipient, keptStep+1),
				End:   makeMailboxStart(prefixMessage, uid, recipient+1, periodStart),
			})
		}
		return nil
	})
	return ranges, err
}

// ReadMessages returns the shard's first pb.MessagePageSize messages that match request.
func (store *Store) ReadMessages(request *pb.ReadMessagesRequest) (*pb.MessageList, error) {
	reader := &messageReader{store: store, lastStep: world.Step(request.GetLastStep())}
	err := store.useRun(world.RunUID(request.GetRun().GetRunUid()), func(run *run) error {
		if err := store.callLocked(func() error { return run.checkMessageRequest(request) }); err != nil {
			return err
		}
		reader.run, reader.messages = run, nil
		return store.readRun(run, reader.lastStep, func(database *pebble.DB) error {
			return reader.readMailboxes(database, request.GetCursors())
		})
	})
	return &pb.MessageList{Messages: reader.messages}, err
}

func (run *run) checkMessageRequest(request *pb.ReadMessagesRequest) error {
	for _, cursor := range request.GetCursors() {
		if key := convertMailboxKey(cursor); key.isNegative() {
			return newArgumentError("cursor %+v has a negative field", key)
		}
	}
	if generation := request.GetGeneration(); generation != 0 {
		if err := run.published.checkGeneration(generation); err != nil {
			return err
		}
	}
	lastStep := max(world.Step(request.GetLastStep()), run.firstStep)
	return run.checkSaved(world.AgentStep{Agent: AllAgents, Step: lastStep})
}

type messageReader struct {
	run      *run
	lastStep world.Step
	store    *Store
	messages []*pb.Message
	// passedRanges has, by prefix, each step that the read must verify, since a missing message leaves no gap.
	passedRanges map[byte][]pebble.KeyRange
}

func (reader *messageReader) readMailboxes(database *pebble.DB, cursors []*pb.MailboxKey) error {
	uid := reader.run.uid
	reader.passedRanges = map[byte][]pebble.KeyRange{}
	if err := reader.store.verifyMessageDigests(reader.run); err != nil {
		return err
	}
	return useIterator(database, makeRunRange(prefixCarried, uid), func(carried *pebble.Iterator) error {
		return useIterator(database, makeRunRange(prefixMessage, uid), func(index *pebble.Iterator) error {
			for _, cursor := range cursors {
				key := convertMailboxKey(cursor)
				if err := reader.readMailbox(carried, prefixCarried, key, reader.run.firstStep); err != nil {
					return err
				}
				if err := reader.readMailbox(index, prefixMessage, key, allSteps); err != nil {
					return err
				}
			}
			generation := reader.run.rewindGeneration
			return cmp.Or(reader.store.verifyReadKeys(carried, generation, reader.passedRanges[prefixCarried]...),
				reader.store.verifyReadKeys(index, generation, reader.passedRanges[prefixMessage]...))
		})
	})
}

// readMailbox is appendMessages, and adds to passedRanges.
func (reader *messageReader) readMailbox(
	iterator *pebble.Iterator, prefix byte, first mailboxKey, highestStep world.Step,
) error {
	if len(reader.messages) == pb.MessagePageSize {
		return nil
	}
	if err := reader.appendMessages(iterator, prefix, first, highestStep); err != nil {
		return err
	}
	lastStep, uid := min(reader.lastStep, highestStep), reader.run.uid
	if len(reader.messages) == pb.MessagePageSize {
		lastStep = world.Step(reader.messages[pb.MessagePageSize-1].GetKey().GetStep())
	}
	for step := first.Step; step <= lastStep; {
		end := lastStep
		if prefix == prefixMessage {
			end = min(end, getPeriodStart(step)+messagePeriodSteps-1)
		}
		reader.passedRanges[prefix] = append(reader.passedRanges[prefix], pebble.KeyRange{
			Start: makeMailboxStart(prefix, uid, first.recipient, step),
			End:   makePrefixEnd(makeMailboxStart(prefix, uid, first.recipient, end)[:mailboxStepBytes]),
		})
		step = end + 1
	}
	return nil
}

// appendMessages appends the messages to next.recipient from next on. No key with prefix is above highestStep.
func (reader *messageReader) appendMessages(
	iterator *pebble.Iterator, prefix byte, next mailboxKey, highestStep world.Step,
) error {
	var buffer [messageKeyBytes]byte
	for next.Step <= min(reader.lastStep, highestStep) && len(reader.messages) < pb.MessagePageSize {
		start := appendMessageKey(buffer[:0], prefix, reader.run.uid, next)
		mailbox := start[:recordKeyBytes]
		for iterator.SeekGE(start); iterator.Valid() && bytes.HasPrefix(iterator.Key(), mailbox); iterator.Next() {
			key := decodeMessageKey(iterator.Key())
			if key.Step > reader.lastStep || len(reader.messages) == pb.MessagePageSize {
				return nil
			}
			if err := reader.appendMessage(iterator, key); err != nil {
				return err
			}
		}
		if !iterator.Valid() || prefix == prefixCarried {
			return iterator.Error() // The next seek would clear it.
		}
		step := max(getPeriodStart(next.Step)+messagePeriodSteps, decodeRecordKey(iterator.Key()).Step)
		next.MessageKey = world.MessageKey{AgentStep: world.AgentStep{Step: step}}
	}
	return nil
}

func (reader *messageReader) appendMessage(iterator *pebble.Iterator, key mailboxKey) (err error) {
	message := new(pb.Message)
	if iterator.Key()[0] == prefixCarried {
		err = decodeMessage(iterator, message)
	} else {
		message.Body, err = readValue(iterator)
		message.Body = bytes.Clone(message.Body)
	}
	message.Key = pb.NewMailboxKey(key.recipient, key.MessageKey)
	reader.messages = append(reader.messages, message)
	return err
}

// sendCarriedKeys sends pb.FollowResponse.carried_keys.
func (store *Store) sendCarriedKeys(run *run, send func(*pb.FollowResponse) error) error {
	const chunkKeyCount = 16 << 10
	// With any lookahead, a message up to this step is due at the run's first call.
	overdueStep := run.firstStep + 1 - world.MaxSkew
	for keys := makeRunRange(prefixCarried, run.uid); ; {
		var chunk []*pb.MailboxKey
		readChunk := func(iterator *pebble.Iterator) error {
			for next := keys.Start; len(chunk) < chunkKeyCount && iterator.SeekGE(next); keys.Start = next {
				key := decodeMessageKey(iterator.Key())
				step := max(key.Step, overdueStep)
				chunk = append(chunk, &pb.MailboxKey{Recipient: int32(key.recipient), Step: int32(step)})
				next = makeMailboxStart(prefixCarried, run.uid, key.recipient, step+1)
			}
			return nil
		}
		err := store.readRun(run, noSteps, func(database *pebble.DB) error {
			if len(keys.Start) == runKeyBytes { // The first chunk.
				if err := store.verifyKeys(keys); err != nil {
					return err
				}
			}
			return useIterator(database, keys, readChunk)
		})
		if err != nil || len(chunk) == 0 {
			return err
		}
		if err := send(&pb.FollowResponse{CarriedKeys: chunk}); err != nil {
			return err
		}
	}
}
