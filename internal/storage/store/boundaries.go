package store

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// separatedRunCount is the number of most recently modified runs that get files of their own at any size.
	separatedRunCount = 16
	// Among more unfinished runs than this, the most recent ones are a random sample, and other ones in each flush.
	maxUnfinishedCountForRecency = 4 * separatedRunCount
	// Any other run does once it has minSeparatedRecordCount records, whose keys then take about as long to rewrite as
	// its files take to sync. Syncs delay a flush, so the threshold also grows with the number of unfinished runs.
	minSeparatedRecordCount      = 16 << 10
	separatedRecordCountIncrease = 128
)

// getFileBoundary ends a file at the next prefix, and at either end of a large or recently modified run.
//
// A run appends to its own key range. A file that continued from there to the header or to
// another growing run would overlap the older records in between, and compactions would
// rewrite their keys again and again. Separate files also let a run be dropped without
// rewriting anything. But each file costs a sync, so a flush of many small runs shares them.
func (store *Store) getFileBoundary(firstKey []byte) (policy pebble.SpanPolicy, limit []byte, err error) {
	prefix := firstKey[0]
	if prefix < prefixIDs {
		return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, []byte{prefixIDs}, nil
	}
	if prefix == prefixLedger || prefix == prefixMap { // Blob files have no second copy.
		policy.ValueStoragePolicy = pebble.ValueStorageLowReadLatency
	}
	// Every flush of a period overlaps its earlier ones, so these are rewritten most, and are mostly hashes.
	policy.PreferFastCompression = prefix == prefixMessageDigest
	var uids []world.RunUID
	selection := cmp.Or(store.runSelection.Load(), &runSelection{})
	if selection.unfinishedCount <= maxUnfinishedCountForRecency {
		uids = store.recentlyModified.Keys()
	}
	if large := selection.largeUIDs; slices.Contains(densePrefixes, prefix) {
		index := sort.Search(len(large), func(index int) bool {
			return bytes.Compare(firstKey, makeRunLimit(prefix, large[index])) < 0
		})
		uids = append(uids, large[index:min(index+1, len(large))]...)
	}
	limit = []byte{prefix + 1}
	for _, uid := range uids {
		for _, boundary := range [...][]byte{appendRunKey(nil, prefix, uid), makeRunLimit(prefix, uid)} {
			if bytes.Compare(firstKey, boundary) < 0 && bytes.Compare(boundary, limit) < 0 {
				limit = boundary
			}
		}
	}
	return policy, limit, nil
}

// densePrefixes may have a key for each record.
var densePrefixes = []byte{prefixRecord, prefixSummary, prefixMessage, prefixMessageDigest}

// largeRunSelector finds the runs that get files of their own by their size.
type largeRunSelector struct {
	unfinishedCount int64
	candidates      []runSize
}

type runSize struct {
	uid         world.RunUID
	recordCount int64
}

// addRun must be called in the order of the UIDs.
func (selector *largeRunSelector) addRun(stored *pb.StoredRun) {
	progress := stored.GetProgress()
	if progress.GetMinStep() < stored.GetDefinition().GetLastStep() {
		selector.unfinishedCount++
	}
	idleSteps := progress.GetIdleSteps()
	count := progress.GetSavedSteps() - idleSteps + idleSteps/world.SpanBlockSteps
	if count >= minSeparatedRecordCount {
		uid := world.RunUID(stored.GetDefinition().GetRunUid())
		selector.candidates = append(selector.candidates, runSize{uid, count})
	}
}

// runSelection decides which runs get files of their own.
type runSelection struct {
	unfinishedCount int64
	largeUIDs       []world.RunUID // in ascending order
}

func (selector *largeRunSelector) selectRuns() *runSelection {
	var uids []world.RunUID
	for _, run := range selector.candidates {
		if run.recordCount >= selector.unfinishedCount*separatedRecordCountIncrease {
			uids = append(uids, run.uid)
		}
	}
	return &runSelection{selector.unfinishedCount, uids}
}
