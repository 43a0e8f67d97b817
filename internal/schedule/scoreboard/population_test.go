package scoreboard

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

const townShardCount = 3

// savedRecord is one step of a resident, saved under an index.
type savedRecord struct {
	*resident
	world.AgentStep
}

func (record savedRecord) isLast() bool {
	return record.isRemoved && record.Step == record.getLastStep()
}

type dueMessage struct {
	recipient string
	step      world.Step
}

// townRun drives a scoreboard through shards that assign the indexes, and whose feeds lag.
type townRun struct {
	*livingTown
	t     *rapid.T
	board *Scoreboard
	// logs has each shard's saved records. The board has the first deliveredCounts of them.
	logs            [townShardCount][]savedRecord
	deliveredCounts [townShardCount]int
	// latest has the last saved record of each index.
	latest      map[world.AgentIndex]savedRecord
	savedClocks map[*resident]world.Step
	reuseStep   world.Step
	// loadedClock is the lowest saved clock at the previous load.
	loadedClock world.Step
	initialIDs  []string
	unsaved     []world.AgentStep
	dueMessages []dueMessage
	coverage    *townCoverage
}

type townCoverage struct{ reuseCount, earlyReuseCount, extinctionCount, lostDependencyCount int }

func newTownRun(t *rapid.T, coverage *townCoverage) *townRun {
	run := &townRun{
		livingTown: drawLivingTown(t, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))), t: t,
		latest: map[world.AgentIndex]savedRecord{}, savedClocks: map[*resident]world.Step{}, coverage: coverage,
	}
	for index, agent := range run.residents {
		if agent.firstStep == 0 {
			run.initialIDs = append(run.initialIDs, agent.id)
			run.appendRecord(savedRecord{agent, world.AgentStep{Agent: world.AgentIndex(index)}})
		}
	}
	run.load()
	return run
}

func (run *townRun) appendRecord(record savedRecord) {
	shard := record.Agent.GetShard(townShardCount)
	run.logs[shard] = append(run.logs[shard], record)
	run.latest[record.Agent], run.savedClocks[record.resident] = record, record.Step
}

// saveSteps appends the agent's steps up to last, each after its children.
func (run *townRun) saveSteps(last world.AgentStep) {
	for record := run.latest[last.Agent]; record.Step < last.Step; {
		record.Step++
		for _, child := range record.findStep(record.Step).children {
			agent := last.Agent % townShardCount
			for ; run.latest[agent].resident != nil; agent += townShardCount {
				if previous := run.latest[agent]; previous.isLast() && previous.Step < run.reuseStep {
					run.coverage.reuseCount++
					break
				}
			}
			run.appendRecord(savedRecord{child, world.AgentStep{Agent: agent, Step: record.Step}})
		}
		run.appendRecord(record)
	}
}

func (run *townRun) applyRecord(record savedRecord) {
	switch step := record.findStep(record.Step); {
	case step.isIdle:
		require.True(run.t, run.board.AdvanceIdle(record.AgentStep))
		return
	case record.Step == record.firstStep:
		require.True(run.t, run.board.AddChild(record.AgentStep, record.id, step.State))
	default:
		run.board.Advance(record.Agent, step.State)
	}
	run.declareStep(record)
}

func (run *townRun) declareStep(record savedRecord) {
	step := record.findStep(record.Step)
	run.board.SetAttributes(record.Agent, step.attributes.EncodeWithIDs())
	run.board.SetIdlePeriod(record.Agent, step.period)
	for _, id := range step.recipients {
		run.board.RequireName([]byte(id), record.AgentStep)
		run.dueMessages = append(run.dueMessages, dueMessage{id, record.Step + run.config.Rules.Lookahead})
	}
	if record.isLast() {
		run.board.RemoveAgent(record.Agent)
	}
}

func (run *townRun) wakeRecipients() {
	run.dueMessages = slices.DeleteFunc(run.dueMessages, func(due dueMessage) bool {
		agent, isKnown := run.board.FindAgent([]byte(due.recipient))
		if isKnown && run.board.IsLiving(agent) {
			run.board.WakeAt(agent, due.step)
		}
		return isKnown || !run.board.MayBeUnborn([]byte(due.recipient))
	})
}

// findLowestClock returns the highest clock if no agent is living.
func (run *townRun) findLowestClock() world.Step {
	lowest, highest := run.config.LastStep, world.Step(0)
	for _, record := range run.latest {
		if highest = max(highest, record.Step); !record.isLast() {
			lowest = min(lowest, record.Step)
		}
	}
	return min(lowest, highest)
}

// load replaces the board by that of a new coordinator, which may be a standby that began at the previous load.
func (run *townRun) load() {
	config, lowestClock := run.config, run.findLowestClock()
	minStep := []world.Step{lowestClock, min(lowestClock, run.loadedClock)}[run.random.IntN(2)]
	config.FirstStep = max(0, minStep-max(1, config.Rules.Lookahead-1))
	if run.replayLogs(config); run.board.NeedsReload() {
		config.KeepsHistories = true
		run.replayLogs(config)
	}
	run.loadedClock, run.unsaved, run.reuseStep = lowestClock, nil, 0
	if run.board.earlyReuseClock > 0 {
		run.coverage.earlyReuseCount++
	}
}

