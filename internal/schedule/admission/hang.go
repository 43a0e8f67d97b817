package admission

import (
	"time"

	"outstep/internal/schedule/numeric"
)

const (
	// One measurement of the answered calls lasts hangIntervalLatencies mean latencies.
	hangIntervalLatencies = 8
	// hangMargin times the answered calls may run, so that a real limit keeps causing a few hangs.
	hangMargin = 1.125
	// In units of model.timeout: how long a limit lasts without a hang, and how long a futile one is not retried.
	hangExpiryTimeouts, hangRetryTimeouts = 2, 64
)

// hangLimit serves an endpoint that answers a number of concurrent calls at full speed, and lets all others hang.
// Its responses show no queue, so the window does not find that number. By Little's law,
// it is the total latency of the successes in each second.
//
// If most calls hang while that number is steady, the calls that time out are not replaced. Hangs that
// do not depend on load then lower the number, which ends the limit.
type hangLimit struct {
	// limit is 0 while there is none. cutCount is the answeredCount at which it began.
	limit, cutCount float64
	// answeredCount is that of the last interval. It has been near steadyCount since steadyTime.
	answeredCount, steadyCount, totalSeconds        float64
	intervalTime, steadyTime, expiryTime, retryTime time.Duration
}

func getHangInterval(meanSeconds float64) time.Duration {
	return numeric.ConvertSeconds(negligibleSeconds + hangIntervalLatencies*meanSeconds)
}

func (hangs *hangLimit) observeSuccess(now time.Duration, seconds, meanSeconds float64) {
	hangs.totalSeconds += seconds
	if now-hangs.intervalTime < getHangInterval(meanSeconds) {
		return
	}
	hangs.answeredCount = hangs.totalSeconds / convertToSeconds(now-hangs.intervalTime)
	hangs.totalSeconds, hangs.intervalTime = 0, now
	if hangs.answeredCount > 2*hangs.steadyCount || 2*hangs.answeredCount < hangs.steadyCount {
		hangs.steadyCount, hangs.steadyTime = hangs.answeredCount, now
	}
	if now >= hangs.expiryTime || hangs.answeredCount > 2*hangs.cutCount {
		hangs.limit = 0
	} else if hangs.limit > 0 {
		hangs.limit = max(hangs.limit, hangMargin*hangs.answeredCount+1)
	}
}

func (hangs *hangLimit) observeHang(now time.Duration, end *End, meanSeconds float64) {
	runningCount := float64(end.RunningCount)
	if now-hangs.intervalTime > 2*getHangInterval(meanSeconds) {
		hangs.answeredCount = 0
	}
	isSteady := hangs.answeredCount*minGain >= max(1, hangs.steadyCount) && now-hangs.steadyTime > end.Timeout/2
	switch {
	case hangs.limit > 0 && hangs.answeredCount*1.5 < hangs.cutCount && runningCount+1 >= hangs.limit:
		hangs.limit, hangs.retryTime = 0, now+hangRetryTimeouts*end.Timeout
		return
	case hangs.limit > 0:
	case isSteady && runningCount > 2*hangs.answeredCount+1 && now >= hangs.retryTime:
		hangs.cutCount = hangs.answeredCount
	default:
		return
	}
	hangs.limit = max(runningCount-1, hangMargin*max(hangs.cutCount, hangs.answeredCount)+1)
	hangs.expiryTime = now + hangExpiryTimeouts*end.Timeout
}
