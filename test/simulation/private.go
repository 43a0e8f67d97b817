package simulation

import (
	"errors"

	"outstep/internal/storage/store"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// This file handles private values as package worker does, with the product's codec.

// privateCacheKey selects a worker's latest result for one agent, which may never have been saved.
type privateCacheKey struct {
	worker *worker
	uid    world.RunUID
	agent  world.AgentIndex
}

func (t *task) getCacheKey() privateCacheKey { return privateCacheKey{t.worker, t.Run, t.Agent} }

// findBaseVersion returns a version with step -1 if the worker has none that precedes the task's.
func (t *task) findBaseVersion() delta.Version {
	if cached, exists := t.worker.privateCaches[t.getCacheKey()]; exists && cached.Step < t.Private.Step {
		return cached
	}
	return delta.Version{Value: world.Value{Step: -1}}
}

// resolvePrivate returns an error if the fetch must be repeated without base.
func (t *task) resolvePrivate(base delta.Version, chain store.ValueChain) (value []byte, err error) {
	t.privateVersion, err = base.ApplyChain(t.Private, chain.Base, chain.Deltas)
	if errors.Is(err, delta.ErrMismatch) && chain.Base == nil {
		t.worker.counts["delta on an unsaved base"]++
		delete(t.worker.privateCaches, t.getCacheKey())
		return nil, err
	}
	check(err)
	t.worker.counts["fetched delta"] += len(chain.Deltas)
	return t.privateVersion.Bytes, nil
}

func (t *task) encodePrivate(record *world.Record, value []byte) {
	if t.privateVersion.Bytes == nil {
		t.privateVersion = delta.NewFullVersion(t.Private)
	}
	t.worker.privateCaches[t.getCacheKey()] = t.privateVersion.EncodeNext(record, value,
		int(t.Description.Spec.AgentCount))
}
