package rerun

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/time/rate"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// trialRate applies under a limit on usage until a response shows what a call costs.
const trialRate = 1

// pacer spaces calls to stay within a run's limits on calls and on usage per second.
type pacer struct {
	settings *pb.Model
	limiter  *rate.Limiter
	// waitMutex admits one waiter, so that a new rate applies to all others.
	waitMutex sync.Mutex

	mutex  sync.Mutex
	totals map[string]float64
}

func newPacer(settings *pb.Model) *pacer {
	created := &pacer{settings: settings, totals: map[string]float64{}}
	created.limiter = rate.NewLimiter(created.computeRate(), 1)
	return created
}

func (pacer *pacer) computeRate() rate.Limit {
	limit := cmp.Or(rate.Limit(pacer.settings.GetMaxCallsPerSecond()), rate.Inf)
	for name, usageRate := range pacer.settings.GetMaxUsagePerSecond() {
		if callCount := pacer.totals[pb.CallsUsage]; callCount == 0 {
			limit = min(limit, trialRate)
		} else if total := pacer.totals[name]; total > 0 {
			limit = min(limit, rate.Limit(usageRate*callCount/total))
		}
	}
	return limit
}

func (pacer *pacer) waitForStart(ctx context.Context) error {
	pacer.waitMutex.Lock()
	defer pacer.waitMutex.Unlock()
	return pacer.limiter.Wait(ctx)
}

func (pacer *pacer) addUsage(usage []world.Usage) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.totals[pb.CallsUsage]++
	for _, entry := range usage {
		if entry.Name != pb.CallsUsage && pacer.settings.GetMaxUsagePerSecond()[entry.Name] > 0 {
			pacer.totals[entry.Name] += entry.Amount
		}
	}
	pacer.limiter.SetLimit(pacer.computeRate())
}
