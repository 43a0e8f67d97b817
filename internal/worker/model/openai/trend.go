package openai

import (
	"cmp"
	"math"
)

// A context that is lowered during a run invalidates the measurements, and no response says so. Unless the worker
// sees the server restart, only the counts can show it: they fall below those of earlier prompts of the same length, or
// stop growing. Either sign leads to a step probe, so a false one costs two calls and never pauses a run.
const (
	// minTrendTokens is just below the smallest usual context.
	minTrendTokens = 500
	// The averages follow about the latest trendSampleCount calls.
	trendSampleCount = 64
	// A density is low if it is below the mean by deviationFactor mean deviations, plus densityTolerance of the mean.
	deviationFactor  = 3
	densityTolerance = 0.02
	// Most contexts are multiples of usualContextStep.
	usualContextStep = 1024
	// predictionTolerance is the error of a predicted count that rounding explains.
	predictionTolerance = 2
	// After a greater error, a prediction proves nothing until minExactCount consecutive ones have held.
	minExactCount = 16
)

// countTrend predicts counts from two measures of a prompt, since each is steady for texts for which the other is not.
type countTrend struct {
	byLength, byBytes densityTrend
	plateau           plateauDetector
	// accepted is the latest call whose reply may be saved, and longest is the one with the greatest length.
	accepted, longest sample
	// missingExactCount is the number of predictions that must still hold.
	missingExactCount int
}

func (call sample) getLengthDensity() float64 {
	return float64(call.prompt) / float64(max(call.length, 1))
}
func (call sample) getByteDensity() float64 {
	return float64(call.prompt) / float64(max(call.byteCount, 1))
}

// predictsCount reports whether call has the density of reference, to within toleranceTokens.
func (reference sample) predictsCount(call sample, toleranceTokens int64) bool {
	return math.Abs(reference.getLengthDensity()*float64(call.length)-float64(call.prompt)) <= float64(toleranceTokens)
}

// isUsualContext allows for a server that keeps one token less than its context.
func isUsualContext(count int64) bool { return count > 1 && (count+1)%usualContextStep <= 1 }

// mayBeNewLimit finds a cut that is too small to make the density low. The count is then that of a shorter prompt, or
// it fills a usual context, and the earlier prompts do not predict it exactly.
func (window *contextWindow) mayBeNewLimit(call sample, maxReplyTokens int64) bool {
	longest, reference := window.trend.longest, cmp.Or(window.trend.accepted, window.probed)
	switch {
	case call.prompt < minTrendTokens || reference.prompt == 0:
		return false
	case call.prompt == longest.prompt && call.length > longest.length:
		return true
	case isEqualCount(call.prompt, window.confirmed.prompt) && call.length <= window.confirmed.length:
		return false
	default:
		return (isUsualContext(call.prompt) || isUsualContext(call.prompt+maxReplyTokens)) &&
			(window.trend.missingExactCount > 0 || !reference.predictsCount(call, predictionTolerance))
	}
}

func (trend *countTrend) isDensityLow(call sample) bool {
	return call.prompt >= minTrendTokens &&
		(trend.byLength.isLow(call.getLengthDensity()) || trend.byBytes.isLow(call.getByteDensity()))
}

// addToPlateau reports whether the longest prompts all have the count of call.
func (trend *countTrend) addToPlateau(call sample) bool {
	return call.prompt >= minTrendTokens && trend.plateau.addPrompt(call.length, call.prompt)
}

// addAccepted takes a call whose reply may be saved.
func (trend *countTrend) addAccepted(call sample) {
	trend.missingExactCount = max(trend.missingExactCount-1, 0)
	if trend.accepted.prompt > 0 && !trend.accepted.predictsCount(call, predictionTolerance) {
		trend.missingExactCount = minExactCount
	}
	if trend.accepted = call; call.length >= trend.longest.length {
		trend.longest = call
	}
	trend.byLength.addDensity(call.getLengthDensity())
	trend.byBytes.addDensity(call.getByteDensity())
}

// addConfirmed takes a call that a step probe has proven whole.
func (trend *countTrend) addConfirmed(call sample) {
	trend.byLength.confirmDensity(call.getLengthDensity())
	trend.byBytes.confirmDensity(call.getByteDensity())
}

// densityTrend follows the tokens for each unit of a prompt.
type densityTrend struct {
	sampleCount         int
	mean, meanDeviation float64
	// minConfirmed is the lowest density that was low and has proven whole, or 0.
	minConfirmed float64
}

func (trend *densityTrend) isLow(density float64) bool {
	threshold := trend.mean - deviationFactor*trend.meanDeviation
	if trend.minConfirmed > 0 {
		threshold = min(threshold, trend.minConfirmed)
	}
	return density < threshold-densityTolerance*trend.mean
}

func (trend *densityTrend) addDensity(density float64) {
	trend.sampleCount = min(trend.sampleCount+1, trendSampleCount)
	difference := density - trend.mean
	trend.mean += difference / float64(trend.sampleCount)
	if trend.sampleCount > 1 {
		trend.meanDeviation += (math.Abs(difference) - trend.meanDeviation) / float64(trend.sampleCount-1)
	}
}

func (trend *densityTrend) confirmDensity(density float64) {
	if trend.isLow(density) {
		trend.minConfirmed = density
	}
}
