package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/world"
)

// Apply reads nothing, so it cannot check what a reference points to, only that it points to an earlier step of the
// run. That suffices, because a reference means "the value as of that step": the reader finds the record that covers
// the step, which exists since an agent's steps have no gaps, and follows that record's own reference in turn. Steps
// fall strictly, and the initial record can refer to nothing, so every walk ends at a stored value.

// noStep ends a lookup.
const noStep world.Step = -1

// recordReader finds the records of one run. A record that it decodes is valid until its next call.
type recordReader struct {
	store   *Store
	run     *run
	records *cursor
	// summaries, if not nil, is preferred to records.
	summaries *cursor
	record    world.Record
	// content has the decompressed values of record. It is nil, or from contentPool.
	content *[]byte
	// verifiedNames has the buckets that have matched their digests during this read.
	verifiedNames map[string]bool
}

// lookup searches for the record that covers target.
type lookup struct {
	target world.Step
	// key is the next one to try. key.Step <= target.
	key world.AgentStep
	// index belongs to the caller.
	index int32
}

func newLookup(index int, key world.AgentStep) lookup {
	return lookup{target: key.Step, key: key, index: int32(index)}
}

// useReader calls read with a reader of the keys below limit. An error that describes the request does not
// reach handleError.
func (store *Store) useReader(run *run, limit world.AgentStep, isSummary bool, read func(*recordReader) error) error {
	reader := &recordReader{store: store, run: run}
	defer reader.releaseContent()
	var requestErr error
	readWith := func(summaries *cursor) error {
		reader.summaries = summaries
		err := read(reader)
		if errors.Is(err, errSegmentTooLarge) || errors.Is(err, ErrUnresolvable) {
			requestErr, err = err, nil
		}
		return err
	}
	err := store.readRun(run, limit.Step, func(database *pebble.DB) error {
		return useCursor(database, prefixRecord, run.uid, limit, func(records *cursor) error {
			reader.records = records
			if isSummary {
				return useCursor(database, prefixSummary, run.uid, limit, readWith)
			}
			return readWith(nil)
		})
	})
	return cmp.Or(err, requestErr)
}

// findEncoded returns the record that begins at key, or nil. After nil, reader.records is at the next stored key.
func (reader *recordReader) findEncoded(key world.AgentStep) ([]byte, error) {
	if reader.summaries != nil && reader.summaries.findStep(key) {
		return reader.readVerifiedValue(reader.summaries)
	}
	if reader.records.findStep(key) {
		return reader.readVerifiedValue(reader.records)
	}
	return nil, reader.records.iterator.Error()
}

// readVerifiedValue returns the payload at cursor. A checksum proves it correct, unless a rewind may have deleted the
// key. In that case, and for a value without a checksum, the whole step must match its digest.
func (reader *recordReader) readVerifiedValue(cursor *cursor) ([]byte, error) {
	iterator := cursor.iterator
	payload, err := readValue(iterator)
	stored := iterator.LazyValue()
	if err != nil || stored.Len() > len(payload) && !reader.run.mayHaveDiscardedKeys(cursor.current.Step) {
		return payload, err
	}
	name := getBucketName(iterator.Key())
	if reader.verifiedNames[string(name)] {
		return payload, nil
	}
	if reader.verifiedNames == nil {
		reader.verifiedNames = map[string]bool{}
	}
	reader.verifiedNames[string(name)] = true // An error ends the read.
	return payload, reader.store.verifyReadKeys(iterator, reader.run.rewindGeneration, makeBucketRange(name))
}

// visitRecords passes the record of each lookup to visit, which returns a lower step to continue with, or noStep.
// The lookups advance in rounds, each in key order, so that those near each other share the blocks that they load.
func (reader *recordReader) visitRecords(
	lookups []lookup, visit func(index int, record *world.Record) (world.Step, error),
) error {
	for len(lookups) > 0 {
		slices.SortFunc(lookups, func(a, b lookup) int { return a.key.Compare(b.key) })
		unfinished := lookups[:0]
		for _, lookup := range lookups {
			if err := reader.advanceLookup(&lookup, visit); err != nil {
				return err
			}
			if lookup.target != noStep {
				unfinished = append(unfinished, lookup)
			}
		}
		lookups = unfinished
	}
	return nil
}

func (reader *recordReader) advanceLookup(lookup *lookup, visit func(int, *world.Record) (world.Step, error)) error {
	encoded, err := reader.findEncoded(lookup.key)
	if err != nil {
		return err
	}
	if encoded == nil && lookup.key.Step > lookup.target.GetBlockStart() {
		lookup.key.Step--
		return nil
	}
	_, err = world.DecodeStoredRecord(encoded, &reader.record)
	if err != nil || reader.record.GetLastStep() < lookup.target {
		return newMissingRecordError(reader.run.uid, world.AgentStep{Agent: lookup.key.Agent, Step: lookup.target})
	}
	lookup.target, err = visit(int(lookup.index), &reader.record)
	lookup.key.Step = lookup.target
	return err
}

// visitSources passes the latest call, or else the initial record, as of each lookup to visit.
func (reader *recordReader) visitSources(lookups []lookup, visit func(index int, source *world.Record) error) error {
	return reader.visitRecords(lookups, func(index int, record *world.Record) (world.Step, error) {
		if record.IsSpan() {
			return record.Idle.SourceStep, nil
		}
		return noStep, visit(index, record)
	})
}

// visitPrivateChains passes the records that make up the private value as of each lookup to visit, newest first:
// those with a delta, then the one with a whole value. visit reports whether it needs the next one.
func (reader *recordReader) visitPrivateChains(
	lookups []lookup, visit func(index int, record *world.Record) (bool, error),
) error {
	return reader.visitRecords(lookups, func(index int, record *world.Record) (world.Step, error) {
		if record.Compressed.HasPrivate() {
			if err := reader.decompressRecord(); err != nil {
				return noStep, err
			}
		}
		if record.Private.Step == record.Step {
			if needsBase, err := visit(index, record); err != nil || !needsBase {
				return noStep, err
			}
		}
		return getPrivateReference(record), nil
	})
}

// getPrivateReference returns the earlier step that the record's private value depends on, or noStep.
func getPrivateReference(record *world.Record) world.Step {
	switch {
	case record.Private.Step < record.Step:
		return record.Private.Step
	case record.HasDelta():
		return record.PrivateDelta.BaseStep
	default:
		return noStep
	}
}
