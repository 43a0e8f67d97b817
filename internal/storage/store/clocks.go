package store

import "outstep/internal/world"

// layout describes the part of a run that one shard stores.
type layout struct {
	shard, shardCount int
	// agentCount covers all shards.
	agentCount          int
	firstStep, lastStep world.Step
}

func (layout layout) getLocalAgentCount() int {
	return (layout.agentCount - layout.shard + layout.shardCount - 1) / layout.shardCount
}

// getLocalIndex returns the rank of agent among the shard's agents.
func (layout layout) getLocalIndex(agent world.AgentIndex) int { return int(agent) / layout.shardCount }

// getOrdinal returns the rank of a record by step, then agent, counting from step 0.
func (layout layout) getOrdinal(step world.AgentStep) int64 {
	return int64(step.Step)*int64(layout.getLocalAgentCount()) + int64(layout.getLocalIndex(step.Agent))
}

// getAgentStep is the inverse of getOrdinal.
func (layout layout) getAgentStep(ordinal int64) world.AgentStep {
	agentCount := int64(layout.getLocalAgentCount())
	return world.AgentStep{
		Agent: world.AgentIndex(int(ordinal%agentCount)*layout.shardCount + layout.shard),
		Step:  world.Step(ordinal / agentCount),
	}
}

func (layout layout) hasAgent(agent world.AgentIndex) bool {
	return 0 <= agent && int(agent) < layout.agentCount && agent.GetShard(layout.shardCount) == layout.shard
}

func (layout layout) hasStep(step world.Step) bool {
	return layout.firstStep <= step && step <= layout.lastStep
}

// clockTable tracks the highest stored step of each of the shard's agents. An
// agent whose initial record is missing has the clock firstStep - 1.
type clockTable struct {
	// clocks is indexed by local index.
	clocks []world.Step
	// recordCounts[i] is the number of agents with a clock above lowest + i.
	// 0 < recordCounts[i] < len(clocks).
	recordCounts    []int
	lowest, highest world.Step
}

func newClockTable(layout layout, lowest world.Step) clockTable {
	table := clockTable{clocks: make([]world.Step, layout.getLocalAgentCount()), lowest: lowest, highest: lowest}
	for index := range table.clocks {
		table.clocks[index] = lowest
	}
	if len(table.clocks) == 0 {
		// These values do not affect a minimum or maximum over all shards.
		table.lowest, table.highest = layout.lastStep, layout.firstStep
	}
	return table
}

// advanceClock reports whether step is the agent's next step, and if so makes it the agent's clock.
func (table *clockTable) advanceClock(localIndex int, step world.Step) bool {
	if step != table.clocks[localIndex]+1 {
		return false
	}
	table.clocks[localIndex] = step
	if step > table.highest {
		table.highest = step
		table.recordCounts = append(table.recordCounts, 0)
	}
	table.recordCounts[step-table.lowest-1]++
	if table.recordCounts[0] == len(table.clocks) {
		table.lowest++
		table.recordCounts = table.recordCounts[1:]
	}
	return true
}

// rewindClocks lowers every clock above step to it, and returns the number of steps removed.
func (table *clockTable) rewindClocks(step world.Step) (removedCount int64) {
	for index, clock := range table.clocks {
		table.clocks[index] = min(clock, step)
		removedCount += int64(clock - table.clocks[index])
	}
	if removedCount > 0 {
		table.lowest, table.highest = min(table.lowest, step), step
		table.recordCounts = table.recordCounts[:table.highest-table.lowest]
	}
	return removedCount
}
