package pb

import (
	"cmp"
	"slices"
)

// CountTerms returns the number of terms that begin at or before index.
func (history *LogHistory) CountTerms(index uint64) int {
	count, _ := slices.BinarySearch(history.GetFirstIndexes(), index+1)
	return count
}

// FindTerm returns the term of the entry at index, or 0 before the first entry.
func (history *LogHistory) FindTerm(index uint64) uint64 {
	if count := history.CountTerms(index); count > 0 {
		return history.Terms[count-1]
	}
	return 0
}

// CountUpTo returns the number of items at or before index. It searches from the end, where most lookups stop.
func CountUpTo[T interface{ GetIndex() uint64 }](items []T, index uint64) int {
	count := len(items)
	for count > 0 && items[count-1].GetIndex() > index {
		count--
	}
	return count
}

// CopyUpTo returns the history of the entries up to and including lastIndex.
func (history *LogHistory) CopyUpTo(lastIndex uint64) *LogHistory {
	count := history.CountTerms(lastIndex)
	return &LogHistory{
		Terms: slices.Clone(history.Terms[:count]), FirstIndexes: slices.Clone(history.FirstIndexes[:count]),
		Configurations: slices.Clone(history.Configurations[:CountUpTo(history.Configurations, lastIndex)]),
		Epochs:         slices.Clone(history.Epochs[:CountUpTo(history.Epochs, lastIndex)]),
	}
}

// IsBefore orders positions as Raft orders logs. nil is the least.
func (position *LogPosition) IsBefore(other *LogPosition) bool {
	return cmp.Or(cmp.Compare(position.GetTerm(), other.GetTerm()),
		cmp.Compare(position.GetIndex(), other.GetIndex())) < 0
}
