package lockstep_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

// newSleeperHistory runs two agents for 8 steps within a radius of 3. At step 1, "a" at (0, 0) declares steps 2 to 7
// idle, with a path to (0, 1) and back. "b" is at (xs[step], 0), with the digit publics[step] as its public value.
func newSleeperHistory(t *testing.T, neverWakes bool, xs, publics string) *history {
	config := lockstep.Config{Rules: world.Rules{Width: 10, Height: 10, Radius: 3, MaxSpeed: 10}}
	getVisitor := func(step world.Step) world.Agent {
		return world.Agent{ID: "b", Position: world.Position{X: int32(xs[step] - '0')}, Public: []byte{publics[step]}}
	}
	config.Model = func(_ context.Context, agent world.AgentIndex, request *world.Request) (lockstep.Result, error) {
		if visitor := getVisitor(request.Step); agent == 1 {
			return lockstep.Result{Position: visitor.Position, Public: visitor.Public}, nil
		}
		result := lockstep.Result{Private: fmt.Append(nil, request.Step)}
		if home, door := (world.Position{}), (world.Position{Y: 1}); request.Step == 1 {
			path := world.Path{}.AppendMove(home, door).AppendMove(door, home)
			result.Idle = world.IdlePeriod{SourceStep: 1, LastStep: 7, Path: path}
			if neverWakes {
				result.Idle.Wake = world.WakeNever
			}
		}
		return result, nil
	}
	return runLockstep(t, config, []world.Agent{{ID: "a"}, getVisitor(0)}, 8)
}

func TestOnlyANewNeighborOrANewPublicValueWakesAnAgent(t *testing.T) {
	for name, testCase := range map[string]struct {
		neverWakes  bool
		xs, publics string
		// expected has "i" for each idle step of 1 to 8, and "c" for each call.
		expected string
	}{
		"no neighbor":                 {false, "999999999", "012345678", "ciiiiiic"},
		"arrival":                     {false, "999222222", "000000000", "ciiccccc"},
		"arrival at the call's step":  {false, "922222222", "000000000", "cccccccc"},
		"new public value":            {false, "222222222", "000011111", "ciiicccc"},
		"move and departure":          {false, "212129999", "000001111", "ciiiiiic"},
		"return":                      {false, "222292222", "000000000", "ciiiiccc"},
		"own path leaves and returns": {false, "333333333", "000000000", "ciiccccc"},
		"wake never":                  {true, "999222222", "012345678", "ciiiiiic"},
	} {
		t.Run(name, func(t *testing.T) {
			saved, kinds := newSleeperHistory(t, testCase.neverWakes, testCase.xs, testCase.publics), ""
			for _, records := range saved.steps[1:] {
				kinds += string("ci"[records[0].IdleStepCount])
			}
			require.Equal(t, testCase.expected, kinds)
			require.NoError(t, verifyHistory(t, saved))
		})
	}
}

func TestVerifierNamesAWrongIdleStep(t *testing.T) {
	type steps = [][]world.Record
	for cause, testCase := range map[string]struct {
		corrupt      func(steps)
		isRerun      bool
		expectedStep world.Step
	}{
		// Public.Step is left unchanged, so only the bytes show the change.
		"has another public value":  {func(s steps) { s[4][1].Public.Bytes = []byte("1") }, false, 5},
		`neighbor "b" is new or`:    {func(s steps) { s[4][1].Public.Bytes = nil }, false, 5}, // null in a call
		"no idle period covers it":  {func(s steps) { s[8][0].IdleStepCount = 1 }, false, 8},
		"saved as a call":           {func(s steps) { s[4][0].IdleStepCount = 0 }, false, 4},
		"leads to (0, 1)":           {func(s steps) { s[2][0].Position.Y = 0 }, false, 2},
		"leads to (0, 0)":           {func(s steps) { s[6][0].Position.Y = 1 }, false, 6},
		"idle step changes public":  {func(s steps) { s[4][0].Public.Bytes = []byte("1") }, false, 4},
		"idle step changes private": {func(s steps) { s[4][0].Private.Bytes = []byte("2") }, false, 4},
		"idle step has an output":   {func(s steps) { s[4][0].Output = []byte("1") }, false, 4},
		"which step 1 replaced":     {func(s steps) { s[4][0].Private = world.Value{} }, false, 4},
		"one of idle steps 1 to 7":  {func(s steps) { s[4][0].Idle.SourceStep = 0 }, false, 4},

		"declares idle steps 2 to 6": {func(s steps) { s[1][0].Idle.LastStep = 6 }, true, 1},
		`wake "never", but`:          {func(s steps) { s[1][0].Idle.Wake = world.WakeNever }, true, 1},
		"declares no idle steps":     {func(s steps) { s[1][0].Idle = world.IdlePeriod{} }, true, 1},
		"idle.path[1] is (0, 1)":     {func(s steps) { s[1][0].Idle.Path = s[1][0].Idle.Path[:2] }, true, 1},
	} {
		t.Run(cause, func(t *testing.T) {
			saved := newSleeperHistory(t, false, "222222222", "000000000")
			if !testCase.isRerun {
				saved.config.Model = nil
			}
			testCase.corrupt(saved.steps)
			var difference *lockstep.Difference
			require.ErrorAs(t, verifyHistory(t, saved), &difference)
			require.Contains(t, difference.Cause, cause)
			require.Equal(t, "a", difference.AgentID)
			require.Equal(t, testCase.expectedStep, difference.Step)
		})
	}
}

