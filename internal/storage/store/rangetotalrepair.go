package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/storage/statemachine"
)

// repairRangeTotal replaces a total and the digests of its children, and records those buckets and its parent as
// corrupt if it changes them. Children that add up to the stored total come first, since that is probably not the lost
// key. Otherwise it takes a peer's consistent ones, and failing that its own if nothing is left to compare them with.
func (repair *bucketRepair) repairRangeTotal() error {
	name, state := repair.keys.Start, &repair.state
	stored, computed := map[string]digest{}, map[string]digest{}
	err := repair.store.useBucketReader(nil, func(reader *bucketReader) error {
		return reader.visitBuckets(makeChildRange(name), func(child *bucketState) error {
			stored[string(child.name)], computed[string(child.name)] = child.stored, child.computed
			return nil
		})
	})
	if err != nil {
		return err
	}
	var children map[string]digest
	if state.digestErr != nil || name[1] == rootLevel && state.stored == (digest{}) {
		children = stored
	} else if sumEntries(computed) == state.stored {
		return repair.replaceChildren(stored, computed)
	}
	for _, read := range slices.Backward(repair.sources[1:]) {
		switch peerChildren, peerTotal, err := repair.readChildren(read); {
		case err != nil && !isUnreadable(err):
			return err
		case err != nil:
		case state.digestErr == nil && sumEntries(peerChildren) == state.stored:
			return repair.replaceChildren(stored, peerChildren)
		case sumEntries(peerChildren) == peerTotal:
			children = peerChildren
		}
	}
	if children == nil {
		return state.getMismatch()
	}
	return repair.replaceChildren(stored, children)
}

// readChildren returns a peer's digests of the children by name, and its total.
func (repair *bucketRepair) readChildren(
	read statemachine.PageReader,
) (children map[string]digest, total digest, err error) {
	single, children := *repair.salvager, map[string]digest{}
	single.sources = []statemachine.PageReader{read}
	addDigest := func(key, value []byte) (err error) {
		children[string(makeContentKey(key))], err = decodeDigest(key, value)
		return err
	}
	name := repair.keys.Start
	if err = single.visitRange(makeDigestRange(repair.keys), addDigest); err == nil {
		total = children[string(name)]
		delete(children, string(name))
		err = single.visitRange(makeDigestRange(makeChildRange(name)), addDigest)
	}
	return children, total, err
}

func (repair *bucketRepair) replaceChildren(stored, children map[string]digest) (err error) {
	// The records must be durable first, since this total will no longer show the loss.
	reportChange := func(name []byte) {
		_ = repair.store.handleError(newContentError(name, "a digest of %s was lost", describeKey(name)))
	}
	for name := range stored {
		if _, exists := children[name]; !exists {
			children[name] = digest{}
		}
	}
	for name, child := range children {
		if child != stored[name] {
			reportChange([]byte(name))
			err = cmp.Or(err, writeDigest(repair.batch, makeDigestKey([]byte(name)), child))
		}
	}
	name, total := repair.keys.Start, sumEntries(children)
	if parent := makeParentName(name); parent != nil && total != repair.state.stored {
		reportChange(parent)
	}
	if err := cmp.Or(err, writeDigest(repair.batch, makeDigestKey(name), total)); err != nil {
		return err
	}
	defer repair.store.resetDigestCaches()
	return repair.batch.Commit(pebble.NoSync)
}
