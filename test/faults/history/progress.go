package history

import (
	"cmp"
	"fmt"
	"time"
)

// Pause is a period in which no server reported a higher value of a counter.
type Pause struct {
	Interval
	Value int
	// Duration excludes outages.
	Duration time.Duration
}

func (history *History) finishPause(pause Pause, end Time) Pause {
	pause.End, pause.Duration = end, end-pause.Start
	for _, outage := range history.Outages {
		pause.Duration -= max(0, min(end, outage.End)-max(pause.Start, outage.Start))
	}
	return pause
}

// listPauses returns the periods between the increases of a counter, until the run is complete.
func (history *History) listPauses(getCounter func(Status) int) (pauses []Pause) {
	current := Pause{Interval: Interval{Start: history.Observed.Start}}
	for _, status := range history.Statuses {
		if value := getCounter(status); value > current.Value {
			pauses = append(pauses, history.finishPause(current, status.End))
			current.Start, current.Value = status.End, value
		}
		if status.State == "completed" {
			return pauses
		}
	}
	return append(pauses, history.finishPause(current, history.Observed.End))
}

// ListSavingPauses returns the periods in which saved_steps did not grow, from the first saved step on.
func (history *History) ListSavingPauses() []Pause {
	return history.listPauses(func(status Status) int { return status.SavedSteps })[1:]
}

// listShardPauses returns the periods in which a shard may have saved nothing. A step is saved between its answer and
// the agent's call for a later step. So each period runs from one answer to the call that proves a later one saved.
func (history *History) listShardPauses(shard, shardCount int) (pauses []Pause) {
	// lastAnswered has the first answered call of the highest step, for each agent of the shard.
	lastAnswered := map[string]Call{}
	for index := shard; index < len(history.Initial); index += shardCount {
		lastAnswered[history.Initial[index].ID] = Call{}
	}
	current := Pause{Interval: Interval{Start: history.Observed.Start}}
	for _, call := range history.Calls {
		saved, isInShard := lastAnswered[call.Agent]
		if !isInShard || call.Step <= saved.Step || call.Start > history.Observed.End {
			continue
		}
		if saved.End > current.Start {
			pauses = append(pauses, history.finishPause(current, call.Start))
			current.Start, current.Value = saved.End, saved.Step
		}
		if call.hasValidResponse() {
			lastAnswered[call.Agent] = call
		}
	}
	return append(pauses, history.finishPause(current, history.Observed.End))
}

func (checker *checker) checkProgress(limits Limits) {
	stalls := checker.listPauses(func(status Status) int { return status.MinStep })
	checker.LongestStall = checker.checkPauses("min_step", stalls, limits.MaxStall)
	checker.LongestSavingPause = checker.checkPauses(
		"saved_steps", checker.ListSavingPauses(), cmp.Or(limits.MaxSavingPause, never))
	for shard := range limits.ShardCount {
		longest := checker.checkPauses(fmt.Sprint("the last saved step of shard ", shard),
			checker.listShardPauses(shard, limits.ShardCount), limits.MaxSavingPause)
		checker.LongestShardPause = max(checker.LongestShardPause, longest)
	}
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
