package coordinator

import (
	"cmp"
	"math"

	"outstep/internal/world"
)

// The bytes of values that the coordinator holds for all runs. A value past its
// budget is held by reference and fetched by workers, so no agent ever waits for memory.
const (
	publicByteBudget  = 128 << 20
	privateByteBudget = 256 << 20
	messageByteBudget = 128 << 20
)

// byteBudget is a count of bytes that remain available.
type byteBudget int

// admit charges for value's bytes, or drops them if they do not fit.
func (budget *byteBudget) admit(value *world.Value) {
	if len(value.Bytes) > int(*budget) {
		value.Bytes = nil
	}
	*budget -= byteBudget(len(value.Bytes))
}

type valueBudgets struct{ public, private, path, message byteBudget }

func newValueBudgets(paths PathPolicy) valueBudgets {
	pathByteBudget := byteBudget(cmp.Or(paths, defaultPathPolicy).ByteBudget)
	return valueBudgets{publicByteBudget, privateByteBudget, pathByteBudget, messageByteBudget}
}

// getShare returns count/totalCount of each budget.
func (budgets valueBudgets) getShare(count, totalCount int) valueBudgets {
	scale := func(budget byteBudget) byteBudget {
		return byteBudget(int64(budget) * int64(count) / int64(max(1, totalCount)))
	}
	return valueBudgets{scale(budgets.public), scale(budgets.private), scale(budgets.path), scale(budgets.message)}
}

// addDifference adds what a share has gained since it was previous.
func (budgets *valueBudgets) addDifference(share, previous valueBudgets) {
	budgets.public += share.public - previous.public
	budgets.private += share.private - previous.private
	budgets.path += share.path - previous.path
	budgets.message += share.message - previous.message
}

// valueTable holds each agent's clock and private value, and accounts for the public
// values in the scoreboard.
type valueTable struct {
	budgets *valueBudgets
	// heldBytes is what the table has taken from budgets.
	heldBytes valueBudgets
	// lastStep is the run's. No retained path has a move past it.
	firstStep, lastStep world.Step
	// lastCoveredStep is the last step up to which every path is complete. It never rises.
	lastCoveredStep             world.Step
	pathMargin, prefixMoveCount world.Step
	agents                      []agentValues
	publics                     publicTable
	remote                      remoteTable
	inputs                      inputTable
	// ids is nil unless the run has births. It has the id of the latest agent with each index.
	ids []string
	// cursors is indexed by agent. It is nil until a step has declared an idle period.
	cursors []spanCursor
	// replacedBytes[s] is the size of the public values that were replaced at step
	// s. The scoreboard frees them when the lowest clock reaches s.
	replacedBytes map[world.Step]byteBudget
	// releasedStep is below every key of replacedBytes.
	releasedStep world.Step
}

// agentValues fills one cache line. It duplicates fields of public and of the cursor, so addStep need not load those.
type agentValues struct {
	clock world.Step
	// queuedClock, which is at least clock, is the last step that is saved or in a spanQueue.
	queuedClock world.Step
	publicStep  world.Step
	publicBytes int32
	public      *world.Value
	private     world.Value
}

func newValueTable(budgets *valueBudgets, agentCount int, firstStep, lastStep world.Step) *valueTable {
	// The runtime cannot preempt a bulk copy, as in slices.Repeat. A garbage collection would wait for all of its
	// page faults, and every goroutine that allocates would wait for the collection (journal/coordinator-cost.md).
	agents := make([]agentValues, agentCount)
	for agent := range agents {
		agents[agent].clock = firstStep - 1
	}
	return &valueTable{
		budgets: budgets, firstStep: firstStep, lastStep: lastStep, lastCoveredStep: math.MaxInt32, agents: agents,
		replacedBytes: map[world.Step]byteBudget{}, releasedStep: firstStep, publics: make(publicTable, agentCount),
	}
}

// moveToBudgets charges shared for what the table holds, and for all further values.
func (table *valueTable) moveToBudgets(shared *valueBudgets) {
	shared.public -= table.heldBytes.public
	shared.private -= table.heldBytes.private
	shared.path -= table.heldBytes.path
	shared.message -= table.heldBytes.message
	table.budgets = shared
}

// encodeClocks returns pb.FollowRequest.KnownClocks. No clock is more than world.MaxSkew above firstStep.
func (table *valueTable) encodeClocks(shard, shardCount int, firstStep world.Step) []byte {
	clocks := make([]byte, 0, len(table.agents)/shardCount+1)
	for agent := shard; agent < len(table.agents); agent += shardCount {
		clocks = append(clocks, byte(max(table.agents[agent].clock-firstStep, 0)))
	}
	return clocks
}

// addStep takes over the values that changed in saved, and returns the visible state.
func (table *valueTable) addStep(saved *SavedStep) world.State {
	values := &table.agents[saved.Agent]
	values.clock = saved.getLastStep()
	previous := *table.budgets
	isFirst := values.public == nil
	if saved.Idle.IsDeclared() && (saved.IdleStepCount == 0 || isFirst) {
		if table.cursors == nil {
			table.cursors = make([]spanCursor, len(table.agents))
		}
		pathBytes := table.admitPath(saved)
		table.cursors[saved.Agent] = spanCursor{saved.Step, saved.Position, saved.Idle, saved.Position, pathBytes}
	}
	if saved.IdleStepCount > 0 && table.cursors != nil {
		table.cursors[saved.Agent].savedPosition, _ = saved.Idle.Path.Follow(saved.Position, saved.IdleStepCount-1)
	}
	values.queuedClock = max(values.queuedClock, values.clock)
	if isFirst || values.private.Step != saved.Private.Step {
		table.budgets.private += byteBudget(len(values.private.Bytes))
		values.private = saved.Private
		table.budgets.private.admit(&values.private)
	}
	if isFirst || saved.Public.Step == saved.Step {
		if !isFirst {
			table.replacedBytes[saved.Step] += byteBudget(values.publicBytes)
		}
		values.public = new(saved.Public)
		table.budgets.public.admit(values.public)
		table.publics.addVersion(saved.Agent, values.public, int(values.publicBytes))
		values.publicStep, values.publicBytes = saved.Public.Step, int32(len(values.public.Bytes))
	}
	table.heldBytes.public += previous.public - table.budgets.public
	table.heldBytes.private += previous.private - table.budgets.private
	table.heldBytes.path += previous.path - table.budgets.path
	return world.State{Position: saved.Position, Public: values.public}
}

func (table *valueTable) releaseReplaced(lowestClock world.Step) {
	if lowestClock <= table.releasedStep {
		return
	}
	table.releasedStep = lowestClock
	for step, size := range table.replacedBytes {
		if step <= lowestClock {
			table.budgets.public += size
			table.heldBytes.public -= size
			delete(table.replacedBytes, step)
		}
	}
}

func (table *valueTable) releaseAll() {
	table.budgets.public += table.heldBytes.public
	table.budgets.private += table.heldBytes.private
	table.budgets.path += table.heldBytes.path
	table.budgets.message += table.heldBytes.message
}
