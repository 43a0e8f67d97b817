package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
)

// entryOverhead is added to the size of each entry, so that limits in bytes
// also bound the number of entries.
const entryOverhead = 128

// position identifies a log by its last entry. Of two logs, the one with the
// greater position is the more up to date in Raft's sense.
type position struct {
	term, index uint64
}

func (p position) isBefore(other position) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

// logView implements raft.Storage. It includes the writes that are still in
// flight, which is safe because Raft reads only entries reported as durable.
type logView struct {
	initialState *raftpb.HardState
	membership   *raftpb.ConfState

	// The log holds the entries in (truncatedIndex, lastIndex].
	truncatedIndex, lastIndex uint64
	// history is replaced, never modified, because writes share it.
	history *pb.TermHistory
	// offsets[i] - offsets[0] is the size of the entries in (truncatedIndex, truncatedIndex + i].
	offsets []uint64
	// cache is a suffix of the log.
	cache []*raftpb.Entry
	// zeros is the data of all placeholders. It is never read or written.
	zeros []byte
}

func newLogView(config Config) *logView {
	view := &logView{
		membership:     &raftpb.ConfState{Voters: config.Replicas[:], AutoLeave: new(false)},
		truncatedIndex: config.Log.State.TruncatedIndex,
		lastIndex:      config.Log.State.LastIndex,
		history:        config.Log.History,
		offsets:        []uint64{0},
	}
	for _, size := range config.Log.DataSizes {
		view.appendOffset(size)
	}
	return view
}

func (v *logView) appendOffset(dataSize int) {
	v.offsets = append(v.offsets, v.offsets[len(v.offsets)-1]+uint64(dataSize)+entryOverhead)
}

// countTerms returns the number of terms that begin at or before index.
func countTerms(history *pb.TermHistory, index uint64) int {
	count, _ := slices.BinarySearch(history.FirstIndexes, index+1)
	return count
}

func findTerm(history *pb.TermHistory, index uint64) uint64 {
	if count := countTerms(history, index); count > 0 {
		return history.Terms[count-1]
	}
	return 0
}

// copyHistory returns the history of the entries up to and including lastIndex.
func copyHistory(history *pb.TermHistory, lastIndex uint64) *pb.TermHistory {
	count := countTerms(history, lastIndex)
	return &pb.TermHistory{
		Terms: slices.Clone(history.Terms[:count]), FirstIndexes: slices.Clone(history.FirstIndexes[:count]),
	}
}

// getTerm accepts any index up to lastIndex, truncated or not.
func (v *logView) getTerm(index uint64) uint64 {
	return findTerm(v.history, index)
}

func (v *logView) getPosition() position {
	return position{term: v.getTerm(v.lastIndex), index: v.lastIndex}
}

// getSize returns the size of the entries in (low, high] that are not truncated.
func (v *logView) getSize(low, high uint64) uint64 {
	low = max(low, v.truncatedIndex)
	if high <= low {
		return 0
	}
	return v.offsets[high-v.truncatedIndex] - v.offsets[low-v.truncatedIndex]
}

// findSuffix returns the lowest index above which the log has at most maxBytes.
func (v *logView) findSuffix(maxBytes uint64) uint64 {
	end := v.offsets[len(v.offsets)-1]
	count, _ := slices.BinarySearch(v.offsets, end-min(end, maxBytes))
	return v.truncatedIndex + uint64(count)
}

// appendEntries replaces the log from the index of the first entry on.
func (v *logView) appendEntries(entries []*raftpb.Entry) {
	if keptIndex := entries[0].GetIndex() - 1; keptIndex < v.lastIndex {
		v.history = copyHistory(v.history, keptIndex)
		v.offsets = v.offsets[:keptIndex-v.truncatedIndex+1]
		v.cache = v.cache[:max(0, len(v.cache)-int(v.lastIndex-keptIndex))]
	}
	for _, entry := range entries {
		v.lastIndex = entry.GetIndex()
		if v.getTerm(v.lastIndex) != entry.GetTerm() {
			v.history = copyHistory(v.history, v.lastIndex)
			v.history.Terms = append(v.history.Terms, entry.GetTerm())
			v.history.FirstIndexes = append(v.history.FirstIndexes, v.lastIndex)
		}
		v.appendOffset(len(entry.Data))
	}
	v.cache = append(v.cache, entries...)
}

// evict removes the entries up to and including index from the cache.
func (v *logView) evict(index uint64) {
	if count := len(v.cache) - int(v.lastIndex-index); count > 0 {
		v.cache = dropFront(v.cache, count)
	}
}

// truncate removes the entries up to and including index.
func (v *logView) truncate(index uint64) {
	v.evict(index)
	v.offsets = v.offsets[index-v.truncatedIndex:]
	v.truncatedIndex = index
}

// reset makes the log an empty continuation of a checkpoint at index.
func (v *logView) reset(index uint64, history *pb.TermHistory) {
	v.truncatedIndex, v.lastIndex = index, index
	v.history, v.offsets, v.cache = copyHistory(history, index), []uint64{0}, nil
}

func (v *logView) makeSnapshot(at position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: v.membership, Index: new(at.index), Term: new(at.term),
	}}
}

func (v *logView) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return v.initialState, v.membership, nil
}

func (v *logView) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= v.truncatedIndex {
		return nil, raft.ErrCompacted
	}
	end := low + 1
	for end < high && v.getSize(low-1, end) <= maxBytes {
		end++
	}
	firstCached := v.lastIndex + 1 - uint64(len(v.cache))
	if low >= firstCached {
		return slices.Clone(v.cache[low-firstCached : end-firstCached]), nil
	}
	return v.makePlaceholders(low, min(end, firstCached)), nil
}

func (v *logView) Term(index uint64) (uint64, error) {
	if index > v.lastIndex {
		return 0, raft.ErrUnavailable
	}
	return v.getTerm(index), nil
}

func (v *logView) FirstIndex() (uint64, error) { return v.truncatedIndex + 1, nil }

func (v *logView) LastIndex() (uint64, error) { return v.lastIndex, nil }

// Snapshot has no data: its message only tells a follower to fetch a checkpoint.
func (v *logView) Snapshot() (*raftpb.Snapshot, error) {
	return v.makeSnapshot(position{term: v.getTerm(v.truncatedIndex), index: v.truncatedIndex}), nil
}

// dropFront removes the first count elements of a queue and releases what they reference.
func dropFront[T any](queue []T, count int) []T {
	clear(queue[:count])
	return queue[count:]
}
