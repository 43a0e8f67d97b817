package history

import (
	"cmp"
	"time"
)

// Pause is a period in which no server reported a higher value of a counter.
type Pause struct {
	Interval
	Value int
	// Duration excludes outages.
	Duration time.Duration
}

// listPauses returns the periods between the increases of a counter, until the run is complete.
func (history *History) listPauses(getCounter func(Status) int) (pauses []Pause) {
	current := Pause{Interval: Interval{Start: history.Observed.Start}}
	endPause := func(end Time) {
		current.End, current.Duration = end, end-current.Start
		for _, outage := range history.Outages {
			current.Duration -= max(0, min(end, outage.End)-max(current.Start, outage.Start))
		}
		pauses = append(pauses, current)
	}
	for _, status := range history.Statuses {
		if value := getCounter(status); value > current.Value {
			endPause(status.End)
			current.Start, current.Value = status.End, value
		}
		if status.State == "completed" {
			return pauses
		}
	}
	endPause(history.Observed.End)
	return pauses
}

// ListSavingPauses returns the periods in which saved_steps did not grow, from the first saved step on.
func (history *History) ListSavingPauses() []Pause {
	return history.listPauses(func(status Status) int { return status.SavedSteps })[1:]
}

func (checker *checker) checkProgress(limits Limits) {
	stalls := checker.listPauses(func(status Status) int { return status.MinStep })
	checker.LongestStall = checker.checkPauses("min_step", stalls, limits.MaxStall)
	checker.LongestSavingPause = checker.checkPauses(
		"saved_steps", checker.ListSavingPauses(), cmp.Or(limits.MaxSavingPause, never))
}

func (checker *checker) checkPauses(counterName string, pauses []Pause, limit time.Duration) (longest time.Duration) {
	for _, pause := range pauses {
		longest = max(longest, pause.Duration)
		if pause.Duration > limit {
			checker.addViolation(Progress, "%s stayed at %d from %v to %v; the limit is %v",
				counterName, pause.Value, pause.Start, pause.End, limit)
		}
	}
	return longest
}

// ComputeRates returns the saved steps per second in each complete window since the recording began.
func (history *History) ComputeRates(window time.Duration) (rates []float64) {
	if len(history.Statuses) == 0 {
		return nil
	}
	savedSteps := history.buildSavedSteps()
	for end := window; end <= savedSteps[len(savedSteps)-1].time; end += window {
		stepCount := savedSteps.getValueBefore(end) - savedSteps.getValueBefore(end-window)
		rates = append(rates, float64(stepCount)/window.Seconds())
	}
	return rates
}

// buildSavedSteps returns the highest saved_steps that had been reported at each time.
func (history *History) buildSavedSteps() (savedSteps timeline) {
	for _, status := range history.Statuses {
		savedSteps = append(savedSteps, observation{status.End, status.SavedSteps})
	}
	savedSteps.accumulateMaximum()
	return savedSteps
}
