package store

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
)

// keyCostBytes is charged for each key, because a small one costs more than its size.
const keyCostBytes = 64

// bucketState is what a snapshot has of one bucket.
type bucketState struct {
	name             []byte
	stored, computed digest
	// hasDigest is false until a migration has reached the bucket.
	hasDigest bool
	// These report a wrong checksum of a value in the bucket, and of its digest.
	valueErr, digestErr error
	costBytes           int64
}

// getMismatch returns nil unless the bucket is corrupt.
func (bucket *bucketState) getMismatch() error {
	switch {
	case bucket.valueErr != nil || !bucket.hasDigest:
		return bucket.valueErr
	case bucket.digestErr == nil && bucket.stored != bucket.computed:
		return newContentError(bucket.name, "%s differs from its digest: it has %d keys, expected %d (bucket %x)",
			describeKey(bucket.name), bucket.computed.keyCount, bucket.stored.keyCount, bucket.name)
	}
	return bucket.digestErr
}

// bucketReader reads buckets together with their digests, from one snapshot.
type bucketReader struct {
	store            *Store
	content, digests *pebble.Iterator
	// migration is that of the snapshot, or nil.
	migration *pb.DigestMigration
	// omitsValues compares only the numbers of keys.
	omitsValues bool
	// isSkipped, unless nil, excludes buckets.
	isSkipped func(name []byte) bool
	// onValue, unless nil, receives each key whose value is read and has a correct checksum.
	onValue func(key, payload []byte) error
}

// useBucketReader reads the same state as snapshot, or if that is nil, a new one without the write buffer.
func (store *Store) useBucketReader(snapshot *pebble.Iterator, use func(*bucketReader) error) (err error) {
	reader := &bucketReader{store: store}
	if snapshot == nil {
		reader.content, err = store.database.NewIter(nil)
	} else {
		reader.content, err = snapshot.Clone(pebble.CloneOptions{})
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.content.Close()) }()
	if reader.digests, err = reader.content.Clone(pebble.CloneOptions{}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.digests.Close()) }()
	if store.migration.existedAtOpen {
		header := new(pb.StoreHeader)
		if err := seekMessage(reader.digests, []byte{prefixHeader}, header); err != nil {
			return err
		}
		reader.migration = getDigestMigration(header)
	}
	return use(reader)
}

// visitBuckets passes each bucket that has a key or a digest to visit, until that fails. keys holds whole buckets of
// one prefix. The argument of visit is reused.
func (reader *bucketReader) visitBuckets(keys pebble.KeyRange, visit func(*bucketState) error) error {
	switch keys.Start[0] {
	case prefixTotal:
		return reader.visitTotals(keys, visit)
	case prefixRangeTotal:
		return reader.visitRangeTotals(keys, visit)
	}
	content, digests, digestKeys := reader.content, reader.digests, makeDigestRange(keys)
	content.SetBounds(keys.Start, keys.End)
	digests.SetBounds(digestKeys.Start, digestKeys.End)
	content.First()
	digests.First()
	for bucket := new(bucketState); ; {
		// An iterator that has failed would pass for one without further keys.
		if err := cmp.Or(content.Error(), digests.Error()); err != nil || !content.Valid() && !digests.Valid() {
			return err
		}
		var digestName []byte
		if digests.Valid() {
			digestName = makeContentKey(digests.Key())
		}
		name := digestName
		if content.Valid() && (name == nil || bytes.Compare(getBucketName(content.Key()), name) < 0) {
			name = getBucketName(content.Key())
		}
		*bucket = bucketState{name: append(bucket.name[:0], name...), hasDigest: hasDigest(reader.migration, name)}
		if bytes.Equal(digestName, bucket.name) {
			if bucket.stored, bucket.digestErr = readDigest(digests); isFileError(bucket.digestErr) {
				return bucket.digestErr
			}
			digests.Next()
		}
		if reader.isSkipped != nil && reader.isSkipped(bucket.name) {
			content.SeekGE(makeBucketRange(bucket.name).End)
			continue
		}
		if err := reader.readBucket(bucket); err != nil {
			return err
		}
		if err := visit(bucket); err != nil {
			return err
		}
	}
}

func (reader *bucketReader) readBucket(bucket *bucketState) error {
	content := reader.content
	for ; content.Valid() && bytes.Equal(getBucketName(content.Key()), bucket.name); content.Next() {
		bucket.costBytes += keyCostBytes
		if reader.omitsValues {
			bucket.computed = digest{bucket.computed.keyCount + 1, bucket.stored.hashSum}
			continue
		}
		payload, err := readValue(content)
		if isFileError(err) {
			return err
		}
		if err == nil && reader.onValue != nil {
			err = reader.onValue(content.Key(), payload)
		}
		bucket.computed = bucket.computed.add(hashEntry(content.Key(), payload))
		bucket.valueErr = cmp.Or(bucket.valueErr, err)
		bucket.costBytes += int64(len(payload))
	}
	return content.Error()
}

// isFileError is false for nil, and for an error about one value.
func isFileError(err error) bool {
	_, isContentError := errors.AsType[contentError](err)
	return err != nil && !isContentError
}
