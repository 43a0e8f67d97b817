package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// A corrupt bucket is in no particular file, so damageSet has it under a path that names the start of its key: the
// prefix, the run, and a block of steps or a period. The repair checks all buckets there, since a read that misses a
// step cannot tell which bucket of the block had its span.
const valuesSuffix = ".values"

func (store *Store) getValuesPath(key []byte) string {
	key = makeContentKey(key)
	start := slices.Clone(key[:min(len(key), runKeyBytes)])
	if len(key) >= stepKeyBytes && getBucketNameBytes(key[0]) > 0 && decodeStep(key) >= 0 {
		start = binary.BigEndian.AppendUint32(start, uint32(decodeStep(key).GetBlockStart()))
	}
	return store.getPath(hex.EncodeToString(start) + valuesSuffix)
}

func isValuesPath(path string) bool { return strings.HasSuffix(path, valuesSuffix) }

// repairValues durably replaces the corrupt buckets of a result of getValuesPath. It continues after a lost one.
func (s *salvager) repairValues(path string) error {
	start, err := hex.DecodeString(strings.TrimSuffix(s.store.config.FS.PathBase(path), valuesSuffix))
	if err != nil || len(start) == 0 {
		return err
	}
	keys := pebble.KeyRange{Start: start, End: makePrefixEnd(start)}
	if len(start) == stepKeyBytes {
		lastStep := uint32(decodeStep(start)) + world.SpanBlockSteps - 1
		keys.End = makePrefixEnd(binary.BigEndian.AppendUint32(slices.Clone(start[:runKeyBytes]), lastStep))
	}
	mismatches, err := s.listMismatches(keys)
	needsFlush := false
	for _, mismatch := range mismatches {
		if s.ctx.Err() != nil {
			return mismatch
		}
		bucketErr := s.repairBucket(getBucketName(makeContentKey(mismatch.key)))
		err, needsFlush = cmp.Or(err, bucketErr), needsFlush || bucketErr == nil
	}
	if !needsFlush { // The futile attempts at a lost record must not fill the store with small tables.
		return err
	}
	return cmp.Or(s.store.Flush(), err)
}

// listMismatches returns an error for each corrupt bucket that has a key or its digest within keys.
func (s *salvager) listMismatches(keys pebble.KeyRange) (mismatches []contentError, err error) {
	addMismatch := func(bucket *bucketState) error {
		if mismatch, exists := errors.AsType[contentError](bucket.getMismatch()); exists {
			mismatches = append(mismatches, mismatch)
		}
		return nil
	}
	err = s.store.commitBuffer()
	for _, buckets := range listBucketRanges(keys) {
		err = cmp.Or(err, s.store.useBucketReader(nil, func(reader *bucketReader) error {
			return reader.visitBuckets(buckets, addMismatch)
		}))
	}
	return mismatches, err
}

// findMismatches records the damage within ranges.
func (s *salvager) findMismatches(ranges []pebble.KeyRange) {
	for _, keys := range mergeRanges(ranges) {
		mismatches, err := s.listMismatches(keys)
		_ = s.store.handleError(err)
		for _, mismatch := range mismatches {
			_ = s.store.handleError(mismatch)
		}
	}
}

// bucketRepair replaces the keys and the digest of one bucket.
type bucketRepair struct {
	*salvager
	keys  pebble.KeyRange
	state bucketState
	batch *pebble.Batch
	// own has the digest of each of the store's keys, or zero if its checksum is wrong.
	own map[string]digest
}

// repairBucket prefers the content of a replica that matches its own digest, since the store's digest may be what is
// lost. Only such a replica can make it delete a key.
func (s *salvager) repairBucket(name []byte) error {
	s.store.applyMutex.Lock()
	defer s.store.applyMutex.Unlock()
	repair := &bucketRepair{salvager: s, keys: makeBucketRange(name), batch: s.database.NewBatch()}
	defer repair.batch.Close()
	if err := cmp.Or(s.store.commitBuffer(), repair.readOwnKeys()); err != nil || repair.state.getMismatch() == nil {
		return err
	}
	switch name[0] {
	case prefixTotal:
		return repair.repairTotal()
	case prefixRangeTotal:
		return repair.repairRangeTotal()
	}
	content, err := repair.copyVerifiedKeys()
	if isUnreadable(err) && repair.state.hasDigest { // The bucket may also keep the store from loading its clocks.
		repair.batch.Reset()
		if content = repair.findMatchingKeys(); content != nil {
			err = nil
		}
	}
	for key := range repair.own {
		if content[key] == (digest{}) && err == nil {
			err = repair.batch.Delete([]byte(key), nil)
		}
	}
	if err := cmp.Or(err, writeDigest(repair.batch, makeDigestKey(name), sumEntries(content))); err != nil {
		return err
	}
	defer s.store.resetDigestCaches()
	return repair.batch.Commit(pebble.NoSync)
}

