package store

import (
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// FetchValues passes the values of keys to send, in order and in chunks. It returns
// ErrWrongGeneration or ErrNotSaved before the first, so a retry repeats no value.
//
// The keys were taken from the history of generation. A rollback may have removed
// some, but only another generation can save other values under them.
func (store *Store) FetchValues(
	uid world.RunUID, generation uint64, keys []*pb.ValueKey, send func(*pb.FetchValuesResponse) error,
) error {
	return store.useRunWithClocks(uid, func(run *run) error {
		if err := store.callLocked(func() error { return run.checkValuesSaved(generation, keys) }); err != nil {
			return err
		}
		chunk, size := new(pb.FetchValuesResponse), 0
		for index, key := range keys {
			value, err := store.readValue(run, convertValueKey(key), key.GetPrivate())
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
	})
}

func (run *run) checkValuesSaved(generation uint64, keys []*pb.ValueKey) error {
	if err := run.published.checkGeneration(generation); err != nil {
		return err
	}
	for _, key := range keys {
		if err := run.checkRecordSaved(convertValueKey(key)); err != nil {
			return fmt.Errorf("value of agent %d at step %d: %w", key.GetAgent(), key.GetStep(), err)
		}
	}
	return nil
}

func convertValueKey(key *pb.ValueKey) world.AgentStep {
	return world.AgentStep{Agent: world.AgentIndex(key.GetAgent()), Step: world.Step(key.GetStep())}
}

func (store *Store) readValue(run *run, step world.AgentStep, isPrivate bool) ([]byte, error) {
	var record world.Record
	request := ScanRequest{OmitPublic: isPrivate, OmitPrivate: !isPrivate, OmitOutput: true}
	encoded, err := store.readRecord(run, step, request)
	if err == nil {
		_, err = world.DecodeRecord(encoded, &record)
	}
	if isPrivate {
		return record.Private.Bytes, err
	}
	return record.Public.Bytes, err
}
