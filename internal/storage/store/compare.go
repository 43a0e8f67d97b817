package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
)

// CompareContent implements statemachine.StateMachine. It compares the keys of a peer that the store must have too, by
// the rules of salvager with the roles exchanged. A key that only a peer lacks is that peer's fault, and is ignored,
// unless it is of a kind that Apply deletes: the store may have lost its tombstone.
func (store *Store) CompareContent(ctx context.Context, comparison *statemachine.Comparison) error {
	comparer := contentComparer{store.newSalvager(ctx, nil), comparison}
	keys := pebble.KeyRange{Start: comparison.Cursor, End: comparison.End}
	if keys.End == nil {
		keys.End = []byte{0xff}
	}
	var sections []section
	err := store.useDatabase(func(*pebble.DB) (err error) {
		if err = store.commitBuffer(); err == nil {
			sections, err = comparer.listSections(keys)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, section := range sections {
		if section.mayHaveDiscardedKeys() { // They may lie above the run's highest step.
			section.End = getLowerKey(makeRunLimit(section.Start[0], section.run.uid), keys.End)
		}
		for ; bytes.Compare(section.Start, section.End) < 0; section.Start = comparison.Cursor {
			if err := comparer.comparePage(section); err != nil {
				return err
			}
		}
	}
	comparison.Cursor = keys.End
	return nil
}

// completeRange restores the keys of a replaced range that the peer which supplied it had lost, and another has. It
// leaves any other difference to a scrub, and asks no peer again that has failed, which may have taken a timeout.
func (s *salvager) completeRange(keys pebble.KeyRange) error {
	peers, hasRestored := s.sources[1:], false
	if len(peers) < 2 {
		return nil
	}
	comparison := &statemachine.Comparison{Cursor: keys.Start, End: keys.End, BeforeRestore: func(int) error {
		hasRestored = true
		return nil
	}}
	for index, read := range peers {
		comparison.Peers = append(comparison.Peers, func(request *pb.PageRequest) (page *pb.Page, _ error) {
			if s.comparisonErrors[index] == nil {
				page, s.comparisonErrors[index] = read(request)
			}
			return page, s.comparisonErrors[index]
		})
	}
	for isMismatch := true; isMismatch; { // Damage is recorded where it is found.
		_, isMismatch = errors.AsType[statemachine.MismatchError](s.store.CompareContent(s.ctx, comparison))
	}
	if !hasRestored {
		return nil
	}
	return s.store.Flush()
}

type contentComparer struct {
	*salvager
	*statemachine.Comparison
}

// peerEntry is an entry of a peer that the store lacks, or with isOwnKey has with another value.
type peerEntry struct {
	pageEntry
	isOwnKey, isLegacy bool
}

// pageDifference is the result of the comparison of one page with one peer.
type pageDifference struct {
	peerEntries []peerEntry
	// ownEntries has the deletable keys that the peer lacks.
	ownEntries []pageEntry
}

// comparePage moves the cursor past the first page of section, unless it fails with another error than a mismatch.
// Equal replicas end a page at the same key, so the peers send only digests unless those differ.
func (c contentComparer) comparePage(section section) error {
	digestRequest, digests := c.makePageRequest(section), make([]*pb.Page, len(c.Peers))
	digestRequest.OmitsContent, digestRequest.AllowsStale = true, true
	var group sync.WaitGroup
	for index, read := range c.Peers {
		group.Go(func() {
			if page, err := read(digestRequest); err == nil {
				digests[index] = page
			}
		})
	}
	own, err := c.store.ReadPage(c.makePageRequest(section))
	group.Wait()
	if err != nil {
		return err
	}
	var mismatch error
	ownDigest := computePageDigest(own)
	for index, read := range c.Peers {
		other := digests[index]
		if other == nil || section.run != nil && other.GetRun() == nil ||
			other.GetDigest() == ownDigest && bytes.Equal(other.GetEnd(), own.GetEnd()) {
			continue
		}
		diff := c.findDifferences(section, own, read)
		isMismatch, resolveErr := c.resolveDifference(section, own.GetRun().GetRewindGeneration(), diff)
		if err = errors.Join(err, resolveErr); isMismatch {
			mismatch = statemachine.MismatchError{
				Start: section.Start, End: own.GetEnd(), Content: section.describeStart(),
			}
		}
	}
	if err := cmp.Or(err, c.ctx.Err()); err != nil { // The peers do not answer after ctx has ended.
		return err
	}
	c.Cursor = own.GetEnd()
	return mismatch
}

// findDifferences compares own, the first page of section, with as much of its range as a peer can read.
func (c contentComparer) findDifferences(
	section section, own *pb.Page, read statemachine.PageReader,
) (diff pageDifference) {
	if section.run != nil && own.GetRun() != nil {
		section.run = newRun(c.store.config, own.GetRun(), nil)
	}
	ownSection, request := section, c.makePageRequest(section)
	request.End, request.AllowsStale = own.GetEnd(), true
	for bytes.Compare(request.Start, request.End) < 0 {
		other, err := read(request)
		if err != nil || section.run != nil && other.GetRun() == nil {
			break
		}
		isStaging := isStagedPrefix(section.Start[0]) && own.GetRun().GetOpenTerm() == 0
		if isStaging && other.GetAppliedIndex() > own.GetAppliedIndex() {
			break // The store may have yet to stage the peer's keys.
		}
		if section.run == nil || ownSection.mayHaveDiscardedKeys() {
			end := findCompleteEnd(ownSection, own.GetAppliedIndex(), other)
			keys := pebble.KeyRange{Start: request.Start, End: end}
			diff.ownEntries = append(diff.ownEntries, listFurtherEntries(own, other, keys)...)
		}
		if section.run != nil {
			section.run = newRun(c.store.config, other.GetRun(), nil)
		}
		request.Start, request.End = other.GetEnd(), findCompleteEnd(section, other.GetAppliedIndex(), own)
		for index, key := range other.GetKeys() {
			if bytes.Compare(key, request.End) >= 0 || isLocalPrefix(key[0]) {
				continue
			}
			ownIndex, exists := slices.BinarySearchFunc(own.GetKeys(), key, bytes.Compare)
			if value := other.GetValues()[index]; !exists || !bytes.Equal(own.GetValues()[ownIndex], value) {
				_, isLegacy := slices.BinarySearch(other.GetLegacyIndexes(), int32(index))
				diff.peerEntries = append(diff.peerEntries, peerEntry{pageEntry{key, value}, exists, isLegacy})
			}
		}
	}
	return diff
}

// listFurtherEntries returns the shared entries of page within keys that other lacks.
func listFurtherEntries(page, other *pb.Page, keys pebble.KeyRange) (entries []pageEntry) {
	for index, key := range page.GetKeys() {
		if bytes.Compare(key, keys.Start) < 0 || bytes.Compare(key, keys.End) >= 0 || isLocalPrefix(key[0]) {
			continue
		}
		if _, exists := slices.BinarySearchFunc(other.GetKeys(), key, bytes.Compare); !exists {
			entries = append(entries, pageEntry{key, page.GetValues()[index]})
		}
	}
	return entries
}

// resolveDifference restores the keys that the store lacks, unless their run has been dropped or rewound since it had
// rewindGeneration.
func (c contentComparer) resolveDifference(
	section section, rewindGeneration uint64, diff pageDifference,
) (isMismatch bool, _ error) {
	// Metadata is never copied, because it is also in memory.
	if isDifferent := len(diff.peerEntries)+len(diff.ownEntries) > 0; !isDifferent || section.run == nil {
		return isDifferent, nil
	}
	c.store.applyMutex.Lock()
	defer c.store.applyMutex.Unlock()
	err := c.store.useDatabase(func(database *pebble.DB) error {
		stored, runKey := new(pb.StoredRun), appendRunKey(nil, prefixRun, section.run.uid)
		err := cmp.Or(c.store.commitBuffer(), readMessage(database, runKey, stored))
		if err != nil || stored.GetDefinition() == nil || stored.GetRewindGeneration() != rewindGeneration {
			diff.peerEntries = nil
		} else if section.run = newRun(c.store.config, stored, nil); section.mayHaveDiscardedKeys() {
			isMismatch, err = c.excludeDiscardedKeys(section.run, &diff)
		}
		return err
	})
	// Only a checksum shows that a key which the store lacks is not a damaged one of the peer.
	isDisputed := !c.CopiesPeerValues && slices.ContainsFunc(diff.peerEntries, func(entry peerEntry) bool {
		return entry.isOwnKey || entry.isLegacy
	})
	if err != nil || isDisputed || len(diff.peerEntries) == 0 {
		return isMismatch || isDisputed, err
	}
	return isMismatch, c.restoreKeys(diff.peerEntries)
}

// restoreKeys requires applyMutex.
func (c contentComparer) restoreKeys(entries []peerEntry) error {
	if err := c.BeforeRestore(len(entries)); err != nil {
		return err
	}
	return c.store.useDatabase(func(database *pebble.DB) (err error) {
		batch := database.NewBatch()
		defer batch.Close()
		for _, entry := range entries {
			if entry.isLegacy { // A checksum would make it trusted in later comparisons.
				err = batch.Set(entry.key, entry.value, nil)
			} else {
				err = writeValue(batch, entry.key, entry.value)
			}
			if err != nil {
				return err
			}
		}
		return batch.Commit(pebble.NoSync)
	})
}
