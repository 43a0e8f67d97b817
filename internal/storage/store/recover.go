package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func (store *Store) buildHeader(appliedIndex, appliedTerm uint64) *pb.StoreHeader {
	return &pb.StoreHeader{
		FormatVersion: formatVersion, AppliedIndex: appliedIndex, AppliedTerm: appliedTerm,
		Shard: int32(store.config.Shard), ShardCount: int32(store.config.ShardCount),
	}
}

// recoverState checks the header, and resumes the removal of dropped runs.
func (store *Store) recoverState() error {
	header := store.buildHeader(0, 0)
	if err := readMessage(store.database, []byte{prefixHeader}, header); err != nil {
		return err
	}
	if version := header.GetFormatVersion(); version < 1 || version > formatVersion {
		return fmt.Errorf("format version is %d, but this binary supports only 1 to %d", version, formatVersion)
	}
	if int(header.GetShard()) != store.config.Shard || int(header.GetShardCount()) != store.config.ShardCount {
		return fmt.Errorf("directory holds shard %d of %d, expected shard %d of %d",
			header.GetShard(), header.GetShardCount(), store.config.Shard, store.config.ShardCount)
	}
	store.appliedIndex.Store(header.GetAppliedIndex())
	store.durableIndex.Store(header.GetAppliedIndex())
	store.appliedTerm = header.GetAppliedTerm()

	var droppedUIDs []world.RunUID
	err := iterateRange(store.database, makePrefixRange(prefixDropped), func(iterator *pebble.Iterator) error {
		droppedUIDs = append(droppedUIDs, decodeRunKey(iterator.Key()))
		return nil
	})
	if err == nil && len(droppedUIDs) > 0 {
		go store.reclaimDisk(droppedUIDs)
	}
	return err
}
