package store

import (
	"slices"

	"outstep/internal/world"
)

// layout describes the part of a run that one shard stores.
type layout struct {
	shard, shardCount int
	// agentCount covers all shards. With hasBirths, it counts the initial agents.
	agentCount          int
	hasBirths           bool
	firstStep, lastStep world.Step
}

func (layout layout) getLocalAgentCount() int { return layout.countLocalAgents(layout.agentCount) }

// countLocalAgents returns the number of the shard's agents below limit.
func (layout layout) countLocalAgents(limit int) int {
	return (limit - layout.shard + layout.shardCount - 1) / layout.shardCount
}

// getLocalIndex returns the rank of agent among the shard's agents.
func (layout layout) getLocalIndex(agent world.AgentIndex) int { return int(agent) / layout.shardCount }

// getIndexLimit returns the bound of the indexes that the run can have.
func (layout layout) getIndexLimit() int {
	if layout.hasBirths {
		return world.MaxAgentCount
	}
	return layout.agentCount
}

func (layout layout) hasAgent(agent world.AgentIndex) bool {
	return 0 <= agent && int(agent) < layout.getIndexLimit() && agent.GetShard(layout.shardCount) == layout.shard
}

func (layout layout) hasStep(step world.Step) bool {
	return layout.firstStep <= step && step <= layout.lastStep
}

// clockTable tracks the highest stored step of each of the shard's agents. An
// agent whose initial record is missing has the clock firstStep - 1.
type clockTable struct {
	// clocks is indexed by local index.
	clocks []world.Step
	// agentCounts[i] is the number of living agents with the clock lowest + i, up to highest.
	agentCounts     []int
	lowest, highest world.Step
	population
}

func newClockTable(layout layout, lowest world.Step) clockTable {
	table := clockTable{clocks: make([]world.Step, layout.getLocalAgentCount()), lowest: lowest, highest: lowest}
	for index := range table.clocks {
		table.clocks[index] = lowest
	}
	table.agentCounts = []int{len(table.clocks)}
	if layout.hasBirths {
		table.slots = slices.Repeat([]slot{{livingSince: layout.firstStep}}, len(table.clocks))
	}
	if len(table.clocks) == 0 {
		// These values do not affect a minimum or maximum over all shards.
		table.lowest, table.highest = layout.lastStep, layout.firstStep
	}
	return table
}

// countSavedSteps returns pb.Progress.SavedSteps, which omits the first record of each agent.
func (table *clockTable) countSavedSteps(layout layout) (count int64) {
	for index, clock := range table.clocks {
		current := slot{livingSince: layout.firstStep}
		if layout.hasBirths {
			current = table.slots[index]
		}
		for _, ended := range current.ended {
			count += int64(ended.last - ended.first)
		}
		if !current.isVacant() {
			count += int64(max(clock-current.livingSince, 0))
		}
	}
	return count
}

// advanceClock reports whether first is the agent's next step, and if so makes last its clock.
func (table *clockTable) advanceClock(localIndex int, first, last world.Step) bool {
	if first != table.clocks[localIndex]+1 {
		return false
	}
	table.clocks[localIndex] = last
	for ; table.highest < last; table.highest++ {
		table.agentCounts = append(table.agentCounts, 0)
	}
	table.agentCounts[first-1-table.lowest]--
	table.agentCounts[last-table.lowest]++
	for ; table.agentCounts[0] == 0; table.lowest++ {
		table.agentCounts = table.agentCounts[1:]
	}
	return true
}

// rewindClocks lowers every clock above step to it.
func (table *clockTable) rewindClocks(step world.Step) {
	if len(table.clocks) == 0 || step >= table.highest {
		return
	}
	table.lowest, table.highest = min(table.lowest, step), step
	table.agentCounts = make([]int, table.highest-table.lowest+1)
	for index, clock := range table.clocks {
		table.clocks[index] = min(clock, step)
		table.agentCounts[table.clocks[index]-table.lowest]++
	}
}
