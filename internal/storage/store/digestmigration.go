package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// The log of data from before format 5 is gone, so each replica computes those digests from its own content:
//
//  1. It passes over its buckets in the background. Each batch has the new cursor in its header and changes only
//     digests, so a power loss repeats a part of the pass and nothing else. Apply maintains all digests meanwhile, and
//     the pass overwrites those that it reaches later. The digests of messages come from the senders' records.
//  2. Such a digest would cover an error of the content too. So the leader has all replicas sum their digests at one
//     entry of the log. A replica serves once a majority has its sum, and counts as unverified until all voters do.

const migrationRetryDelay = 200 * time.Millisecond

var (
	// finalCursor is above every key.
	finalCursor = []byte{0xff}

	errNoDigests = errors.New("the record store has not computed those digests yet")
)

type digestMigration struct {
	// existedAtOpen does not change once the store is open. Without it, every snapshot has all digests.
	existedAtOpen bool
	// state is nil without a migration. It changes only under Store.applyMutex.
	state atomic.Pointer[pb.DigestMigration]
	// sum is the latest one that is computed, or nil.
	sum atomic.Pointer[pb.DigestSum]
	// isInMinority is the result of the latest comparison since the store was opened.
	isInMinority atomic.Bool
}

func getDigestMigration(header *pb.StoreHeader) *pb.DigestMigration {
	if header.GetFormatVersion() < 5 {
		return new(pb.DigestMigration)
	}
	return header.GetDigestMigration()
}

func hasDigest(migration *pb.DigestMigration, name []byte) bool {
	return migration == nil || bytes.Compare(name, migration.GetCursor()) < 0
}

// limitToDigests lowers the end of a range to the first bucket without a digest.
func limitToDigests(migration *pb.DigestMigration, end []byte) []byte {
	if migration == nil {
		return end
	}
	return getLowerKey(end, migration.GetCursor())
}

// hasDigestsBelow reports whether every bucket below end has a digest.
func (store *Store) hasDigestsBelow(end []byte) bool {
	return bytes.Equal(limitToDigests(store.migration.state.Load(), end), end)
}

// IsMigrating implements statemachine.StateMachine.
func (store *Store) IsMigrating() bool { return store.migration.state.Load() != nil }

// GetDigestReport needs no disk.
func (store *Store) GetDigestReport() *pb.DigestReport {
	return &pb.DigestReport{
		IsMigrating: store.IsMigrating(), IsIncomplete: !store.hasDigestsBelow(finalCursor),
		Sum: store.migration.sum.Load(), HasMajority: !store.AwaitsComparison(),
	}
}

// runDigestMigration waits at any damage until that is repaired.
func (store *Store) runDigestMigration() {
	if store.hasDigestsBelow(finalCursor) {
		return
	}
	for !store.hasDigestsBelow(finalCursor) {
		for err := store.migratePart(pageBytes); err != nil; err = store.GetDamage() {
			if !contexts.Sleep(store.lifetime, migrationRetryDelay) {
				return
			}
		}
	}
	_ = store.Flush() // An error goes to OnFatal.
}

// migratePart computes the digests of the next buckets, until it has read maxBytes.
func (store *Store) migratePart(maxBytes int64) error {
	store.applyMutex.Lock()
	defer store.applyMutex.Unlock()
	return store.useDatabase(func(database *pebble.DB) error {
		if err := store.commitBuffer(); err != nil {
			return err
		}
		batch, header := database.NewBatch(), store.buildHeader(store.GetAppliedIndex(), store.appliedTerm)
		defer batch.Close()
		ranges := listContentRanges(getHigherKey(header.GetDigestMigration().GetCursor(), []byte{prefixHeader}))
		header.DigestMigration = &pb.DigestMigration{Cursor: finalCursor}
		mailboxes, mismatches := digestTable{}, []error(nil)
		migrateBucket := func(bucket *bucketState) error {
			switch prefix, firstPrefix := bucket.name[0], ranges[0].Start[0]; {
			case prefix == prefixRangeTotal: // addRangeTotals maintains them from the first digest on.
				return nil
			case firstPrefix < prefixMessage && prefix >= prefixMessage: // They need the digests of earlier batches.
				header.DigestMigration.Cursor = []byte{prefixMessage}
				return errLimitReached
			case maxBytes <= 0:
				header.DigestMigration.Cursor = bucket.name
				return errLimitReached
			}
			if maxBytes -= bucket.costBytes; bucket.name[0] == prefixMessage {
				bucket.hasDigest = true
				mismatches = append(mismatches, bucket.getMismatch())
				return nil
			}
			return cmp.Or(bucket.valueErr, mailboxes.flushDigests(batch),
				writeDigest(batch, makeDigestKey(bucket.name), bucket.computed))
		}
		err := store.useBucketReader(nil, func(reader *bucketReader) (err error) {
			reader.onValue = mailboxes.addSentMessages
			for index := 0; index < len(ranges) && err == nil; index++ {
				err = reader.visitBuckets(ranges[index], migrateBucket)
			}
			return err
		})
		if err == nil || errors.Is(err, errLimitReached) {
			err = cmp.Or(store.addRangeTotals(batch), writeMessage(batch, []byte{prefixHeader}, header))
		}
		if err == nil {
			err = batch.Commit(pebble.NoSync)
		}
		if err == nil {
			store.migration.state.Store(header.DigestMigration)
			store.resetDigestCaches()
			for _, mismatch := range mismatches {
				_ = store.handleError(mismatch)
			}
		}
		return err
	})
}

