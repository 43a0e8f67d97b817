package scoreboard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

func TestRemoteEffectsMatchLockstepAcrossFailovers(t *testing.T) {
	travelerLoadCount := 0
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		reference := drawRemoteTown(t, random)
		reference.runWithFailovers(t, random)
		travelerLoadCount += reference.travelerLoadCount
	})
	require.Positive(t, travelerLoadCount)
}

func TestRemoteEffectsMatchLockstepInRegions(t *testing.T) {
	var coverage regionCoverage
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		drawRemoteTown(t, random).runWithRegions(t, random, &coverage)
	})
	require.Positive(t, coverage.delegatedCount)
	require.Positive(t, coverage.partialViewCount)
}

// checkCut compares FindMissingDependency with the pairwise rule, and returns its result.
func (reference *idleReference) checkCut(t *rapid.T) bool {
	run := regionRun{idleReference: reference, board: reference.loadSavedSteps(t)}
	derived, isBlocked := *reference.pairwiseReference, false
	derived.clocks = run.listDerivableClocks()
	for agent, clock := range reference.clocks {
		for step := slices.Min(reference.clocks) + 1; step <= clock; step++ {
			saved := world.AgentStep{Agent: world.AgentIndex(agent), Step: step}
			isBlocked = isBlocked || !run.ignoresNeighbors(saved) && len(derived.listBlockersOfSavedStep(saved)) > 0
		}
	}
	dependent, laggard, found := run.board.FindMissingDependency()
	require.Equal(t, isBlocked, found)
	if found {
		require.Contains(t, derived.listBlockersOfSavedStep(dependent), laggard)
	}
	return found
}

func TestRemoteEffectsRevealExactlyTheMissingDependencies(t *testing.T) {
	resultCounts := map[bool]int{}
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		reference := drawRemoteTown(t, random)
		run := regionRun{reference, t, random, reference.loadSavedSteps(t), nil, slices.Clone(reference.clocks)}
		for slices.Min(run.clocks) < min(run.config.LastStep, run.config.FirstStep+12) && !run.board.NeedsReload() {
			run.settle()
			agents := run.listUnsavedAgents()
			for _, agent := range agents[random.IntN(len(agents)):] {
				run.saveNextRecord(agent)
			}
			// One agent loses steps. The caller's check of the skew covers a loss below the lowest clock.
			agent, lowestClock := random.IntN(len(run.clocks)), slices.Min(run.clocks)
			if clock := run.clocks[agent]; clock > lowestClock && random.IntN(4) == 0 {
				run.clocks[agent] = lowestClock + world.Step(random.IntN(int(clock-lowestClock)))
				resultCounts[reference.checkCut(t)]++
				run.clocks[agent] = clock
			}
		}
	})
	require.Len(t, resultCounts, 2)
}

func TestFirstFollowerNeedsAReloadOnlyForADiscardedState(t *testing.T) {
	rules := world.Rules{Width: 1000, Height: 1, Radius: 1, MaxSpeed: 1, MaxSkew: 10}
	buildState := func(x, step world.Step) world.State {
		return world.State{Position: world.Position{X: int32(x + step)}, Public: &world.Value{Step: step}}
	}
	for _, test := range []struct {
		followedClock               world.Step
		keepsHistories, needsReload bool
	}{{2, false, false}, {3, false, true}, {8, false, true}, {8, true, false}} {
		config := Config{Rules: rules, LastStep: 20, KeepsHistories: test.keepsHistories}
		board := New(config, []world.State{buildState(0, 0), buildState(500, 0)})
		for step := range test.followedClock {
			board.DrainReady(nil)
			board.Advance(1, buildState(500, step+1))
		}
		board.Advance(0, buildState(0, 1))
		board.SetAttributes(0, encodeAttributes("", 1))
		require.Equal(t, test.needsReload, board.NeedsReload())
		if test.needsReload {
			require.Empty(t, board.DrainReady(nil))
		} else {
			require.Contains(t, board.DrainReady(nil), world.AgentIndex(0))
			require.Equal(t, []world.Neighbor{{Agent: 1, State: buildState(500, 1)}}, board.AppendNeighbors(nil, 0))
		}
	}
}

func buildRow(rules world.Rules, coordinates ...int32) *Scoreboard {
	var states []world.State
	for _, x := range coordinates {
		states = append(states, world.State{Position: world.Position{X: x}, Public: &world.Value{}})
	}
	rules.Width, rules.Height = 1000, 1
	return New(Config{Rules: rules, LastStep: 100}, states)
}