func (run *townRun) replayLogs(config Config) {
	var initial []savedRecord
	var streams [townShardCount][]savedRecord
	var states []world.State
	config.IDs, run.dueMessages = []string{}, nil
	for shard, log := range run.logs {
		for _, record := range log {
			if count := int(record.Agent) + 1 - len(states); record.Step == config.FirstStep && count > 0 {
				config.IDs, states = append(config.IDs, make([]string, count)...),
					append(states, make([]world.State, count)...)
			}
			if record.Step == config.FirstStep {
				config.IDs[record.Agent], states[record.Agent] = record.id, record.findStep(record.Step).State
				initial = append(initial, record)
			} else if record.Step > config.FirstStep {
				streams[shard] = append(streams[shard], record)
			}
		}
		slices.SortStableFunc(streams[shard], func(a, b savedRecord) int { return cmp.Compare(a.Step, b.Step) })
		run.deliveredCounts[shard] = len(log)
	}
	run.board = New(config, states)
	run.board.SetInitialIDs(run.initialIDs)
	for _, record := range initial {
		run.declareStep(record)
	}
	for _, shard := range run.random.Perm(townShardCount) {
		for _, record := range streams[shard] {
			run.applyRecord(record)
			run.board.TrimHistories()
		}
		run.wakeRecipients()
	}
}

// listUnsavedInput returns the agents in the input of the step after record whose state is not saved.
func (run *townRun) listUnsavedInput(record savedRecord) []*resident {
	return slices.DeleteFunc(run.listInput(record.resident, record.Step), func(other *resident) bool {
		clock, isSaved := run.savedClocks[other]
		return isSaved && clock >= record.Step
	})
}

func (run *townRun) checkRelease(agent world.AgentIndex) {
	record := run.latest[agent]
	next := record.findStep(record.Step + 1)
	require.True(run.t, next != nil && !next.isIdle && run.board.GetClock(agent) == record.Step, "%v is released",
		record)
	require.Empty(run.t, run.listUnsavedInput(record))
	type neighbor struct {
		id string
		world.State
	}
	var expected, actual []neighbor
	for _, other := range run.listInput(record.resident, record.Step) {
		expected = append(expected, neighbor{other.id, other.findStep(record.Step).State})
	}
	for _, other := range run.board.AppendNeighbors(nil, agent) {
		actual = append(actual, neighbor{run.board.GetID(other.Agent), other.State})
	}
	requireSameElements(run.t, expected, actual)
	run.unsaved = append(run.unsaved, world.AgentStep{Agent: agent, Step: record.Step + 1})
}

// namesUnsavedChild reports whether the agent's response for step must wait until a name in it can be judged.
func (run *townRun) namesUnsavedChild(agent *resident, step world.Step) bool {
	call := agent.findStep(step)
	names := slices.Concat(call.recipients, call.attributes.Follows)
	for _, child := range call.children {
		names = append(names, child.steps[0].attributes.Follows...)
	}
	return !call.isIdle && slices.ContainsFunc(run.residents, func(other *resident) bool {
		_, isSaved := run.savedClocks[other]
		return !isSaved && other.firstStep < step && slices.Contains(names, other.id)
	})
}

// advance checks the board's decisions, and then saves and delivers some steps. It reports whether any remain.
func (run *townRun) advance() bool {
	board, random := run.board, run.random
	for _, agent := range board.DrainReady(nil) {
		run.checkRelease(agent)
	}
	for _, last := range board.DrainIdleSteps(nil) {
		record := run.latest[last.Agent]
		for step := record.Step + 1; step <= last.Step; step++ {
			require.True(run.t, record.findStep(step).isIdle, "step %d of %s is derived", step, record.id)
		}
		run.unsaved = append(run.unsaved, last)
	}
	isHeld := func(last world.AgentStep) bool {
		return run.namesUnsavedChild(run.latest[last.Agent].resident, last.Step)
	}
	hasProgress := slices.ContainsFunc(run.unsaved, func(last world.AgentStep) bool { return !isHeld(last) }) ||
		!board.IsSettled() || board.HasRequestedSteps()
	for count := 1 + random.IntN(1+len(run.unsaved)/2); count > 0 && len(run.unsaved) > 0; count-- {
		index := max(0, len(run.unsaved)-1-random.IntN(5))
		for offset := 0; offset < len(run.unsaved) && isHeld(run.unsaved[index]); offset++ {
			index = offset
		}
		if !isHeld(run.unsaved[index]) {
			run.saveSteps(run.unsaved[index])
			run.unsaved = slices.Delete(run.unsaved, index, index+1)
		}
	}
	for shard, log := range run.logs {
		hasProgress = hasProgress || run.deliveredCounts[shard] < len(log)
		if random.IntN(1+2*shard) == 0 {
			for ; run.deliveredCounts[shard] < len(log); run.deliveredCounts[shard]++ {
				run.applyRecord(log[run.deliveredCounts[shard]])
			}
		}
	}
	run.wakeRecipients()
	run.reuseStep = board.GetReuseStep()
	return hasProgress
}

