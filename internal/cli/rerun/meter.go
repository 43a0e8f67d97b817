package rerun

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// meter keeps concurrent calls within a reservation. A call of unknown cost, in flight, failed or without usage, is
// charged the higher of the run's mean cost and the rerun's.
type meter struct {
	mutex       sync.Mutex
	reservation *pb.Reservation
	// reserveMore, if not nil, is called once, when reservation is exhausted. It returns nil if it fails.
	reserveMore func() *pb.Reservation
	// callEnded is signaled whenever runningCount falls.
	callEnded *sync.Cond
	// billedCount includes the running calls.
	billedCount, runningCount int64
	// totals has an element for each allowance.
	totals map[string]*usageTotal
}

// usageTotal sums the known costs for one name.
type usageTotal struct {
	amount float64
	// measuredCount includes the free responses.
	measuredCount int64
}

func (total *usageTotal) addCall(name string, cost cost) {
	if index := slices.IndexFunc(cost.usage, func(usage world.Usage) bool { return usage.Name == name }); index >= 0 {
		total.amount += max(0, cost.usage[index].Amount)
		total.measuredCount++
	} else if cost.mayBeFree && !cost.hasContent {
		total.measuredCount++
	}
}

func newMeter(reservation *pb.Reservation) *meter {
	meter := &meter{reservation: reservation, totals: map[string]*usageTotal{}}
	for name := range reservation.GetAllowances() {
		meter.totals[name] = &usageTotal{}
	}
	meter.callEnded = sync.NewCond(&meter.mutex)
	return meter
}

// startCall blocks until the reservation admits another call. It fails if it does not and no call is running.
func (meter *meter) startCall() error {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	for name := meter.findExhausted(); name != ""; name = meter.findExhausted() {
		switch {
		case meter.runningCount > 0:
			meter.callEnded.Wait()
		case meter.reserveMore != nil:
			meter.extendReservation(meter.reserveMore())
			meter.reserveMore = nil
		default:
			return fmt.Errorf("the rerun has spent what it could reserve of the budget for %s", name)
		}
	}
	meter.billedCount++
	meter.runningCount++
	return nil
}

// extendReservation ignores an extension for other budgets, since totals lacks the costs of a new one.
func (meter *meter) extendReservation(extension *pb.Reservation) {
	allowances := meter.reservation.GetAllowances()
	if !maps.EqualFunc(allowances, extension.GetAllowances(), func(_, _ float64) bool { return true }) {
		return
	}
	for name, allowance := range extension.GetAllowances() {
		allowances[name] += allowance
	}
	meter.reservation.UnreservedAmounts = extension.GetUnreservedAmounts()
}

// findExhausted returns the name of an allowance that admits no further call, or "".
func (meter *meter) findExhausted() string {
	for name, allowance := range meter.reservation.GetAllowances() {
		total, meanCost := meter.estimateSpending(name)
		// Until any cost is known, calls start one at a time.
		if total >= allowance || total+meanCost > allowance*(1+roundingMargin) ||
			meanCost == 0 && meter.totals[name].measuredCount == 0 && meter.runningCount > 0 {
			return name
		}
		if meter.mayExceedBudget(name, total, meanCost) {
			return name
		}
	}
	return ""
}

// mayExceedBudget reports whether another call could make more than pb.MaxExcessCalls pass an estimated budget.
func (meter *meter) mayExceedBudget(name string, total, meanCost float64) bool {
	reservation, unknownCount := meter.reservation, meter.runningCount
	if meanCost == 0 { // total charges the calls that have ended without a cost nothing.
		unknownCount = meter.billedCount - meter.totals[name].measuredCount
	}
	margin := max(0, reservation.GetCostCeilings()[name]-meanCost) * float64(unknownCount)
	return unknownCount >= pb.MaxExcessCalls &&
		total+margin >= reservation.GetAllowances()[name]+reservation.GetUnreservedAmounts()[name]
}

// roundingMargin admits the call that reaches an allowance exactly, whatever the order of the additions.
const roundingMargin = 1e-12

func (meter *meter) estimateSpending(name string) (total, meanCost float64) {
	if name == pb.CallsUsage {
		return float64(meter.billedCount), 1
	}
	total, measuredCount := meter.totals[name].amount, meter.totals[name].measuredCount
	meanCost = max(meter.reservation.GetMeanCosts()[name], total/float64(max(measuredCount, 1)))
	return total + meanCost*float64(meter.billedCount-measuredCount), meanCost
}

// cost describes a call that has ended.
type cost struct {
	isUnbilled bool
	usage      []world.Usage
	// mayBeFree marks a valid response of a kind other than openai. hasContent is that of pb.CallReport, or usage.
	mayBeFree, hasContent bool
}

func (meter *meter) endCall(cost cost) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.runningCount--
	if cost.isUnbilled {
		meter.billedCount--
	} else {
		for name, total := range meter.totals {
			counted := cost
			counted.mayBeFree = cost.mayBeFree && meter.reservation.GetMaxCosts()[name] == 0
			total.addCall(name, counted)
		}
	}
	meter.callEnded.Broadcast()
}

// getSpending returns the estimated total of each allowance.
func (meter *meter) getSpending() map[string]float64 {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	spending := map[string]float64{}
	for name := range meter.reservation.GetAllowances() {
		spending[name], _ = meter.estimateSpending(name)
	}
	return spending
}
