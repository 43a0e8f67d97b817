package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// The archive has every record of a run below its pb.Offload.EndStep, and the store's own records there are only a
// cache. So no command that deletes or adds such records can change the result of a read. They are replicated and have
// digests like any other, so a scrub, a repair and a copy need no archive. Messages and lives are never offloaded.
//
// The archive may divide an idle period into other spans than the store did. So stored spans below the end are ignored,
// and the end only moves to steps that no span crosses: the start of a block, or the end of the run.

// Archive reads offloaded records.
type Archive interface {
	// OpenRecords returns a function that finds the record which begins at key, or nil. It is used by one goroutine,
	// for keys below offload.EndStep. No span reaches that step. A result is immutable.
	OpenRecords(ctx context.Context, offload *pb.Offload) func(key world.AgentStep) ([]byte, error)
}

// errOffloaded is no failure of the store.
var errOffloaded = errors.New("the step is only in the archive")

// offloadReader is the part of a recordReader that reads the archive.
type offloadReader struct {
	offload      *pb.Offload
	findArchived func(world.AgentStep) ([]byte, error)
	// archivedSpanLength belongs to the latest result of findOffloaded.
	archivedSpanLength world.Step
}

// raiseOffload takes the state after the iterators were created. The one before covers the records that were restored
// since, and this one those that were deleted.
func (reader *offloadReader) raiseOffload(latest *pb.Offload) {
	if latest.GetEndStep() >= reader.offload.GetEndStep() {
		reader.offload = latest
	}
}

func (reader *offloadReader) isOffloaded(step world.Step) bool {
	return int32(step) < reader.offload.GetEndStep()
}

// getSpanLength returns that of the record which findEncoded has just returned for key.
func (reader *recordReader) getSpanLength(key world.AgentStep) world.Step {
	if reader.isOffloaded(key.Step) {
		return reader.archivedSpanLength
	}
	return reader.records.getSpanLength(key)
}

// hasCachedRecord reports whether the store has a record of key that is no span.
func (reader *recordReader) hasCachedRecord(key world.AgentStep) bool {
	return reader.records.findStep(key) && reader.records.getSpanLength(key) == 0
}

func (reader *recordReader) findOffloaded(key world.AgentStep) ([]byte, error) {
	if reader.archivedSpanLength = 0; reader.hasCachedRecord(key) {
		return reader.findStored(key)
	}
	if err := reader.records.iterator.Error(); err != nil {
		return nil, err
	}
	archive := reader.store.config.Archive
	if archive == nil {
		return nil, errOffloaded
	} else if reader.findArchived == nil {
		reader.findArchived = archive.OpenRecords(reader.store.lifetime, reader.offload)
	}
	encoded, err := reader.findArchived(key)
	var record world.Record
	if encoded != nil {
		_, err = world.DecodeStoredRecord(encoded, &record)
	}
	if reader.archivedSpanLength = record.IdleStepCount; err != nil {
		return nil, fmt.Errorf("%w: %s", errOffloaded, err.Error())
	}
	return encoded, nil
}

func (store *Store) validateOffload(command *pb.OffloadRecords) error {
	first, last, end := command.GetFirstDeletedStep(), command.GetEndDeletedStep(), command.GetOffload().GetEndStep()
	if first < 0 || first > last || last > end {
		return newArgumentError("the deleted steps from %d to %d are not below end_step %d", first, last, end)
	}
	err := decodeRecords(command.GetRecords(), func(record *world.Record, _ []byte) error {
		if int32(record.GetLastStep()) >= end || record.Agent.GetShard(store.config.ShardCount) != store.config.Shard {
			return fmt.Errorf("step %d of agent %d is not an offloaded one of this shard", record.Step, record.Agent)
		}
		return nil
	})
	if err != nil {
		return newArgumentError("%v", err)
	}
	return nil
}

