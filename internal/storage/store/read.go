package store

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// chunkBytes is the usual size of the messages of a streaming read. Its consumer is
// called outside Pebble, so a stalled one holds a few chunks, and no memtable or file.
const chunkBytes = 256 << 10

// GetRewindGeneration returns the generation of the last rewind that this replica has applied, or 0.
func (store *Store) GetRewindGeneration(uid world.RunUID) (generation uint64, err error) {
	err = store.useRun(uid, func(run *run) error {
		generation = run.rewindGeneration
		return nil
	})
	return generation, err
}

// ListAgentIDs passes the run's ids to send, in id order and in chunks.
// Until all are staged, it returns ErrNotSaved and sends nothing.
func (store *Store) ListAgentIDs(uid world.RunUID, send func(*pb.AgentIDs) error) error {
	return store.ListIDs(uid, 0, send)
}

// ListIDs is ListAgentIDs, unless inheritedCount is positive. It then lists the inherited ids, which follow the others.
func (store *Store) ListIDs(uid world.RunUID, inheritedCount int, send func(*pb.AgentIDs) error) error {
	return store.useRun(uid, func(run *run) error {
		first, end := 0, run.agentCount
		if inheritedCount > 0 {
			first, end = end, end+inheritedCount
		}
		// Chunks are staged in any order, so only a whole pass shows that none is missing.
		if err := store.visitAgentIDs(run, first, end, func(*pb.AgentIDs) error { return nil }); err != nil {
			return err
		}
		return store.visitAgentIDs(run, first, end, send)
	})
}

func (store *Store) visitAgentIDs(run *run, first, end int, visit func(*pb.AgentIDs) error) error {
	for first < end {
		chunk := new(pb.AgentIDs)
		err := store.readRun(run, noSteps, func(*pebble.DB) error {
			return store.readVerifiedMessage(makeIDsKey(run.uid, world.AgentIndex(first)), chunk)
		})
		if err != nil {
			return err
		}
		if len(chunk.GetIds()) == 0 {
			return fmt.Errorf("the id of agent %d is not staged: %w", first, ErrNotSaved)
		}
		first += len(chunk.GetIds())
		if err := visit(chunk); err != nil {
			return err
		}
	}
	return nil
}

// GetRecord returns the encoding of one resolved record.
func (store *Store) GetRecord(uid world.RunUID, step world.AgentStep) (encoded []byte, err error) {
	return store.GetRecordOfLife(uid, step, noStep)
}

// GetRecordOfLife is GetRecord, and also serves a run with births. There it selects the agent that began at firstStep,
// and returns no record if that agent does not exist at step.
func (store *Store) GetRecordOfLife(
	uid world.RunUID, step world.AgentStep, firstStep world.Step,
) (encoded []byte, err error) {
	err = store.useRunWithClocks(uid, func(run *run) error {
		exists := true
		err = store.callLocked(func() (err error) {
			if run.hasBirths {
				exists, err = run.checkLife(step, firstStep)
				return err
			}
			return run.checkRecordSaved(step)
		})
		if err == nil && exists {
			encoded, err = store.readRecord(run, step)
		}
		return err
	})
	return encoded, err
}

func (run *run) checkRecordSaved(step world.AgentStep) error {
	if step.Agent < 0 {
		return newArgumentError("agent %d is negative", step.Agent)
	}
	return run.checkSaved(step)
}

// readRecord returns a published step, resolved.
func (store *Store) readRecord(run *run, step world.AgentStep) ([]byte, error) {
	scan := store.newScan(run, ScanRequest{FirstStep: step.Step, LastStep: step.Step})
	scan.isPointRead = true
	if run.hasBirths {
		scan.agentCount = int64(run.getLocalIndex(step.Agent) + 1)
	}
	ordinal := scan.getOrdinal(step)
	segment := scan.readSegment(ordinal, ordinal+1, 0)
	return segment.chunk, segment.err
}

// readRun is useDatabase for the keys of a pinned run up to lastStep. The run may be dropped or rewound
// during read. Otherwise a published record that is missing means corruption.
func (store *Store) readRun(run *run, lastStep world.Step, read func(*pebble.DB) error) error {
	err := store.useDatabase(func(database *pebble.DB) error {
		if err := store.commitSteps(run.uid, lastStep); err != nil {
			return err
		}
		if err := read(database); run.lifetime.Err() == nil {
			return err
		}
		return nil
	})
	return cmp.Or(err, context.Cause(run.lifetime))
}
