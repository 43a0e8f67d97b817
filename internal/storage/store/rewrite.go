package store

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
)

const (
	// maxGarbageRatio bounds the share of deleted values in all blob files.
	maxGarbageRatio = 0.05
	// A batch that rewrites values ends at pageBytes, or once it has examined maxRewriteKeyCount keys.
	maxRewriteKeyCount = 1 << 16
	// The values of up to maxRewriteFileCount files are on the disk twice, until a compaction deletes those files.
	maxRewriteFileCount = 16
)

// rewriteSparseFiles frees the deleted values that share blob files with others, emptiest file first.
func (store *Store) rewriteSparseFiles(database *pebble.DB) error {
	files, err := store.listLiveFiles(database)
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(file *liveFile) bool { return file.blobID == 0 })
	getGarbageBytes := func(file *liveFile) float64 { return float64(max(file.valueBytes-file.referencedBytes, 0)) }
	slices.SortStableFunc(files, func(a, b *liveFile) int {
		return cmp.Compare(getGarbageBytes(b)/float64(b.valueBytes), getGarbageBytes(a)/float64(a.valueBytes))
	})
	excessBytes, fileCount := 0.0, 0
	for _, file := range files {
		excessBytes += getGarbageBytes(file) - maxGarbageRatio*float64(file.valueBytes)
	}
	for ; excessBytes > 0 && fileCount < len(files); fileCount++ {
		excessBytes -= getGarbageBytes(files[fileCount])
	}
	for round := range slices.Chunk(files[:fileCount], maxRewriteFileCount) {
		if err := store.newSalvager(store.lifetime, nil).rewriteValues(round...); err != nil {
			return err
		}
	}
	return nil
}

// rewriteValues writes the values of blob files again, and then compacts the tables that refer to the files, which
// deletes them. It stops without an error when its context ends.
func (s *salvager) rewriteValues(files ...*liveFile) (err error) {
	var tableRanges []pebble.KeyRange
	blobIDs := map[uint64]bool{}
	for _, file := range files {
		tableRanges = append(tableRanges, file.ranges...)
		blobIDs[file.blobID] = true
	}
	var lostErr error
	for _, keys := range mergeRanges(tableRanges) {
		for keys.Start != nil && err == nil && s.ctx.Err() == nil {
			keys.Start, err = s.rewriteBatch(keys, blobIDs)
			if _, isLost := errors.AsType[lostSectionError](err); isLost {
				lostErr, err = cmp.Or(lostErr, err), nil
			}
		}
	}
	if err := cmp.Or(err, lostErr); err != nil {
		return err
	}
	// A partly excised table keeps all its references, and is compacted only if a newer key overlaps it.
	for _, keys := range tableRanges {
		unusedKey := slices.Concat(keys.Start, make([]byte, recordKeyBytes+1))
		err = errors.Join(err, s.database.Delete(unusedKey, pebble.NoSync))
	}
	for _, keys := range mergeRanges(tableRanges) {
		if err == nil && s.ctx.Err() == nil {
			err = s.store.compactRange(s.database, keys)
		}
	}
	return err
}

// rewriteBatch returns the key at which to continue, or nil. With a lostSectionError it has rewritten the other values.
func (s *salvager) rewriteBatch(keys pebble.KeyRange, blobIDs map[uint64]bool) (next []byte, err error) {
	s.store.applyMutex.Lock()
	defer s.store.applyMutex.Unlock()
	if err := s.store.commitBuffer(); err != nil {
		return nil, err
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	unreadKeys := map[string]bool{}
	addKey := func(key, value []byte) error {
		delete(unreadKeys, string(key))
		return batch.Set(key, value, nil)
	}
	// unread covers the batch's values from the first one that the store cannot read.
	var unread pebble.KeyRange
	unreadBytes := 0
	err = useIterator(s.database, keys, func(iterator *pebble.Iterator) error {
		size, keyCount := 0, 0
		for iterator.First(); iterator.Valid(); iterator.Next() {
			key, value := iterator.Key(), iterator.LazyValue()
			if size >= pageBytes || keyCount == maxRewriteKeyCount {
				next = slices.Clone(key)
				break
			}
			keyCount++
			isInFile := value.Fetcher != nil && blobIDs[uint64(value.Fetcher.BlobFileID)]
			if isInFile || unread.Start != nil {
				size += value.Len()
			}
			if isInFile && unread.Start == nil {
				content, _, err := value.Value(nil)
				if err == nil {
					_, err = decodeValue(key, content)
				}
				if err != nil {
					unread.Start = slices.Clone(key)
				} else if err := addKey(key, content); err != nil {
					return err
				}
			}
			if isInFile && unread.Start != nil {
				unread.End, unreadKeys[string(key)] = makeNextKey(key), true
				unreadBytes += value.Len()
			}
		}
		return nil
	})
	unreadCount := len(unreadKeys)
	if err == nil && unread.Start != nil {
		err = s.visitRange(unread, addKey)
	}
	if lost, isLost := errors.AsType[lostSectionError](err); isLost && lost.section.run != nil {
		if err := s.visitReadableKeys(lost.section, unreadKeys, addKey); err != nil {
			return nil, err
		}
		runLimit := makeRunLimit(lost.section.Start[0], lost.section.run.uid)
		// After a loss of many blocks, the replicas probably lack the later steps too.
		isLongLoss := next != nil && len(unreadKeys) == unreadCount && unreadBytes > pageBytes/2
		if isLongLoss || bytes.Compare(runLimit, unread.End) < 0 {
			if next = runLimit; bytes.Compare(next, keys.End) >= 0 {
				next = nil
			}
		}
	} else if err != nil {
		return nil, err
	}
	return next, cmp.Or(batch.Commit(pebble.NoSync), err)
}

// visitReadableKeys visits those of keys within section that any replica can read, and visit must delete them. A failed
// read is slow, so the end of each series of lost keys is found by an exponential search.
func (s *salvager) visitReadableKeys(
	section section, keys map[string]bool, visit func(key, value []byte) error,
) (err error) {
	sorted := slices.DeleteFunc(slices.Sorted(maps.Keys(keys)), func(key string) bool {
		return key < string(section.Start) || key >= string(section.End)
	})
	isReadable := func(index int) bool {
		request := s.makePageRequest(section)
		request.Start, request.AllowsStale = []byte(sorted[index]), true
		for _, read := range s.sources {
			if keys[sorted[index]] && s.ctx.Err() == nil {
				err = errors.Join(err, visitPageKeys(read, request, section.run, keys, visit))
			}
		}
		return !keys[sorted[index]]
	}
	for index := 0; index < len(sorted) && err == nil; index++ {
		if isReadable(index) {
			continue
		}
		stride := 1
		for ; index+stride < len(sorted) && !isReadable(index+stride); stride *= 2 {
			index += stride
		}
		first := index + 1
		index += sort.Search(min(index+stride, len(sorted))-first, func(offset int) bool {
			return isReadable(first + offset)
		})
	}
	return err
}

// visitPageKeys ignores a replica that fails, or has another history of run.
func visitPageKeys(
	read statemachine.PageReader, request *pb.PageRequest, run *run, keys map[string]bool,
	visit func(key, value []byte) error,
) (err error) {
	page, readErr := read(request)
	if readErr == nil && cutAtWrongValue(page) == nil && page.GetRun() != nil &&
		page.GetRun().GetRewindGeneration() == run.rewindGeneration {
		for index, key := range page.GetKeys() {
			if keys[string(key)] {
				err = errors.Join(err, visit(key, page.GetValues()[index]))
			}
		}
	}
	return err
}
