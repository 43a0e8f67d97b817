package admission

import (
	"cmp"
	"time"
)

const (
	// The first search follows a silence of firstSearchTimeouts times model.timeout, and each
	// further one a silence that is searchBackoff times as long.
	firstSearchTimeouts, searchBackoff = 7, 4
	// maxBatchSize bounds the calls that a search costs at an endpoint that hangs.
	maxBatchSize = 1024
	// The responses of one batch arrive within 1/batchesPerTimeout of model.timeout.
	batchesPerTimeout = 16
)

// batchSearch finds a service that answers only once it has more open calls than the window allows.
//
// Such a service looks like one that hangs, where each call costs money. So a search is late and rare: it admits
// maxBatchSize calls until the next response or timeout. The calls that are then answered together
// become the least window. If the service has merely recovered, it can answer that many in time too.
type batchSearch struct {
	// Calls have only timed out since silenceTime, unless that is 0. requiredSilence makes the next search due.
	silenceTime, requiredSilence time.Duration
	// startTime is 0 unless a search is in progress. The successes until batchEndTime count toward size.
	startTime, batchEndTime time.Duration
	size                    float64
}

func (search *batchSearch) getMinWindow() float64 {
	if search.startTime > 0 {
		return maxBatchSize
	}
	return search.size
}

func (search *batchSearch) observeSuccess(now time.Duration, end *End) {
	if search.startTime > 0 {
		search.size, search.batchEndTime = 0, now+end.Timeout/batchesPerTimeout
	}
	if now < search.batchEndTime && end.StartTime < search.batchEndTime-end.Timeout/batchesPerTimeout {
		search.size++
	}
	search.silenceTime, search.requiredSilence, search.startTime = 0, 0, 0
}

// observeTimeout takes the number of calls that have succeeded since this one started.
func (search *batchSearch) observeTimeout(now time.Duration, end *End, successCount float64) {
	if successCount < search.size {
		search.size = 0
	}
	if successCount > 0 {
		return
	}
	if end.StartTime >= search.startTime {
		search.startTime = 0
	}
	search.silenceTime = cmp.Or(search.silenceTime, end.StartTime)
	// A single call that times out may be a step that hangs while all others wait.
	isDue := now-search.silenceTime >= max(search.requiredSilence, firstSearchTimeouts*end.Timeout)
	if isDue && end.Snapshot.concurrency >= minWindow {
		search.startTime, search.requiredSilence = now, searchBackoff*(now-search.silenceTime)
	}
}
