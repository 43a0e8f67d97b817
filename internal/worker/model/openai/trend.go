package openai

import "math"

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
)

// countTrend predicts counts from two measures of a prompt, since each is steady for texts for which the other is not.
type countTrend struct {
	byLength, byBytes densityTrend
	plateau           plateauDetector
}

func (call sample) getLengthDensity() float64 {
	return float64(call.prompt) / float64(max(call.length, 1))
}
func (call sample) getByteDensity() float64 {
	return float64(call.prompt) / float64(max(call.byteCount, 1))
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
