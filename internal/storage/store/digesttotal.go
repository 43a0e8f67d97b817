package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// A bucket that loses all its keys together with its digest looks empty. So each run has a total: the sum of the
// digests of its buckets of several keys. It is stored and verified as the digest of a keyless bucket with prefixTotal.

// listTotaledRanges omits the messages of the periods below firstStep.
func listTotaledRanges(uid world.RunUID, firstStep world.Step) (ranges []pebble.KeyRange) {
	for _, prefix := range bucketPrefixes {
		keys := makeRunRange(prefix, uid)
		if prefix == prefixMessage {
			keys.Start = makeRangeAbove(prefix, uid, firstStep-1).Start[:stepKeyBytes]
		}
		ranges = append(ranges, keys)
	}
	return ranges
}

func makeTotalKey(uid world.RunUID) []byte { return makeDigestKey(appendRunKey(nil, prefixTotal, uid)) }

func makeTotalID(uid world.RunUID) bucketID { return bucketID{uid, allSteps, totalBucket} }

// sumDigestRanges adds the stored digests of ranges, each of which has whole buckets of one prefix.
func sumDigestRanges(iterator *pebble.Iterator, ranges ...pebble.KeyRange) (sum digest, err error) {
	for _, keys := range ranges {
		digests := makeDigestRange(keys)
		iterator.SetBounds(digests.Start, digests.End)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			added, err := readDigest(iterator)
			if err != nil {
				return sum, err
			}
			sum = sum.add(added)
		}
		if err := iterator.Error(); err != nil {
			return sum, err
		}
	}
	return sum, nil
}

// subtractFromTotal precedes the deletion of ranges, whose digests must be in the database.
func (update *update) subtractFromTotal(run *run, ranges []pebble.KeyRange) error {
	return useIterator(update.store.database, pebble.KeyRange{}, func(iterator *pebble.Iterator) error {
		sum, err := sumDigestRanges(iterator, ranges...)
		run.pending.digests.changes.addDigest(makeTotalID(run.uid), digest{}.subtract(sum))
		return err
	})
}

// checkHasNoDigests keeps Apply from continuing a lost total at zero. Nothing could later tell that from lost digests.
func (store *Store) checkHasNoDigests(uid world.RunUID) error {
	if !store.hasDigestsBelow(finalCursor) {
		return nil
	}
	return iterateRange(store.database, makeRunRange(prefixRecordDigest, uid), func(*pebble.Iterator) error {
		return newContentError(makeTotalKey(uid), "the run with UID %s has lost its total", uid)
	})
}

// visitTotals is visitBuckets for prefixTotal.
func (reader *bucketReader) visitTotals(keys pebble.KeyRange, visit func(*bucketState) error) error {
	runs, digests := reader.content, reader.digests
	runs.SetBounds(slices.Concat([]byte{prefixRun}, keys.Start[1:]), []byte{prefixRun + 1})
	for runs.First(); runs.Valid(); runs.Next() {
		bucket := &bucketState{name: slices.Concat([]byte{prefixTotal}, runs.Key()[1:]), costBytes: keyCostBytes}
		if bytes.Compare(bucket.name, keys.End) >= 0 || len(bucket.name) != runKeyBytes {
			break
		}
		bucket.hasDigest = hasDigest(reader.migration, bucket.name)
		err := readTotal(digests, decodeTrailingUID(bucket.name), 0, bucket)
		bucket.costBytes += int64(min(bucket.computed.keyCount, 1<<20))
		if err := cmp.Or(err, visit(bucket)); err != nil {
			return err
		}
	}
	return runs.Error()
}

// readTotal omits the messages of the periods below firstStep from the computed sum.
func readTotal(snapshot *pebble.Iterator, uid world.RunUID, firstStep world.Step, total *bucketState) (err error) {
	total.stored, total.digestErr = seekDigest(snapshot, makeTotalKey(uid))
	if err = snapshot.Error(); err == nil {
		total.computed, err = sumDigestRanges(snapshot, listTotaledRanges(uid, firstStep)...)
	}
	return err
}

// verifyMessageDigests shows that the run has lost no digest of messages, so that an absent one means an empty bucket.
// It reads them again only once their files have been rewritten, and those of a finished period only once its own have.
func (store *Store) verifyMessageDigests(run *run) error {
	if err := store.verifyRangeTotals(makeRunRange(prefixCarried, run.uid)); err != nil {
		return err
	}
	run.totalMutex.Lock()
	defer run.totalMutex.Unlock()
	name := appendRunKey(nil, prefixMessageDigest, run.uid)
	if store.verified.findSum(name, run.rewindGeneration) != nil || !store.hasDigestsBelow(finalCursor) {
		return nil
	}
	result := store.verified.addRange(name, run.rewindGeneration)
	return useIterator(store.database, pebble.KeyRange{}, func(snapshot *pebble.Iterator) error {
		total := &bucketState{name: appendRunKey(nil, prefixTotal, run.uid), hasDigest: true}
		finished, end, err := store.sumFinishedPeriods(snapshot, run.uid)
		err = cmp.Or(err, readTotal(snapshot, run.uid, end, total))
		total.computed = total.computed.add(finished)
		if err := cmp.Or(err, total.getMismatch()); err != nil {
			return err
		}
		result.Store(&total.computed)
		return nil
	})
}

