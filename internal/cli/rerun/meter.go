package rerun

import (
	"fmt"
	"sync"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// meter keeps concurrent calls within a reservation. A call of unknown cost, in flight or failed, is charged the
// higher of the run's mean cost and the rerun's.
type meter struct {
	reservation *pb.Reservation

	mutex sync.Mutex
	// callEnded is signaled whenever runningCount falls.
	callEnded *sync.Cond
	// billedCount includes the running calls. totals holds what measuredCount of the calls reported.
	billedCount, runningCount, measuredCount int64
	totals                                   map[string]float64
}

func newMeter(reservation *pb.Reservation) *meter {
	meter := &meter{reservation: reservation, totals: map[string]float64{}}
	meter.callEnded = sync.NewCond(&meter.mutex)
	return meter
}

// startCall blocks until the reservation admits another call. It fails if it does not and no call is running.
func (meter *meter) startCall() error {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	for name := meter.findExhausted(); name != ""; name = meter.findExhausted() {
		if meter.runningCount == 0 {
			return fmt.Errorf("the rerun has spent what it could reserve of the budget for %s", name)
		}
		meter.callEnded.Wait()
	}
	meter.billedCount++
	meter.runningCount++
	return nil
}

// findExhausted returns the name of an allowance that admits no further call, or "".
func (meter *meter) findExhausted() string {
	for name, allowance := range meter.reservation.GetAllowances() {
		total, meanCost := meter.estimateSpending(name)
		// Until any cost is known, calls start one at a time.
		if total >= allowance || total+meanCost > allowance*(1+roundingMargin) ||
			meanCost == 0 && meter.measuredCount == 0 && meter.runningCount > 0 {
			return name
		}
	}
	return ""
}

// roundingMargin admits the call that reaches an allowance exactly, whatever the order of the additions.
const roundingMargin = 1e-12

func (meter *meter) estimateSpending(name string) (total, meanCost float64) {
	if name == pb.CallsUsage {
		return float64(meter.billedCount), 1
	}
	meanCost = max(meter.reservation.GetMeanCosts()[name], meter.totals[name]/float64(max(meter.measuredCount, 1)))
	return meter.totals[name] + meanCost*float64(meter.billedCount-meter.measuredCount), meanCost
}

// cost describes a call that has ended.
type cost struct {
	isUnbilled, isMeasured bool
	usage                  []world.Usage
}

func (meter *meter) endCall(cost cost) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.runningCount--
	if cost.isUnbilled {
		meter.billedCount--
	} else if cost.isMeasured {
		meter.measuredCount++
		for _, usage := range cost.usage {
			meter.totals[usage.Name] += usage.Amount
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
