package scoreboard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// drawStreetTown is many halos long, so its agents enter and leave regions.
func drawStreetTown(t *rapid.T, random *rand.Rand) *pairwiseReference {
	const agentCount, stepCount = 30, 30
	rules := drawRules(t)
	rules.Width, rules.Height, rules.Radius, rules.MaxSpeed = 200, 4, random.Int64N(12), 1+random.Int64N(8)
	rules.MaxSkew = min(rules.MaxSkew, 8)
	if random.IntN(2) == 0 {
		rules.Width, rules.Height = rules.Height, rules.Width
	}
	states := make([]world.State, agentCount)
	for agent := range states {
		position := world.Position{X: int32(random.Int64N(rules.Width)), Y: int32(random.Int64N(rules.Height))}
		states[agent] = world.State{Position: position, Public: &world.Value{}}
	}
	config := Config{Rules: rules, LastStep: stepCount, Execution: drawExecution(t)}
	return &pairwiseReference{config, [][]world.State{states}, make([]world.Step, agentCount), nil}
}

func getDelegation(board *Scoreboard) *Delegation { return board.observer.(*Delegation) }

// remoteRegion has at most one of an update and a report in flight.
type remoteRegion struct {
	*Region
	update *pb.RegionUpdate
	report *pb.RegionReport
}

// deliverMessage reports whether the region had anything to send or to receive.
func (remote *remoteRegion) deliverMessage(t require.TestingT, board *Scoreboard, index int) bool {
	var err error
	switch {
	case remote.update != nil:
		if config := remote.update.GetConfig(); config != nil {
			remote.Region = NewRegion(config, board.rules, len(board.agents), board.execution)
		}
		remote.report, err = remote.ApplyUpdate(remote.update)
		remote.update = nil
	case remote.report != nil:
		err, remote.report = getDelegation(board).ApplyReport(index, remote.report), nil
	case getDelegation(board).HasUpdate(index):
		remote.update = getDelegation(board).TakeUpdate(index)
	default:
		return false
	}
	require.NoError(t, err)
	return true
}

// regionRun drives a scoreboard and its regions, with arbitrary delays of messages and saves.
type regionRun struct {
	*idleReference
	t       *rapid.T
	random  *rand.Rand
	board   *Scoreboard
	regions []remoteRegion
	// targets has the step up to which each agent has been released or requested.
	targets []world.Step
}

func (run *regionRun) deliverMessage(index int) bool {
	defer run.checkInputsIfIndexChanged(run.board.indexedCount == len(run.clocks))
	return run.regions[index].deliverMessage(run.t, run.board, index)
}

// checkInputsIfIndexChanged covers the moments at which the inputs change their source.
func (run *regionRun) checkInputsIfIndexChanged(wasWhole bool) {
	if isWhole := run.board.indexedCount == len(run.clocks); isWhole != wasWhole {
		for _, agent := range run.listUnsavedAgents() {
			run.checkInput(world.AgentStep{Agent: agent, Step: run.clocks[agent] + 1})
		}
	}
}

func (run *regionRun) checkInput(step world.AgentStep) {
	if _, isCall := run.periods[step]; isCall {
		expected, actual := run.listInput(int(step.Agent), step.Step), run.board.AppendNeighbors(nil, step.Agent)
		isMissing := func(neighbor world.Neighbor) bool { return !slices.Contains(actual, neighbor) }
		require.True(run.t, len(actual) == len(expected) && !slices.ContainsFunc(expected, isMissing),
			"%v has neighbors %v, expected %v", step, actual, expected)
		run.board.GetNeighborList(step.Agent).AppendNeighbors(nil, func(version world.AgentStep) *world.Value {
			if public := run.getState(int(version.Agent), step.Step-1).Public; public.Step != version.Step {
				run.t.Fatalf("the list of %v has the public value %v, expected step %d", step, version, public.Step)
			}
			return nil
		})
	}
}

// checkOutOfReachSteps requires that no discarded state is within reach of a laggard, whether or not one comes near it.
func (run *regionRun) checkOutOfReachSteps() {
	board := run.board
	for agent := range board.agents {
		step := board.agents[agent].outOfReachStep
		for other := 0; other < len(board.agents) && step > board.lowestClock; other++ {
			laggard := board.getLocation(world.AgentIndex(other))
			reach := board.getHistoryRadius() + int64(step-laggard.step)*board.rules.MaxSpeed
			center := run.getState(agent, step).Position
			if laggard.step < step && board.rules.Metric.IsWithin(center, laggard.Position, reach) {
				run.t.Fatalf("agent %d is out of reach at step %d, but %v is within reach", agent, step, laggard)
			}
		}
	}
}

