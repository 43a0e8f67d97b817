package pb

import "time"

const (
	// A response is free if it takes less than freeLatencyShare of the latency of the paid ones.
	freeLatencyShare = 0.25
	// paidLatencyWindow is the number of responses that their average covers.
	paidLatencyWindow = 64
)

// AddPaidResponse records a response that reported a positive amount.
func (sample *CostSample) AddPaidResponse(amount float64, latency time.Duration) {
	sample.Total += amount
	sample.ResponseCount++
	sample.HighestCost = max(sample.HighestCost, amount)
	weight := 1 / float64(min(sample.ResponseCount, paidLatencyWindow))
	sample.PaidLatencySeconds += weight * (latency.Seconds() - sample.PaidLatencySeconds)
}

// MayBePaid classifies a valid response of kind http whose usage lacks the sample's name.
//
// It is a free step, or comes from a service that has stopped reporting. No count tells these apart, since a whole
// town may sleep for a thousand steps. But a language model takes time and produces content, so a response that lacks
// either is free. The others are of unknown cost.
func (sample *CostSample) MayBePaid(hasContent bool, latency time.Duration) bool {
	return hasContent && latency.Seconds() >= freeLatencyShare*sample.GetPaidLatencySeconds()
}
