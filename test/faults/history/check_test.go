package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

const lastStep = 3

// Agents a and b are exactly the radius apart, and c has no neighbor.
var initialStates = []State{{ID: "a"}, {ID: "b", X: 3, Y: 4}, {ID: "c", X: 4, Y: 9}}

func buildState(agent, step int) *State {
	state := initialStates[agent]
	if step > 0 {
		state.Public = fmt.Appendf(nil, "%d", step)
	}
	return &state
}

func formatRecord(agent, step int) string {
	state, public := buildState(agent, step), "null"
	if step > 0 {
		public = string(state.Public)
	}
	return fmt.Sprintf(`{"id":%q,"step":%d,"x":%d,"y":%d,"public":%s,"private":null,"output":null}`, state.ID, step,
		state.X, state.Y, public)
}

func formatSteps(first, last int) string {
	var text strings.Builder
	for step := first; step <= last; step++ {
		for agent := range initialStates {
			text.WriteString(formatRecord(agent, step) + "\n")
		}
	}
	return text.String()
}

// buildValidHistory returns a lockstep run in which step s is called at time 10s and answered at 10s + 1 + agent index.
func buildValidHistory(t *testing.T) History {
	export, err := ReadExport(strings.NewReader(formatSteps(0, lastStep)), lastStep)
	require.NoError(t, err)
	history := History{Rules: Rules{Seed: 7, Radius: 5, MaxSkew: 1}, Initial: slices.Clone(initialStates),
		Export: export, Observed: Interval{0, 40}}
	for step := 1; step <= lastStep; step++ {
		start := Time(10 * step)
		for agent, state := range initialStates {
			var neighborHashes []uint64
			if agent < 2 {
				neighborHashes = []uint64{buildState(1-agent, step-1).HashVisible()}
			}
			inputHash := HashInput(7, step, buildState(agent, step-1).HashOwn(), neighborHashes)
			history.Calls = append(history.Calls, Call{
				AgentStep: AgentStep{state.ID, step}, Start: start, End: start + 1 + Time(agent), Outcome: Answered,
				KeyHash: inputHash, BodyHash: inputHash, InputHash: inputHash,
				ResultHash: buildState(agent, step).HashResult(),
			})
		}
		history.Statuses = append(history.Statuses, Status{
			Start: start + 7, End: start + 8, MinStep: step, MaxStep: step, SavedSteps: 3 * step,
			Usage: Usage{Calls: 100}, // A running run may report its reserved calls too.
		})
	}
	history.Reads = []Read{
		{AgentStep: AgentStep{"a", 2}, Start: 21, End: 22, StatusCode: 200,
			BodyHash: xxhash.Sum64String(formatRecord(0, 2))},
		{AgentStep: AgentStep{"", 2}, Start: 21, End: 25, StatusCode: 200,
			BodyHash: xxhash.Sum64String(formatSteps(2, 2))},
		{AgentStep: AgentStep{"a", 2}, Start: 21, End: 39, StatusCode: 409},
		{AgentStep: AgentStep{"b", 2}, Start: 24, End: 39, StatusCode: 409},
		{AgentStep: AgentStep{"c", 1}, Start: 19, End: 20, StatusCode: 503},
	}
	return history
}

// repeatCall appends another attempt at the first call.
func repeatCall(history *History, outcome Outcome) *Call {
	call := history.Calls[0]
	call.AttemptHash, call.Outcome = uint64(len(history.Calls)), outcome
	history.Calls = append(history.Calls, call)
	return &history.Calls[len(history.Calls)-1]
}

// mutations maps the name of a subtest to its change of the valid history.
type mutations map[string]func(*History)

var defaultLimits = Limits{MaxStall: 20, MaxDuplicateCount: 1, SlotCount: 10, ModelTimeout: 10}

// requireViolations requires that each mutation violates exactly the expected properties.
func requireViolations(t *testing.T, limits Limits, changes mutations, expected ...Property) {
	for name, mutate := range changes {
		t.Run(name, func(t *testing.T) {
			history := buildValidHistory(t)
			mutate(&history)
			report := Check(history, limits)
			require.ElementsMatch(t, expected, slices.Collect(maps.Keys(report.ViolationCounts)), report.String())
		})
	}
}

func TestCheckAcceptsValidHistories(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"unchanged":               func(*History) {},
		"discarded misprediction": func(h *History) { h.Speculative = true; repeatCall(h, Answered).InputHash++ },
		"discarded second answer": func(h *History) { repeatCall(h, Answered).ResultHash++ },
		"stall within outage":     func(h *History) { h.Observed.End, h.Outages = 70, []Interval{{40, 60}} },
		"idle after completion":   func(h *History) { h.Observed.End, h.Statuses[2].State = 70, "completed" },
		"unbilled retries":        func(h *History) { repeatCall(h, Rejected); repeatCall(h, Rejected) },
		"503 for the status":      func(h *History) { h.StatusFailures = []StatusFailure{{StatusCode: 503}} },
		"retries after 5xx": func(h *History) {
			repeatCall(h, Failed)
			repeatCall(h, Answered)
			h.Calls[0].Outcome = Failed
		},
	})
}

