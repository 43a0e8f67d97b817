package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func (store *Store) buildHeader(appliedIndex uint64) *pb.StoreHeader {
	return &pb.StoreHeader{
		FormatVersion: formatVersion, AppliedIndex: appliedIndex,
		Shard: int32(store.config.Shard), ShardCount: int32(store.config.ShardCount),
	}
}

// recoverState checks the header and rebuilds the in-memory state of every run.
func (store *Store) recoverState() error {
	header := store.buildHeader(0)
	if err := readMessage(store.database, []byte{prefixHeader}, header); err != nil {
		return err
	}
	if header.GetFormatVersion() != formatVersion {
		return fmt.Errorf("format version is %d, but this binary supports only version %d", header.GetFormatVersion(), formatVersion)
	}
	if int(header.GetShard()) != store.config.Shard || int(header.GetShardCount()) != store.config.ShardCount {
		return fmt.Errorf("directory holds shard %d of %d, expected shard %d of %d",
			header.GetShard(), header.GetShardCount(), store.config.Shard, store.config.ShardCount)
	}
	store.appliedIndex.Store(header.GetAppliedIndex())
	store.durableIndex.Store(header.GetAppliedIndex())

	err := iterateRange(store.database, []byte{prefixDropped}, []byte{prefixDropped + 1}, func(iterator *pebble.Iterator) (bool, error) {
		store.droppedUIDs[decodeRunKey(iterator.Key())] = true
		return true, nil
	})
	if err != nil {
		return err
	}
	return iterateRange(store.database, []byte{prefixRun}, []byte{prefixRun + 1}, func(iterator *pebble.Iterator) (bool, error) {
		var stored pb.StoredRun
		if err := decodeMessage(iterator, &stored); err != nil {
			return false, err
		}
		run := newRun(store.config, stored.GetDefinition(), stored.GetProgress())
		store.runs[run.uid] = run
		return true, run.recoverClocks(store.database)
	})
}

// recoverClocks reads the keys above the lowest clock, and none of their values.
func (run *run) recoverClocks(database *pebble.DB) error {
	lower := appendRecordKey(nil, prefixRecord, run.uid, world.AgentStep{Step: run.table.lowest + 1})
	err := iterateRange(database, lower, makeRunLimit(prefixRecord, run.uid), func(iterator *pebble.Iterator) (bool, error) {
		step := decodeRecordKey(iterator.Key())
		if !run.hasAgent(step.Agent) || !run.table.advanceClock(run.getLocalIndex(step.Agent), step.Step) {
			return false, fmt.Errorf("corrupt run %s: step %d of agent %d has no predecessor", run.uid, step.Step, step.Agent)
		}
		return true, nil
	})
	copy(run.clocks, run.table.clocks)
	run.progress = run.buildProgress()
	return err
}
