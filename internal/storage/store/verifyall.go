package store

import (
	"cmp"
	"context"
	"errors"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// minPartCount is the number of parts into which VerifyAllContent divides the records, if they have as many steps.
const minPartCount = 32

// VerifyAllContent implements statemachine.StateMachine. It leaves a quarter of the cores to other work.
func (store *Store) VerifyAllContent(ctx context.Context) error {
	var parts []pebble.KeyRange
	err := store.useDatabase(func(database *pebble.DB) (err error) {
		if err = store.commitBuffer(); err == nil {
			parts, err = divideContent(database)
		}
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit((3*runtime.GOMAXPROCS(0) + 3) / 4)
	verifyBucket := func(bucket *bucketState) error {
		if ctx.Err() != nil || store.lifetime.Err() != nil {
			return errLimitReached
		}
		return bucket.getMismatch()
	}
	for _, keys := range parts {
		group.Go(func() error {
			return cmp.Or(store.useDatabase(func(*pebble.DB) error {
				return store.useBucketReader(nil, func(reader *bucketReader) error {
					if err := reader.visitBuckets(keys, verifyBucket); !errors.Is(err, errLimitReached) {
						return err
					}
					return nil
				})
			}), ctx.Err())
		})
	}
	return group.Wait()
}

// divideContent returns ranges that cover all buckets. Those of the records have about equal numbers of steps.
func divideContent(database *pebble.DB) (parts []pebble.KeyRange, err error) {
	var starts [][]byte
	stepCount, stride := 0, 1
	err = iterateRange(database, makePrefixRange(prefixRecordDigest), func(iterator *pebble.Iterator) error {
		if stepCount++; stepCount%stride == 0 {
			starts = append(starts, getBucketName(makeContentKey(iterator.Key())))
		}
		if len(starts) == 2*minPartCount {
			for index := range minPartCount {
				starts[index] = starts[2*index+1]
			}
			starts, stride = starts[:minPartCount], 2*stride
		}
		return nil
	})
	for _, keys := range listContentRanges([]byte{prefixHeader}) {
		if keys.Start[0] == prefixRecord {
			for _, start := range starts {
				parts, keys.Start = append(parts, pebble.KeyRange{Start: keys.Start, End: start}), start
			}
		}
		parts = append(parts, keys)
	}
	return parts, err
}