func TestCheckFindsWrongRecords(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"changed initial state":    func(h *History) { h.Initial[2].X++ },
		"record without answer":    func(h *History) { h.Calls[4].ResultHash++ },
		"record from aborted call": func(h *History) { h.Calls[4].Outcome = Aborted },
		"cached for another input": func(h *History) { h.Calls[4].Outcome = Cached },
		"saved misprediction":      func(h *History) { h.Speculative = true; h.Calls[4].InputHash++ },
		"nondeterministic answer":  func(h *History) { h.Deterministic = true; repeatCall(h, Answered).ResultHash++ },
	}, Lockstep)
	requireViolations(t, defaultLimits, mutations{
		"missing neighbor": func(h *History) { h.Rules.Radius++ },
		"extra neighbor":   func(h *History) { h.Rules.Radius-- },
	}, Lockstep, Durability)
}

func TestCheckFindsLostSteps(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"input with lost state":         func(h *History) { repeatCall(h, Answered).InputHash++ },
		"unreadable steps":              func(h *History) { h.Export, h.IsUnreadable = nil, true },
		"saved_steps decreases":         func(h *History) { h.Statuses[1].SavedSteps = 10 },
		"record changes without export": func(h *History) { h.Export, h.Reads[2].StatusCode = nil, 200 },
	}, Durability)
}

func TestCheckFindsWrongReads(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"wrong record":        func(h *History) { h.Reads[0].BodyHash++ },
		"early completion":    func(h *History) { h.Statuses[2].State, h.Statuses[2].StepCount = "completed", 4 },
		"wrong snapshot":      func(h *History) { h.Reads[1].BodyHash++ },
		"early snapshot":      func(h *History) { h.Reads[1].End = 22 },
		"409 after record":    func(h *History) { h.Reads[2].Start = 23 },
		"409 after snapshot":  func(h *History) { h.Reads[3].Start = 26 },
		"409 after status":    func(h *History) { h.Reads[4].StatusCode = 409 },
		"404 for the status":  func(h *History) { h.StatusFailures = []StatusFailure{{StatusCode: 404}} },
		"invalid status":      func(h *History) { h.StatusFailures = []StatusFailure{{StatusCode: 200}} },
		"503 after recovery":  func(h *History) { h.Reads[4].IsFinal = true },
		"hung after recovery": func(h *History) { h.Reads[4].IsFinal, h.Reads[4].StatusCode = true, 0 },
		"404":                 func(h *History) { h.Reads[2].StatusCode = 404 },
	}, ExactReads)
}

func TestCheckFindsExcessiveSkew(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"call":   func(h *History) { h.Calls[3].Start = 12 },
		"status": func(h *History) { h.Statuses[0].MaxStep = 3 },
	}, SkewLimit)
}

func TestCheckFindsStalls(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"in mid-run": func(h *History) { h.Statuses = h.Statuses[1:] },
		"at the end": func(h *History) { h.Observed.End = 70 },
	}, Progress)
}

func TestCheckFindsWrongHeaders(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"shared key":     func(h *History) { h.Calls[1].KeyHash, h.Calls[1].AttemptHash = h.Calls[0].KeyHash, 1 },
		"changed key":    func(h *History) { repeatCall(h, Rejected).KeyHash++ },
		"repeated token": func(h *History) { repeatCall(h, Rejected).AttemptHash = 0 },
	}, Headers)
}

func TestCheckFindsDuplicateCalls(t *testing.T) {
	requireViolations(t, defaultLimits, mutations{
		"aborted and answered": func(h *History) { repeatCall(h, Aborted); repeatCall(h, Answered) },
		"failed and cached":    func(h *History) { repeatCall(h, Failed); repeatCall(h, Cached) },
		"same key with speculation": func(h *History) {
			h.Speculative = true
			repeatCall(h, Aborted)
			repeatCall(h, Answered)
		},
	}, Duplicates)
}

func TestReadExportRefusesIncompleteOrUnorderedInput(t *testing.T) {
	valid := formatSteps(0, lastStep)
	for name, text := range map[string]string{
		"empty":          "",
		"missing step":   formatSteps(0, lastStep-1),
		"missing record": strings.Replace(valid, formatRecord(1, 2)+"\n", "", 1),
		"unordered ids":  strings.ReplaceAll(valid, `"a"`, `"z"`),
		"truncated line": valid[:len(valid)-5],
	} {
		_, err := ReadExport(strings.NewReader(text), lastStep)
		require.Error(t, err, name)
	}
}

func TestFindDifferenceReturnsTheFirstChangedStep(t *testing.T) {
	changed, err := ReadExport(
		strings.NewReader(strings.Replace(formatSteps(0, lastStep), `"public":2`, `"public":2.0`, 1)), lastStep)
	require.NoError(t, err)
	step, found := buildValidHistory(t).Export.FindDifference(changed)
	require.True(t, found)
	require.Equal(t, 2, step)
}
