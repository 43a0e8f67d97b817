package scoreboard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

// saveRequestedSpans returns once the regions are settled, and only calls are unsaved.
func (run *regionRun) saveRequestedSpans() {
	for hasSaved := true; hasSaved && slices.Min(run.clocks) < run.config.LastStep; {
		run.settle()
		hasSaved = false
		for _, agent := range run.listUnsavedAgents() {
			if _, isCall := run.periods[world.AgentStep{Agent: agent, Step: run.clocks[agent] + 1}]; !isCall {
				run.saveNextRecord(agent)
				hasSaved = true
			}
		}
	}
}

// listDueCalls derives the idle steps that every partition allows, and returns the unblocked calls after them. As in
// mayBlockOtherRegion, derived steps count only for agents that they reach. A laggard is taken at its saved clock.
func (run *regionRun) listDueCalls() (calls []world.AgentStep) {
	derivedClocks, lowestClock := slices.Clone(run.clocks), slices.Min(run.clocks)
	for clock := lowestClock; clock < min(run.config.LastStep, lowestClock+run.config.Rules.MaxSkew); clock++ {
		view := *run.pairwiseReference
		view.clocks = slices.Clone(run.clocks)
		var agents []world.AgentIndex
		for agent, derivedClock := range derivedClocks {
			if derivedClock == clock {
				view.clocks[agent], agents = clock, append(agents, world.AgentIndex(agent))
			}
		}
		for _, agent := range agents {
			next, isBlocked := world.AgentStep{Agent: agent, Step: clock + 1}, len(view.listBlockers(int(agent))) > 0
			isBlocked = isBlocked || clock == run.clocks[agent] && run.isWakeTestBlocked(agent)
			if _, isCall := run.periods[next]; isCall && !isBlocked {
				calls = append(calls, next)
			} else if !isCall && (!isBlocked || run.ignoresNeighbors(next)) {
				derivedClocks[agent] = next.Step
			}
		}
	}
	return calls
}

// A region sees only the saved steps of another. Deferring them until the lowest clock
// needs them would be safe, but would make a call near a border wait for the slowest agent.
func TestNoCallWaitsForIdleStepsThatAnotherRegionDefers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		reference := addIdlePeriods(drawStreetTown(t, random), random)
		run := regionRun{
			idleReference: reference, t: t, random: random,
			board: reference.loadSavedSteps(t), targets: slices.Clone(reference.clocks),
		}
		run.drainBoard()
		partition := run.board.PlanPartition(2+random.IntN(5), math.Inf(1))
		run.board.Delegate(partition)
		run.regions = make([]remoteRegion, partition.CountRegions())
		for run.saveRequestedSpans(); slices.Min(run.clocks) < run.config.LastStep; run.saveRequestedSpans() {
			for _, call := range run.listDueCalls() {
				require.Equal(t, call.Step, run.targets[call.Agent], "%v is not released", call)
			}
			agents := run.listUnsavedAgents()
			for _, agent := range agents[random.IntN(len(agents)):] {
				run.saveNextRecord(agent)
			}
		}
	})
}
