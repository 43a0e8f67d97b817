package worker

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"outstep/internal/pb"
	"outstep/internal/worker/model"
)

const lostCallLogInterval = 10 * time.Second

// lostCallLog reports the calls that got no response. A retry hides them from the user, and only the worker's log
// tells which machine's network has lost them. It is safe for concurrent use.
type lostCallLog struct {
	mutex sync.Mutex
	// count is the number of lost calls since the process started.
	count       int64
	nextLogTime time.Time
}

// recordError takes the result of a call.
func (log *lostCallLog) recordError(logger *slog.Logger, now time.Time, runName string, err error) {
	failure, ok := errors.AsType[*model.Error](err)
	if !ok || failure.Status != 0 ||
		failure.Outcome != pb.Outcome_OUTCOME_FAILED && failure.Outcome != pb.Outcome_OUTCOME_UNREACHABLE {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.count++; !now.Before(log.nextLogTime) {
		log.nextLogTime = now.Add(lostCallLogInterval)
		logger.Warn("a model call got no response, and will be repeated", "run", runName, "error", failure.Message,
			"may_be_billed", failure.MayBeBilled(), "total_count", log.count)
	}
}