func TestBirthsMatchLockstepAcrossFailovers(t *testing.T) {
	var coverage townCoverage
	rapid.Check(t, func(t *rapid.T) {
		run := newTownRun(t, &coverage)
		for run.advance() {
			if run.random.IntN(30) == 0 || run.board.NeedsReload() {
				run.load()
				_, _, found := run.board.FindMissingDependency()
				require.False(t, found, "no step was lost")
				require.Equal(t, run.findLowestClock(), run.board.GetLowestSavedClock())
			}
		}
		livingCount := 0
		for _, agent := range run.residents {
			require.Equal(t, agent.getLastStep(), run.savedClocks[agent], "the run is deadlocked")
			if !agent.isRemoved {
				livingCount++
			} else if _, isKnown := run.board.FindAgent([]byte(agent.id)); isKnown {
				require.GreaterOrEqual(t, agent.getLastStep(), run.board.GetReuseStep(), "its index is not vacant")
			}
		}
		require.Equal(t, livingCount, run.board.CountLiving())
		if livingCount == 0 {
			coverage.extinctionCount++
		}
	})
	require.Positive(t, min(coverage.reuseCount, coverage.earlyReuseCount, coverage.extinctionCount))
}

// hasLostDependency reports whether a saved call read a lost state or names a lost child.
func (run *townRun) hasLostDependency(record savedRecord) bool {
	step := record.findStep(record.Step)
	if step.isIdle || record.Step == record.firstStep || record.Step <= run.board.GetLowestSavedClock() {
		return false
	}
	record.Step--
	return run.namesUnsavedChild(record.resident, record.Step+1) ||
		slices.ContainsFunc(run.listUnsavedInput(record), func(other *resident) bool {
			return !other.findStep(record.Step).isIdle // An idle step can be derived again.
		})
}

func TestLoadFindsEveryDependencyOnALostBirthOrStep(t *testing.T) {
	var coverage townCoverage
	rapid.Check(t, func(t *rapid.T) {
		run := newTownRun(t, &coverage)
		for range 30 {
			if !run.advance() || run.board.NeedsReload() {
				return
			}
			rolledBack := run.cloneWithRollback()
			rolledBack.load()
			board := rolledBack.board
			if board.GetHighestClock()-board.GetLowestClock() > board.GetRules().MaxSkew ||
				!slices.ContainsFunc(slices.Concat(rolledBack.logs[:]...), rolledBack.hasLostDependency) {
				continue
			}
			coverage.lostDependencyCount++
			_, laggard, found := board.FindMissingDependency()
			require.True(t, found && board.IsLiving(laggard))
		}
	})
	require.Positive(t, coverage.lostDependencyCount)
}

// cloneWithRollback returns a run in which one shard has lost its latest records.
func (run *townRun) cloneWithRollback() *townRun {
	cloned, lossyShard := *run, run.random.IntN(townShardCount)
	cloned.latest, cloned.savedClocks = map[world.AgentIndex]savedRecord{}, map[*resident]world.Step{}
	for shard, log := range run.logs {
		for count := run.random.IntN(12); shard == lossyShard && len(log) > 0; count-- {
			last := log[len(log)-1]
			if last.Step == 0 || count <= 0 && last.Step > last.firstStep { // A child is saved with its parent.
				break
			}
			log = log[:len(log)-1]
		}
		cloned.logs[shard] = nil
		for _, record := range log {
			cloned.appendRecord(record)
		}
	}
	return &cloned
}

func TestIndexThatWasReusedRevealsALostStep(t *testing.T) {
	const parent, removed, laggard = 0, 1, 2
	buildState := func(x int32) world.State {
		return world.State{Position: world.Position{X: x}, Public: &world.Value{}}
	}
	for laggardClock, isLost := range map[int]bool{2: true, 3: false} {
		config := Config{
			Rules: world.Rules{Width: 1000, Height: 1, MaxSkew: 8}, LastStep: 10, IDs: []string{"a", "b", "c"},
		}
		board := New(config, []world.State{buildState(0), buildState(100), buildState(200)})
		advanceInPlace(board, removed, 1)
		board.RemoveAgent(removed)
		advanceInPlace(board, parent, 3)
		require.True(t, board.AddChild(world.AgentStep{Agent: removed, Step: 4}, "child", buildState(0)))
		advanceInPlace(board, parent, 1)
		for range laggardClock {
			advanceInPlace(board, laggard, 1)
		}
		_, _, found := board.FindMissingDependency()
		require.Equal(t, isLost, found)
	}
}
