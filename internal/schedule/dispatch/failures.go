package dispatch

import (
	"cmp"
	"maps"
	"time"

	"outstep/internal/world"
)

// Failure is the latest unsuccessful attempt at a step that is not saved yet.
type Failure struct {
	world.AgentStep
	Message string
	Time    time.Duration
	// firstStartTime is the start of the step's first attempt.
	firstStartTime time.Duration
}

// failureLog serves only the status. Saving a step does not touch it, so it may also hold entries of saved steps.
type failureLog struct {
	byAgent map[world.AgentIndex]Failure
	// prunedCount is the size of byAgent after the latest pruneFailures.
	prunedCount int
}

func (run *Run) recordFailure(now time.Duration, failed *call, message string) {
	if run.board == nil || failed.Step != run.getNextStep(failed.Agent) {
		return
	}
	if run.failures.byAgent == nil {
		run.failures.byAgent = map[world.AgentIndex]Failure{}
	}
	run.failures.byAgent[failed.Agent] = Failure{
		failed.AgentStep, message, now, run.getFirstStartTime(failed.AgentStep, failed.startTime),
	}
	if len(run.failures.byAgent) > 2*run.failures.prunedCount {
		run.pruneFailures()
	}
}

func (run *Run) pruneFailures() {
	isSaved := func(agent world.AgentIndex, failure Failure) bool { return failure.Step != run.getNextStep(agent) }
	maps.DeleteFunc(run.failures.byAgent, isSaved)
	run.failures.prunedCount = len(run.failures.byAgent)
}

// getFirstStartTime returns the start of the step's first failed attempt, or latestTime if that is earlier.
func (run *Run) getFirstStartTime(step world.AgentStep, latestTime time.Duration) time.Duration {
	if failure, ok := run.failures.byAgent[step.Agent]; ok && failure.Step == step.Step {
		return min(failure.firstStartTime, latestTime)
	}
	return latestTime
}

// FindCurrentFailure returns the latest failure of a step that is still unsaved.
func (run *Run) FindCurrentFailure() (latest Failure, ok bool) {
	run.pruneFailures()
	for _, failure := range run.failures.byAgent {
		if !ok || cmp.Or(cmp.Compare(failure.Time, latest.Time), cmp.Compare(latest.Agent, failure.Agent)) > 0 {
			latest, ok = failure, true
		}
	}
	return latest, ok
}
