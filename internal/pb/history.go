package pb

import "slices"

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
