package rerun

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/time/rate"

	"outstep/internal/pb"
)

// trialRate applies under a limit on usage until a response shows what a call costs.
const trialRate = 1

// pacer spaces calls to stay within a run's limits on calls and on usage per second.
type pacer struct {
	settings *pb.Model
	limiter  *rate.Limiter
	// waitMutex admits one waiter, so that a new rate applies to all others.
	waitMutex sync.Mutex

	mutex sync.Mutex
	// totals has an element for each limit on usage.
	totals      map[string]*usageTotal
	billedCount int
}

func newPacer(settings *pb.Model) *pacer {
	created := &pacer{settings: settings, totals: map[string]*usageTotal{}}
	for name := range settings.GetMaxUsagePerSecond() {
		created.totals[name] = &usageTotal{}
	}
	created.limiter = rate.NewLimiter(created.computeRate(), 1)
	return created
}

func (pacer *pacer) computeRate() rate.Limit {
	limit := cmp.Or(rate.Limit(pacer.settings.GetMaxCallsPerSecond()), rate.Inf)
	for name, usageRate := range pacer.settings.GetMaxUsagePerSecond() {
		switch total := pacer.totals[name]; {
		case pacer.billedCount == 0:
			limit = min(limit, trialRate)
		case name == pb.CallsUsage:
			limit = min(limit, rate.Limit(usageRate))
		case total.amount > 0: // A call of unknown cost does not lower the mean.
			limit = min(limit, rate.Limit(usageRate*float64(total.measuredCount)/total.amount))
		}
	}
	return limit
}

func (pacer *pacer) waitForStart(ctx context.Context) error {
	pacer.waitMutex.Lock()
	defer pacer.waitMutex.Unlock()
	return pacer.limiter.Wait(ctx)
}

func (pacer *pacer) addUsage(spent cost) {
	if spent.isUnbilled {
		return
	}
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.billedCount++
	for name, total := range pacer.totals {
		total.addCall(name, spent)
	}
	pacer.limiter.SetLimit(pacer.computeRate())
}
