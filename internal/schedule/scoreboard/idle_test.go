package scoreboard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

// idleReference is a lockstep history in which calls declare idle periods.
type idleReference struct {
	*pairwiseReference
	// periods has an entry, possibly the zero value, for exactly the steps that are calls.
	periods   map[world.AgentStep]world.IdlePeriod
	wakeCount int
	// recipients lists those of each call's messages.
	recipients map[world.AgentStep][]world.AgentIndex
	// travelerLoadCount counts the loads that began with an underived fast move.
	travelerLoadCount int
}

func (reference *idleReference) listInput(agent int, step world.Step) []world.Neighbor {
	lockstep := *reference.pairwiseReference
	lockstep.clocks = slices.Repeat([]world.Step{step - 1}, len(lockstep.clocks))
	return lockstep.listNeighbors(agent, 0)
}

func (reference *idleReference) isWoken(agent int, step world.Step) bool {
	previous := reference.listInput(agent, step-1)
	return slices.ContainsFunc(reference.listInput(agent, step), func(neighbor world.Neighbor) bool {
		return !slices.ContainsFunc(previous, func(other world.Neighbor) bool {
			return other.Agent == neighbor.Agent && other.Public == neighbor.Public
		})
	})
}

func drawPeriod(random *rand.Rand, rules world.Rules, step world.Step, position world.Position) world.IdlePeriod {
	if random.IntN(4) == 0 {
		return world.IdlePeriod{}
	}
	length := 1 + random.IntN(12)
	period := world.IdlePeriod{SourceStep: step, LastStep: step + world.Step(length)}
	if random.IntN(3) == 0 {
		period.Wake = world.WakeNever
	}
	for range random.IntN(2) * random.IntN(length+1) {
		next := moveRandomly(random, rules, position, rules.MaxSpeed)
		period.Path, position = period.Path.AppendMove(position, next), next
	}
	return period
}

// addIdlePeriods keeps only the initial states of town.
func addIdlePeriods(town *pairwiseReference, random *rand.Rand) *idleReference {
	reference := &idleReference{pairwiseReference: town, periods: map[world.AgentStep]world.IdlePeriod{}}
	config, states := reference.config, reference.history[0]
	reference.history = reference.history[:1]
	periods := make([]world.IdlePeriod, len(states))
	for step := config.FirstStep + 1; step <= config.LastStep; step++ {
		states = slices.Clone(states)
		for agent := range states {
			state, period := &states[agent], &periods[agent]
			if period.Covers(step) && (period.Wake != world.WakeOnChange || !reference.isWoken(agent, step)) {
				state.Position, period.Path = period.Path.Follow(state.Position, 1)
				continue
			} else if period.Covers(step) {
				reference.wakeCount++
			}
			state.Position = moveRandomly(random, config.Rules, state.Position, config.Rules.MaxSpeed)
			if random.IntN(4) == 0 {
				state.Public = &world.Value{Step: step}
			}
			*period = drawPeriod(random, config.Rules, step, state.Position)
			reference.periods[world.AgentStep{Agent: world.AgentIndex(agent), Step: step}] = *period
		}
		reference.history = append(reference.history, states)
	}
	return reference
}

func (reference *idleReference) saveStep(t *rapid.T, board *Scoreboard, saved world.AgentStep) {
	if period, isCall := reference.periods[saved]; isCall {
		board.Advance(saved.Agent, reference.getState(int(saved.Agent), saved.Step))
		reference.declareStep(board, saved, period)
	} else {
		require.True(t, board.AdvanceIdle(saved))
	}
}

func (reference *idleReference) declareStep(board *Scoreboard, saved world.AgentStep, period world.IdlePeriod) {
	attributes := reference.getAttributes(int(saved.Agent), saved.Step)
	board.SetAttributes(saved.Agent, encodeAttributes(attributes.room, attributes.follows...))
	board.SetIdlePeriod(saved.Agent, period)
	for _, recipient := range reference.recipients[saved] {
		board.WakeAt(recipient, saved.Step+reference.config.Rules.Lookahead)
	}
}

