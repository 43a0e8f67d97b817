package store

import (
	"bytes"
	"fmt"
	"slices"

	"outstep/internal/world"
)

// ValueRequest names an agent's public or private value as of a step.
type ValueRequest struct {
	world.AgentStep
	IsPrivate bool
	// KnownStep is the Private.Step of a version that the caller has, or -1.
	KnownStep world.Step
}

// ValueChain is a value as it is stored.
type ValueChain struct {
	// Base is a whole value, or nil if the chain begins at the version of ValueRequest.KnownStep.
	Base []byte
	// Deltas is ordered oldest first.
	Deltas [][]byte
}

// FetchValueChains passes the chain of each request to visit, in order. It returns
// ErrWrongGeneration or ErrNotSaved before the first, so a retry repeats no value.
//
// The requests were taken from the history of generation. A rollback may have removed
// some of their steps, but only another generation can save other values under them.
func (store *Store) FetchValueChains(
	uid world.RunUID, generation uint64, requests []ValueRequest, visit func(ValueChain) error,
) error {
	return store.useRunWithClocks(uid, func(run *run) error {
		if err := store.callLocked(func() error { return run.checkRequestsSaved(generation, requests) }); err != nil {
			return err
		}
		for limit := findKeyLimit(requests); len(requests) > 0; {
			chains, err := store.readChains(run, limit, requests)
			for index := 0; err == nil && index < len(chains); index++ {
				err = visit(chains[index])
			}
			if err != nil {
				return err
			}
			requests = requests[len(chains):]
		}
		return nil
	})
}

func (run *run) checkRequestsSaved(generation uint64, requests []ValueRequest) error {
	if err := run.published.checkGeneration(generation); err != nil {
		return err
	}
	for _, request := range requests {
		if err := run.checkRecordSaved(request.AgentStep); err != nil {
			return fmt.Errorf("value of agent %d at step %d: %w", request.Agent, request.Step, err)
		}
	}
	return nil
}

// findKeyLimit returns a key above all that the requests need, since a chain leads only to earlier steps.
func findKeyLimit(requests []ValueRequest) (limit world.AgentStep) {
	for _, request := range requests {
		limit = world.AgentStep{Agent: max(limit.Agent, request.Agent+1), Step: max(limit.Step, request.Step)}
	}
	return limit
}

// readChains answers a prefix of requests, of about chunkBytes, with one iterator.
func (store *Store) readChains(
	run *run, limit world.AgentStep, requests []ValueRequest,
) (chains []ValueChain, err error) {
	err = store.useReader(run, limit, false, func(reader *recordReader) error {
		for size := 0; size < chunkBytes && len(chains) < len(requests); {
			chain, err := reader.readChain(requests[len(chains)])
			if err != nil {
				return err
			}
			chains, size = append(chains, chain), size+len(chain.Base)
			for _, delta := range chain.Deltas {
				size += len(delta)
			}
		}
		return nil
	})
	return chains, err
}

func (reader *recordReader) readChain(request ValueRequest) (chain ValueChain, err error) {
	lookups := []lookup{newLookup(0, request.AgentStep)}
	if !request.IsPrivate {
		err = reader.visitSources(lookups, func(_ int, source *world.Record) error {
			chain.Base = bytes.Clone(source.Public.Bytes)
			return nil
		})
		return chain, err
	}
	err = reader.visitPrivateChains(lookups, func(_ int, record *world.Record) (needsBase bool, _ error) {
		switch {
		case record.Step == request.KnownStep:
			return false, nil
		case record.HasDelta():
			chain.Deltas = append(chain.Deltas, bytes.Clone(record.PrivateDelta.Bytes))
		default:
			chain.Base = bytes.Clone(record.Private.Bytes)
		}
		return record.PrivateDelta.BaseStep != request.KnownStep, nil
	})
	slices.Reverse(chain.Deltas)
	return chain, err
}