// listDerivableClocks returns the clocks after all the idle steps that the pairwise rule allows.
func (run *regionRun) listDerivableClocks() []world.Step {
	derived := *run.pairwiseReference
	derived.clocks = slices.Clone(run.clocks)
	lastStep := min(run.board.GetLastStep(), slices.Min(run.clocks)+run.getSkewLimit())
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for agent, clock := range derived.clocks {
			next := world.AgentStep{Agent: world.AgentIndex(agent), Step: clock + 1}
			if _, isCall := run.periods[next]; !isCall && next.Step <= lastStep &&
				(run.ignoresNeighbors(next) || derived.hasInputsOfWakeTest(next)) {
				derived.clocks[agent], hasAdvanced = next.Step, true
			}
		}
	}
	return derived.clocks
}

// hasInputsOfWakeTest requires the previous input too under MaxNeighbors, since the test needs that input's cutoff.
func (reference *pairwiseReference) hasInputsOfWakeTest(next world.AgentStep) bool {
	previous := world.AgentStep{Agent: next.Agent, Step: next.Step - 1}
	return len(reference.listBlockers(int(next.Agent))) == 0 && (reference.config.Rules.MaxNeighbors == 0 ||
		previous.Step == reference.config.FirstStep || len(reference.listBlockersOfSavedStep(previous)) == 0)
}

func (run *regionRun) drainBoard() {
	defer run.checkInputsIfIndexChanged(run.board.indexedCount == len(run.clocks))
	agents, saves := run.board.DrainReady(nil), run.board.DrainIdleSteps(nil)
	if len(agents)+len(saves) == 0 {
		return
	}
	derived := *run.pairwiseReference
	derived.clocks = run.listDerivableClocks()
	for _, agent := range agents {
		call := world.AgentStep{Agent: agent, Step: run.clocks[agent] + 1}
		require.True(run.t, run.isReleasable(&derived, call) && !run.board.IsIdle(agent), "%v is released", call)
		run.targets[agent] = call.Step
	}
	for _, last := range saves {
		require.LessOrEqual(run.t, last.Step, derived.clocks[last.Agent], "%v is derived", last)
		run.targets[last.Agent] = max(run.targets[last.Agent], last.Step)
	}
}

func (run *regionRun) isReleasable(view *pairwiseReference, call world.AgentStep) bool {
	_, isCall := run.periods[call]
	isUnsaved := func(neighbor world.Neighbor) bool { return run.clocks[neighbor.Agent] < call.Step-1 }
	return isCall && call.Step <= min(run.board.GetLastStep(), slices.Min(run.clocks)+run.getSkewLimit()) &&
		len(view.listBlockers(int(call.Agent))) == 0 &&
		!slices.ContainsFunc(run.listInput(int(call.Agent), call.Step), isUnsaved)
}

// settle delivers every message, and then requires the release of all that the saved steps allow.
func (run *regionRun) settle() {
	for isBusy := true; isBusy; {
		run.drainBoard()
		isBusy = false
		if run.regions != nil {
			getDelegation(run.board).CopyAgents()
		}
		for index := range run.regions {
			isBusy = run.deliverMessage(index) || isBusy
		}
		isBusy = isBusy || run.board.HasWork() || run.board.HasRequestedSteps()
	}
	run.checkOutOfReachSteps()
	require.NotEmpty(run.t, run.listUnsavedAgents(), "the run is deadlocked")
	if isWaitingForSaves := run.regions != nil && run.board.unsavedStepCount > 0; isWaitingForSaves {
		return
	}
	for agent, clock := range run.clocks {
		call := world.AgentStep{Agent: world.AgentIndex(agent), Step: clock + 1}
		isDue := run.targets[agent] < call.Step && run.isReleasable(run.pairwiseReference, call)
		require.False(run.t, isDue && !run.isWakeTestBlocked(call.Agent), "%v is not released", call)
	}
}

// isWakeTestBlocked reports whether the agent is idle, and its previous input depends on unsaved steps. Under
// MaxNeighbors the wake test needs that input's cutoff, and only the region that derived those steps has their states.
func (run *regionRun) isWakeTestBlocked(agent world.AgentIndex) bool {
	previous := world.AgentStep{Agent: agent, Step: run.clocks[agent]}
	return run.regions != nil && run.config.Rules.MaxNeighbors > 0 && run.board.IsIdle(agent) &&
		len(run.listBlockersOfSavedStep(previous)) > 0
}

