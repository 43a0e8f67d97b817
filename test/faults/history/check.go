package history

import (
	"math"
	"slices"
	"time"
)

// Unlimited turns off Limits.MaxDuplicateCount.
const Unlimited = -1

const never = Time(math.MaxInt64)

// Limits holds the inclusive bounds that depend on the injected faults.
type Limits struct {
	// MaxStall applies to min_step, and MaxSavingPause, unless it is 0, to saved_steps.
	MaxStall, MaxSavingPause time.Duration
	// ShardCount, unless it is 0, applies MaxSavingPause to each shard too. That needs Initial, and no speculation.
	ShardCount int
	// MaxDuplicateCount is 0 only if no worker was lost. Without speculation, the reported usage must then be exact.
	MaxDuplicateCount int
	// SlotCount is the number of calls that may be in flight when a token budget is reached.
	SlotCount    int
	ModelTimeout time.Duration
}

type checker struct {
	*History
	*Report
	// replayed is indexed by step, then by agent index.
	replayed [][]replayedStep
	// answerTimes holds a lower bound on the time at which each record was saved:
	// the first time at which the model returned it for the lockstep input, or declared it idle.
	answerTimes [][]Time
	// stepAnswerTimes holds the greatest answer time of each step.
	stepAnswerTimes []Time
}

// replayedStep is what lockstep gives for one exported record.
type replayedStep struct {
	inputHash uint64
	inbox     Inbox
	change    inputChange
	isIdle    bool
	// period is that of the response that the record matches.
	period *IdlePeriod
}

// Check checks every property. If history.Export is nil, it compares the observations only with each other.
func Check(history History, limits Limits) *Report {
	if history.Export == nil {
		history.Export, history.Initial = &Export{}, nil
	}
	checker := checker{History: &history, Report: &Report{
		ViolationCounts: map[Property]int{}, examples: map[Property][]string{},
		RecordCount: len(history.Export.records) * len(history.Export.ids),
		CallCount:   len(history.Calls), StatusCount: len(history.Statuses),
	}}
	checkBeforeRollback(history, limits, checker.Report)
	history.dropRolledBackObservations()
	history.dropUndoneLosses()
	if history.IsUnreadable {
		checker.addViolation(Durability, "steps that were reported as saved cannot be exported from any server")
	}
	checker.replayLockstep()
	checker.checkLockstep()
	checker.checkDelivery()
	checker.checkInputs()
	checker.checkInputsWereSaved()
	checker.checkIdleCalls()
	checker.checkIdleStepCounts()
	checker.checkServedReads()
	checker.checkRefusedReads()
	checker.checkAvailability()
	checker.checkStatusOrder()
	checker.checkCompletion()
	checker.checkSkew()
	checker.checkProgress(limits)
	checker.checkHeaders()
	checker.checkDuplicates(limits.MaxDuplicateCount)
	checker.checkUsage(limits.MaxDuplicateCount == 0 && !history.Speculative)
	checker.checkLiveCallCounts()
	checker.checkBudgets(limits)
	checker.checkSpeculationBudgets()
	return checker.Report
}

// iterateExportedCalls yields each call for an exported step, with its agent index.
func (checker *checker) iterateExportedCalls(yield func(*Call, int) bool) {
	for index := range checker.Calls {
		call := &checker.Calls[index]
		if agent, found := checker.Export.locate(call.AgentStep); found && !yield(call, agent) {
			return
		}
	}
}

func (checker *checker) replayInputs() {
	export := checker.Export
	previousNeighbors := make([][]int, len(export.ids))
	for step, records := range export.records {
		replayed, answerTimes := make([]replayedStep, len(records)), make([]Time, len(records))
		if step > 0 {
			for agent, neighbors := range export.findNeighbors(checker.Rules, step-1) {
				replayed[agent].inputHash = export.hashInput(checker.Rules.Seed, step, agent, neighbors)
				replayed[agent].change = export.compareInputs(step, neighbors, previousNeighbors[agent])
				answerTimes[agent], previousNeighbors[agent] = never, neighbors
			}
		}
		checker.replayed = append(checker.replayed, replayed)
		checker.answerTimes = append(checker.answerTimes, answerTimes)
	}
}

