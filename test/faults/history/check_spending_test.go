package history

import "testing"

const validCallCount = 9

// reportUsage returns a mutation that repeats a call with each outcome. The run then reports
// extraCallCount calls and the tokens of extraResponseCount responses more than those of its saved steps.
func reportUsage(state string, extraCallCount, extraResponseCount float64, outcomes ...Outcome) func(*History) {
	return func(h *History) {
		for _, outcome := range outcomes {
			call := repeatCall(h, outcome)
			call.Step, call.Start = lastStep+1, 40
		}
		usage := Usage{validCallCount + extraCallCount, (validCallCount + extraResponseCount) * TokensPerCall}
		h.QuiescentStatuses = []Status{{Start: 50, State: state, SavedSteps: validCallCount, Usage: usage}}
	}
}

func TestCheckRequiresExactUsageWithoutALostWorker(t *testing.T) {
	limits := Limits{MaxStall: defaultLimits.MaxStall}
	requireViolations(t, limits, mutations{
		"saved steps only":        reportUsage("paused", 0, 0),
		"429 is free":             reportUsage("paused", 0, 0, Rejected),
		"5xx is counted":          reportUsage("paused", 1, 0, Failed),
		"canceled before arrival": reportUsage("canceled", 1, 0),
	})
	requireViolations(t, limits, mutations{
		"429 is counted":        reportUsage("paused", 1, 0, Rejected),
		"5xx is omitted":        reportUsage("paused", 0, 0, Failed),
		"response lacks tokens": reportUsage("paused", 1, 0, Answered),
		"cancel omits a call":   reportUsage("canceled", 0, 0, Aborted),
	}, Accounting)
}

func TestCheckNeverAcceptsAnUndercount(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"running run":   func(h *History) { h.Statuses[1].Usage.Calls = 6 },
		"lost response": reportUsage("paused", 1, 0, Answered),
	})
	requireViolations(t, defaultLimits, mutations{
		"running run omits a call": func(h *History) { h.Statuses[1].Usage.Calls = 5 },
		"lost call is omitted":     reportUsage("paused", 1, 0, Aborted, Answered),
		"saved step lacks tokens":  reportUsage("paused", 0, -1),
		"tokens without a call":    reportUsage("paused", 0, 1),
	}, Accounting)
}

func TestCheckBoundsTheOvercountOfLostWorkers(t *testing.T) {
	reportOvercount := func(callCount float64, losses ...WorkerLoss) func(*History) {
		return func(h *History) {
			reportUsage("paused", callCount, 0)(h)
			h.WorkerLosses = losses
		}
	}
	alone := WorkerLoss{UnsentCallCount: 2}
	withCoordinator := WorkerLoss{UnsentCallCount: 2, IncludesCoordinator: true, SlotCount: 100}
	buildMutations := func(excessCount float64) mutations {
		return mutations{
			"no lost worker":       reportOvercount(excessCount),
			"two workers":          reportOvercount(4+excessCount, alone, alone),
			"with the coordinator": reportOvercount(27+excessCount, withCoordinator),
		}
	}
	requireViolations(t, defaultLimits, buildMutations(0))
	requireViolations(t, defaultLimits, buildMutations(1), Accounting)
}

func TestCheckEnforcesEachBudgetUntilTheNext(t *testing.T) {
	setBudget := func(limit Usage, end Time) func(*History) {
		return func(h *History) { h.Budgets = []Budget{{0, limit}, {end, Usage{}}} }
	}
	minTokens := float64((validCallCount - 8) * TokensPerCall)
	addTimeouts := func(count int, duration Time) func(*History) {
		return func(h *History) {
			for range count {
				call := repeatCall(h, Aborted)
				call.Step, call.Start, call.End = lastStep+1, 40, 40+duration
			}
			h.Budgets = []Budget{{0, Usage{Tokens: validCallCount * TokensPerCall}}}
		}
	}
	requireViolations(t, defaultLimits, mutations{
		"10 timeouts":    addTimeouts(10, defaultLimits.ModelTimeout),
		"calls":          setBudget(Usage{Calls: validCallCount}, 50),
		"tokens":         setBudget(Usage{Tokens: minTokens}, 50),
		"raised in time": setBudget(Usage{Calls: 6}, 30),
	})
	requireViolations(t, defaultLimits, mutations{
		"calls exceeded":      setBudget(Usage{Calls: validCallCount - 1}, 50),
		"tokens exceeded":     setBudget(Usage{Tokens: minTokens - 1}, 50),
		"9 crashed calls":     addTimeouts(9, 1),
		"more than the slots": addTimeouts(11, defaultLimits.ModelTimeout),
		"raised too late":     setBudget(Usage{Calls: 6}, 31),
		"timeout is billed": func(h *History) {
			repeatCall(h, Aborted)
			h.Budgets = []Budget{{0, Usage{Tokens: minTokens}}}
		},
	}, Spending)
}

func TestCheckEnforcesTheSpeculationBudgets(t *testing.T) {
	addExtraCalls := func(count int, inputOffset uint64) func(*History) {
		return func(h *History) {
			for index := range count {
				call := repeatCall(h, Aborted)
				call.KeyHash, call.InputHash = uint64(index), call.InputHash+inputOffset
			}
			h.Speculative = true
			reportUsage("paused", float64(count), 0)(h)
		}
	}
	limits := Limits{MaxStall: defaultLimits.MaxStall}
	requireViolations(t, limits, mutations{"8 extra": addExtraCalls(8, 0), "4 wrong": addExtraCalls(4, 1)})
	requireViolations(t, limits, mutations{"9 extra": addExtraCalls(9, 0), "5 wrong": addExtraCalls(5, 1)}, Spending)
}
