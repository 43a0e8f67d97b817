package admission

import (
	"cmp"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"
)

const (
	// A search begins after this share of model.timeout without a response, and then doubles
	// the window at each batchDoublingShare. So it reaches 2^20 calls before the first one times out.
	batchDelayShare, batchDoublingShare = 0.5, 1.0 / 32
)

// batchSearch finds a service that answers only once it has more open calls than InitialWindow.
//
// Until it answers, it looks like a slow server, on which further calls would time out. So the search begins
// late, when such a server would fail its first calls anyway, and the first response or timeout ends it.
type batchSearch struct {
	isOver bool
	// deadline is the time of the next doubling, or 0. A timer of another time is stale.
	deadline time.Duration
	// initialLimit is the window before the first doubling, or 0.
	initialLimit float64
	// The first success came at answerTime, with answerConcurrency calls open.
	answerTime        time.Duration
	answerConcurrency float64
	// size is the least window, or 0 unless the service has answered a batch.
	size float64
}

// scheduleBatchSearch processes the start of a call that callCount includes. timeout is in seconds.
func (window *window) scheduleBatchSearch(now time.Duration, callCount int, timeout float64) {
	search := &window.batch
	if search.deadline != 0 || float64(callCount) < window.limit {
		return
	}
	search.deadline = now + numeric.ConvertSeconds(batchDelayShare*timeout)
	if search.initialLimit > 0 {
		search.deadline = now + numeric.ConvertSeconds(batchDoublingShare*timeout)
	}
}

func (window *window) continueBatchSearch(deadline time.Duration) {
	search := &window.batch
	if search.isOver || search.deadline != deadline {
		return
	}
	search.deadline = 0
	search.initialLimit = cmp.Or(search.initialLimit, window.limit)
	window.limit *= 2
}

// endBatchSearch processes a report whose call callCount still includes.
func (window *window) endBatchSearch(now time.Duration, callCount int, outcome pb.Outcome) {
	search := &window.batch
	if outcome == pb.Outcome_OUTCOME_UNREACHABLE || outcome == pb.Outcome_OUTCOME_CANCELED ||
		outcome == pb.Outcome_OUTCOME_INPUT_UNAVAILABLE || outcome == pb.Outcome_OUTCOME_REJECTED {
		// A service that does not hold its calls may be starting, so the wait for a first response begins again.
		if callCount <= InitialWindow/2 {
			window.limit, *search = cmp.Or(search.initialLimit, window.limit), batchSearch{}
		}
		return
	}
	search.isOver = true
	if search.initialLimit == 0 {
		return
	}
	if outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		search.answerTime, search.answerConcurrency = now, float64(callCount)
	} else {
		window.limit = search.initialLimit
	}
}

// observeSuccess takes more responses at once than the first window held as a batch.
// A queue that has started late answers its calls one after another.
func (search *batchSearch) observeSuccess(now time.Duration, successCount, timeout float64) {
	if search.answerConcurrency > 0 && successCount > search.initialLimit {
		if (now - search.answerTime).Seconds() < batchDoublingShare*timeout {
			search.size = search.answerConcurrency
		}
		search.answerConcurrency = 0
	}
}

// observeTimeout forgets the size if successCount, the successes during the
// call that timed out, is part of a batch. Then the endpoint is only slow.
func (search *batchSearch) observeTimeout(successCount float64) {
	if successCount > 0 && successCount < search.size {
		search.size = 0
	}
}