// loadSavedSteps returns the scoreboard of a new coordinator.
func (reference *idleReference) loadSavedSteps(t *rapid.T) *Scoreboard {
	config := reference.config
	board := reference.replaySavedSteps(t, config)
	if board.NeedsReload() {
		config.KeepsHistories = true
		board = reference.replaySavedSteps(t, config)
	}
	for agent, clock := range reference.clocks {
		if reference.findLastArrival(agent, clock, board.GetHighestClock()) > clock {
			reference.travelerLoadCount++
			break
		}
	}
	return board
}

func (reference *idleReference) replaySavedSteps(t *rapid.T, config Config) *Scoreboard {
	board := New(config, reference.history[0])
	for agent := range world.AgentIndex(len(reference.clocks)) {
		initial := world.AgentStep{Agent: agent, Step: config.FirstStep}
		reference.declareStep(board, initial, reference.periods[initial])
	}
	for agent, clock := range reference.clocks {
		for step := reference.config.FirstStep + 1; step <= clock; step++ {
			reference.saveStep(t, board, world.AgentStep{Agent: world.AgentIndex(agent), Step: step})
		}
		board.TrimHistories()
	}
	return board
}

// checkDerivedClocks applies the pairwise rule to the saved and derived steps. calls has the released steps.
func (reference *idleReference) checkDerivedClocks(t *rapid.T, board *Scoreboard, calls []world.AgentStep) {
	derived := *reference.pairwiseReference
	derived.clocks = make([]world.Step, len(reference.clocks))
	for agent := range derived.clocks {
		derived.clocks[agent] = board.GetClock(world.AgentIndex(agent))
	}
	lastStep := min(reference.config.LastStep, slices.Min(reference.clocks)+reference.getSkewLimit())
	for agent, clock := range derived.clocks {
		latest := world.AgentStep{Agent: world.AgentIndex(agent), Step: clock}
		if clock > reference.clocks[agent] && !reference.ignoresNeighbors(latest) {
			require.Empty(t, derived.listBlockersOfSavedStep(latest), "%v is derived", latest)
		}
		next := world.AgentStep{Agent: latest.Agent, Step: clock + 1}
		if reference.attributes != nil && board.IsSettled() && next.Step <= lastStep {
			derived.checkPrediction(t, board, next.Agent)
		}
		if !board.IsSettled() || next.Step > lastStep || slices.Contains(calls, next) ||
			!reference.ignoresNeighbors(next) && len(derived.listBlockers(agent)) > 0 {
			continue
		}
		_, isCall := reference.periods[next]
		input := append(reference.listInput(agent, next.Step), world.Neighbor{Agent: next.Agent})
		require.True(t, isCall && slices.ContainsFunc(input, func(neighbor world.Neighbor) bool {
			return reference.clocks[neighbor.Agent] < clock
		}), "%v is neither derived nor released", next)
	}
}

func (reference *idleReference) ignoresNeighbors(step world.AgentStep) bool {
	for source := step; ; source.Step-- {
		if period, isCall := reference.periods[source]; isCall {
			return source != step && period.Wake != world.WakeOnChange
		}
	}
}