// sumFinishedPeriods adds the digests of the messages below end, which every agent has passed in snapshot.
func (store *Store) sumFinishedPeriods(
	snapshot *pebble.Iterator, uid world.RunUID,
) (sum digest, end world.Step, err error) {
	stored := new(pb.StoredRun)
	err = seekMessage(snapshot, appendRunKey(nil, prefixRun, uid), stored)
	end = getPeriodStart(world.Step(max(stored.GetProgress().GetMinStep(), 0)))
	start := appendRunKey(nil, prefixMessageDigest, uid)
	snapshot.SetBounds(start, makeRangeAbove(prefixMessageDigest, uid, end-1).Start[:stepKeyBytes])
	for err == nil && snapshot.SeekGE(start) {
		name := slices.Clone(snapshot.Key()[:min(stepKeyBytes, len(snapshot.Key()))])
		period := store.verified.findSum(name, stored.GetRewindGeneration())
		if start = makePrefixEnd(name); period == nil {
			result := store.verified.addRange(name, stored.GetRewindGeneration())
			period = new(digest)
			err = useIterator(store.database, pebble.KeyRange{}, func(latest *pebble.Iterator) (err error) {
				keys := pebble.KeyRange{Start: makeContentKey(name), End: makeContentKey(start)}
				if *period, err = sumDigestRanges(latest, keys); err == nil {
					result.Store(period)
				}
				return err
			})
		}
		sum = sum.add(*period)
	}
	return sum, end, cmp.Or(err, snapshot.Error())
}

// repairTotal restores the digests that the store lacks, and records that their buckets are corrupt. If it lacks none,
// the total itself may be wrong. A peer with the same records must confirm that, unless the total is absent.
func (repair *bucketRepair) repairTotal() error {
	uid, restored := decodeTrailingUID(repair.keys.Start), map[string]bool{}
	restoreDigest := func(key, value []byte) error {
		exists, err := hasKey(repair.database, key)
		if exists || err != nil {
			return err
		}
		restored[string(key)] = true
		return repair.batch.Set(key, value, nil)
	}
	isTotalWrong := repair.state.stored == digest{}
	for _, read := range repair.sources[1:] {
		single := *repair.salvager
		single.sources = []statemachine.PageReader{read}
		for _, keys := range listTotaledRanges(uid, 0) {
			if err := single.visitRange(makeDigestRange(keys), restoreDigest); err != nil && !isUnreadable(err) {
				return err
			}
		}
		if len(restored) == 0 && repair.hasEqualTotal(read, uid) {
			isTotalWrong = true
			break
		}
	}
	if isTotalWrong && len(restored) == 0 {
		if err := writeDigest(repair.batch, makeTotalKey(uid), repair.state.computed); err != nil {
			return err
		}
	}
	defer repair.store.resetDigestCaches()
	for key := range restored { // The record must be durable first, since the total no longer shows the loss.
		_ = repair.store.handleError(newContentError([]byte(key), "%s had lost its digest", describeKey([]byte(key))))
	}
	if err := repair.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return repair.store.verifyKeys(repair.keys)
}

func (repair *bucketRepair) hasEqualTotal(read statemachine.PageReader, uid world.RunUID) bool {
	key, own := makeTotalKey(uid), new(pb.StoredRun)
	page, err := read(&pb.PageRequest{
		Shard: int32(repair.store.config.Shard), Start: key, End: makeNextKey(key), RunUid: uint64(uid),
	})
	err = cmp.Or(err, readMessage(repair.database, appendRunKey(nil, prefixRun, uid), own))
	if err != nil || page.GetRun() == nil {
		return false
	}
	isComparable := page.GetAppliedIndex() == repair.store.GetAppliedIndex() ||
		page.GetRun().GetRewindGeneration() == own.GetRewindGeneration() &&
			hasEqualRecords(newRun(repair.store.config, own, nil), page)
	expected := appendValue(nil, key, repair.state.computed.appendTo(nil))
	return isComparable && slices.EqualFunc(page.GetValues(), [][]byte{expected}, bytes.Equal)
}
