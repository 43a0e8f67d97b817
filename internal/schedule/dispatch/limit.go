package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
)

// CallsUsage is the usage total that counts possibly billed calls. The scheduler
// computes it, and ignores a number of this name in a response.
const CallsUsage = "calls"

// rateBurst is the idle time for which a rate-limited run may catch up. It
// absorbs late timers, which would otherwise lower the rate.
const rateBurst = 10 * time.Millisecond

// hasStartableStep reports whether a call may start once nextStartTime is reached.
func (run *Run) hasStartableStep() bool { return run.ready.count > 0 && run.hasCapacity() }

func (run *Run) hasCapacity() bool {
	limit := int(run.model.GetMaxConcurrentCalls())
	if !run.started || run.paused || limit > 0 && run.runningCallCount >= limit {
		return false
	}
	// Calls in flight count against the budget, so it is never exceeded.
	budget := run.model.GetBudget()[CallsUsage]
	return budget == 0 || run.getUsage(CallsUsage)+float64(run.attachedCallCount) < budget
}

func (run *Run) recordStart(now time.Duration, id CallID) {
	run.lastCallID = id
	run.statistics.StartedCallCount++
	run.nextStartTime = run.getStartTimeAfterCall(now)
}

// getStartTimeAfterCall returns what nextStartTime becomes if a call starts now.
func (run *Run) getStartTimeAfterCall(now time.Duration) time.Duration {
	rate := run.model.GetMaxCallsPerSecond()
	if rate == 0 {
		return run.nextStartTime
	}
	return max(run.nextStartTime, now-rateBurst) + time.Duration(min(float64(time.Second)/rate, 1<<60))
}

// SetSavedUsage replaces the totals over the run's saved records.
func (run *Run) SetSavedUsage(usage map[string]float64) { run.savedUsage = usage }

// RestoreUnsavedUsage sets the totals that an earlier dispatcher reached.
func (run *Run) RestoreUnsavedUsage(usage map[string]float64) { maps.Copy(run.unsavedUsage, usage) }

// GetUnsavedUsage returns the totals over possibly billed calls that produced no record.
func (run *Run) GetUnsavedUsage() map[string]float64 { return maps.Clone(run.unsavedUsage) }

func (run *Run) discardCall(call *call) {
	call.discarded = true
	run.unsavedUsage[CallsUsage]++
	run.addUnsavedUsage(call.usage)
}

func (run *Run) addUnsavedUsage(usage map[string]float64) {
	for name, amount := range usage {
		if name != CallsUsage {
			run.unsavedUsage[name] += amount
		}
	}
}

func (run *Run) getUsage(name string) float64 {
	if name == CallsUsage {
		return float64(run.savedStepCount) + run.unsavedUsage[name]
	}
	return run.savedUsage[name] + run.unsavedUsage[name]
}

func (run *Run) enforceBudget() {
	budget := run.model.GetBudget()
	if len(budget) == 0 || !run.started || run.paused {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(budget)) {
		if total := run.getUsage(name); budget[name] > 0 && total >= budget[name] {
			run.requestPause(nil, fmt.Sprintf("the budget for %s is reached: %s of %s", name,
				strconv.FormatFloat(total, 'f', -1, 64), strconv.FormatFloat(budget[name], 'f', -1, 64)), nil)
		}
	}
}
