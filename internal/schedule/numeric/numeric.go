// Package numeric has the arithmetic that several packages of the scheduler share.
package numeric

import "time"

// RunningMean is the arithmetic mean of its first samples, and then an exponentially weighted moving average.
type RunningMean struct {
	// SampleCount stops growing at the window.
	Value, SampleCount float64
}

// AddSample gives sample a weight of at least 1/window.
func (mean *RunningMean) AddSample(sample, window float64) {
	mean.SampleCount = min(mean.SampleCount+1, window)
	mean.Value += (sample - mean.Value) / mean.SampleCount
}

// ConvertSeconds saturates at about 36 years, so that adding the result to a time cannot overflow.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds*float64(time.Second), 1<<60))
}
