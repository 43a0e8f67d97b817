package scrub

import (
	"slices"
	"time"

	"outstep/internal/pb"
)

// A server's steps take this share of its time, and so at most that share of one core and of the disk. A step that is
// slow, because the server is loaded, is followed by a longer pause. See journal/scrubbing.md.
const (
	backgroundPercent = 2
	// requestedPercent applies to a requested pass while a run is saving steps. On an idle server it has no pauses.
	requestedPercent = 5
)

const (
	// idleDelay is how long after its last applied entry a server counts as idle.
	idleDelay = 10 * time.Second
	// minStepCost accounts for the overhead of a step that reads little.
	minStepCost = time.Millisecond
	// maxStepCost keeps a pause of the process, or of its disk, from suspending the scrub for 50 times as long.
	maxStepCost = time.Second

	// The interval between two passes grows with their size, so a large disk is not read without end.
	minPassInterval, maxPassInterval = 10 * time.Second, 24 * time.Hour
	passIntervalPerMiB               = time.Second
)

// demand combines the active requests.
type demand struct {
	requestIDs []uint64
	isFast     bool
}

// computePause returns the pause after a step. idleTime is the time since the server last applied an entry.
func computePause(cost time.Duration, demand demand, idleTime time.Duration) time.Duration {
	isRequested, percent := len(demand.requestIDs) > 0, time.Duration(backgroundPercent)
	switch {
	case demand.isFast, isRequested && idleTime >= idleDelay:
		return 0
	case isRequested:
		percent = requestedPercent
	}
	return min(cost, maxStepCost) * (100 - percent) / percent
}

// isPassDue reports whether a new pass must begin. For a new request, it replaces the current one.
func isPassDue(task *pb.ScrubTask, requestIDs []uint64, now time.Time) bool {
	latest := GetLatestPass(task)
	isNew := func(id uint64) bool { return !slices.Contains(latest.GetRequestIds(), id) }
	if latest == nil || slices.ContainsFunc(requestIDs, isNew) {
		return true
	}
	// While a request is active, its result must stay, and its remaining passes get all of the time.
	if task.GetCurrent() != nil || len(requestIDs) > 0 {
		return false
	}
	interval := minPassInterval
	if latest.GetCorruptionCause() == "" {
		interval = min(interval+time.Duration(latest.GetReadBytes()>>20)*passIntervalPerMiB, maxPassInterval)
	}
	// A pass that seems to end far in the future has a time from a wrong clock.
	return now.Sub(latest.GetEndTime().AsTime()).Abs() >= interval
}

// GetLatestPass returns the current pass, or else the previous one, or nil.
func GetLatestPass(task *pb.ScrubTask) *pb.ScrubPass {
	if task.GetCurrent() != nil {
		return task.GetCurrent()
	}
	return task.GetPrevious()
}