func TestVerifierNamesAnIdleStepThatIgnoredAnArrival(t *testing.T) {
	saved := newSleeperHistory(t, true, "999222222", "000000000")
	for _, records := range saved.steps {
		records[0].Idle.Wake = world.WakeOnChange
	}
	saved.config.Model = nil
	require.ErrorContains(t, verifyHistory(t, saved), `agent "a" step 4: saved as idle, but neighbor "b" is new`)
}

// computeRandomResult is a deterministic model on a 6 x 6 world that often declares idle steps.
func computeRandomResult(_ context.Context, _ world.AgentIndex, request *world.Request) (lockstep.Result, error) {
	random := rand.New(rand.NewPCG(world.ComputeRequestDigest(request), 0))
	drawPosition := func() world.Position { return world.Position{X: random.Int32N(6), Y: random.Int32N(6)} }
	result := lockstep.Result{Position: request.Agent.Position, Private: fmt.Append(nil, random.IntN(2))}
	if random.IntN(4) == 0 {
		result.Position, result.Public = drawPosition(), fmt.Append(nil, random.IntN(2))
	}
	if stepCount := world.Step(random.IntN(6)); stepCount > 0 {
		result.Idle = world.IdlePeriod{SourceStep: request.Step, LastStep: request.Step + stepCount}
		if random.IntN(4) == 0 {
			result.Idle.Wake = world.WakeNever
		}
		for from := result.Position; stepCount > 0 && random.IntN(2) == 0; stepCount-- {
			to := drawPosition()
			result.Idle.Path, from = result.Idle.Path.AppendMove(from, to), to
		}
	}
	return result, nil
}

func drawIdleHistory(t *rapid.T) *history {
	config := lockstep.Config{Seed: rapid.Uint64().Draw(t, "seed"), Model: computeRandomResult, Rules: world.Rules{
		Width: 6, Height: 6, MaxSpeed: 10, Radius: rapid.Int64Range(0, 8).Draw(t, "radius"),
		MaxNeighbors: rapid.IntRange(0, 3).Draw(t, "max_neighbors"),
	}}
	agents := make([]world.Agent, rapid.IntRange(1, 8).Draw(t, "agent_count"))
	for index := range agents {
		agents[index].ID = fmt.Sprint(index)
	}
	return runLockstep(t, config, agents, 20)
}

func TestIdleStepsMatchAComparisonOfWholeInputs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		saved := drawIdleHistory(t)
		listNeighbors := func(step int, agent world.AgentIndex) []world.Agent {
			var agents []world.Agent
			for _, record := range saved.steps[step-1] {
				id := saved.ids[record.Agent]
				agents = append(agents, world.Agent{ID: id, Position: record.Position, Public: record.Public.Bytes})
			}
			var input lockstep.Input
			lockstep.NewSnapshot(saved.config, 0, agents).BuildInput(&input, agent)
			return input.Request.Neighbors
		}
		for step := 2; step < len(saved.steps); step++ {
			for _, record := range saved.steps[step] {
				previous, period := listNeighbors(step-1, record.Agent), saved.steps[step-1][record.Agent].Idle
				hasChange := slices.ContainsFunc(listNeighbors(step, record.Agent), func(neighbor world.Agent) bool {
					return !slices.ContainsFunc(previous, func(earlier world.Agent) bool {
						return earlier.ID == neighbor.ID && bytes.Equal(earlier.Public, neighbor.Public)
					})
				})
				require.Equal(t, record.Step <= period.LastStep && (period.NeverWakes() || !hasChange), record.IsSpan())
			}
		}
	})
}

func TestVerifierCallsTheModelOnlyForCheckedCallsAndAcceptsOmittedValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		saved, expectedCount := drawIdleHistory(t), int64(0)
		saved.config.LastTrustedStep = world.Step(rapid.IntRange(0, 5).Draw(t, "last_trusted_step"))
		for _, records := range saved.steps {
			for index := range records {
				record := &records[index]
				if record.Private.Step < record.Step {
					record.Private.Bytes = nil
				}
				if record.IsSpan() {
					record.Public.Bytes = nil
				} else if record.Step > saved.config.LastTrustedStep {
					expectedCount++
				}
			}
		}
		var callCount atomic.Int64
		saved.config.Model = func(ctx context.Context, _ world.AgentIndex, r *world.Request) (lockstep.Result, error) {
			callCount.Add(1)
			return computeRandomResult(ctx, 0, r)
		}
		require.NoError(t, verifyHistory(t, saved))
		require.Equal(t, expectedCount, callCount.Load())
	})
}