func (checker *checker) replayLockstep() {
	checker.replayInputs()
	answeredCalls := make([][]*Call, len(checker.Export.ids))
	for call, agent := range checker.iterateExportedCalls {
		if call.Outcome == Answered {
			answeredCalls[agent] = append(answeredCalls[agent], call)
		}
	}
	for agent, calls := range answeredCalls {
		slices.SortStableFunc(calls, func(a, b *Call) int { return a.Step - b.Step })
		checker.replayAgent(agent, calls)
	}
	for _, answerTimes := range checker.answerTimes {
		checker.stepAnswerTimes = append(checker.stepAnswerTimes, slices.Max(answerTimes))
	}
}

// replayAgent completes the agent's inputs and matches its records with calls, which must be ordered by step.
// An inbox depends on which earlier steps were idle, and that depends on the responses that their records match.
func (checker *checker) replayAgent(agent int, calls []*Call) {
	var period *IdlePeriod
	sourceStep, messages := 0, checker.Export.mailboxes[checker.Export.ids[agent]]
	for step := 1; step < len(checker.replayed); step++ {
		current, remoteStep := &checker.replayed[step][agent], step-checker.Rules.Lookahead
		dueCount := messages.countDue(remoteStep)
		current.inbox, current.change.hasDueMessage = messages.buildInbox(dueCount), dueCount > 0
		current.inputHash = ExtendInputHash(current.inputHash, checker.Rules.findParams(step), current.inbox,
			checker.Export.totals[max(0, remoteStep)])
		for ; len(calls) > 0 && calls[0].Step <= step; calls = calls[1:] {
			checker.matchCall(calls[0], agent)
		}
		current.isIdle = period != nil && step <= sourceStep+period.StepCount &&
			!checker.countWake(period, current.change)
		if current.isIdle {
			checker.replayIdleStep(agent, step, sourceStep, period)
		} else {
			period, sourceStep = current.period, step
			messages = checker.deliverMessages(messages, dueCount, step)
		}
	}
}

func (checker *checker) matchCall(call *Call, agent int) {
	if call.InputHash != checker.replayed[call.Step][agent].inputHash {
		return
	}
	if call.ResultHash == checker.Export.records[call.Step][agent].resultHash {
		checker.answerTimes[call.Step][agent] = min(checker.answerTimes[call.Step][agent], call.End)
		checker.replayed[call.Step][agent].period = call.Idle
	} else if checker.Deterministic {
		checker.addViolation(Lockstep, "record %v differs from the deterministic response to its lockstep input",
			call.AgentStep)
	}
}

// checkLockstep proves promise 1 by induction: step 0 is the submitted input,
// and every later record is a declared idle step, or a response to the lockstep input.
func (checker *checker) checkLockstep() {
	if checker.Initial != nil && !slices.EqualFunc(checker.Initial, checker.Export.records[0],
		func(state State, saved record) bool { return state.HashResult() == saved.resultHash }) {
		checker.addViolation(Lockstep, "step 0 differs from the submitted agents")
	}
	for step, answerTimes := range checker.answerTimes {
		for agent, answerTime := range answerTimes {
			if answerTime == never {
				checker.addViolation(Lockstep, "record %v is not a response to its lockstep input",
					AgentStep{checker.Export.ids[agent], step})
			}
		}
	}
}

// checkInputs relies on inputs holding only saved states: an input that the
// export does not reproduce was either wrong or held a state that was lost.
func (checker *checker) checkInputs() {
	for call, agent := range checker.iterateExportedCalls {
		// A call's input holds the states of the step before.
		if call.InputHash == checker.replayed[call.Step][agent].inputHash ||
			checker.Rollback.covers(call.Step-1, call.Start) {
			continue
		}
		checker.MispredictedCount++
		if !checker.Speculative {
			checker.addViolation(Durability, "call %v from %s at %v held states that differ from the export",
				call.AgentStep, call.Worker, call.Start)
		}
	}
}