func (run *regionRun) listUnsavedAgents() (agents []world.AgentIndex) {
	for agent, target := range run.targets {
		if target > run.clocks[agent] {
			agents = append(agents, world.AgentIndex(agent))
		}
	}
	return agents
}

// saveNextRecord checks a call's input at the latest time at which a task could read it.
func (run *regionRun) saveNextRecord(agent world.AgentIndex) {
	clock := run.clocks[agent]
	saved := world.AgentStep{Agent: agent, Step: clock + 1 + world.Step(run.random.IntN(int(run.targets[agent]-clock)))}
	run.checkInput(saved)
	run.saveStep(run.t, run.board, saved)
	run.clocks[agent] = saved.Step
}

func (run *regionRun) revokeRegions() {
	if run.regions != nil {
		getDelegation(run.board).Revoke()
	}
	run.regions = nil
}

func (run *regionRun) setLastStep(step world.Step) {
	run.board.SetLastStep(step)
	for agent, target := range run.targets {
		_, isCall := run.periods[world.AgentStep{Agent: world.AgentIndex(agent), Step: target}]
		require.True(run.t, isCall || target <= step, "a requested span ends above the highest clock")
		run.targets[agent] = min(target, step)
	}
}

func (run *regionRun) changeRegions(revocationInterval int) {
	switch {
	case slices.Min(run.clocks) == run.board.GetLastStep():
		run.revokeRegions()
		run.setLastStep(run.config.LastStep)
	case run.board.HasIndex() && run.random.IntN(3) == 0:
		partition := run.board.PlanPartition(1+run.random.IntN(6), math.Inf(1))
		run.board.Delegate(partition)
		run.regions = make([]remoteRegion, partition.CountRegions())
	case run.random.IntN(revocationInterval) == 0:
		run.revokeRegions()
		if run.random.IntN(8) == 0 {
			run.setLastStep(max(run.board.GetHighestClock(), slices.Min(run.clocks)+1))
		}
	case run.regions != nil:
		getDelegation(run.board).CopyAgents()
	}
}

// regionCoverage counts the saves without an index, and the rounds in which a region lacked an agent.
type regionCoverage struct{ delegatedCount, partialViewCount int }

func (reference *idleReference) runWithRegions(t *rapid.T, random *rand.Rand, coverage *regionCoverage) {
	run := regionRun{reference, t, random, reference.loadSavedSteps(t), nil, slices.Clone(reference.clocks)}
	revocationInterval := rapid.SampledFrom([]int{40, 1000, 6}).Draw(t, "revocation_interval")
	for slices.Min(run.clocks) < run.config.LastStep {
		run.drainBoard()
		run.changeRegions(revocationInterval)
		for range random.IntN(1 + 4*len(run.regions)) {
			run.deliverMessage(random.IntN(len(run.regions)))
		}
		if len(run.listUnsavedAgents()) == 0 || random.IntN(8) == 0 {
			run.settle()
		}
		// The low indexes are rarely chosen, so they straggle and the clocks spread.
		agents := run.listUnsavedAgents()
		for _, agent := range agents[random.IntN(len(agents)):] {
			run.saveNextRecord(agent)
			if run.board.indexedCount == 0 {
				coverage.delegatedCount++
			}
		}
		if run.regions != nil && getDelegation(run.board).IsOutdated() {
			run.revokeRegions()
		}
		if run.board.NeedsReload() {
			run.board, run.targets = reference.loadSavedSteps(t), slices.Clone(run.clocks)
		}
		require.LessOrEqual(t, run.board.GetHighestClock()-slices.Min(run.clocks), run.getSkewLimit())
		if run.regions != nil && run.board.indexedCount == 0 &&
			!run.regions[0].hasAgent(0) {
			coverage.partialViewCount++
		}
	}
	require.Zero(t, run.board.listedBytes)
}

func TestRegionsReleaseWhatThePairwiseRuleDoes(t *testing.T) {
	var coverage regionCoverage
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		towns := []func(*rapid.T, *rand.Rand) *pairwiseReference{drawStreetTown, drawCornerTown, drawReference}
		reference := addIdlePeriods(towns[max(0, random.IntN(5)-2)](t, random), random)
		reference.runWithRegions(t, random, &coverage)
	})
	require.Positive(t, coverage.delegatedCount)
	require.Positive(t, coverage.partialViewCount)
}