// addSentMessages adds the messages of a record, and ignores any other key.
func (table digestTable) addSentMessages(key, payload []byte) error {
	if key[0] != prefixRecord || !isRecordKey(key) {
		return nil
	}
	var record world.Record
	if _, err := world.DecodeStoredRecord(payload, &record); err != nil {
		return newContentError(key, "the record with key %x: %v", key, err)
	}
	table.addMessages(decodeTrailingUID(key[:runKeyBytes]), &record)
	return nil
}

// startDigestSum returns once it has a snapshot, so that the sum does not delay Apply.
func (store *Store) startDigestSum(id uint64) error {
	if err := store.commitBuffer(); err != nil || !store.hasDigestsBelow(finalCursor) {
		return err
	}
	hasSnapshot := contexts.NewSignal()
	go func() {
		defer hasSnapshot.Notify()
		sum := &pb.DigestSum{Id: id}
		err := store.useDatabase(func(database *pebble.DB) error {
			return useIterator(database, pebble.KeyRange{}, func(iterator *pebble.Iterator) (err error) {
				hasSnapshot.Notify()
				sum.Sum, err = store.sumDigests(iterator)
				return err
			})
		})
		if err == nil { // Damage is recorded, and the leader repeats the command.
			store.migration.sum.Store(sum)
		}
	}()
	<-hasSnapshot
	return nil
}

func (store *Store) sumDigests(iterator *pebble.Iterator) (sum uint64, err error) {
	for _, prefix := range append([]byte{prefixDigest}, bucketDigestPrefixes...) {
		iterator.SetBounds([]byte{prefix}, []byte{prefix + 1})
		for iterator.First(); iterator.Valid() && store.lifetime.Err() == nil; iterator.Next() {
			payload, err := readValue(iterator)
			if err != nil {
				return 0, err
			}
			// A pb.StoredRun depends on the release that applied each entry, and replicas are upgraded at any index.
			if prefix := makeContentKey(iterator.Key())[0]; prefix == prefixRun || prefix == prefixRangeTotal {
				payload = nil
			}
			sum += hashEntry(iterator.Key(), payload).hashSum
		}
		if err := iterator.Error(); err != nil {
			return 0, err
		}
	}
	return sum, nil
}

// confirmDigests requires applyMutex.
func (store *Store) confirmDigests(agreed *pb.DigestSum) {
	own := store.migration.sum.Load()
	if own == nil || own.GetId() != agreed.GetId() {
		return
	}
	isEqual := own.GetSum() == agreed.GetSum()
	store.migration.isInMinority.Store(!isEqual)
	if isEqual && !agreed.GetIsContested() {
		store.migration.state.Store(nil)
	} else if store.IsMigrating() {
		store.migration.state.Store(&pb.DigestMigration{Cursor: finalCursor, HasMajority: isEqual})
	}
}

// AwaitsComparison implements statemachine.StateMachine.
func (store *Store) AwaitsComparison() bool {
	migration := store.migration.state.Load()
	return migration != nil && !migration.GetHasMajority()
}

// IsInMinority implements statemachine.StateMachine.
func (store *Store) IsInMinority() bool { return store.migration.isInMinority.Load() }

// classifyHalt returns the cause of a halt of Apply. Digests that were computed from incomplete records match them, so
// no repair would find the gap, and only a peer's checkpoint can fill it.
func (store *Store) classifyHalt(err error) error {
	if wrong, exists := errors.AsType[contentError](err); exists && wrong.isGap && store.IsMigrating() {
		return fmt.Errorf("%w: %w", statemachine.ErrWrongContent, err)
	}
	return err
}