func TestWaitCausesNameEachReason(t *testing.T) {
	const slowest, nearby, follower, traveler, host, sleeper = 0, 1, 2, 3, 4, 5
	for maxSkew, limit := range map[world.Step]WaitCause{3: WaitCauseMaxSkew, 64: WaitCauseLookahead} {
		board := buildRow(world.Rules{Radius: 1, MaxSpeed: 1, MaxSkew: maxSkew, Lookahead: 4}, 0, 1, 100, 200, 300, 400)
		board.SetAttributes(follower, encodeAttributes("", slowest))
		path := world.Path{}.AppendMove(world.Position{X: 200}, world.Position{X: 300})
		board.SetIdlePeriod(traveler, world.IdlePeriod{LastStep: 1, Wake: world.WakeNever, Path: path})
		board.SetIdlePeriod(sleeper, world.IdlePeriod{LastStep: 50, Wake: world.WakeOnMessage})
		for _, agent := range []world.AgentIndex{nearby, follower, host, host} {
			board.Advance(agent, board.GetState(agent))
		}
		board.DrainReady(nil)
		for agent, expected := range map[world.AgentIndex]WaitCause{
			nearby: WaitCauseNearby, follower: WaitCauseFollowed, host: WaitCauseTraveler, sleeper: limit,
		} {
			blocker, throttled, ok := board.GetBlocker(agent)
			require.True(t, ok)
			require.Equal(t, expected, board.GetWaitCause(agent, blocker, throttled))
		}
	}
}

func TestCountersAndMessagesAllocateNoTablesOfAgents(t *testing.T) {
	board := buildRow(world.Rules{MaxSkew: 8, Lookahead: 2}, 0)
	board.WakeAt(0, 1)
	board.Advance(0, board.GetState(0))
	board.SetAttributes(0, world.EncodeAttributes(nil, nil, world.Counters{0, 2}))
	require.Nil(t, board.attributes)
	require.Nil(t, board.remoteStatuses)
	require.Empty(t, board.dueMessages)
	require.LessOrEqual(t, unsafe.Sizeof(agentStatus{}), uintptr(128))
}

// The sleeper's saved step 2 saw the derived step 1 of the nearest agent. After a failover,
// that agent is too far to block step 3, but without it the arrival would not seem new.
func TestWakeTestWaitsForThePreviousInputUnderMaxNeighbors(t *testing.T) {
	const sleeper, nearest, arrival = 0, 1, 2
	board := buildRow(world.Rules{Radius: 100, MaxSpeed: 10, MaxSkew: 8, MaxNeighbors: 1}, 500, 560, 449)
	path := world.Path{}.AppendMove(world.Position{X: 560}, world.Position{X: 550})
	board.SetIdlePeriod(nearest, world.IdlePeriod{LastStep: 50, Wake: world.WakeNever, Path: path})
	path = world.Path{0, 0}.AppendMove(world.Position{X: 500}, world.Position{X: 490})
	board.SetIdlePeriod(sleeper, world.IdlePeriod{LastStep: 50, Path: path})
	require.True(t, board.AdvanceIdle(world.AgentStep{Agent: sleeper, Step: 2}))
	state := board.GetState(arrival)
	board.Advance(arrival, state)
	state.Position.X = 459
	board.Advance(arrival, state)

	_, _, found := board.FindMissingDependency()
	require.False(t, found)
	board.DrainReady(nil)
	require.EqualValues(t, 2, board.GetClock(sleeper))
	require.False(t, board.IsIdle(sleeper))
}

func TestWakeTestSeesTheStateBeforeAFastMoveAtTheLowestClock(t *testing.T) {
	const sleeper, traveler, successor = 0, 1, 2
	board := buildRow(world.Rules{Radius: 10, MaxSpeed: 1, MaxSkew: 8, MaxNeighbors: 1, Lookahead: 3}, 500, 501, 505)
	path := world.Path{0, 0}.AppendMove(world.Position{X: 501}, world.Position{X: 900})
	board.SetIdlePeriod(traveler, world.IdlePeriod{LastStep: 2, Wake: world.WakeNever, Path: path})
	board.SetIdlePeriod(sleeper, world.IdlePeriod{LastStep: 50})
	require.True(t, board.AdvanceIdle(world.AgentStep{Agent: sleeper, Step: 2}))
	require.True(t, board.AdvanceIdle(world.AgentStep{Agent: traveler, Step: 2}))
	advanceInPlace(board, traveler, 2)
	advanceInPlace(board, successor, 2)
	require.Contains(t, board.DrainReady(nil), world.AgentIndex(sleeper))
}

