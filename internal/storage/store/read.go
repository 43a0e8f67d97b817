package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// chunkBytes is the usual size of the messages of a streaming read. Its consumer is
// called outside Pebble, so a stalled one holds a few chunks, and no memtable or file.
const chunkBytes = 256 << 10

// ListRuns returns the catalog in UID order, staging and deleting runs included.
func (store *Store) ListRuns() (runs []*pb.Run, err error) {
	err = store.useDatabase(func(database *pebble.DB) error {
		return iterateRange(database, []byte{prefixCatalog}, []byte{prefixCatalog + 1}, func(iterator *pebble.Iterator) (bool, error) {
			runs = append(runs, new(pb.Run))
			return true, decodeMessage(iterator, runs[len(runs)-1])
		})
	})
	return runs, err
}

// GetRoster returns the saved roster, which is initially empty.
func (store *Store) GetRoster() (*pb.Roster, error) {
	roster := new(pb.Roster)
	return roster, store.useDatabase(func(database *pebble.DB) error { return readMessage(database, []byte{prefixRoster}, roster) })
}

// ListAgentIDs passes the run's ids to send, in id order and in chunks.
// Until all are staged, it returns ErrNotSaved and sends nothing.
func (store *Store) ListAgentIDs(uid world.RunUID, send func(*pb.AgentIDs) error) error {
	run, err := store.inspectRun(uid, func(*run) error { return nil })
	if err == nil {
		err = store.checkIDsStaged(run)
	}
	for first := 0; err == nil && first < run.agentCount; {
		chunk := new(pb.AgentIDs)
		err = store.readRun(run, func(database *pebble.DB) error {
			return readMessage(database, makeIDsKey(uid, world.AgentIndex(first)), chunk)
		})
		if err != nil {
			return err
		}
		if len(chunk.GetIds()) == 0 {
			return fmt.Errorf("run %s was staged without the id of agent %d", uid, first)
		}
		first += len(chunk.GetIds())
		err = send(chunk)
	}
	return err
}

// checkIDsStaged examines only the last chunk, since ids are staged in order.
func (store *Store) checkIDsStaged(run *run) error {
	var first world.AgentIndex
	var chunk pb.AgentIDs
	err := store.readRun(run, func(database *pebble.DB) error {
		return useIterator(database, makeIDsKey(run.uid, 0), makeRunLimit(prefixIDs, run.uid), func(iterator *pebble.Iterator) error {
			if !iterator.Last() {
				return nil
			}
			first = decodeIDsKey(iterator.Key())
			return decodeMessage(iterator, &chunk)
		})
	})
	if err == nil && int(first)+len(chunk.GetIds()) < run.agentCount {
		return ErrNotSaved
	}
	return err
}

// GetRecord returns the encoding of one resolved record.
func (store *Store) GetRecord(uid world.RunUID, step world.AgentStep) ([]byte, error) {
	return store.readRecord(uid, step, true)
}

// FetchValues passes the values of keys to send, in order and in chunks.
func (store *Store) FetchValues(uid world.RunUID, keys []*pb.ValueKey, send func(*pb.FetchValuesResponse) error) error {
	// Checking every key first lets the caller retry ErrNotSaved without repeating a value.
	for _, key := range keys {
		if _, err := store.findSavedRun(uid, convertValueKey(key)); err != nil {
			return err
		}
	}
	chunk, size := new(pb.FetchValuesResponse), 0
	for index, key := range keys {
		value, err := store.getValue(uid, convertValueKey(key), key.GetPrivate())
		if err != nil {
			return err
		}
		chunk.Values = append(chunk.Values, value)
		if size += len(value); size >= chunkBytes || index == len(keys)-1 {
			if err := send(chunk); err != nil {
				return err
			}
			chunk, size = new(pb.FetchValuesResponse), 0
		}
	}
	return nil
}

func convertValueKey(key *pb.ValueKey) world.AgentStep {
	return world.AgentStep{Agent: world.AgentIndex(key.GetAgent()), Step: world.Step(key.GetStep())}
}

func (store *Store) getValue(uid world.RunUID, step world.AgentStep, isPrivate bool) ([]byte, error) {
	var record world.Record
	encoded, err := store.readRecord(uid, step, isPrivate)
	if err == nil {
		_, err = world.DecodeRecord(encoded, &record)
	}
	if isPrivate {
		return bytes.Clone(record.Private.Bytes), err
	}
	return bytes.Clone(record.Public.Bytes), err
}

func (store *Store) readRecord(uid world.RunUID, step world.AgentStep, isResolved bool) ([]byte, error) {
	if step.Agent < 0 {
		return nil, fmt.Errorf("%w: agent %d is negative", ErrInvalidArgument, step.Agent)
	}
	run, err := store.findSavedRun(uid, step)
	if err != nil {
		return nil, err
	}
	scan := &scan{store: store, run: run}
	if isResolved {
		scan.lastResolvedStep = step.Step
	}
	segment := scan.readSegment(run.getOrdinal(step), run.getOrdinal(step)+1)
	return segment.chunk, segment.err
}

func (store *Store) findSavedRun(uid world.RunUID, step world.AgentStep) (*run, error) {
	return store.inspectRun(uid, func(run *run) error { return run.checkSaved(step) })
}

// readRun is useDatabase for the keys of a run, which may be dropped during read.
// Otherwise a published record that is missing means corruption.
func (store *Store) readRun(run *run, read func(*pebble.DB) error) error {
	err := store.useDatabase(func(database *pebble.DB) error {
		if err := read(database); !run.isDropped() {
			return err
		}
		return nil
	})
	if err == nil && run.isDropped() {
		return ErrRunNotFound
	}
	return err
}
