package order

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

func TestBlockQueue_MatchesASortedList(t *testing.T) {
	type queuedStep struct {
		world.AgentStep
		position    world.Position
		lastUse     int64
		blockNumber int
		isWarm      bool
	}
	rapid.Check(t, func(t *rapid.T) {
		var (
			queue       blockQueue
			expected    []queuedStep
			blocks      [][2]world.Step
			lowestClock world.Step
			nextAgent   world.AgentIndex
		)
		sweep := buildSweep(world.Rules{Width: 100, Height: 100}, []world.Position{{}})
		compareSteps := func(a, b queuedStep) int {
			switch {
			case a.blockNumber != b.blockNumber:
				return cmp.Compare(a.blockNumber, b.blockNumber)
			case a.isWarm && b.isWarm:
				return cmp.Compare(b.lastUse, a.lastUse)
			case a.isWarm:
				return -1
			case b.isWarm:
				return 1
			case blocks[a.blockNumber][0] == blocks[a.blockNumber][1]:
				return cmp.Compare(b.lastUse, a.lastUse)
			}
			return cmp.Compare(sweep.getRank(a.position), sweep.getRank(b.position))
		}
		t.Repeat(map[string]func(*rapid.T){
			"add_block": func(t *rapid.T) {
				if len(expected) == 0 {
					lowestClock += world.Step(rapid.IntRange(0, int(queue.GetLastStep()-lowestClock)).Draw(t, "steps"))
				}
				firstStep := queue.GetLastStep() + world.Step(rapid.IntRange(1, 3).Draw(t, "gap"))
				lastStep := firstStep + world.Step(rapid.IntRange(0, 4).Draw(t, "depth"))
				queue.AddBlock(block{firstStep, lastStep, 1, sweep}, lowestClock)
				blocks = append(blocks, [2]world.Step{firstStep, lastStep})
			},
			"push": func(t *rapid.T) {
				if len(blocks) == 0 {
					t.Skip()
				}
				nextAgent++
				step := world.Step(rapid.IntRange(int(lowestClock)+1, int(queue.GetLastStep())).Draw(t, "step"))
				coordinates := rapid.SliceOfN(rapid.Int32Range(0, 99), 2, 2).Draw(t, "position")
				added := queuedStep{
					AgentStep:   world.AgentStep{Agent: nextAgent, Step: step},
					position:    world.Position{X: coordinates[0], Y: coordinates[1]},
					lastUse:     rapid.Int64Range(0, 9).Draw(t, "last_use"),
					blockNumber: slices.IndexFunc(blocks, func(steps [2]world.Step) bool { return step <= steps[1] }),
				}
				const minCachedUse = 7
				added.isWarm = added.lastUse >= minCachedUse || added.lastUse > 0 && step > blocks[added.blockNumber][0]
				queue.Push(added.AgentStep, added.position, added.lastUse, minCachedUse)
				expected = append(expected, added)
			},
			"pop": func(t *rapid.T) {
				if len(expected) == 0 {
					t.Skip()
				}
				step, isWarm := queue.Pop()
				index := slices.IndexFunc(expected, func(other queuedStep) bool { return other.AgentStep == step })
				require.Zero(t, compareSteps(slices.MinFunc(expected, compareSteps), expected[index]))
				require.Equal(t, expected[index].isWarm, isWarm)
				expected = slices.Delete(expected, index, index+1)
			},
			"": func(t *rapid.T) {
				require.Equal(t, len(expected) == 0, queue.IsEmpty())
				require.Len(t, slices.Collect(queue.ListSteps()), len(expected))
			},
		})
	})
}