func sumEntries(entries map[string]digest) (sum digest) {
	for _, entry := range entries {
		sum = sum.add(entry)
	}
	return sum
}

// hashStoredEntry returns zero if the checksum of value is wrong.
func hashStoredEntry(key, value []byte) digest {
	payload, err := decodeValue(key, value)
	if err != nil {
		return digest{}
	}
	return hashEntry(key, payload)
}

func (repair *bucketRepair) readOwnKeys() error {
	repair.own = map[string]digest{}
	err := repair.store.useBucketReader(nil, func(reader *bucketReader) error {
		return reader.visitBuckets(repair.keys, func(bucket *bucketState) error {
			repair.state = *bucket
			return nil
		})
	})
	return cmp.Or(err, iterateRange(repair.database, repair.keys, func(iterator *pebble.Iterator) error {
		value, err := iterator.ValueAndErr()
		repair.own[string(iterator.Key())] = hashStoredEntry(iterator.Key(), value)
		return err
	}))
}

// copyVerifiedKeys returns the digest of each correct key, and writes those that the store lacks to the batch. A peer
// may have lost the bucket with its digest, so one that confirms the store's digest or its keys comes first.
func (repair *bucketRepair) copyVerifiedKeys() (content map[string]digest, err error) {
	self, peers := repair.sources[0], repair.sources[1:]
	for index := 0; index < len(peers) && len(peers) > 1 && repair.state.hasDigest; index++ {
		content, err = repair.copyKeysFrom(self, peers[index])
		sum := sumEntries(content)
		if err == nil && len(content) > 0 && (sum == repair.state.stored || sum == repair.state.computed) {
			return content, nil
		}
	}
	return repair.copyKeysFrom(repair.sources...)
}

func (repair *bucketRepair) copyKeysFrom(sources ...statemachine.PageReader) (map[string]digest, error) {
	repair.batch.Reset()
	content, verified := map[string]digest{}, *repair.salvager
	verified.sources = sources
	verified.requiresDigests = repair.state.hasDigest
	return content, verified.visitRange(repair.keys, func(key, value []byte) error {
		entry := hashStoredEntry(key, value)
		if content[string(key)] = entry; entry == repair.own[string(key)] {
			return nil
		}
		return repair.batch.Set(key, value, nil)
	})
}

// findMatchingKeys is copyVerifiedKeys for when every peer is corrupt too, or is in another state. It searches their
// keys for what completes the store's own digest: all that the store lacks, or any single one. Else it returns nil.
func (repair *bucketRepair) findMatchingKeys() map[string]digest {
	state := &repair.state
	if state.digestErr != nil && state.valueErr == nil {
		return repair.own
	}
	var candidates []pageEntry
	for _, read := range repair.sources[1:] {
		candidates = append(candidates, repair.listOtherEntries(read)...)
	}
	ownSum := sumEntries(repair.own)
	added := slices.DeleteFunc(slices.Clone(candidates), func(entry pageEntry) bool {
		return repair.own[string(entry.key)] != digest{}
	})
	for index, entry := range candidates {
		if ownSum.subtract(repair.own[string(entry.key)]).add(hashStoredEntry(entry.key, entry.value)) == state.stored {
			added = candidates[index : index+1]
		}
	}
	content := maps.Clone(repair.own)
	for _, entry := range added {
		content[string(entry.key)] = hashStoredEntry(entry.key, entry.value)
		_ = repair.batch.Set(entry.key, entry.value, nil) // Only an indexed batch can fail.
	}
	if len(added) == 0 || sumEntries(content) != state.stored {
		return nil
	}
	return content
}

// listOtherEntries returns the keys with a valid checksum that a peer can read, and that the store does not have.
func (repair *bucketRepair) listOtherEntries(read statemachine.PageReader) (entries []pageEntry) {
	request := &pb.PageRequest{Shard: int32(repair.store.config.Shard), Start: repair.keys.Start, End: repair.keys.End}
	isMutable := getBucketNameBytes(request.Start[0]) == 0
	for bytes.Compare(request.Start, request.End) < 0 {
		page, err := read(request)
		// A peer that is behind may still have a deleted key, of which the store has kept the digest.
		if err != nil || isMutable && page.GetAppliedIndex() < repair.store.GetAppliedIndex() {
			break
		}
		for index, key := range page.GetKeys() {
			value := page.GetValues()[index]
			if entry := hashStoredEntry(key, value); entry != (digest{}) && entry != repair.own[string(key)] {
				entries = append(entries, pageEntry{key, value})
			}
		}
		request.Start = page.GetEnd()
	}
	return entries
}
