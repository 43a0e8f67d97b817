package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// The registry of a run with births has an entry for each birth and removal. Like the message index, it is a function
// of the records, and is written with them. The value is one of the bytes below, followed by the agent's id.
const (
	eventBirth   = 0
	eventRemoval = 1
)

const lifeKeyBytes = recordKeyBytes + 4

// makeLifePrefix returns the start of the keys of an id, and of the few others with its hash, at step.
func makeLifePrefix(uid world.RunUID, step world.Step, id string) []byte {
	key := world.AgentStep{Agent: world.GetMailbox(id), Step: step}
	return appendRecordKey(make([]byte, 0, lifeKeyBytes), prefixLife, uid, key)
}

// decodeLifeKey returns the record from which an entry is derived.
func decodeLifeKey(key []byte) world.AgentStep {
	return world.AgentStep{Agent: world.AgentIndex(binary.BigEndian.Uint32(key[recordKeyBytes:])),
		Step: decodeStep(key)}
}

// buildLifeEntry returns a nil key unless the record is a birth or a removal.
func buildLifeEntry(uid world.RunUID, record *world.Record) (entry pageEntry) {
	if !record.IsBirth() && !record.IsRemoved {
		return entry
	}
	entry.key = binary.BigEndian.AppendUint32(makeLifePrefix(uid, record.Step, string(record.ID)), uint32(record.Agent))
	entry.value = append([]byte{eventBirth}, record.ID...)
	if record.IsRemoved {
		entry.value[0] = eventRemoval
	}
	return entry
}

// readLives is readClocks for a run with births. It reads the whole registry.
func (store *Store) readLives(run *run) (clockTable, error) {
	progress := run.published.progress
	lowest := world.Step(progress.GetMinStep())
	table := newClockTable(run.layout, lowest)
	err := store.iterateVerifiedRange(makeRunRange(prefixLife, run.uid), func(iterator *pebble.Iterator) error {
		event := decodeLifeKey(iterator.Key())
		index := run.getLocalIndex(event.Agent)
		for len(table.slots) <= index {
			table.clocks, table.slots = append(table.clocks, run.firstStep-1), append(table.slots, slot{nil, noStep})
		}
		value, err := readValue(iterator)
		if err == nil && value[0] == eventBirth {
			table.clocks[index], table.slots[index].livingSince = max(event.Step, lowest), event.Step
		} else if err == nil {
			table.clocks[index] = event.Step
			table.slots[index].endLife(event.Step)
		}
		return err
	})
	if err != nil {
		return table, err
	}
	err = iterateRange(store.database, run.makeCoveringRange(lowest+1, progress),
		func(iterator *pebble.Iterator) error {
			step := decodeRecordKey(iterator.Key())
			index := run.getLocalIndex(step.Agent)
			if index >= len(table.slots) || table.slots[index].findLife(step.Step).last < step.Step {
				return newGapError(iterator.Key(), "step %d of agent %d in run %s is outside every life",
					step.Step, step.Agent, run.uid)
			}
			table.clocks[index] = max(table.clocks[index], step.Step+max(decodeSpanLength(iterator.Key())-1, 0))
			return nil
		})
	table.recountLives(run.layout)
	return table, err
}

// FindChildren returns the index of each id whose birth this shard has saved.
func (store *Store) FindChildren(uid world.RunUID, ids []string) (*pb.FindChildrenResponse, error) {
	response := new(pb.FindChildrenResponse)
	err := store.useRun(uid, func(run *run) error {
		_ = store.callLocked(func() error { // It precedes the lookups, so they see every birth up to it.
			response.MinStep = run.published.progress.GetMinStep()
			return nil
		})
		return store.readRun(run, allSteps, func(database *pebble.DB) error {
			return useIterator(database, makeRunRange(prefixLife, uid), func(iterator *pebble.Iterator) (err error) {
				response.Agents, err = store.findChildren(run, iterator, ids)
				return err
			})
		})
	})
	return response, err
}

// findChildren verifies each step that it reads, since a lost entry would make a valid name invalid.
func (store *Store) findChildren(run *run, iterator *pebble.Iterator, ids []string) (agents []int32, err error) {
	var buckets []pebble.KeyRange
	isListed := map[world.Step]bool{}
	for index, id := range ids {
		agents = append(agents, -1)
		step, isChildID := world.ParseChildID(id)
		if !isChildID {
			continue
		}
		prefix := makeLifePrefix(run.uid, step, id)
		if !isListed[step] {
			isListed[step], buckets = true, append(buckets, makeBucketRange(getBucketName(prefix)))
		}
		for iterator.SeekGE(prefix); iterator.Valid() && bytes.HasPrefix(iterator.Key(), prefix); iterator.Next() {
			value, err := readValue(iterator)
			if err != nil {
				return nil, err
			}
			if value[0] == eventBirth && string(value[1:]) == id {
				agents[index] = int32(decodeLifeKey(iterator.Key()).Agent)
			}
		}
		if err := iterator.Error(); err != nil { // The next seek would clear it.
			return nil, err
		}
	}
	return agents, store.verifyReadKeys(iterator, run.rewindGeneration, buckets...)
}
