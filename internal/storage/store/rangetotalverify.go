package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A total of fewer than minCachedChildCount children within a run costs less to verify again than to remember.
const minCachedChildCount = 64

// verifyRangeTotals shows that no digest of keys, which has one prefix, is lost or outdated. A reader calls it after it
// has compared the keys with those digests. It reads the children of a total again only once their files are rewritten.
func (store *Store) verifyRangeTotals(keys pebble.KeyRange) error {
	if !hasRangeTotal(keys.Start[0]) {
		return nil
	}
	for level := byte(rootLevel); level > 0; level-- {
		names, err := store.listRangeTotals(level, keys)
		for index := 0; index < len(names) && err == nil; index++ {
			err = store.verifyRangeTotal(names[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listRangeTotals returns the names of the totals at level that cover keys.
func (store *Store) listRangeTotals(level byte, keys pebble.KeyRange) (names [][]byte, err error) {
	first := makeRangeTotalName(level, keys.Start)
	if level == rootLevel || bytes.Compare(keys.End, makePrefixEnd(first[totalHeaderBytes:])) <= 0 {
		return [][]byte{first}, nil
	}
	end := slices.Concat(first[:totalHeaderBytes], keys.End)
	err = useIterator(store.database, pebble.KeyRange{}, func(iterator *pebble.Iterator) error {
		name, err := findRangeTotal(iterator, first)
		for ; err == nil && name != nil && bytes.Compare(name, end) < 0; name, err = findRangeTotal(iterator, first) {
			names, first = append(names, name), makeNextKey(name)
		}
		return err
	})
	return names, err
}

func (store *Store) verifyRangeTotal(name []byte) error {
	childPrefix := makeDigestKey(makeChildRange(name).Start)
	if store.verified.findSum(childPrefix, 0) != nil {
		return nil
	}
	_, err, _ := store.totalChecks.Do(string(name), func() (any, error) {
		total, result := &bucketState{name: name}, store.verified.addRange(childPrefix, 0)
		err := useIterator(store.database, pebble.KeyRange{}, total.readRangeTotal)
		if err = cmp.Or(err, total.getMismatch()); err == nil {
			result.Store(&total.computed)
		}
		if len(name) > totalHeaderBytes+runKeyBytes && total.computed.keyCount < minCachedChildCount {
			store.verified.removeRange(childPrefix)
		}
		return nil, err
	})
	return err
}

// readRangeTotal fills in the state of the total with the bucket's name.
func (bucket *bucketState) readRangeTotal(iterator *pebble.Iterator) (err error) {
	bucket.hasDigest = true
	bucket.stored, bucket.digestErr = seekDigest(iterator, makeDigestKey(bucket.name))
	if isFileError(bucket.digestErr) {
		return bucket.digestErr
	}
	if bucket.computed, err = sumDigestRanges(iterator, makeChildRange(bucket.name)); !isFileError(err) {
		bucket.valueErr, err = err, nil
	}
	bucket.costBytes = keyCostBytes + int64(min(bucket.computed.keyCount, 1<<20))
	return err
}

// visitRangeTotals is visitBuckets for prefixRangeTotal.
func (reader *bucketReader) visitRangeTotals(keys pebble.KeyRange, visit func(*bucketState) error) error {
	for level := byte(1); level <= rootLevel; level++ {
		start := getHigherKey(keys.Start, []byte{prefixRangeTotal, level})
		for bytes.Compare(start, getLowerKey(keys.End, []byte{prefixRangeTotal, level + 1})) < 0 {
			name, err := findRangeTotal(reader.digests, start)
			if err != nil {
				return err
			} else if name == nil || bytes.Compare(name, keys.End) >= 0 {
				break
			}
			bucket := &bucketState{name: name}
			if err := bucket.readRangeTotal(reader.digests); err != nil {
				return err
			}
			if err := visit(bucket); err != nil {
				return err
			}
			start = makeNextKey(name)
		}
	}
	return nil
}

// findRangeTotal returns the first name from start on, at the level of start, that has a total or a child. The root
// always counts. It returns nil if there is none.
func findRangeTotal(iterator *pebble.Iterator, start []byte) (name []byte, err error) {
	level := start[1]
	if level == rootLevel {
		if len(start) == totalHeaderBytes {
			name = start
		}
		return name, nil
	}
	iterator.SetBounds(makeDigestKey(start), makeDigestKey([]byte{prefixRangeTotal, level + 1}))
	if iterator.First() {
		name = slices.Clone(makeContentKey(iterator.Key()))
	}
	if err := iterator.Error(); err != nil {
		return nil, err
	}
	childHeader, childEnd := []byte{prefixDigest}, []byte{prefixDigest, prefixRecord}
	if level > 1 {
		childHeader = []byte{prefixDigest, prefixRangeTotal, level - 1}
		childEnd = makePrefixEnd(childHeader)
	}
	first := getLowerKey(slices.Concat(childHeader, start[totalHeaderBytes:]), childEnd)
	iterator.SetBounds(first, childEnd)
	for isValid := iterator.First(); isValid; {
		parent := makeParentName(makeContentKey(iterator.Key()))
		if bytes.Compare(parent, start) < 0 {
			isValid = iterator.SeekGE(makeDigestKey(makeChildRange(parent).End))
		} else if isValid = false; name == nil || bytes.Compare(parent, name) < 0 {
			name = parent
		}
	}
	return name, iterator.Error()
}
