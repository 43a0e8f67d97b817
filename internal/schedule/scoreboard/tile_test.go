package scoreboard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
	"outstep/test/fixtures/executors"
)

// drawExecution makes every property test of the package run concurrent tiles, and stop at a work limit.
func drawExecution(t *rapid.T) Execution {
	return Execution{
		Executor:     executors.RunConcurrently,
		MinSplitLoad: rapid.SampledFrom([]int{2, 8, 0}).Draw(t, "min_split_load"),
		WorkLimit:    rapid.SampledFrom([]int{0, 3000, 1}).Draw(t, "work_limit"),
	}
}

func drainUntilSettled(board *Scoreboard, ready []world.AgentIndex) []world.AgentIndex {
	for !board.IsSettled() {
		ready = board.DrainReady(ready)
	}
	return ready
}

// drawCornerTown has a crowd at the center of the world, where four tiles of every size meet. Every
// third agent instead runs along an axis at MaxSpeed, through the crowd or past it.
func drawCornerTown(t *rapid.T, random *rand.Rand) *pairwiseReference {
	const agentCount, stepCount, side = 60, 12, 1024
	rules := drawRules(t)
	rules.Width, rules.Height, rules.Radius, rules.MaxSpeed = side, side, 1+random.Int64N(24), 1+random.Int64N(12)
	reference := &pairwiseReference{
		config: Config{Rules: rules, LastStep: stepCount, Execution: drawExecution(t)},
		clocks: make([]world.Step, agentCount), history: make([][]world.State, stepCount+1),
	}
	for agent := range agentCount {
		position := moveRandomly(random, rules, world.Position{X: side / 2, Y: side / 2}, 8)
		if agent%3 == 0 {
			position = moveRandomly(random, rules, position, 4*rules.Radius)
		}
		speed := int32(rules.MaxSpeed)
		direction := []world.Position{{X: speed}, {X: -speed}, {Y: speed}, {Y: -speed}}[random.IntN(4)]
		for step := range int32(stepCount + 1) {
			state := world.State{Position: position, Public: &world.Value{Step: world.Step(step)}}
			if agent%3 == 0 {
				state.Position.X += (step - stepCount/2) * direction.X
				state.Position.Y += (step - stepCount/2) * direction.Y
			} else {
				position = moveRandomly(random, rules, position, rules.MaxSpeed)
			}
			reference.history[step] = append(reference.history[step], state)
		}
	}
	return reference
}

// Two scoreboards follow the same saves. The first releases the steps. The second has a delayed feed for each shard,
// so it also receives steps before those that they depend on, as it does after a failover.
func TestTilesReleaseWhatThePairwiseRuleDoesWithDelayedFeeds(t *testing.T) {
	maxTileCount := 0
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		reference := drawCornerTown(t, random)
		reference.config.Execution.Executor = func(taskCount int, runTask func(index int)) {
			maxTileCount = max(maxTileCount, taskCount)
			executors.RunConcurrently(taskCount, runTask)
		}
		feeds, leader := make([][]world.AgentIndex, 3), New(reference.config, reference.history[0])
		for ready := drainUntilSettled(leader, nil); len(ready) > 0; ready = drainUntilSettled(leader, ready) {
			index := random.IntN(len(ready))
			agent := ready[index]
			ready = slices.Delete(ready, index, index+1)
			leader.Advance(agent, reference.getState(int(agent), leader.GetClock(agent)+1))
			feeds[agent.GetShard(len(feeds))] = append(feeds[agent.GetShard(len(feeds))], agent)
		}
		board, released := New(reference.config, reference.history[0]), make([]bool, len(reference.clocks))
		for len(feeds) > 0 {
			feed := &feeds[random.IntN(len(feeds))]
			for range min(len(*feed), 1+random.IntN(60)) {
				agent := (*feed)[0]
				*feed, released[agent] = (*feed)[1:], false
				reference.clocks[agent]++
				board.Advance(agent, reference.getState(int(agent), reference.clocks[agent]))
			}
			feeds = slices.DeleteFunc(feeds, func(feed []world.AgentIndex) bool { return len(feed) == 0 })
			checkAgainstReference(t, board, reference, released)
		}
		require.Equal(t, reference.config.LastStep, board.GetLowestClock())
	})
	require.Greater(t, maxTileCount, 4)
}

// buildGrid returns side*side agents, 10 apart, that see the 4 nearest.
func buildGrid(side int32, execution Execution) *Scoreboard {
	states := make([]world.State, side*side)
	for agent := range side * side {
		position := world.Position{X: agent % side * 10, Y: agent / side * 10}
		states[agent] = world.State{Position: position, Public: &world.Value{}}
	}
	rules := world.Rules{Width: 1024, Height: 1024, Radius: 10, MaxSpeed: 1, MaxSkew: world.MaxSkew}
	return New(Config{Rules: rules, LastStep: 1000, Execution: execution}, states)
}

func TestTilesSplitWhereTheLoadIs(t *testing.T) {
	board := buildGrid(64, Execution{MinSplitLoad: 8})
	for _, agent := range board.DrainReady(nil) {
		if state := board.GetState(agent); max(state.Position.X, state.Position.Y) < 100 || agent == 64*64-1 {
			board.Advance(agent, state)
		}
	}
	board.updateFrontier()
	busy, quiet := board.tiles[:len(board.tiles)-1], board.tiles[len(board.tiles)-1]
	require.Equal(t, board.frontier.level-1, quiet.level)
	for _, tile := range busy {
		require.Less(t, len(tile.pending), 8)
	}
}

func TestWorkLimitBoundsEachCallAndKeepsSpansLong(t *testing.T) {
	const agentCount, workLimit = 32 * 32, 10_000
	board := buildGrid(32, Execution{WorkLimit: workLimit})
	for agent := range world.AgentIndex(agentCount) {
		board.SetIdlePeriod(agent, world.IdlePeriod{LastStep: 500, Wake: [2]world.Wake{world.WakeNever}[agent%2]})
	}
	var saves []world.AgentStep
	for !board.IsSettled() || board.HasRequestedSteps() {
		previousWork, previousCount := board.totalWork, len(saves)
		require.Empty(t, board.DrainReady(nil))
		saves = board.DrainIdleSteps(saves)
		require.Less(t, board.totalWork-previousWork, 2*workLimit)
		require.LessOrEqual(t, len(saves)-previousCount, workLimit/workPerResult)
	}
	require.Len(t, saves, agentCount)
	require.False(t, slices.ContainsFunc(saves, func(last world.AgentStep) bool { return last.Step != world.MaxSkew }))
	require.Equal(t, (1+world.MaxSkew)*agentCount/2*(1+workPerCheck), board.totalWork, "no sleeper needs a search")
}

func TestWorkLimitReleasesTheLowestStepsFirst(t *testing.T) {
	board := buildGrid(32, Execution{WorkLimit: 10_000})
	for agent := range world.AgentIndex(32 * 31) {
		board.Advance(agent, board.GetState(agent))
	}
	var clocks []world.Step
	for _, agent := range drainUntilSettled(board, nil) {
		clocks = append(clocks, board.GetClock(agent))
	}
	require.Len(t, clocks, 32*31)
	require.True(t, slices.IsSorted(clocks))
}
