package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// Except for VerifyContent, the caller of each function here is within useStorage, which records the damage.

// verifyKeys requires whole buckets of one prefix.
func (store *Store) verifyKeys(keys pebble.KeyRange) error {
	return store.useBucketReader(nil, func(reader *bucketReader) error { return reader.verifyRange(keys) })
}

// verifyKeyCounts reads no value. The bounds of keys are those of steps.
func (store *Store) verifyKeyCounts(keys pebble.KeyRange) error {
	return store.useBucketReader(nil, func(reader *bucketReader) error {
		reader.omitsValues = true
		return reader.verifyRange(pebble.KeyRange{Start: getBucketName(keys.Start), End: getBucketName(keys.End)})
	})
}

// verifyRange reads no bucket that a migration has yet to reach.
func (reader *bucketReader) verifyRange(keys pebble.KeyRange) error {
	if keys.End = limitToDigests(reader.migration, keys.End); bytes.Compare(keys.Start, keys.End) >= 0 {
		return nil
	}
	if err := reader.visitBuckets(keys, (*bucketState).getMismatch); err != nil {
		return err
	}
	return reader.store.verifyRangeTotals(keys)
}

// readVerifiedMessage is readMessage for a key that is a bucket of its own.
func (store *Store) readVerifiedMessage(key []byte, message proto.Message) error {
	return store.iterateVerifiedRange(makeKeyRange(key), func(iterator *pebble.Iterator) error {
		return decodeMessage(iterator, message)
	})
}

// iterateVerifiedRange is iterateRange for whole buckets of one prefix.
func (store *Store) iterateVerifiedRange(keys pebble.KeyRange, visit func(*pebble.Iterator) error) error {
	return store.useBucketReader(nil, func(reader *bucketReader) error {
		err, iterator := reader.verifyRange(keys), reader.content
		iterator.SetBounds(keys.Start, keys.End)
		for isValid := err == nil && iterator.First(); isValid; isValid = err == nil && iterator.Next() {
			err = visit(iterator)
		}
		return err
	})
}

// verifyReadKeys verifies ranges of which a read of snapshot may need only a small part. Each has whole buckets of one
// prefix, and of a run whose last rewind is rewindGeneration.
func (store *Store) verifyReadKeys(
	snapshot *pebble.Iterator, rewindGeneration uint64, ranges ...pebble.KeyRange,
) error {
	if len(ranges) == 0 {
		return nil
	}
	return store.useBucketReader(snapshot, func(reader *bucketReader) (err error) {
		reader.isSkipped = func(name []byte) bool {
			return !hasDigest(reader.migration, name) || store.verified.findSum(name, rewindGeneration) != nil
		}
		verifyBucket := func(bucket *bucketState) error {
			mismatch := bucket.getMismatch()
			if mismatch == nil && bucket.costBytes >= minCachedBucketBytes && getBucketNameBytes(bucket.name[0]) > 0 {
				store.verified.addRange(bucket.name, rewindGeneration).Store(new(bucket.computed))
			}
			return mismatch
		}
		for index := 0; index < len(ranges) && err == nil; index++ {
			if keys := ranges[index]; hasDigest(reader.migration, keys.Start) {
				err = reader.visitBuckets(keys, verifyBucket)
			}
		}
		return err
	})
}

// A bucket below minCachedBucketBytes costs little more to verify than one of its keys does to read.
const minCachedBucketBytes = 16 << 10

// errLimitReached ends a visit of buckets.
var errLimitReached = errors.New("the limit of bytes is reached")

// contentCursor is the state of a pass of VerifyContent.
type contentCursor struct {
	key []byte
	// lastStep is the highest step that the run of key had when the pass reached it. Later ones are left to the next
	// pass, so that a pass ends even if the run grows faster than it is read.
	lastStep world.Step
}

// VerifyContent implements statemachine.StateMachine.
func (store *Store) VerifyContent(cursor string, maxBytes int64) (next string, readBytes int64, err error) {
	var start contentCursor
	if _, err := fmt.Sscanf(cursor, "%x/%d", &start.key, &start.lastStep); err != nil {
		start = contentCursor{key: []byte{prefixHeader}}
	}
	end := start
	err = store.useDatabase(func(*pebble.DB) error {
		if err := store.commitBuffer(); err != nil {
			return err
		}
		return store.useBucketReader(nil, func(reader *bucketReader) (err error) {
			end.key, readBytes, err = reader.verifyPart(start.key, maxBytes)
			return cmp.Or(err, reader.skipNewSteps(start, &end))
		})
	})
	if end.key != nil && !errors.Is(err, statemachine.ErrHalted) {
		next = fmt.Sprintf("%x/%d", end.key, end.lastStep)
	}
	return next, readBytes, err
}

// verifyPart returns the key at which to continue, or nil after the last. That is past any corruption.
func (reader *bucketReader) verifyPart(start []byte, maxBytes int64) (next []byte, readBytes int64, err error) {
	for _, keys := range listContentRanges(start) {
		name := slices.Clone(keys.Start)
		err = reader.visitBuckets(keys, func(bucket *bucketState) error {
			name, readBytes = append(name[:0], bucket.name...), readBytes+bucket.costBytes
			if mismatch := bucket.getMismatch(); mismatch != nil || readBytes < maxBytes {
				return mismatch
			}
			return errLimitReached
		})
		switch {
		case errors.Is(err, errLimitReached):
			return makeBucketRange(name).End, readBytes, nil
		case isFileError(err): // Nothing tells where the unreadable keys end.
			return makePrefixEnd(name[:min(len(name), runKeyBytes)]), readBytes, err
		case err != nil:
			return makeBucketRange(name).End, readBytes, err
		}
	}
	return nil, readBytes, nil
}

// listContentRanges returns the buckets from start on, which is the start of one, for each prefix in turn.
func listContentRanges(start []byte) (ranges []pebble.KeyRange) {
	for prefix := start[0]; prefix <= prefixTotal; prefix++ {
		if keys := makePrefixRange(prefix); !isLocalPrefix(prefix) && !isDigestPrefix(prefix) {
			ranges = append(ranges, pebble.KeyRange{Start: getHigherKey(start, keys.Start), End: keys.End})
		}
	}
	return ranges
}

// skipNewSteps completes the cursor at which a part of a pass has ended.
func (reader *bucketReader) skipNewSteps(start contentCursor, end *contentCursor) error {
	if len(end.key) < stepKeyBytes || getBucketNameBytes(end.key[0]) == 0 {
		return nil
	}
	runKey, stored := end.key[:runKeyBytes], new(pb.StoredRun)
	uid := decodeTrailingUID(runKey)
	if err := seekMessage(reader.content, appendRunKey(nil, prefixRun, uid), stored); err != nil {
		return err
	}
	highestStep := world.Step(stored.GetProgress().GetMaxStep())
	switch step := decodeStep(end.key); {
	case len(start.key) < stepKeyBytes || !bytes.HasPrefix(start.key, runKey):
		end.lastStep = highestStep
	case step <= end.lastStep || step > highestStep:
	case end.lastStep == noStep:
		end.key = makePrefixEnd(runKey)
	default: // Only a discarded key lies above the highest step, unless the run grows again.
		end.key, end.lastStep = makeRangeAbove(runKey[0], uid, highestStep).Start[:stepKeyBytes], noStep
	}
	return nil
}
