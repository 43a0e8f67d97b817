package scoreboard

import (
	"cmp"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

// pairwiseReference applies the readiness rule to every pair, with no index and no incremental state.
type pairwiseReference struct {
	config  Config
	history [][]world.State // by step - FirstStep, then agent
	clocks  []world.Step
	// attributes is nil, or indexed like history.
	attributes [][]referenceAttributes
}

type referenceAttributes struct {
	room    string
	follows []world.AgentIndex
}

func (reference *pairwiseReference) getAttributes(agent int, step world.Step) referenceAttributes {
	if reference.attributes == nil {
		return referenceAttributes{}
	}
	return reference.attributes[step-reference.config.FirstStep][agent]
}

// getSkewLimit does not use Rules.GetSkewLimit, which it tests.
func (reference *pairwiseReference) getSkewLimit() world.Step {
	return min(reference.config.Rules.MaxSkew, cmp.Or(reference.config.Rules.Lookahead, world.MaxSkew))
}

func (reference *pairwiseReference) getState(agent int, step world.Step) world.State {
	return reference.history[step-reference.config.FirstStep][agent]
}

// listNeighbors returns the agent's neighbors among the agents whose clock is at least minClock.
func (reference *pairwiseReference) listNeighbors(agent int, minClock world.Step) []world.Neighbor {
	neighbors, step := reference.listNearby(agent, minClock), reference.clocks[agent]
	for _, followed := range reference.getAttributes(agent, step).follows {
		neighbor := world.Neighbor{Agent: followed, State: reference.getState(int(followed), step)}
		if reference.clocks[followed] >= minClock && !slices.Contains(neighbors, neighbor) {
			neighbors = append(neighbors, neighbor)
		}
	}
	return neighbors
}

// listNearby is listNeighbors without follows, nearest first.
func (reference *pairwiseReference) listNearby(agent int, minClock world.Step) (neighbors []world.Neighbor) {
	rules, step := reference.config.Rules, reference.clocks[agent]
	center := reference.getState(agent, step).Position
	for other, clock := range reference.clocks {
		state := reference.getState(other, step)
		if other != agent && clock >= minClock && rules.Metric.IsWithin(center, state.Position, rules.Radius) &&
			reference.getAttributes(other, step).room == reference.getAttributes(agent, step).room {
			neighbors = append(neighbors, world.Neighbor{Agent: world.AgentIndex(other), State: state})
		}
	}
	slices.SortStableFunc(neighbors, func(a, b world.Neighbor) int {
		return cmp.Compare(rules.Metric.GetSquaredDistance(center, a.Position),
			rules.Metric.GetSquaredDistance(center, b.Position))
	})
	if rules.MaxNeighbors > 0 {
		return neighbors[:min(len(neighbors), rules.MaxNeighbors)]
	}
	return neighbors
}

func (reference *pairwiseReference) listBlockers(agent int) (blockers []world.AgentIndex) {
	rules, step := reference.config.Rules, reference.clocks[agent]
	center, squaredCutoff := reference.getState(agent, step).Position, rules.Radius*rules.Radius
	if rules.MaxNeighbors > 0 {
		if known := reference.listNearby(agent, step); len(known) == rules.MaxNeighbors {
			squaredCutoff = rules.Metric.GetSquaredDistance(center, known[len(known)-1].Position)
		}
	}
	for other, clock := range reference.clocks {
		if clock >= step {
			continue
		}
		arrival := reference.findLastArrival(other, clock, step)
		squaredDistance := rules.Metric.GetSquaredDistance(center, reference.getState(other, arrival).Position)
		if isRootWithin(squaredDistance, squaredCutoff, int64(step-arrival)*rules.MaxSpeed) ||
			slices.Contains(reference.getAttributes(agent, step).follows, world.AgentIndex(other)) {
			blockers = append(blockers, world.AgentIndex(other))
		}
	}
	return blockers
}

// findLastArrival returns the last step up to lastStep whose move exceeds MaxSpeed, or firstStep if that is later.
func (reference *pairwiseReference) findLastArrival(agent int, firstStep, lastStep world.Step) world.Step {
	rules := reference.config.Rules
	for step := lastStep; step > firstStep && rules.Lookahead > 0; step-- {
		from, to := reference.getState(agent, step-1).Position, reference.getState(agent, step).Position
		if !rules.Metric.IsWithin(from, to, rules.MaxSpeed) {
			return step
		}
	}
	return firstStep
}

// isRootWithin reports whether sqrt(a) <= sqrt(b) + margin, for margin >= 0,
// as a <= b + margin^2 + floor(sqrt(4*margin^2*b)).
func isRootWithin(a, b, margin int64) bool {
	if a <= b || margin == 0 {
		return a <= b
	}
	// Every term is below 2^37, so the rounding error is below 2^-14.
	if excess := math.Sqrt(float64(a)) - math.Sqrt(float64(b)) - float64(margin); math.Abs(excess) > 0.01 {
		return excess < 0
	}
	var squaredMargin, limit big.Int
	squaredMargin.Mul(big.NewInt(margin), big.NewInt(margin))
	limit.Mul(&squaredMargin, big.NewInt(b)).Lsh(&limit, 2).Sqrt(&limit)
	return limit.Add(&limit, &squaredMargin).Cmp(big.NewInt(a-b)) >= 0
}

func drawRules(t *rapid.T) world.Rules {
	sizes := rapid.SampledFrom([]int64{40, 12, 300, 256, 1, 2, 5, world.MaxCoordinate - 1, world.MaxCoordinate})
	rules := world.Rules{
		Width: sizes.Draw(t, "width"), Height: sizes.Draw(t, "height"),
		Metric:       rapid.SampledFrom([]world.Metric{world.Euclidean, world.Chebyshev}).Draw(t, "metric"),
		MaxSkew:      rapid.SampledFrom([]world.Step{world.MaxSkew, 5, 2, 1}).Draw(t, "max_skew"),
		MaxNeighbors: rapid.SampledFrom([]int{0, 3, 1, 8, 1000}).Draw(t, "max_neighbors"),
	}
	side := max(rules.Width, rules.Height)
	lengths := rapid.SampledFrom([]int64{side / 16, 1, side / 4, 0, 5, side, world.MaxCoordinate})
	rules.Radius, rules.MaxSpeed = lengths.Draw(t, "radius"), lengths.Draw(t, "max_speed")
	return rules
}

// moveRandomly favors moves of exactly limit, which expose an inclusive bound taken as exclusive.
func moveRandomly(random *rand.Rand, rules world.Rules, from world.Position, limit int64) world.Position {
	drawCoordinate := func(from int32, size int64) int32 {
		offset := []int64{0, limit, -limit, random.Int64N(2*limit+1) - limit}[min(random.IntN(6), 3)]
		return int32(min(max(int64(from)+offset, 0), size-1))
	}
	for {
		to := world.Position{X: drawCoordinate(from.X, rules.Width), Y: drawCoordinate(from.Y, rules.Height)}
		if rules.Metric.IsWithin(from, to, limit) {
			return to
		}
	}
}

func drawReference(t *rapid.T, random *rand.Rand) *pairwiseReference {
	rules := drawRules(t)
	agentCount := rapid.SampledFrom([]int{12, 70, 150, 3, 1}).Draw(t, "agent_count")
	stepCount := min(2+400/agentCount, 80)
	firstStep := rapid.SampledFrom([]world.Step{0, world.MaxStep - 80}).Draw(t, "first_step")
	spread := rapid.SampledFrom([]int64{max(rules.Width, rules.Height) / 2, 3, 0}).Draw(t, "spread")
	reference := &pairwiseReference{
		config: Config{
			Rules: rules, FirstStep: firstStep, LastStep: firstStep + world.Step(stepCount),
			Execution: drawExecution(t),
		},
		clocks: slices.Repeat([]world.Step{firstStep}, agentCount),
	}
	center := world.Position{X: int32(rules.Width / 2), Y: int32(rules.Height / 2)}
	states := slices.Repeat([]world.State{{Position: center}}, agentCount)
	for step, limit := firstStep, spread; step <= reference.config.LastStep; step, limit = step+1, rules.MaxSpeed {
		states = slices.Clone(states)
		for agent, state := range states {
			position := moveRandomly(random, rules, state.Position, limit)
			states[agent] = world.State{Position: position, Public: &world.Value{Step: step}}
		}
		reference.history = append(reference.history, states)
	}
	return reference
}

// checkAgainstReference drains the board and compares every agent's readiness.
func checkAgainstReference(t *rapid.T, board *Scoreboard, reference *pairwiseReference, released []bool) {
	for _, agent := range drainUntilSettled(board, nil) {
		require.False(t, released[agent], "agent %d was released twice", agent)
		released[agent] = true
	}
	lowestClock := slices.Min(reference.clocks)
	require.Equal(t, lowestClock, board.GetLowestClock())
	require.Equal(t, slices.Max(reference.clocks), board.GetHighestClock())
	for agent, clock := range reference.clocks {
		blocker, throttled, waiting := board.GetBlocker(world.AgentIndex(agent))
		if clock == reference.config.LastStep {
			require.False(t, released[agent] || waiting, "agent %d is complete", agent)
		} else if clock+1-lowestClock > reference.config.Rules.MaxSkew {
			require.True(t, !released[agent] && throttled && reference.clocks[blocker] == lowestClock,
				"agent %d is throttled", agent)
		} else if blockers := reference.listBlockers(agent); len(blockers) > 0 {
			require.True(t, !released[agent] && !throttled && slices.Contains(blockers, blocker),
				"agent %d is blocked by %v", agent, blockers)
		} else {
			require.True(t, released[agent] && !waiting, "agent %d is ready", agent)
			expected, actual := reference.listNeighbors(agent, 0), board.AppendNeighbors(nil, world.AgentIndex(agent))
			for _, neighbors := range [][]world.Neighbor{expected, actual} {
				slices.SortFunc(neighbors, func(a, b world.Neighbor) int { return cmp.Compare(a.Agent, b.Agent) })
			}
			require.True(t, slices.Equal(expected, actual),
				"agent %d has neighbors %v, expected %v", agent, actual, expected)
		}
	}
}

func TestReleasesExactlyWhatThePairwiseRuleReleases(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		reference := drawReference(t, random)
		// After a failover, steps arrive that this board never released.
		unreleasedShare := rapid.SampledFrom([]float64{0, 0.02, 1}).Draw(t, "unreleased_share")
		board := New(reference.config, reference.history[0])
		released := make([]bool, len(reference.clocks))
		for board.GetLowestClock() < reference.config.LastStep {
			checkAgainstReference(t, board, reference, released)
			remaining := 1 + random.IntN(1+len(released)/4)
			// Agent 0 comes last, so it straggles and the clocks spread.
			for _, index := range append(random.Perm(len(released)-1), -1) {
				agent := index + 1
				if remaining > 0 && reference.clocks[agent] < reference.config.LastStep &&
					(released[agent] || random.Float64() < unreleasedShare) {
					remaining--
					released[agent] = false
					reference.clocks[agent]++
					board.Advance(world.AgentIndex(agent), reference.getState(agent, reference.clocks[agent]))
				}
			}
		}
		checkAgainstReference(t, board, reference, released)
	})
}

func TestDistanceBoundComparisonIsExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Near perfect squares, the two sides differ by less than a float64 resolves.
		near, far := rapid.Int64Range(1, 1<<29).Draw(t, "near"), rapid.Int64Range(1<<29, 3<<29-1<<27).Draw(t, "far")
		offsets := rapid.Int64Range(-1, 1)
		a := distanceBound{far*far + offsets.Draw(t, "far_offset"), far - near}
		b := distanceBound{near*near + offsets.Draw(t, "near_offset"), 0}
		expected := isRootWithin(a.squaredDistance, b.squaredDistance, a.travel)
		isEqual := a == b || a.squaredDistance == far*far && b.squaredDistance == near*near
		require.Equal(t, expected, a.isAtMost(b))
		require.Equal(t, !expected || isEqual, b.isAtMost(a))
	})
}

func TestTiesBetweenCrowdedPointsGoToTheLowestIndexes(t *testing.T) {
	rules := world.Rules{Width: 16, Height: 1, Radius: 5, MaxSkew: 1, MaxNeighbors: 200}
	states := make([]world.State, 1000)
	for agent := range states {
		states[agent].Position.X = int32(10 * (agent % 2))
	}
	states[0].Position.X = 5
	config := Config{Rules: rules, LastStep: 1}
	reference := pairwiseReference{config, [][]world.State{states}, make([]world.Step, len(states)), nil}
	require.ElementsMatch(t, reference.listNeighbors(0, 0), New(reference.config, states).AppendNeighbors(nil, 0))
}

func TestCrowdIsNotRecheckedAfterEveryCall(t *testing.T) {
	const agentCount = 4096
	for _, maxNeighbors := range []int{0, 8} {
		rules := world.Rules{Width: 100, Height: 100, Radius: 10, MaxSpeed: 2, MaxSkew: 64, MaxNeighbors: maxNeighbors}
		board := New(Config{Rules: rules, LastStep: 2}, make([]world.State, agentCount))
		var ready []world.AgentIndex
		for _, agent := range board.DrainReady(nil) {
			require.Empty(t, ready)
			board.Advance(agent, world.State{})
			ready = board.DrainReady(ready)
		}
		require.Len(t, ready, agentCount)
		require.Less(t, board.totalWork, 30*workPerCheck*agentCount,
			"waiting for the lowest index takes agentCount/2 searches a step")
	}
}
