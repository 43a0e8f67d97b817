package rerun

import "math/rand/v2"

// DrawSample selects exactly sampleSize of the ordinals below totalCount, each equally likely.
// It uses Floyd's algorithm, whose time and memory do not depend on totalCount.
func DrawSample(sampleSize, totalCount int64) func(ordinal int64) bool {
	isSelected := map[int64]bool{}
	for last := totalCount - sampleSize; last < totalCount; last++ {
		if ordinal := rand.Int64N(last + 1); isSelected[ordinal] {
			isSelected[last] = true
		} else {
			isSelected[ordinal] = true
		}
	}
	return func(ordinal int64) bool { return isSelected[ordinal] }
}
