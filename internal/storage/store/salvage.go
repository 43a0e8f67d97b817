package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// salvager reads the keys of a damaged store, each page from the first replica that can supply it. The store applies
// nothing meanwhile, but the peers do, so a page is used only as far as it equals the store's own content:
//
//   - At the same applied index, all keys are equal.
//   - Between two rewinds, a run's keys only accumulate, in the same order on every replica. So a peer that is ahead
//     has them all, and the store's clocks tell which of its records to omit. A peer that is behind has all steps up
//     to its lowest clock.
type salvager struct {
	ctx      context.Context
	store    *Store
	database *pebble.DB
	// sources begins with the store itself.
	sources []statemachine.PageReader
	// requiresDigests is as in pb.PageRequest.
	requiresDigests bool
	// onLostRecords, unless nil, makes visitRange skip the rest of a run's records once no replica supplies one.
	onLostRecords func(error)
}

func (store *Store) newSalvager(ctx context.Context, peers []statemachine.PageReader) *salvager {
	sources := slices.Concat([]statemachine.PageReader{store.ReadPage}, peers)
	return &salvager{ctx: ctx, store: store, database: store.database, sources: sources}
}

// section is a range of keys that belong either to one run and prefix, or to no run.
type section struct {
	pebble.KeyRange
	// run is nil for metadata. It is not shared with any reader, and its clocks are loaded on demand.
	run *run
}

// listSections returns the parts of keys that can hold a key, in order.
func (s *salvager) listSections(keys pebble.KeyRange) (sections []section, err error) {
	addSection := func(start, end []byte, run *run) {
		start, end = getHigherKey(start, keys.Start), getLowerKey(end, keys.End)
		if bytes.Compare(start, end) < 0 {
			sections = append(sections, section{pebble.KeyRange{Start: start, End: end}, run})
		}
	}
	for _, metadata := range listMetadataRanges() {
		addSection(metadata.Start, metadata.End, nil)
	}
	if len(sections) == 1 && bytes.Equal(sections[0].Start, keys.Start) && bytes.Equal(sections[0].End, keys.End) {
		return sections, nil
	}
	// The keys of a run that is missing here would be dropped.
	err = s.store.iterateVerifiedRange(makePrefixRange(prefixRun), func(iterator *pebble.Iterator) error {
		stored := new(pb.StoredRun)
		if err := decodeMessage(iterator, stored); err != nil {
			return err
		}
		run, maxStep := newRun(s.store.config, stored, nil), world.Step(stored.GetProgress().GetMaxStep())
		for _, prefix := range []byte{prefixIDs, prefixCarried} {
			addSection(appendRunKey(nil, prefix, run.uid), makeRunLimit(prefix, run.uid), run)
		}
		for _, prefix := range bucketPrefixes {
			keys := makeStepRange(prefix, run.uid, 0, maxStep)
			keys.Start = keys.Start[:runKeyBytes]
			digests := makeDigestRange(keys)
			addSection(keys.Start, keys.End, run)
			addSection(digests.Start, digests.End, run)
		}
		return nil
	})
	slices.SortFunc(sections, func(a, b section) int { return bytes.Compare(a.Start, b.Start) })
	return sections, err
}

func getHigherKey(a, b []byte) []byte { return slices.MaxFunc([][]byte{a, b}, bytes.Compare) }

func getLowerKey(a, b []byte) []byte { return slices.MinFunc([][]byte{a, b}, bytes.Compare) }

// visitRange passes each of the store's keys in a range to visit, in order, with its value as stored.
func (s *salvager) visitRange(keys pebble.KeyRange, visit func(key, value []byte) error) error {
	sections, err := s.listSections(keys)
	if err != nil {
		return err
	}
	for _, section := range sections {
		for bytes.Compare(section.Start, section.End) < 0 {
			page, err := s.readPage(section)
			if isUnreadable(err) && s.onLostRecords != nil && section.Start[0] == prefixRecord && s.ctx.Err() == nil {
				s.onLostRecords(err)
				break
			} else if err != nil {
				return err
			}
			for index, key := range page.GetKeys() {
				isOwn, err := s.isOwnKey(section, page, key)
				if isOwn {
					err = visit(key, page.GetValues()[index])
				}
				if err != nil {
					return err
				}
			}
			section.Start = page.GetEnd()
		}
	}
	return nil
}

func (s *salvager) makePageRequest(section section) *pb.PageRequest {
	request := &pb.PageRequest{Shard: int32(s.store.config.Shard), Start: section.Start, End: section.End}
	request.RequiresDigests = s.requiresDigests
	if section.run != nil {
		request.RunUid = uint64(section.run.uid)
	}
	return request
}

// readPage returns a page that has all of the store's keys from the start of section to its own end, which is higher.
func (s *salvager) readPage(section section) (*pb.Page, error) {
	request, causes := s.makePageRequest(section), s.ctx.Err()
	for _, read := range s.sources {
		if s.ctx.Err() != nil {
			break
		}
		page, err := read(request)
		if err == nil {
			err = cutAtWrongValue(page)
		}
		if err == nil {
			page.End = findCompleteEnd(section, s.store.GetAppliedIndex(), page)
			if bytes.Compare(page.GetEnd(), section.Start) > 0 {
				return page, nil
			}
			err = fmt.Errorf("a replica is at index %d instead of %d", page.AppliedIndex, s.store.GetAppliedIndex())
		}
		causes = errors.Join(causes, err)
	}
	if isDerivedPrefix(section.Start[0]) {
		page, err := s.derivePage(section, derivedPageBytes)
		lost, isLost := errors.AsType[lostSectionError](err)
		if !isLost {
			return page, err
		}
		causes = lost.causes
	}
	return nil, lostSectionError{section, causes}
}

