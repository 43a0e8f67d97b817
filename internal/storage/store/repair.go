package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

const (
	stagedTableSuffix = ".staged"
	stagedTableBytes  = 64 << 20
)

// Repair replaces each damaged file with what the store itself and its peers can still read, so its cost depends on
// the damage and not on the size of the store. The store's content stays the same, also if Repair fails or the server
// crashes. Calls must not overlap.
func (store *Store) Repair(ctx context.Context, peers []statemachine.PageReader) error {
	if err := store.damage.getInvalidity(); err != nil {
		return err
	}
	defer store.hasGarbage.Notify()
	return store.useStorage(func(*pebble.DB) error {
		repair := store.newSalvager(ctx, peers)
		// A round may find further damage, or fail because of damage that it removes later. A read that began
		// before a successful round may report the same damage once more.
		var err error
		var previous []string
		repeatCount := 0
		for paths := store.damage.listPaths(); len(paths) > 0; paths = store.damage.listPaths() {
			isRepeated := slices.Equal(paths, previous)
			if isRepeated {
				repeatCount++
			}
			if repeatCount > 1 || err != nil && (isRepeated || !isUnreadable(err)) || ctx.Err() != nil {
				return cmp.Or(err, store.GetDamage())
			}
			previous, err = paths, repair.repairFiles(paths)
			if invalidity := store.damage.getInvalidity(); invalidity != nil {
				return invalidity
			}
		}
		return nil
	})
}

func (s *salvager) repairFiles(paths []string) error {
	var pending []string
	var valuesErr error
	for _, path := range paths {
		switch isRepaired, err := s.repairLocally(path); {
		case err != nil && !isUnreadable(err):
			return err
		case isRepaired:
			s.store.clearDamage(path, fileRepair{})
			s.awaitEarlierOpen(path)
		case isDataFile(path):
			pending = append(pending, path)
		case isValuesPath(path):
			valuesErr = err
		}
	}
	files, err := s.store.findLiveFiles(pending...)
	if err != nil {
		return err
	}
	replaceErr := s.replaceFiles(files)
	files, err = s.store.findLiveFiles(pending...)
	for _, path := range pending {
		if err == nil && !slices.ContainsFunc(files, func(file *liveFile) bool { return file.path == path }) {
			s.store.clearDamage(path, fileRepair{isReplaced: true})
		}
	}
	return cmp.Or(err, replaceErr, valuesErr)
}

// awaitEarlierOpen reads a restored table once. Pebble shares one attempt to open a table among all concurrent reads,
// so one that has seen the damaged content would otherwise fail a read that begins after Repair.
func (s *salvager) awaitEarlierOpen(path string) {
	files, _ := s.store.findLiveFiles(path) // The caller lists the files again.
	for _, file := range files {
		_ = useIterator(s.database, file.ranges[0], func(iterator *pebble.Iterator) error {
			iterator.First() // It records any other damage.
			return nil
		})
	}
}

// repairLocally handles the damage that needs no replacement of a file.
func (s *salvager) repairLocally(path string) (isRepaired bool, err error) {
	switch {
	case strings.HasSuffix(path, blobSuffix):
		return false, nil
	case strings.HasSuffix(path, tableSuffix):
		return s.store.reconcileTable(path)
	case isValuesPath(path):
		err = s.store.handleError(s.repairValues(path))
		return err == nil, err
	case path == s.store.config.Directory:
		for cursor, isFirst := "", true; (isFirst || cursor != "") && s.ctx.Err() == nil; isFirst = false {
			cursor, _, _ = s.store.VerifyFiles(cursor, stagedTableBytes) // It records what it finds.
		}
		return s.ctx.Err() == nil, nil
	}
	_, err = s.store.reconcileManifest(strings.TrimSuffix(path, datadir.CopySuffix))
	return err == nil, err
}

