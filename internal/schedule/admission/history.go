package admission

const (
	// A failure is nearly always reported within historySize later starts.
	historySize = 1024
	// The share of failures is measured over failureSampleCount of them.
	failureSampleCount = 6
)

// callResult says what a call has shown about the endpoint's limit.
type callResult uint8

const (
	// A call counts as accepted until it is reported otherwise, since failures are much faster than successes.
	resultAccepted callResult = iota
	resultFailed
	// resultUnused is a call that has not reached the limit: it was canceled, not sent, or answered instantly.
	resultUnused
)

// history has the results of the latest calls in the order of their starts, which is the order that a limit sees.
type history struct {
	// The latest call has the index startCount. refundedCount calls were not accepted.
	startCount, refundedCount int64
	results                   [historySize]callResult
	// failedIndex is the highest index of a failure. The failures up to settledIndex have all been
	// reported, because a call that started after the first such report has failed too. That was at reportIndex.
	failedIndex, settledIndex, reportIndex int64
	// reportLag is a decaying maximum of the starts between a call that failed and its report.
	reportLag float64
}

func (history *history) addStart() {
	history.startCount++
	history.results[history.startCount%historySize] = resultAccepted
}

func (history *history) setResult(index int64, result callResult) {
	history.refundedCount++
	if index > history.startCount-historySize {
		history.results[index%historySize] = result
	}
}

// addFailure reports whether the call started after the last such failure had been reported.
func (history *history) addFailure(index int64) (isNew bool) {
	history.setResult(index, resultFailed)
	history.reportLag = max(history.reportLag*(1-rateStep), float64(min(history.startCount-index, historySize/4)))
	history.failedIndex, isNew = max(history.failedIndex, index), index > history.reportIndex
	if isNew {
		history.settledIndex, history.reportIndex = history.reportIndex, history.startCount
	}
	return isNew
}

// countAccepted returns the number of accepted calls up to index.
func (history *history) countAccepted(index int64) float64 {
	count := history.startCount - history.refundedCount
	for later := history.startCount; later > max(index, history.startCount-historySize); later-- {
		if history.results[later%historySize] == resultAccepted {
			count--
		}
	}
	return float64(count)
}

// measureFailureShare returns the probability that a failure follows an accepted call, or 0 if too few have.
// Unlike the plain share of failures, it is not raised by an outage or a burst.
func (history *history) measureFailureShare() float64 {
	acceptedCount, failureCount, next, gap := 0.0, 0.0, resultAccepted, 0.0
	// Workers report in batches, so in an outage any of the latest calls can look accepted.
	lastIndex := min(history.settledIndex, history.startCount-int64(2*history.reportLag))
	for index := lastIndex; index > max(0, history.startCount-historySize); index-- {
		result := history.results[index%historySize]
		if result == resultAccepted && next == resultFailed {
			failureCount, gap = failureCount+1, 0
		}
		if failureCount > failureSampleCount {
			return failureSampleCount / acceptedCount
		}
		if result == resultAccepted {
			acceptedCount, gap = acceptedCount+1, gap+1
		}
		if failureCount > chanceCount && gap*(failureCount-1) > fewCallCount*(acceptedCount-gap) {
			return (failureCount - 1) / (acceptedCount - gap) // The failures began after this long gap.
		}
		if result != resultUnused {
			next = result
		}
	}
	return 0
}
