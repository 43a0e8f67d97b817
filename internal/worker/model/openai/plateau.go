package openai

import "slices"

const (
	// Equal counts for the longest prompts are no coincidence once those have minPlateauLengthCount
	// different lengths, and that number times the range of the lengths reaches minPlateauScore.
	minPlateauLengthCount = 5
	minPlateauScore       = 200
	// Lengths that are closer together suffice if no call in between has another count.
	minStreakLengthCount = 4
	minStreakChangeCount = 12
)

// plateauDetector finds a token count that all prompts have from some length on.
type plateauDetector struct {
	// Every prompt longer than maxOtherLength had tokenCount. lengths has their distinct lengths, in ascending order.
	tokenCount, maxOtherLength int64
	lengths                    []int64
	streak                     streak
}

// streak describes the latest consecutive prompts with one token count.
type streak struct {
	tokenCount, lastLength int64
	// lengths has up to minStreakLengthCount distinct lengths.
	lengths []int64
	// changeCount is the number of prompts whose length differed from the previous one.
	changeCount int
}

// addPrompt reports whether tokenCount is that of a plateau. length is a tokenBounds.length.
func (detector *plateauDetector) addPrompt(length, tokenCount int64) bool {
	detector.updateLengths(length, tokenCount)
	isStreak := detector.streak.addPrompt(length, tokenCount)
	lengthCount := len(detector.lengths)
	return isStreak || tokenCount == detector.tokenCount && lengthCount >= minPlateauLengthCount &&
		int64(lengthCount)*(detector.lengths[lengthCount-1]-detector.lengths[0]) >= minPlateauScore
}

func (detector *plateauDetector) updateLengths(length, tokenCount int64) {
	index, isKnown := slices.BinarySearch(detector.lengths, length)
	switch {
	case length <= detector.maxOtherLength:
	case tokenCount == detector.tokenCount:
		if !isKnown {
			detector.lengths = slices.Insert(detector.lengths, index, length)
		}
	case index < len(detector.lengths):
		detector.maxOtherLength = length
		detector.lengths = slices.DeleteFunc(detector.lengths, func(other int64) bool { return other <= length })
	default: // a new longest prompt
		if index > 0 {
			detector.maxOtherLength = detector.lengths[index-1]
		}
		detector.tokenCount, detector.lengths = tokenCount, []int64{length}
	}
}

func (current *streak) addPrompt(length, tokenCount int64) (isConclusive bool) {
	if tokenCount != current.tokenCount {
		*current = streak{tokenCount: tokenCount, lengths: current.lengths[:0]}
	} else if length != current.lastLength {
		current.changeCount++
	}
	current.lastLength = length
	if len(current.lengths) < minStreakLengthCount && !slices.Contains(current.lengths, length) {
		current.lengths = append(current.lengths, length)
	}
	return len(current.lengths) == minStreakLengthCount && current.changeCount >= minStreakChangeCount
}