// replaceFiles continues after a file that no replica can supply. Tables come first, because they have the keys of the
// values in blob files.
func (s *salvager) replaceFiles(files []*liveFile) error {
	var tableRanges, replacedRanges []pebble.KeyRange
	var tableSteps, blobSteps []func() error
	for _, file := range files {
		if err := s.store.keepFile(file.path); err != nil {
			return err
		}
		replacedRanges = append(replacedRanges, file.ranges...)
		if file.blobID == 0 {
			tableRanges = append(tableRanges, file.ranges...)
		} else {
			blobSteps = append(blobSteps, func() error { return s.rewriteValues(file) })
		}
	}
	for _, keys := range mergeRanges(tableRanges) {
		tableSteps = append(tableSteps, func() error { return s.replaceRange(keys) })
	}
	var firstErr error
	for _, step := range slices.Concat(tableSteps, blobSteps) {
		err := s.store.handleError(step())
		if err != nil && !isUnreadable(err) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if firstErr == nil { // A peer may have lacked a key, or had a wrong one. The next round repairs those buckets.
		s.findMismatches(replacedRanges)
	}
	return firstErr
}

func (store *Store) keepFile(path string) error {
	keptPath, err := datadir.PrepareDamagedPath(store.config.FS, path)
	if err == nil {
		err = vfs.LinkOrCopy(store.config.FS, path, keptPath)
	}
	if err == nil || errors.Is(err, fs.ErrExist) {
		return datadir.SyncDirectory(store.config.FS, store.config.FS.PathDir(keptPath))
	}
	return ignoreDataLoss(err)
}

// mergeRanges returns the union of ranges as disjoint, ascending ones.
func mergeRanges(ranges []pebble.KeyRange) (merged []pebble.KeyRange) {
	slices.SortFunc(ranges, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for _, keys := range ranges {
		if last := len(merged) - 1; last < 0 || bytes.Compare(keys.Start, merged[last].End) > 0 {
			merged = append(merged, keys)
		} else if bytes.Compare(keys.End, merged[last].End) > 0 {
			merged[last].End = keys.End
		}
	}
	return merged
}

// replaceRange atomically replaces all keys of a range, which deletes the tables within it without reading them.
func (s *salvager) replaceRange(keys pebble.KeyRange) error {
	store := s.store
	if err := s.probeLostKeys(keys); err != nil {
		return err
	}
	store.applyMutex.Lock()
	defer store.applyMutex.Unlock()
	// The new tables are durable at once, so the header of their applied index must be too.
	if err := store.Flush(); err != nil {
		return err
	}
	stager, source := &tableStager{store: store}, *s
	defer stager.removeTables()
	files, err := store.listLiveFiles(s.database)
	files = slices.DeleteFunc(files, func(file *liveFile) bool {
		return !slices.ContainsFunc(file.ranges, func(own pebble.KeyRange) bool {
			return own.OverlapsKeyRange(bytes.Compare, keys)
		})
	})
	var gap error
	if err == nil && store.allowsGaps(files) {
		source.onLostRecords = func(err error) { gap = cmp.Or(gap, err) }
	}
	err = cmp.Or(err, source.visitRange(keys, stager.addKey), stager.finishTable())
	if len(stager.paths) == 0 { // Nothing is gained, and the operator may yet find the lost file.
		err = cmp.Or(err, gap)
	}
	for index := 0; index < len(files) && gap != nil && err == nil; index++ {
		err = store.keepFile(files[index].path)
	}
	if err != nil {
		// Metadata is left out, since a peer can supply that only while the store applies nothing.
		if lost, isLost := errors.AsType[lostSectionError](err); isLost && lost.section.run != nil {
			store.lostKeys[string(lost.section.Start)] = struct{}{}
		}
		return err
	}
	return s.exciseRange(keys, stager.paths)
}

// allowsGaps reports whether the range of some damaged tables may be replaced by a part of its records, given the files
// that overlap it. If those tables are empty, no key there is readable, and the digests will show what stays missing.
func (store *Store) allowsGaps(files []*liveFile) bool {
	var damagedCount, emptyCount int
	for _, file := range files {
		if file.blobID == 0 && store.damage.getCause(file.path) != nil {
			damagedCount++
			if info, err := store.config.FS.Stat(file.path); err == nil && info.Size() == 0 {
				emptyCount++
			}
		}
	}
	return emptyCount > 0 && emptyCount == damagedCount && !store.IsMigrating()
}

// exciseRange replaces the keys of a range with those of the staged tables.
//
// Pebble v2.1.7 splits each table that crosses a bound of the range, and takes a failed read at that bound for the end
// of the table. It then drops the table's keys outside the range. So those tables are verified first: a damaged one
// extends the range in the next round of Repair. If a read of one fails all the same, reportReadError halts the store.
func (s *salvager) exciseRange(keys pebble.KeyRange, stagedPaths []string) error {
	store := s.store
	files, err := store.listLiveFiles(s.database)
	if err != nil {
		return err
	}
	isSplit := func(table pebble.KeyRange) bool {
		return table.OverlapsKeyRange(bytes.Compare, keys) &&
			(bytes.Compare(table.Start, keys.Start) < 0 || bytes.Compare(table.End, keys.End) > 0)
	}
	files = slices.DeleteFunc(files, func(file *liveFile) bool {
		return file.blobID != 0 || !slices.ContainsFunc(file.ranges, isSplit)
	})
	var splitPaths []string
	for _, file := range files {
		if err := cmp.Or(store.verifyLiveFile(file.path), store.damage.getCause(file.path)); err != nil {
			return err
		}
		splitPaths = append(splitPaths, file.path)
	}
	store.splitPaths.Store(&splitPaths)
	defer store.splitPaths.Store(nil)
	store.ingestSequence.Add(1)
	defer store.ingestSequence.Add(1)
	defer store.resetDigestCaches()
	if len(stagedPaths) == 0 {
		err = s.database.Excise(context.Background(), keys)
	} else {
		_, err = s.database.IngestAndExcise(context.Background(), stagedPaths, nil, nil, keys)
	}
	return cmp.Or(store.damage.getInvalidity(), err)
}

// probeLostKeys fails while no replica supplies a key at which an earlier replacement of the range failed. It does not
// delay Apply, which every futile replacement would do for as long as it takes to copy the keys below.
func (s *salvager) probeLostKeys(keys pebble.KeyRange) error {
	for key := range s.store.lostKeys {
		if key < string(keys.Start) || key >= string(keys.End) {
			continue
		}
		sections, err := s.listSections(pebble.KeyRange{Start: []byte(key), End: keys.End})
		if err == nil && len(sections) > 0 && string(sections[0].Start) == key {
			_, err = s.readPage(sections[0])
		}
		if err != nil {
			return err
		}
		delete(s.store.lostKeys, key)
	}
	return nil
}

// tableStager writes ascending keys to tables that Pebble can ingest.
type tableStager struct {
	store  *Store
	paths  []string
	writer *sstable.Writer
}

func (stager *tableStager) addKey(key, value []byte) error {
	if store := stager.store; stager.writer == nil {
		path := store.getPath(fmt.Sprint(len(stager.paths), stagedTableSuffix))
		file, err := store.config.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		options := store.makeOptions()
		options.EnsureDefaults()
		stager.paths = append(stager.paths, path)
		stager.writer = sstable.NewWriter(
			objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, store.database.TableFormat()))
	}
	err := stager.writer.Set(key, value)
	if err != nil || stager.writer.Raw().EstimatedSize() < stagedTableBytes {
		return err
	}
	return stager.finishTable()
}

func (stager *tableStager) finishTable() (err error) {
	if stager.writer != nil {
		err = stager.writer.Close()
		stager.writer = nil
	}
	return err
}

func (stager *tableStager) removeTables() {
	for _, path := range stager.paths {
		_ = stager.store.config.FS.Remove(path) // A successful ingestion has removed it.
	}
}
