package planner

import (
	"cmp"
	"math/rand/v2"
	"time"

	"outstep/internal/pb"
)

// workerBalancer is one worker's view of the endpoints. As in package model, a
// call goes to the least busy endpoint that has not failed recently.
type workerBalancer []struct {
	runningCount, failureCount int
	avoidUntil                 time.Duration
}

func getAvoidance(failureCount int) time.Duration { return time.Second / 2 << min(failureCount-1, 6) }

func (views workerBalancer) acquireEndpoint(now time.Duration, random *rand.Rand) int {
	best, tieCount := 0, 1
	for index := 1; index < len(views); index++ {
		order := cmp.Or(cmp.Compare(max(views[index].avoidUntil, now), max(views[best].avoidUntil, now)),
			cmp.Compare(views[index].runningCount, views[best].runningCount))
		if order < 0 {
			tieCount = 0
		}
		if order <= 0 {
			if tieCount++; random.IntN(tieCount) == 0 {
				best = index
			}
		}
	}
	view := &views[best]
	if view.runningCount++; view.failureCount > 0 && view.avoidUntil <= now {
		view.avoidUntil = now + getAvoidance(view.failureCount)
	}
	return best
}

func (views workerBalancer) releaseEndpoint(now time.Duration, index int, report *pb.CallReport) {
	view := &views[index]
	if view.runningCount--; report.Outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		view.failureCount, view.avoidUntil = 0, 0
	} else if report.Outcome != pb.Outcome_OUTCOME_CANCELED {
		view.failureCount++
		view.avoidUntil = now + max(getAvoidance(view.failureCount), report.RetryAfter.AsDuration())
	}
}
