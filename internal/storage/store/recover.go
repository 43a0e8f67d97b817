package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
)

func (store *Store) buildHeader(appliedIndex, appliedTerm uint64) *pb.StoreHeader {
	return &pb.StoreHeader{
		FormatVersion: formatVersion, AppliedIndex: appliedIndex, AppliedTerm: appliedTerm,
		Shard: int32(store.config.Shard), ShardCount: int32(store.config.ShardCount),
		DigestMigration: store.migration.state.Load(),
	}
}

func (store *Store) checkHeader(header *pb.StoreHeader) error {
	if version := header.GetFormatVersion(); version < 1 || version > formatVersion {
		return fmt.Errorf("format version is %d, but this binary supports only 1 to %d", version, formatVersion)
	}
	if int(header.GetShard()) != store.config.Shard || int(header.GetShardCount()) != store.config.ShardCount {
		return fmt.Errorf("directory holds shard %d of %d, expected shard %d of %d",
			header.GetShard(), header.GetShardCount(), store.config.Shard, store.config.ShardCount)
	}
	return nil
}

// recoverState checks the header, and leaves the store in the current format, which its next batch records. Format 3
// only adds reopenings to lineages, and format 4 checksums to new values. The digests of format 5 are computed later.
func (store *Store) recoverState() error {
	store.migration.state.Store(nil) // An earlier attempt to open the store may have set it.
	header := store.buildHeader(0, 0)
	if err := readMessage(store.database, []byte{prefixHeader}, header); err != nil {
		return err
	}
	if err := store.checkHeader(header); err != nil {
		return err
	}
	store.appliedIndex.Store(header.GetAppliedIndex())
	store.durableIndex.Store(header.GetAppliedIndex())
	store.appliedTerm = header.GetAppliedTerm()
	store.migration.state.Store(getDigestMigration(header))
	store.migration.existedAtOpen = store.migration.state.Load() != nil
	if header.GetFormatVersion() == 1 {
		return store.migrateFormat1()
	}
	return nil
}

// migrateFormat1 adds the name index and the garbage queue. Records and runs stay as they are.
// All changes share one batch with the new version, so a crash leaves them complete or not begun.
func (store *Store) migrateFormat1() error {
	database, batch := store.database, store.batch
	defer batch.Reset()
	err := errors.Join(
		writeMessage(batch, []byte{prefixHeader}, store.buildHeader(store.GetAppliedIndex(), 0)),
		iterateRange(database, makePrefixRange(prefixCatalog), func(iterator *pebble.Iterator) error {
			entry := new(pb.Run)
			if err := decodeMessage(iterator, entry); err != nil {
				return err
			}
			return writeCatalogEntry(batch, entry)
		}),
		iterateRange(database, makePrefixRange(prefixDropped), func(iterator *pebble.Iterator) error {
			return batch.Set(makeGarbageKey(0, decodeTrailingUID(iterator.Key())), nil, nil)
		}))
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		return err
	}
	// This flushes the batch, and removes the replaced catalog entries with their credentials.
	keys := pebble.KeyRange{Start: []byte{prefixHeader}, End: []byte{prefixCatalog + 1}}
	return store.compactRange(database, keys)
}