// offloadRecords reads only digests, and never the archive.
func (update *update) offloadRecords(command *pb.OffloadRecords) error {
	return update.modifyRun(command.GetRunUid(), func(run *run) bool {
		return run.pending.getGeneration() == command.GetGeneration() &&
			run.pending.getLast().GetReopeningNumber() == command.GetReopeningNumber() &&
			run.offload.Load().GetVersion() == command.GetPreviousVersion()
	}, func(run *run) error {
		if world.Step(command.GetOffload().GetEndStep()) > run.pending.table.lowest+1 { // That needs the clocks.
			return nil
		}
		run.offload.Store(command.GetOffload())
		first, end := world.Step(command.GetFirstDeletedStep()), world.Step(command.GetEndDeletedStep())
		if first < end {
			if err := update.deleteSteps(run, first, end-1); err != nil {
				return err
			}
		}
		return decodeRecords(command.GetRecords(), func(record *world.Record, encoded []byte) error {
			return update.writeCachedRecord(run, record, encoded)
		})
	})
}

func (update *update) deleteSteps(run *run, first, last world.Step) error {
	err, changes := update.store.commitBuffer(), run.pending.digests.changes
	var ranges []pebble.KeyRange
	for index, kind := range [...]world.AgentIndex{recordBucket, summaryBucket} {
		keys := makeWholeStepRange([...]byte{prefixRecord, prefixSummary}[index], run.uid, first, last)
		ranges, keys = append(ranges, keys), makeDigestRange(keys)
		err = cmp.Or(err, iterateRange(update.store.database, keys, func(iterator *pebble.Iterator) error {
			stored, err := readDigest(iterator)
			changes.addDigest(bucketID{run.uid, decodeStep(iterator.Key()), kind}, digest{}.subtract(stored))
			return err
		}))
	}
	return cmp.Or(err, update.deleteRanges(run.uid, ranges...))
}

func makeWholeStepRange(prefix byte, uid world.RunUID, first, last world.Step) pebble.KeyRange {
	keys := makeStepRange(prefix, uid, first, last)
	return pebble.KeyRange{Start: keys.Start[:stepKeyBytes], End: keys.End[:stepKeyBytes]}
}

// writeCachedRecord is writeRecord without the messages and the life, which the store has kept.
func (update *update) writeCachedRecord(run *run, record *world.Record, encoded []byte) error {
	writeEntry := func(kind world.AgentIndex, key, payload []byte) error {
		run.pending.digests.changes.addDigest(bucketID{run.uid, record.Step, kind}, hashEntry(key, payload))
		return writeValue(update.batch, key, payload)
	}
	key := appendSpanLength(appendRecordKey(nil, prefixRecord, run.uid, record.AgentStep), record.IdleStepCount)
	err := writeEntry(recordBucket, key, encoded)
	if summary := appendStoredSummary(nil, record, len(encoded)); len(summary) > 0 && err == nil {
		err = writeEntry(summaryBucket, appendRecordKey(nil, prefixSummary, run.uid, record.AgentStep), summary)
	}
	return err
}

// rewindOffload unsettles offload, since the next steps may refer to other records. The coordinator refuses a rewind
// below its end, which only a command that overtakes that check causes.
func rewindOffload(offload *pb.Offload, keptStep world.Step, generation uint64) *pb.Offload {
	if offload != nil {
		offload = proto.CloneOf(offload)
		offload.EndStep, offload.IsSettled, offload.Version = min(offload.EndStep, int32(keptStep+1)), false, generation
	}
	return offload
}

func (section section) startsWithStep(prefixes ...byte) (step world.Step, hasPrefix bool) {
	key := makeContentKey(section.Start)
	return decodeStep(slices.Concat(key, make([]byte, stepKeyBytes))), slices.Contains(prefixes, key[0])
}

// dependsOnOffload reports whether a peer with the state other may have other keys at the start of section.
func (section section) dependsOnOffload(other *pb.Offload) bool {
	own := section.run.offload.Load()
	step, isOffloadable := section.startsWithStep(prefixRecord, prefixSummary)
	return isOffloadable && own.GetVersion() != other.GetVersion() &&
		int32(step) < max(own.GetHighestEndStep(), other.GetHighestEndStep())
}

// canBeDerived reports whether the store's records from periodStart on determine the keys of section.
func (section section) canBeDerived(periodStart world.Step) bool {
	_, followsRecords := section.startsWithStep(prefixRecord, prefixSummary)
	return followsRecords || int32(periodStart) >= section.run.offload.Load().GetEndStep()
}
