package history

import "slices"

// IdlePeriod is the idle key of a response.
type IdlePeriod struct {
	StepCount int        `json:"steps"`
	Path      [][2]int64 `json:"path,omitempty"`
	Wake      string     `json:"wake,omitempty"`
}

// IdleCounts describes the idle periods of the exported steps.
type IdleCounts struct {
	IdleStepCount, IdleMoveCount      int
	ArrivalWakeCount, PublicWakeCount int
	// IgnoredChangeCount is the number of idle steps that only "wake": "never" kept from being calls.
	IgnoredChangeCount int
	// MessageWaitCount is the same for "wake": "message".
	MessageWaitCount, MessageWakeCount int
}

// inputChange says what is new in a step's input, compared with the input before.
type inputChange struct{ hasArrival, hasNewPublic, hasDueMessage bool }

// compareInputs takes an agent's neighbors in the inputs of step and of the step before.
func (export *Export) compareInputs(step int, neighbors, previousNeighbors []int) (change inputChange) {
	for _, neighbor := range neighbors {
		if _, found := slices.BinarySearch(previousNeighbors, neighbor); !found {
			change.hasArrival = true
		} else if export.records[step-1][neighbor].publicHash != export.records[step-2][neighbor].publicHash {
			change.hasNewPublic = true
		}
	}
	return change
}

// replayIdleStep requires the record that period, which the response for sourceStep declared, gives for step.
func (checker *checker) replayIdleStep(agent, step, sourceStep int, period *IdlePeriod) {
	checker.answerTimes[step][agent] = checker.answerTimes[step-1][agent]
	expected, actual := checker.Export.records[step-1][agent], checker.Export.records[step][agent]
	if index := step - sourceStep - 1; index < len(period.Path) {
		expected.x, expected.y = period.Path[index][0], period.Path[index][1]
		checker.IdleMoveCount++
	}
	checker.IdleStepCount++
	if actual.x != expected.x || actual.y != expected.y || actual.hasOutput ||
		actual.publicHash != expected.publicHash || actual.privateHash != expected.privateHash ||
		actual.extrasHash != expected.extrasHash {
		checker.addViolation(Lockstep, "record %v is not the idle step that the response for step %d declared",
			AgentStep{checker.Export.ids[agent], step}, sourceStep)
	}
}

// countWake reports whether change ends period.
func (counts *IdleCounts) countWake(period *IdlePeriod, change inputChange) bool {
	switch {
	case change == inputChange{}:
		return false
	case period.Wake == "never":
		counts.IgnoredChangeCount++
		return false
	case change.hasDueMessage:
		counts.MessageWakeCount++
	case period.Wake == "message":
		counts.MessageWaitCount++
		return false
	case change.hasArrival:
		counts.ArrivalWakeCount++
	default:
		counts.PublicWakeCount++
	}
	return true
}

// checkIdleCalls includes agents that wait for a message. It allows no exception for hedges and predictions.
func (checker *checker) checkIdleCalls() {
	for call, agent := range checker.iterateExportedCalls {
		if checker.replayed[call.Step][agent].isIdle && !checker.Rollback.covers(call.Step-1, call.Start) {
			checker.addViolation(IdleCalls, "call %v from %s at %v is for an idle step",
				call.AgentStep, call.Worker, call.Start)
		}
	}
}

// checkIdleStepCounts requires each status to include both kinds of step up to its min_step.
// With all clocks equal, that determines idle_steps exactly.
func (checker *checker) checkIdleStepCounts() {
	idleCounts := make([]int, len(checker.replayed))
	for step := 1; step < len(idleCounts); step++ {
		idleCounts[step] = idleCounts[step-1]
		for _, replayed := range checker.replayed[step] {
			if replayed.isIdle {
				idleCounts[step]++
			}
		}
	}
	for _, status := range checker.Statuses {
		if status.MinStep >= len(idleCounts) {
			continue
		}
		idleCount := idleCounts[status.MinStep]
		callCount := status.MinStep*len(checker.Export.ids) - idleCount
		if status.IdleSteps < idleCount || status.CountSavedCalls() < callCount {
			checker.addViolation(Accounting,
				"%s reported %d idle steps of %d at %v, but steps 1 to %d have %d and %d calls",
				status.Server, status.IdleSteps, status.SavedSteps, status.End, status.MinStep, idleCount, callCount)
		}
	}
}

// checkInputsWereSaved requires that no server denies a state that the model had received before the request began.
func (checker *checker) checkInputsWereSaved() {
	if checker.Speculative {
		return
	}
	firstCalls := map[AgentStep]*Call{}
	for index := range slices.Backward(checker.Calls) {
		if call := &checker.Calls[index]; call.SampledInput.Agent != "" &&
			!checker.Rollback.covers(call.Step-1, call.Start) {
			firstCalls[call.SampledInput] = call
		}
	}
	for _, read := range checker.Reads {
		if call := firstCalls[read.AgentStep]; call != nil && read.isDenied() && call.Start < read.Start {
			checker.addViolation(SavedInputs, "%v: it was in the input of call %v at %v",
				read, call.AgentStep, call.Start)
		}
	}
}