// lostSectionError reports that no replica has supplied the start of a section.
type lostSectionError struct {
	section section
	causes  error
}

func (err lostSectionError) Error() string {
	return fmt.Sprintf("the store %v, and no reachable replica can supply %s: %q",
		datadir.ErrCorrupt, describeKey(err.section.Start), err.causes)
}

func (lostSectionError) Unwrap() error { return datadir.ErrCorrupt }

// describeKey names the content at key for an operator.
func describeKey(key []byte) string {
	key = makeContentKey(key)
	switch {
	case key[0] == prefixRangeTotal && len(key) > totalHeaderBytes:
		return describeKey(key[totalHeaderBytes:])
	case len(key) == runKeyBytes && key[0] == prefixTotal:
		return fmt.Sprint("the whole of the run with UID ", decodeTrailingUID(key))
	case len(key) >= runKeyBytes && (key[0] == prefixInput || key[0] == prefixInputIndex):
		return fmt.Sprint("the inputs of the run with UID ", decodeTrailingUID(key[:runKeyBytes]))
	case len(key) < runKeyBytes || getBucketNameBytes(key[0]) == 0 && !isStagedPrefix(key[0]):
		return "its metadata"
	case len(key) < stepKeyBytes || isStagedPrefix(key[0]):
		return fmt.Sprint("the start of the run with UID ", decodeTrailingUID(key[:runKeyBytes]))
	}
	return fmt.Sprintf("step %d of the run with UID %s", decodeStep(key), decodeTrailingUID(key[:runKeyBytes]))
}

// findCompleteEnd returns the key below which page lacks none of the keys of a replica that has section.run at
// appliedIndex, or nil.
func findCompleteEnd(section section, appliedIndex uint64, page *pb.Page) []byte {
	run, prefix := section.run, section.Start[0]
	switch {
	case page.GetAppliedIndex() == appliedIndex:
		return page.GetEnd()
	case run == nil || page.GetRun() == nil || page.GetRun().GetRewindGeneration() != run.rewindGeneration:
		return nil
	case isDigestPrefix(prefix) && !hasEqualRecords(run, page): // A digest changes until its step is finished.
		minStep := min(run.published.progress.GetMinStep(), page.GetRun().GetProgress().GetMinStep())
		limit := makeFinalLimit(prefix, run.uid, world.Step(minStep))
		return getLowerKey(page.GetEnd(), limit[:stepKeyBytes])
	case page.GetAppliedIndex() > appliedIndex, prefix != prefixCarried && hasEqualRecords(run, page),
		isStagedPrefix(prefix) && page.GetRun().GetOpenTerm() != 0: // Nothing is staged once a run has been opened.
		return page.GetEnd()
	case isStagedPrefix(prefix):
		return nil
	}
	minStep := world.Step(page.GetRun().GetProgress().GetMinStep())
	return getLowerKey(page.GetEnd(), makeFinalLimit(prefix, run.uid, minStep))
}

// hasEqualRecords requires equal rewind generations. Initial records do not count as saved steps.
func hasEqualRecords(run *run, page *pb.Page) bool {
	own, other := run.published.progress, page.GetRun().GetProgress()
	return own.GetSavedSteps() == other.GetSavedSteps() &&
		world.Step(min(own.GetMinStep(), other.GetMinStep())) >= run.firstStep
}

// isOwnKey reports whether the store has a key of page. Keys that it has yet to stage count, since that is idempotent.
func (s *salvager) isOwnKey(section section, page *pb.Page, key []byte) (bool, error) {
	run := section.run
	if bytes.Compare(key, page.GetEnd()) >= 0 {
		return false, nil
	}
	if page.GetAppliedIndex() <= s.store.GetAppliedIndex() || isStagedPrefix(key[0]) ||
		isDigestPrefix(key[0]) || hasEqualRecords(run, page) {
		return true, nil
	}
	step := decodeRecordKey(key)
	switch key[0] {
	case prefixMessage:
		step = decodeMessageKey(key).AgentStep
	case prefixLife:
		step = decodeLifeKey(key)
	}
	if step.Step > world.Step(run.published.progress.GetMinStep()) && run.published.clocks == nil {
		if err := s.loadClocks(run); err != nil {
			return false, err
		}
	}
	return run.checkSaved(step) == nil, nil
}

// loadClocks prefers the clocks in memory, since the keys from which they are read may be the damaged ones.
func (s *salvager) loadClocks(run *run) error {
	s.store.mutex.Lock()
	if entry := s.store.runs[run.uid]; entry != nil && entry.run != nil {
		run.published.clocks = slices.Clone(entry.run.published.clocks)
	}
	s.store.mutex.Unlock()
	if run.published.clocks != nil {
		return nil
	}
	table, err := s.store.readVerifiedClocks(run)
	if err == nil {
		run.setClocks(table)
	}
	return err
}
