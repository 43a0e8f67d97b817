package history

import (
	"slices"
	"testing"
)

// rollBack returns a mutation that adds an abandoned history, in which agent a
// reached step 3 before a rollback to step 1, and then applies change.
func rollBack(change func(h *History, abandoned []Call)) func(*History) {
	return func(h *History) {
		step2 := h.Calls[3]
		step2.Start, step2.End, step2.AttemptHash, step2.ResultHash = 14, 15, 1, 1
		step3 := Call{AgentStep: AgentStep{"a", 3}, Start: 16, End: 17, Outcome: Answered, KeyHash: 1, InputHash: 1}
		h.Calls = slices.Insert(h.Calls, 3, step2, step3)
		h.Reads = append(h.Reads, Read{AgentStep: step2.AgentStep, Start: 16, End: 17, StatusCode: 200})
		h.Statuses[0].SavedSteps = 8
		h.Rollback = Rollback{Time: 19, KeptStep: 1}
		change(h, h.Calls[3:5])
	}
}

func TestRollbackExemptsOnlyTheAbandonedSteps(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(*History, []Call)
		expected []Property
	}{
		"valid": {func(*History, []Call) {}, nil},
		"undeclared": {func(h *History, _ []Call) { h.Rollback = Rollback{} },
			[]Property{Durability, ExactReads, SkewLimit, Headers, Duplicates}},
		"kept step is lost": {func(_ *History, abandoned []Call) { abandoned[0].InputHash++ }, []Property{Durability}},
		"call from the abandoned history": {
			func(_ *History, abandoned []Call) { abandoned[1].Start, abandoned[1].End = 30, 31 },
			[]Property{Durability, Headers}},
		"abandoned response is saved": {func(h *History, abandoned []Call) {
			abandoned[1].ResultHash, h.Calls[8].Outcome = h.Calls[8].ResultHash, Aborted
		}, []Property{Lockstep}},
		"key returns with another body": {func(h *History, abandoned []Call) {
			abandoned[1].KeyHash, abandoned[1].AttemptHash = h.Calls[8].KeyHash, 1
		}, []Property{Headers}},
		"running call with a true input is repeated": {
			func(_ *History, abandoned []Call) { abandoned[0].End = 20 }, []Property{Duplicates}},
		"stall after the rollback": {func(h *History, _ []Call) { h.Statuses = nil }, []Property{Progress}},
	} {
		limits := Limits{MaxStall: defaultLimits.MaxStall}
		requireViolations(t, limits, mutations{name: rollBack(testCase.change)}, testCase.expected...)
	}
}

func TestRollbackDoesNotExemptTheObservationsBeforeIt(t *testing.T) {
	requireBeforeRollback := func(name string, change func(*History), expected ...Property) {
		requireViolations(t, defaultLimits, mutations{name: func(h *History) {
			h.Rollback, h.FirstRollbackTime = Rollback{Time: 40}, 40
			change(h)
		}}, expected...)
	}
	requireBeforeRollback("valid", func(*History) {})
	requireBeforeRollback("between two rollbacks",
		func(h *History) { h.FirstRollbackTime, h.Statuses[1].SavedSteps = 30, 10 })
	requireBeforeRollback("saved_steps falls", func(h *History) { h.Statuses[1].SavedSteps = 10 }, Durability)
	requireBeforeRollback("record changes", func(h *History) { h.Reads[2].StatusCode = 200 }, Durability)
	requireBeforeRollback("404", func(h *History) { h.Reads[2].StatusCode = 404 }, ExactReads)
	requireBeforeRollback("skew", func(h *History) { h.Statuses[0].MaxStep = 3 }, SkewLimit)
	requireBeforeRollback("stall", func(h *History) { h.Statuses = h.Statuses[1:] }, Progress)
	requireBeforeRollback("omitted call", func(h *History) { h.Statuses[1].Usage.Calls = 5 }, Accounting)
}

func TestAnUndoneRollbackExemptsOnlyItsOwnDenials(t *testing.T) {
	requireUndone := func(name string, undone UndoneRollback, statusCode int, expected ...Property) {
		requireViolations(t, defaultLimits, mutations{name: func(h *History) {
			h.Reads[2].Start, h.Reads[2].StatusCode, h.UndoneRollback = 23, statusCode, undone
		}}, expected...)
	}
	requireUndone("valid", UndoneRollback{Interval{23, 24}, 1}, 409)
	requireUndone("kept step", UndoneRollback{Interval{23, 24}, 2}, 409, ExactReads)
	requireUndone("after the interval", UndoneRollback{Interval{22, 23}, 1}, 409, ExactReads)
	requireUndone("404", UndoneRollback{Interval{23, 24}, 1}, 404, ExactReads)
}
