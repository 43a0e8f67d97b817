package simulation

import (
	"errors"

	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// resources has the smallest memtables. A simulation never fills one, so Pebble
// flushes only on request and a crash loses the same writes every time.
var resources = store.NewResources(64, 1000)

// machine is a record store on a simulated disk.
type machine struct {
	*store.Store
	directory string
}

func (r *replica) openMachine(generation uint64) *machine {
	directory := getStatePath(r.shard, generation)
	return &machine{directory: directory, Store: must(store.Open(store.Config{
		Directory: directory, FS: r.server.disk, Shard: r.shard, ShardCount: r.shardCount, Resources: resources,
	}))}
}

// readRecord returns nil if the step is not saved on this replica.
func (m *machine) readRecord(step world.AgentStep) *world.Record {
	if step.Step > lastStep {
		return nil
	}
	encoded, err := m.GetRecord(runUID, step)
	if errors.Is(err, store.ErrNotSaved) || errors.Is(err, store.ErrRunNotFound) {
		return nil
	}
	check(err)
	record := &world.Record{}
	must(world.DecodeRecord(encoded, record))
	return record
}