// runWithFailovers checks every release and derived step of a whole run.
func (reference *idleReference) runWithFailovers(t *rapid.T, random *rand.Rand) {
	board := reference.loadSavedSteps(t)
	var unsaved []world.AgentStep
	for slices.Min(reference.clocks) < reference.config.LastStep {
		for _, agent := range board.DrainReady(nil) {
			call := world.AgentStep{Agent: agent, Step: reference.clocks[agent] + 1}
			_, isCall := reference.periods[call]
			require.True(t, isCall && board.GetClock(agent) == call.Step-1, "%v is released", call)
			expected := reference.listInput(int(agent), call.Step)
			actual := board.AppendNeighbors(nil, agent)
			require.Len(t, actual, len(expected))
			require.False(t, slices.ContainsFunc(expected, func(neighbor world.Neighbor) bool {
				return reference.clocks[neighbor.Agent] < call.Step-1 || !slices.Contains(actual, neighbor)
			}), "the input of %v is unsaved or wrong", call)
			unsaved = append(unsaved, call)
		}
		if random.IntN(8) == 0 {
			reference.checkDerivedClocks(t, board, unsaved)
		}
		if random.IntN(20) == 0 {
			board.RequestDeferredSteps()
		}
		for _, last := range board.DrainIdleSteps(nil) {
			for step := reference.clocks[last.Agent] + 1; step <= last.Step; step++ {
				_, isCall := reference.periods[world.AgentStep{Agent: last.Agent, Step: step}]
				require.False(t, isCall, "step %d of agent %d is derived", step, last.Agent)
			}
			require.Equal(t, reference.getState(int(last.Agent), last.Step), board.GetState(last.Agent))
			unsaved = append(unsaved, last)
		}
		if len(unsaved) == 0 && (!board.IsSettled() || board.HasRequestedSteps()) {
			continue
		}
		require.NotEmpty(t, unsaved, "the run is deadlocked")
		for range 1 + random.IntN(len(unsaved))/2 {
			agent := unsaved[max(0, len(unsaved)-1-random.IntN(5))].Agent
			index := slices.IndexFunc(unsaved, func(step world.AgentStep) bool { return step.Agent == agent })
			reference.saveStep(t, board, unsaved[index])
			reference.clocks[agent] = unsaved[index].Step
			unsaved = slices.Delete(unsaved, index, index+1)
		}
		lowestClock := slices.Min(reference.clocks)
		require.Equal(t, lowestClock, board.GetLowestSavedClock())
		require.LessOrEqual(t, board.GetHighestClock()-lowestClock, reference.getSkewLimit())
		if random.IntN(20) == 0 || board.NeedsReload() {
			board, unsaved = reference.loadSavedSteps(t), nil
			_, _, found := board.FindMissingDependency()
			require.False(t, found, "no step was lost")
		}
	}
}

func TestDerivesTheIdleStepsOfLockstepAcrossFailovers(t *testing.T) {
	wakeCount := 0
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		drawTown := drawReference
		if rapid.Bool().Draw(t, "has_crowd_on_corner") {
			drawTown = drawCornerTown
		}
		reference := addIdlePeriods(drawTown(t, random), random)
		wakeCount += reference.wakeCount
		reference.runWithFailovers(t, random)
	})
	require.Positive(t, wakeCount)
}

func TestSleepingNeighborsReachTheSkewLimitWithoutASave(t *testing.T) {
	state := world.State{Public: &world.Value{}}
	rules := world.Rules{Width: 4, Height: 4, Radius: 4, MaxSpeed: 1, MaxSkew: 10}
	for _, wake := range []world.Wake{world.WakeOnChange, world.WakeNever, world.WakeOnMessage} {
		board := New(Config{Rules: rules, LastStep: 100}, []world.State{state, state})
		board.Advance(0, state)
		board.SetIdlePeriod(0, world.IdlePeriod{SourceStep: 1, LastStep: 50, Wake: wake})
		require.Equal(t, []world.AgentIndex{1}, board.DrainReady(nil))
		require.Equal(t, wake != world.WakeOnChange, board.GetClock(0) == 10, "only WakeOnChange waits for the laggard")

		board.Advance(1, state)
		board.SetIdlePeriod(1, world.IdlePeriod{SourceStep: 1, LastStep: 50})
		require.Empty(t, board.DrainReady(nil))
		require.ElementsMatch(t, []world.AgentStep{{Step: 11}, {Agent: 1, Step: 11}}, board.DrainIdleSteps(nil))
	}
}

func TestAPartialSaveDoesNotShortenTheNextSpans(t *testing.T) {
	rules := world.Rules{Width: 4, Height: 4, MaxSkew: 10}
	board := New(Config{Rules: rules, LastStep: 100}, []world.State{{Public: &world.Value{}}})
	board.SetIdlePeriod(0, world.IdlePeriod{LastStep: 100, Wake: world.WakeNever})
	drainAfterSave := func(step world.Step) []world.AgentStep {
		require.True(t, board.AdvanceIdle(world.AgentStep{Step: step}))
		require.Empty(t, board.DrainReady(nil))
		return board.DrainIdleSteps(nil)
	}
	require.Equal(t, []world.AgentStep{{Step: 10}}, drainAfterSave(0))
	require.Empty(t, drainAfterSave(3))
	require.False(t, board.HasDeferredSteps())
	require.Equal(t, []world.AgentStep{{Step: 20}}, drainAfterSave(10))
}