func TestTravelerThatEntersAHaloWithItsCallIsDerivedThere(t *testing.T) {
	const resident, traveler = 0, 1
	board := buildRow(world.Rules{Radius: 1, MaxSpeed: 1, MaxSkew: 8, Lookahead: 3}, 50, 106)
	board.DrainReady(nil)
	regions := createRegions(board, 100)
	settleRegions(t, board, regions)
	require.False(t, regions[0].hasAgent(traveler))

	board.Advance(traveler, world.State{Position: world.Position{X: 105}, Public: board.GetState(traveler).Public})
	path := world.Path{0, 0}.AppendMove(world.Position{X: 105}, world.Position{X: 50})
	board.SetIdlePeriod(traveler, world.IdlePeriod{SourceStep: 1, LastStep: 3, Wake: world.WakeNever, Path: path})
	advanceInPlace(board, resident, 3)
	settleRegions(t, board, regions)
	require.Empty(t, board.DrainReady(nil), "the traveler's arrival is not saved")

	require.True(t, board.AdvanceIdle(world.AgentStep{Agent: traveler, Step: 3}))
	settleRegions(t, board, regions)
	require.Len(t, board.AppendNeighbors(nil, resident), 1)
}

// declareJump lets an agent at step 0 move to x in step 1.
func declareJump(board *Scoreboard, agent world.AgentIndex, x int32) {
	path := world.Path{}.AppendMove(board.GetState(agent).Position, world.Position{X: x})
	board.SetIdlePeriod(agent, world.IdlePeriod{LastStep: 1, Wake: world.WakeNever, Path: path})
}

func TestLaggardStillSeesAnAgentThatHasTraveledAway(t *testing.T) {
	const laggard, traveler = 0, 1
	board := buildRow(world.Rules{Radius: 1, MaxSpeed: 1, MaxSkew: 8, Lookahead: 4}, 500, 501)
	expected := []world.Neighbor{{Agent: traveler, State: board.GetState(traveler)}}
	declareJump(board, traveler, 900)
	require.True(t, board.AdvanceIdle(world.AgentStep{Agent: traveler, Step: 1}))
	require.Contains(t, board.DrainReady(nil), world.AgentIndex(traveler))
	advanceInPlace(board, traveler, 1)
	require.Equal(t, expected, board.AppendNeighbors(nil, laggard))
}

func TestCutCheckDerivesASavedFastPath(t *testing.T) {
	const host, traveler = 0, 1
	board := buildRow(world.Rules{Radius: 1, MaxSpeed: 1, MaxSkew: 8, Lookahead: 4}, 300, 900)
	declareJump(board, traveler, 300)
	advanceInPlace(board, host, 3)
	dependent, laggard, found := board.FindMissingDependency()
	require.True(t, found)
	require.Equal(t, world.AgentStep{Agent: host, Step: 3}, dependent)
	require.EqualValues(t, traveler, laggard)
}

func TestIdleStepsOfAFollowedAgentAreSavedAtOnceInRegions(t *testing.T) {
	const follower, sleeper = 1, 2
	board := buildRow(world.Rules{Radius: 1, MaxSpeed: 1, MaxSkew: 10}, 0, 100, 900)
	board.SetAttributes(follower, encodeAttributes("", sleeper))
	board.DrainReady(nil)
	regions := createRegions(board, 500)
	advanceInPlace(board, sleeper, 2)
	board.SetIdlePeriod(sleeper, world.IdlePeriod{SourceStep: 2, LastStep: 100, Wake: world.WakeNever})
	settleRegions(t, board, regions)
	require.Equal(t, []world.AgentStep{{Agent: sleeper, Step: 10}}, board.DrainIdleSteps(nil))
}

func TestOnlyTwoVersionsKeepTheirFollows(t *testing.T) {
	const follower, sleeper, lastStep = 0, 1, 6
	for _, isAsleep := range []bool{false, true} {
		board := buildRow(world.Rules{Radius: 1, MaxSpeed: 1, MaxSkew: 10}, 0, 100, 200, 300)
		if isAsleep {
			board.SetIdlePeriod(sleeper, world.IdlePeriod{LastStep: 50, Wake: world.WakeNever})
		}
		board.SetAttributes(follower, encodeAttributes("", sleeper))
		for step := range world.AgentIndex(lastStep) {
			advanceInPlace(board, follower, 1)
			advanceInPlace(board, 2, 1)
			advanceInPlace(board, 3, 1)
			if step > 0 {
				board.SetAttributes(follower, encodeAttributes("", 2+step%2))
			}
		}
		require.NotEmpty(t, board.findAttributes(follower, lastStep-1).follows)
		for step := range world.Step(lastStep - 1) {
			require.Empty(t, board.findAttributes(follower, step).follows)
		}
		dependent, laggard, found := board.FindMissingDependency()
		require.Equal(t, !isAsleep, found)
		if found {
			require.Equal(t, world.AgentStep{Agent: follower, Step: 2}, dependent)
			require.EqualValues(t, sleeper, laggard)
		}
	}
}
