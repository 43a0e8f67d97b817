package consensus

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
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
	// initialState and initialConfState are what a new Raft node starts from.
	initialState     *raftpb.HardState
	initialConfState *raftpb.ConfState

	// The log holds the entries in (truncatedIndex, lastIndex].
	truncatedIndex, lastIndex uint64
	// history is replaced, never modified, because writes share it.
	history *pb.LogHistory
	// offsets[i] - offsets[0] is the size of the entries in (truncatedIndex, truncatedIndex + i].
	offsets []uint64
	// cache is a suffix of the log.
	cache []*raftpb.Entry
	// zeros is the data of all placeholders. It is never read or written.
	zeros []byte
}

func newLogView(contents raftlog.Contents) *logView {
	view := &logView{
		truncatedIndex: contents.State.TruncatedIndex,
		lastIndex:      contents.State.LastIndex,
		history:        contents.History,
		offsets:        []uint64{0},
	}
	for _, size := range contents.DataSizes {
		view.appendOffset(size)
	}
	return view
}

func (v *logView) appendOffset(dataSize int) {
	v.offsets = append(v.offsets, v.offsets[len(v.offsets)-1]+uint64(dataSize)+entryOverhead)
}

// getTerm accepts any index up to lastIndex, truncated or not.
func (v *logView) getTerm(index uint64) uint64 {
	return v.history.FindTerm(index)
}

func (v *logView) getPosition() position {
	return position{term: v.getTerm(v.lastIndex), index: v.lastIndex}
}

// findConfiguration returns the configuration after the entry at index, or nil if the log does not have it.
func (v *logView) findConfiguration(index uint64) *pb.ShardConfiguration {
	return findConfiguration(v.history, index)
}

func (v *logView) getLastConfiguration() *pb.ShardConfiguration {
	return v.findConfiguration(v.lastIndex)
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
func (v *logView) appendEntries(entries []*raftpb.Entry) (err error) {
	if keptIndex := entries[0].GetIndex() - 1; keptIndex < v.lastIndex {
		v.history = v.history.CopyUpTo(keptIndex)
		v.offsets = v.offsets[:keptIndex-v.truncatedIndex+1]
		v.cache = v.cache[:max(0, len(v.cache)-int(v.lastIndex-keptIndex))]
	}
	for _, entry := range entries {
		v.lastIndex = entry.GetIndex()
		if v.getTerm(v.lastIndex) != entry.GetTerm() {
			v.history = v.history.CopyUpTo(v.lastIndex)
			v.history.Terms = append(v.history.Terms, entry.GetTerm())
			v.history.FirstIndexes = append(v.history.FirstIndexes, v.lastIndex)
		}
		if entry.GetType() == raftpb.EntryConfChange {
			err = errors.Join(err, v.appendConfiguration(entry))
		}
		v.appendOffset(len(entry.Data))
	}
	v.cache = append(v.cache, entries...)
	return err
}

// appendConfiguration also drops the configurations that only truncated entries were under.
func (v *logView) appendConfiguration(entry *raftpb.Entry) error {
	configuration, err := decodeConfiguration(entry)
	if err != nil {
		return err
	}
	v.history = v.history.CopyUpTo(v.lastIndex)
	obsoleteCount := max(0, pb.CountUpTo(v.history.Configurations, v.truncatedIndex)-1)
	v.history.Configurations = append(v.history.Configurations[obsoleteCount:], configuration)
	if configuration.EpochId != 0 {
		v.history.Epochs = append(v.history.Epochs,
			&pb.ShardEpoch{Id: configuration.EpochId, Index: configuration.Index, Term: configuration.Term})
	}
	return nil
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
func (v *logView) reset(index uint64, history *pb.LogHistory) {
	v.truncatedIndex, v.lastIndex = index, index
	v.history, v.offsets, v.cache = history.CopyUpTo(index), []uint64{0}, nil
}

func (v *logView) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return v.initialState, v.initialConfState, nil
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
	return makeSnapshot(v.history, v.truncatedIndex), nil
}

// dropFront removes the first count elements of a queue and releases what they reference.
func dropFront[T any](queue []T, count int) []T {
	clear(queue[:count])
	return queue[count:]
}