func (checker *checker) checkSkew() {
	for _, status := range checker.Statuses {
		checker.MaxSkew = max(checker.MaxSkew, status.MaxStep-status.MinStep)
		if status.MaxStep-status.MinStep > checker.Rules.MaxSkew {
			checker.addViolation(SkewLimit, "%s reported clocks %d to %d at %v",
				status.Server, status.MinStep, status.MaxStep, status.End)
		}
	}
	for _, call := range checker.Calls {
		requiredStep := call.Step - checker.Rules.MaxSkew
		if requiredStep <= 0 || requiredStep >= len(checker.stepAnswerTimes) ||
			checker.Rollback.covers(requiredStep, call.Start) {
			continue
		}
		if isPremature(call.Start, checker.stepAnswerTimes[requiredStep]) {
			checker.addViolation(SkewLimit, "call %v started at %v, but step %d was incomplete until %v",
				call.AgentStep, call.Start, requiredStep, checker.stepAnswerTimes[requiredStep])
		}
	}
}

// isPremature is false for a record without an answer, which checkLockstep reports.
func isPremature(eventTime, answerTime Time) bool {
	return answerTime != never && eventTime < answerTime
}

// checkHeaders assumes that the model sent no invalid response, after which the key changes.
func (checker *checker) checkHeaders() {
	byKey, keyByStep, attempts := map[uint64]*Call{}, map[AgentStep]uint64{}, map[[2]uint64]bool{}
	for index := range checker.Calls {
		call := &checker.Calls[index]
		if other := byKey[call.KeyHash]; other != nil && other.BodyHash != call.BodyHash {
			checker.addViolation(Headers, "calls %v at %v and %v at %v share an Idempotency-Key but not a body",
				other.AgentStep, other.Start, call.AgentStep, call.Start)
		}
		if key, found := keyByStep[call.AgentStep]; found && key != call.KeyHash && !checker.Speculative {
			checker.addViolation(Headers, "call %v at %v changed the Idempotency-Key of its step",
				call.AgentStep, call.Start)
		}
		attempt := [2]uint64{call.KeyHash, call.AttemptHash}
		if attempts[attempt] {
			checker.addViolation(Headers, "call %v from %s at %v repeated an Outstep-Attempt token",
				call.AgentStep, call.Worker, call.Start)
		}
		byKey[call.KeyHash], attempts[attempt] = call, true
		if !checker.mayBeForgotten(call) {
			keyByStep[call.AgentStep] = call.KeyHash
		}
	}
}

// checkDuplicates lets a rollback discard a finished call, but not a running one whose input is still true.
// Each hedge and prediction has a key of its own, and counts toward checkSpeculationBudgets instead.
func (checker *checker) checkDuplicates(maxDuplicateCount int) {
	type variant struct {
		AgentStep
		keyHash uint64
	}
	previousCalls := map[variant]*Call{}
	for call, agent := range checker.iterateExportedCalls {
		if call.Outcome == Rejected || call.InputHash != checker.replayed[call.Step][agent].inputHash {
			continue
		}
		key := variant{AgentStep: call.AgentStep}
		if checker.Speculative {
			key.keyHash = call.KeyHash
		}
		if previous := previousCalls[key]; previous != nil {
			checker.DuplicateCount++
			if maxDuplicateCount != Unlimited && checker.DuplicateCount > maxDuplicateCount {
				checker.addViolation(Duplicates,
					"call %v from %s at %v repeats the call from %s at %v to %v; the limit is %d duplicates",
					call.AgentStep, call.Worker, call.Start, previous.Worker, previous.Start, previous.End,
					maxDuplicateCount)
			}
		}
		isRolledBack := call.Outcome != Running && checker.Rollback.covers(call.Step, call.End)
		if call.Outcome != Failed && !isRolledBack {
			previousCalls[key] = call
		}
	}
}
