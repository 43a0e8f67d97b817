package scoreboard

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// buildPair returns a scoreboard in which agent 0, which never advances, is out of reach of agent 1.
func buildPair() *Scoreboard {
	rules := world.Rules{Width: 4096, Height: 1, Radius: 10, MaxSpeed: 1, MaxSkew: world.MaxSkew}
	return New(Config{Rules: rules, LastStep: 1000}, []world.State{{}, {Position: world.Position{X: 1000}}})
}

func (board *Scoreboard) countArchivedEntries() int {
	entries := map[location]bool{}
	for _, current := range board.layers {
		points := current.archive.points.root.appendLocations(nil)
		for _, held := range current.archive.segments.root.appendLocations(points) {
			entries[held] = true
		}
	}
	return len(entries)
}

func TestMemoryDoesNotGrowWithTheSkew(t *testing.T) {
	for _, isLoading := range []bool{false, true} {
		board := buildPair()
		for step := range int32(world.MaxSkew) {
			if !isLoading {
				board.DrainReady(nil)
			}
			board.Advance(1, world.State{Position: world.Position{X: 1001 + step}})
			board.TrimHistories()
			older := board.agents[1].older
			require.True(t, older == nil || isLoading && len(*older) <= 2*trimInterval)
		}
		board.DrainReady(nil)
		require.Zero(t, board.countArchivedEntries())
	}
}

func TestKnownPathTakesOneEntryForEachSegment(t *testing.T) {
	board, period := buildPair(), world.IdlePeriod{LastStep: 100, Wake: world.WakeNever}
	for range period.LastStep {
		period.Path = period.Path.AppendMove(world.Position{}, world.Position{X: 1})
	}
	board.SetIdlePeriod(1, period)
	board.DrainReady(nil)
	require.EqualValues(t, 1000+world.MaxSkew, board.GetState(1).Position.X)
	require.Equal(t, world.MaxSkew/segmentSteps, board.countArchivedEntries())
}

// loadRow returns a scoreboard in which agent i was at X = tracks[i][step], and sees only its nearest neighbor.
func loadRow(radius, maxSpeed int64, tracks ...[]int32) *Scoreboard {
	rules := world.Rules{Width: 4096, Height: 1, Radius: radius, MaxSpeed: maxSpeed, MaxSkew: 8, MaxNeighbors: 1}
	var states []world.State
	for _, track := range tracks {
		states = append(states, world.State{Position: world.Position{X: track[0]}, Public: &world.Value{}})
	}
	board := New(Config{Rules: rules, LastStep: 1000}, states)
	for agent, state := range states {
		for _, state.Position.X = range tracks[agent][1:] {
			board.Advance(world.AgentIndex(agent), state)
		}
	}
	return board
}

func TestWakeTestSeesTheNearestNeighborThatHasLeft(t *testing.T) {
	board := loadRow(2, 10, []int32{100, 100}, []int32{102, 102}, []int32{99, 89, 79, 69})
	board.SetIdlePeriod(0, world.IdlePeriod{SourceStep: 1, LastStep: 9})
	require.Contains(t, board.DrainReady(nil), world.AgentIndex(0), "agent 1 replaces agent 2 in the input")
}

func TestCutCheckSeesTheNearestNeighborThatNoLaggardReaches(t *testing.T) {
	board := loadRow(100, 1, []int32{0}, []int32{100, 100, 100, 100, 100}, []int32{150, 151, 150, 151, 150})
	_, _, found := board.FindMissingDependency()
	require.False(t, found)
}

func TestAgentStatusFitsTheCacheLinesThatArePreloaded(t *testing.T) {
	require.LessOrEqual(t, int(reflect.TypeFor[agentStatus]().Size()), 128)
}
