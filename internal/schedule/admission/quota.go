package admission

import (
	"math"
	"time"
)

const (
	// An outage of this many throttle cycles may be an exhausted quota.
	minExhaustedCycleCount = 3
	// Under a quota, a throttle cycle lasts this many of its intervals. The rate then rises by about 1% in the first
	// interval that it exceeds the quota, and that excess is the share of calls that is rejected.
	quotaIntervalsPerCycle = 8
	// Smaller counts match by chance, and a longer interval is more likely to be a failure of the service.
	minQuotaCallCount, maxQuotaSeconds = 5, 90
)

// quotaDetector recognizes a limit that admits a fixed amount in each interval, such as 600 calls in each minute.
//
// Such a limit accepts any rate until the quota is exhausted, and then rejects every call, like an outage. But whereas
// a lower rate gets fewer calls through between two outages, a quota admits the same number. An outage then
// ends with an interval, so that number, divided by the time between two ends, is the rate that avoids rejections.
type quotaDetector struct {
	// acceptedCount counts the calls that were started and not rejected since the latest outage began.
	// previousCount is that between the two latest outages.
	acceptedCount, previousCount float64
	// outageEndTime is the time of the first call after the latest outage, or of the next call during it.
	outageStartTime, outageEndTime time.Duration
	// The latest matchCount intervals each accepted as many calls as the one
	// before. They began at matchStartTime, and accepted matchedCallCount in all.
	matchCount       int
	matchStartTime   time.Duration
	matchedCallCount float64
	// Both are 0 unless a quota is assumed.
	rate, intervalSeconds float64
	// Each refuted quota doubles the matches that the next one needs.
	refutedCount int
}

func (quota *quotaDetector) beginOutage(now time.Duration) {
	// The calls that fit in a quota of tokens vary with their sizes.
	count := quota.acceptedCount
	if quota.rate == 0 && min(count, quota.previousCount) >= minQuotaCallCount &&
		math.Abs(count-quota.previousCount) <= 0.02*count+math.Sqrt(count) {
		quota.matchCount++
		quota.matchedCallCount += count
	} else {
		quota.matchCount, quota.matchedCallCount = 0, 0
	}
	quota.acceptedCount, quota.previousCount, quota.outageStartTime = 0, count, now
}

// extendOutage reports whether it has updated the rate, which is right if the call at nextStartTime is accepted.
func (quota *quotaDetector) extendOutage(nextStartTime time.Duration) (hasNewRate bool) {
	// A resume ends an outage before the time that was recorded for it.
	quota.outageEndTime = nextStartTime
	if quota.matchCount == 0 || nextStartTime <= quota.matchStartTime {
		quota.matchStartTime, quota.matchCount, quota.matchedCallCount = nextStartTime, 0, 0
	}
	if quota.matchCount < 1<<min(quota.refutedCount, 6) {
		return false
	}
	seconds := (nextStartTime - quota.matchStartTime).Seconds()
	quota.rate, quota.intervalSeconds = quota.matchedCallCount/seconds, seconds/float64(quota.matchCount)
	return true
}

// checkRate drops a quota whose rate has not prevented long or frequent outages.
func (quota *quotaDetector) checkRate(baseRate float64) {
	isLongOutage := quota.matchCount == 0 &&
		(quota.outageEndTime-quota.outageStartTime).Seconds() > quota.intervalSeconds/4
	if quota.rate == 0 || !isLongOutage && baseRate > 0.8*quota.rate && quota.intervalSeconds < maxQuotaSeconds {
		return
	}
	quota.rate, quota.intervalSeconds, quota.matchCount, quota.matchedCallCount = 0, 0, 0, 0
	quota.matchStartTime = quota.outageEndTime
	quota.refutedCount++
}

// updateQuota follows each cycle in which all calls were rejected.
func (throttle *throttle) updateQuota(now time.Duration) {
	quota := &throttle.quota
	if throttle.outageCount == minExhaustedCycleCount {
		quota.beginOutage(now)
	}
	if throttle.outageCount >= minExhaustedCycleCount && quota.extendOutage(throttle.nextStartTime) {
		throttle.throttleLimits = newRateLimits(quota.rate * (1 - minRateCut/3))
		throttle.rejectedRate = quota.rate
	}
	quota.checkRate(throttle.baseRate)
}
