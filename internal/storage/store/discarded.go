package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// A replica that has lost a tombstone of a rewind has discarded keys with valid checksums. So in a rewound run, a key
// that only one of two replicas has may be the error of either. The store's own records decide: they cover each saved
// step of an agent exactly once, and they determine the summaries and the message index.

type keyVerdict int

const (
	keyUndecided keyVerdict = iota
	keyConfirmed
	keyRefuted
)

// mayHaveDiscardedKeys reports whether a rewind has deleted keys of section.
func (section section) mayHaveDiscardedKeys() bool {
	return section.run != nil && section.run.rewindGeneration != 0 && !isStagedPrefix(section.Start[0])
}

// excludeDiscardedKeys removes the peer's further keys that the store does not confirm from diff, and reports whether
// the difference is undecided. It fails if the store refutes one of its own keys. The caller holds applyMutex.
func (c contentComparer) excludeDiscardedKeys(run *run, diff *pageDifference) (isUndecided bool, err error) {
	for _, entry := range diff.ownEntries {
		verdict, err := c.judgeKey(run, entry)
		if err != nil {
			return false, err
		}
		// With CopiesPeerValues, the refuting record may be a disputed one of the peer.
		if verdict == keyRefuted && !c.CopiesPeerValues {
			return false, newDiscardedKeyError(run, entry.key)
		}
		isUndecided = isUndecided || verdict != keyConfirmed
	}
	diff.peerEntries = slices.DeleteFunc(diff.peerEntries, func(entry peerEntry) bool {
		if entry.isOwnKey || err != nil {
			return false
		}
		var verdict keyVerdict
		verdict, err = c.judgeKey(run, entry.pageEntry)
		// A record that the peer lacks is no evidence against the peer's record for the same step.
		isUndecided = isUndecided || verdict == keyUndecided || verdict == keyRefuted && len(diff.ownEntries) > 0
		return verdict != keyConfirmed
	})
	return isUndecided, err
}

func newDiscardedKeyError(run *run, key []byte) error {
	return fmt.Errorf("%w: it has key %x, which a rewind of the run with UID %s has deleted",
		statemachine.ErrWrongContent, key, run.uid)
}

// verifyMessages halts the store if it refutes one of messages, whose steps every agent of run must have saved.
func (store *Store) verifyMessages(run *run, messages []*pb.Message) error {
	store.applyMutex.Lock()
	defer store.applyMutex.Unlock()
	if run.lifetime.Err() != nil {
		return context.Cause(run.lifetime)
	}
	verifyKey := func(iterator *pebble.Iterator) error {
		value, err := readValue(iterator)
		if err != nil {
			return err
		}
		verdict, err := store.newSalvager(run.lifetime, nil).judgeKey(run, pageEntry{iterator.Key(), value})
		if err == nil && verdict == keyRefuted {
			return newDiscardedKeyError(run, iterator.Key())
		}
		return err
	}
	return store.useDatabase(func(database *pebble.DB) error {
		for _, message := range messages { // A carried message has no key in the index.
			key := appendMessageKey(nil, prefixMessage, run.uid, convertMailboxKey(message.GetKey()))
			if err := readKey(database, key, verifyKey); err != nil {
				return err
			}
		}
		return nil
	})
}

// judgeKey tells whether entry belongs to the current history of run, whether the store has it or not.
func (s *salvager) judgeKey(run *run, entry pageEntry) (keyVerdict, error) {
	key := entry.key
	if !isRecordKey(key) || key[0] == prefixMessage && len(key) != messageKeyBytes {
		return keyUndecided, nil
	}
	first := decodeRecordKey(key)
	last := first
	switch key[0] {
	case prefixMessage:
		first = decodeMessageKey(key).AgentStep
		last = first
	case prefixRecord:
		last.Step = decodeLastStep(key)
	}
	if !run.hasAgent(first.Agent) || !run.hasStep(first.Step) {
		return keyUndecided, nil
	}
	records, err := s.readOverlappingRecords(run, first, last.Step)
	switch {
	case err != nil:
		return keyUndecided, err
	case key[0] == prefixRecord && slices.ContainsFunc(records, func(own pageEntry) bool { return !own.equals(entry) }):
		return keyRefuted, nil
	case key[0] == prefixRecord:
		return s.judgeStep(run, last, keyConfirmed), nil
	case len(records) == 0:
		return s.judgeStep(run, last, keyUndecided), nil
	case len(records) > 1: // An intact store has no overlap.
		return keyRefuted, nil
	}
	verdict := keyRefuted
	err = deriveEntries(run.uid, records[0].value, func(key, value []byte) {
		if entry.equals(pageEntry{key, value}) {
			verdict = keyConfirmed
		}
	})
	return verdict, err
}

// judgeStep returns savedVerdict if the store has saved step.
func (s *salvager) judgeStep(run *run, step world.AgentStep, savedVerdict keyVerdict) keyVerdict {
	progress := run.published.progress
	switch {
	case step.Step <= world.Step(progress.GetMinStep()):
		return savedVerdict
	case step.Step > world.Step(progress.GetMaxStep()):
		return keyRefuted
	case run.published.clocks == nil && s.loadClocks(run) != nil: // A missing key may be the cause.
		return keyUndecided
	case run.checkSaved(step) != nil:
		return keyRefuted
	}
	return savedVerdict
}

func decodeLastStep(key []byte) world.Step {
	return decodeRecordKey(key).Step + max(decodeSpanLength(key), 1) - 1
}

// readOverlappingRecords returns the agent's records that cover a step from first to lastStep.
func (s *salvager) readOverlappingRecords(
	run *run, first world.AgentStep, lastStep world.Step,
) (records []pageEntry, err error) {
	lowestStep := max(run.firstStep, first.Step.GetBlockStart()) // No span crosses a block boundary.
	err = useIterator(s.database, makeRunRange(prefixRecord, run.uid), func(iterator *pebble.Iterator) error {
		for step := lastStep; step >= lowestStep; step-- {
			prefix := appendRecordKey(nil, prefixRecord, run.uid, world.AgentStep{Agent: first.Agent, Step: step})
			for iterator.SeekGE(prefix); iterator.Valid() && bytes.HasPrefix(iterator.Key(), prefix); iterator.Next() {
				if decodeLastStep(iterator.Key()) < first.Step {
					continue
				}
				value, err := readValue(iterator)
				if err != nil {
					return err
				}
				records = append(records, pageEntry{slices.Clone(iterator.Key()), slices.Clone(value)})
			}
			if err := iterator.Error(); err != nil { // The next seek would clear it.
				return err
			}
		}
		return nil
	})
	return records, err
}
