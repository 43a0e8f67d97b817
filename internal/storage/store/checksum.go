package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Replicas compare their content range by range, each at whatever index it has applied. A range stays within one
// section: the records of a run, its summaries, its message index, or the keys with any other prefix. Its end depends
// only on its content, so equal replicas choose equal ranges.

// ComputeChecksum covers the range that starts at cursor, and ends with its section or once maxBytes are read.
func (store *Store) ComputeChecksum(cursor *pb.ContentCursor, maxBytes uint64) (*pb.ContentChecksum, error) {
	result := new(pb.ContentChecksum)
	return result, store.useDatabase(func(database *pebble.DB) error {
		if err := store.commitBuffer(); err != nil {
			return err
		}
		// An iterator reads one snapshot, so the header and the run's progress describe exactly what is hashed.
		return useIterator(database, pebble.KeyRange{}, func(iterator *pebble.Iterator) error {
			return (&rangeHasher{iterator, maxBytes, result}).hashRange(cursor)
		})
	})
}

// AreComparable reports whether two checksums from one cursor must be equal unless a replica is corrupt.
//
// The content is a function of the applied index. Between two rewinds, a run's records only accumulate, and in the same
// order on every replica. So their count determines them too, and a range without missing steps no longer changes.
func AreComparable(first, second *pb.ContentChecksum) bool {
	if first.GetAppliedIndex() == second.GetAppliedIndex() {
		return true
	}
	if len(first.GetHistoryId()) == 0 || !bytes.Equal(first.GetHistoryId(), second.GetHistoryId()) {
		return false
	}
	return first.GetIsFinal() && second.GetIsFinal() || first.GetSavedSteps() == second.GetSavedSteps()
}

// DescribeRange names the content that a checksum covers, for an operator.
func DescribeRange(checksum *pb.ContentChecksum) string {
	if len(checksum.GetHistoryId()) < runKeyBytes {
		return "the shard's metadata"
	}
	return fmt.Sprint("the records of the run with UID ", decodeTrailingUID(checksum.GetHistoryId()[:runKeyBytes]))
}

type rangeHasher struct {
	iterator *pebble.Iterator
	maxBytes uint64
	result   *pb.ContentChecksum
}

func (hasher *rangeHasher) hashRange(cursor *pb.ContentCursor) error {
	header := new(pb.StoreHeader)
	if err := hasher.readMessage([]byte{prefixHeader}, header); err != nil {
		return err
	}
	hasher.result.AppliedIndex = header.GetAppliedIndex()

	iterator := hasher.iterator
	isValid := iterator.SeekGE(cursor.GetKey())
	for isValid && isLocalPrefix(iterator.Key()[0]) {
		isValid = iterator.SeekGE(makePrefixRange(iterator.Key()[0]).End)
	}
	if !isValid {
		return nil
	}
	start := slices.Clone(iterator.Key())
	if isRecordKey(start) {
		return hasher.hashRecords(start, cursor)
	}
	end := makePrefixRange(start[0]).End
	hasher.result.Next = &pb.ContentCursor{Key: end}
	_, err := hasher.hashKeys(start, end)
	return err
}

// isLocalPrefix reports whether the keys with prefix differ between correct replicas.
func isLocalPrefix(prefix byte) bool { return prefix == prefixHeader || prefix == prefixGarbage }

func isRecordKey(key []byte) bool {
	return (key[0] == prefixRecord || key[0] == prefixSummary || key[0] == prefixMessage) &&
		len(key) >= recordKeyBytes && decodeRecordKey(key).Step >= 0
}

func (hasher *rangeHasher) hashRecords(start []byte, cursor *pb.ContentCursor) error {
	section := slices.Clip(start[:runKeyBytes])
	prefix, uid, stored := section[0], decodeTrailingUID(section), new(pb.StoredRun)
	if err := hasher.readMessage(appendRunKey(nil, prefixRun, uid), stored); err != nil {
		return err
	}
	result, progress := hasher.result, stored.GetProgress()
	if progress.GetMinStep() >= stored.GetDefinition().GetFirstStep() { // Initial records do not count as saved steps.
		result.HistoryId = binary.BigEndian.AppendUint64(section, stored.GetRewindGeneration())
		result.SavedSteps = progress.GetSavedSteps()
	}
	end := makeRunLimit(prefix, uid)
	result.Next = &pb.ContentCursor{Key: end, LastStep: progress.GetMaxStep()}
	if bytes.HasPrefix(cursor.GetKey(), section) {
		result.Next.LastStep = cursor.GetLastStep()
		end = makeRangeAbove(prefix, uid, world.Step(cursor.GetLastStep())).Start
	}
	if isBetween(cursor.GetSplitKey(), start, end) {
		end, result.Next.Key = cursor.GetSplitKey(), cursor.GetSplitKey()
	}
	end, err := hasher.hashKeys(start, end)
	finalEnd := makeFinalLimit(prefix, uid, world.Step(progress.GetMinStep()))
	result.IsFinal = bytes.Compare(end, finalEnd) <= 0
	if isBetween(finalEnd, start, end) {
		result.FinalEndKey = finalEnd
	}
	return err
}

// isBetween excludes both bounds.
func isBetween(key, start, end []byte) bool {
	return bytes.Compare(start, key) < 0 && bytes.Compare(key, end) < 0
}

// hashKeys covers the keys in [start, actualEnd). If maxBytes ends that before end, the next range starts there.
func (hasher *rangeHasher) hashKeys(start, end []byte) (actualEnd []byte, err error) {
	iterator, result, digest := hasher.iterator, hasher.result, xxhash.New()
	for iterator.SeekGE(start); iterator.Valid() && bytes.Compare(iterator.Key(), end) < 0; iterator.Next() {
		key := iterator.Key()
		value, err := readValue(iterator)
		if err != nil {
			return nil, err
		}
		hashEntry(digest, key, value)
		result.ReadBytes += uint64(len(key) + len(value))
		if result.ReadBytes >= hasher.maxBytes {
			end = append(slices.Clone(key), 0)
			result.Next.Key = end
		}
	}
	result.Checksum = digest.Sum64()
	return end, nil
}

func hashEntry(digest *xxhash.Digest, key, value []byte) {
	var lengths [8]byte
	binary.BigEndian.PutUint64(lengths[:], uint64(len(key))<<32|uint64(len(value)))
	_, _ = digest.Write(lengths[:]) // Write never fails.
	_, _ = digest.Write(key)
	_, _ = digest.Write(value)
}

// readMessage leaves message unchanged if key is absent.
func (hasher *rangeHasher) readMessage(key []byte, message proto.Message) (err error) {
	if hasher.iterator.SeekGE(key) && bytes.Equal(hasher.iterator.Key(), key) {
		err = decodeMessage(hasher.iterator, message)
	}
	return errors.Join(err, hasher.iterator.Error()) // The next seek would clear the iterator's error.
}
