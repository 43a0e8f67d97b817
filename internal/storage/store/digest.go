package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// Every replicated key belongs to one bucket, whose digest Apply computes from the log and writes in the batch that
// changes the bucket. A store therefore shows by itself whether it lacks a key, has a further one or has a wrong value.
//
// A bucket is named by the common start of its keys. The records of a run and step form one, and so do its summaries,
// its births and removals, and its messages to one recipient. Any other key is a bucket of its own. Digests sort like
// their buckets, so one range deletion removes those of a range of whole buckets. An absent digest is that of an empty
// bucket.

// bucketPrefixes has the prefixes whose buckets hold several keys, and bucketDigestPrefixes those of their digests.
var (
	bucketPrefixes       = []byte{prefixRecord, prefixSummary, prefixMessage, prefixLife}
	bucketDigestPrefixes = []byte{prefixRecordDigest, prefixSummaryDigest, prefixMessageDigest, prefixLifeDigest}
)

// digest is additive, so it does not depend on the order of the keys, or on how they were batched. Both fields wrap.
type digest struct{ keyCount, hashSum uint64 }

// hashEntry returns the digest of one key. The hashed bytes are part of the on-disk format.
func hashEntry(key, payload []byte) digest {
	var buffer [messageKeyBytes + 8]byte
	return digest{1, xxhash.Sum64(binary.LittleEndian.AppendUint64(append(buffer[:0], key...), xxhash.Sum64(payload)))}
}

func (d digest) add(other digest) digest {
	return digest{d.keyCount + other.keyCount, d.hashSum + other.hashSum}
}

func (d digest) subtract(other digest) digest {
	return digest{d.keyCount - other.keyCount, d.hashSum - other.hashSum}
}

func (d digest) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, d.hashSum), d.keyCount)
}

// readDigest returns the digest at the iterator.
func readDigest(iterator *pebble.Iterator) (digest, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return digest{}, err
	}
	return decodeDigest(iterator.Key(), value)
}

func decodeDigest(key, value []byte) (digest, error) {
	payload, err := decodeValue(key, value)
	if err != nil {
		return digest{}, err
	}
	keyCount, size := binary.Uvarint(payload[min(8, len(payload)):])
	if size <= 0 || 8+size != len(payload) {
		return digest{}, newContentError(key, "the digest with key %x is malformed", key)
	}
	return digest{keyCount, binary.LittleEndian.Uint64(payload)}, nil
}

// seekDigest changes the bounds of iterator.
func seekDigest(iterator *pebble.Iterator, digestKey []byte) (digest, error) {
	if iterator.SetBounds(digestKey, makeNextKey(digestKey)); iterator.First() {
		return readDigest(iterator)
	}
	return digest{}, iterator.Error()
}

func readStoredDigest(database *pebble.DB, digestKey []byte) (value digest, err error) {
	err = readKey(database, digestKey, func(iterator *pebble.Iterator) (err error) {
		value, err = readDigest(iterator)
		return err
	})
	return value, err
}

func writeDigest(batch *pebble.Batch, digestKey []byte, value digest) error {
	if value == (digest{}) {
		return batch.Delete(digestKey, nil)
	}
	var buffer [8 + binary.MaxVarintLen64]byte
	return writeValue(batch, digestKey, value.appendTo(buffer[:0]))
}

func isDigestPrefix(prefix byte) bool {
	return prefix == prefixDigest || slices.Contains(bucketDigestPrefixes, prefix)
}

// getBucketNameBytes returns 0 if each key with prefix is a bucket of its own.
func getBucketNameBytes(prefix byte) int {
	switch prefix {
	case prefixRecord, prefixSummary, prefixLife:
		return stepKeyBytes
	case prefixMessage:
		return mailboxStepBytes
	}
	return 0
}

// getBucketName returns a prefix of key.
func getBucketName(key []byte) []byte {
	if size := getBucketNameBytes(key[0]); size > 0 {
		return key[:min(size, len(key))]
	}
	return key
}

func makeBucketRange(name []byte) pebble.KeyRange {
	name = slices.Clone(name)
	if len(name) == getBucketNameBytes(name[0]) {
		return pebble.KeyRange{Start: name, End: makePrefixEnd(name)}
	}
	return makeKeyRange(name)
}

// makePrefixEnd returns the lowest key above all that begin with prefix.
func makePrefixEnd(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	end := slices.Clone(prefix)
	end[len(end)-1]++
	return end
}

// makeDigestKey returns the key of the digest that covers key.
func makeDigestKey(key []byte) []byte {
	if index := bytes.IndexByte(bucketPrefixes, key[0]); index >= 0 {
		return slices.Concat(bucketDigestPrefixes[index:index+1], getBucketName(key)[1:])
	}
	return slices.Concat([]byte{prefixDigest}, key)
}

// makeContentKey returns the name of the bucket of a digest's key, and any other key itself.
func makeContentKey(key []byte) []byte {
	if index := bytes.IndexByte(bucketDigestPrefixes, key[0]); index >= 0 {
		return slices.Concat(bucketPrefixes[index:index+1], key[1:])
	}
	if key[0] == prefixDigest && len(key) > 1 {
		return key[1:]
	}
	return key
}

// makeDigestRange requires whole buckets of one prefix.
func makeDigestRange(keys pebble.KeyRange) pebble.KeyRange {
	start := makeDigestKey(keys.Start)
	if keys.End[0] != keys.Start[0] {
		return pebble.KeyRange{Start: start, End: makePrefixEnd(makeDigestKey(keys.Start[:1]))}
	}
	return pebble.KeyRange{Start: start, End: makeDigestKey(keys.End)}
}

// listBucketRanges returns, for each prefix in turn, the whole buckets that have a key or their digest within keys.
func listBucketRanges(keys pebble.KeyRange) (ranges []pebble.KeyRange) {
	for prefix := byte(prefixHeader); prefix <= prefixTotal; prefix++ {
		if isLocalPrefix(prefix) || isDigestPrefix(prefix) {
			continue
		}
		all := makePrefixRange(prefix)
		for _, space := range []pebble.KeyRange{all, makeDigestRange(all)} {
			start, end := getHigherKey(keys.Start, space.Start), getLowerKey(keys.End, space.End)
			if bytes.Compare(start, end) >= 0 {
				continue
			}
			buckets := pebble.KeyRange{Start: getBucketName(makeContentKey(start)), End: all.End}
			if !bytes.Equal(end, space.End) {
				buckets.End = makeContentKey(end)
			}
			if name := getBucketName(buckets.End); len(name) < len(buckets.End) {
				buckets.End = makePrefixEnd(name)
			}
			ranges = append(ranges, buckets)
		}
	}
	return ranges
}
