package store

import (
	"container/heap"
	"slices"
	"sort"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// In a run with births, a local index is a slot that holds one agent at a time. Its clock is that of its latest agent,
// and only rises, so it still tells which of the slot's records are saved. The lives tell which of them exist.
//
// A child takes the vacant slot with the lowest clock, and then the lowest index, if that clock is below the reuse
// step. Otherwise it takes a new one. That depends only on the stored records and the reuse step, so a replica that
// has restarted chooses like the others.

// life is an inclusive range of steps.
type life struct{ first, last world.Step }

// slot is a value that later changes do not affect.
type slot struct {
	// ended has the lives of the removed agents, in ascending order. It is only appended to.
	ended []life
	// livingSince is the first step of the living agent, or noStep if the slot is vacant.
	livingSince world.Step
}

func (slot *slot) isVacant() bool { return slot.livingSince == noStep }

// findLife returns the latest life that begins by step, or one without steps. That of a living agent has no end.
func (slot *slot) findLife(step world.Step) life {
	if !slot.isVacant() && slot.livingSince <= step {
		return life{slot.livingSince, allSteps}
	}
	count := sort.Search(len(slot.ended), func(index int) bool { return slot.ended[index].first > step })
	if count == 0 {
		return life{noStep, noStep}
	}
	return slot.ended[count-1]
}

// countSteps returns the number of steps from first to last at which the slot has an agent.
func (slot *slot) countSteps(first, last world.Step) (count int64) {
	for last >= first {
		found := slot.findLife(last)
		count += int64(max(min(found.last, last)-max(found.first, first)+1, 0))
		last = found.first - 1
	}
	return count
}

// vacancy has a slot's clock in its upper half, and its local index in its lower.
type vacancy int64

// vacancyQueue is a heap.Interface.
type vacancyQueue []vacancy

func (queue *vacancyQueue) Len() int           { return len(*queue) }
func (queue *vacancyQueue) Less(a, b int) bool { return (*queue)[a] < (*queue)[b] }
func (queue *vacancyQueue) Swap(a, b int)      { (*queue)[a], (*queue)[b] = (*queue)[b], (*queue)[a] }
func (queue *vacancyQueue) Push(added any)     { *queue = append(*queue, added.(vacancy)) }

func (queue *vacancyQueue) Pop() any {
	last := (*queue)[len(*queue)-1]
	*queue = (*queue)[:len(*queue)-1]
	return last
}

// population is the part of a clockTable that only a run with births has.
type population struct {
	// slots is indexed like the clocks.
	slots                    []slot
	vacancies                vacancyQueue
	birthCount, removalCount int32
}

func (table *clockTable) hasLivingAgent() bool { return len(table.vacancies) < len(table.clocks) }

// addChild returns the child's local index. Its parent must be living, and have step as its clock.
func (table *clockTable) addChild(step, reuseStep world.Step) (localIndex int) {
	if len(table.vacancies) > 0 && world.Step(table.vacancies[0]>>32) < reuseStep {
		localIndex = int(uint32(heap.Pop(&table.vacancies).(vacancy)))
	} else {
		localIndex, table.clocks, table.slots = len(table.clocks), append(table.clocks, 0), append(table.slots, slot{})
	}
	table.clocks[localIndex], table.slots[localIndex].livingSince = step, step
	table.agentCounts[step-table.lowest]++
	table.birthCount++
	return localIndex
}

// restoreChild reports whether addChild can give the child localIndex, and if so adds it. Its parent must be living.
func (table *clockTable) restoreChild(localIndex int, step world.Step) bool {
	reuseStep := noStep
	if len(table.vacancies) > 0 && int(uint32(table.vacancies[0])) == localIndex && table.clocks[localIndex] < step {
		reuseStep = step
	} else if localIndex != len(table.clocks) {
		return false
	}
	if !table.hasLivingAgent() || step < table.lowest || step > table.highest+1 {
		return false
	}
	if step > table.highest { // The child precedes its parent's record.
		table.highest, table.agentCounts = step, append(table.agentCounts, 0)
	}
	table.addChild(step, reuseStep)
	return true
}

// removeAgent ends a life at its clock.
func (table *clockTable) removeAgent(layout layout, localIndex int) {
	clock := table.clocks[localIndex]
	table.slots[localIndex].endLife(clock)
	heap.Push(&table.vacancies, vacancy(clock)<<32|vacancy(localIndex))
	table.removalCount++
	table.agentCounts[clock-table.lowest]--
	table.raiseLowest(layout)
}

func (slot *slot) endLife(last world.Step) {
	slot.ended, slot.livingSince = append(slot.ended, life{slot.livingSince, last}), noStep
}

func (table *clockTable) raiseLowest(layout layout) {
	if !table.hasLivingAgent() {
		table.lowest, table.agentCounts = layout.lastStep, nil // as in newClockTable
		return
	}
	for ; table.agentCounts[0] == 0; table.lowest++ {
		table.agentCounts = table.agentCounts[1:]
	}
}

// recountLives derives all other fields from the clocks and the slots.
func (table *clockTable) recountLives(layout layout) {
	table.population = population{slots: table.slots}
	table.lowest, table.highest = allSteps, layout.firstStep
	if len(table.clocks) > 0 {
		table.highest = slices.Max(table.clocks)
	}
	lifeCount := 0
	for index, clock := range table.clocks {
		slot := &table.slots[index]
		lifeCount, table.removalCount = lifeCount+len(slot.ended), table.removalCount+int32(len(slot.ended))
		if slot.isVacant() {
			table.vacancies = append(table.vacancies, vacancy(clock)<<32|vacancy(index))
		} else {
			lifeCount, table.lowest = lifeCount+1, min(table.lowest, clock)
		}
	}
	heap.Init(&table.vacancies)
	table.birthCount = int32(lifeCount - layout.getLocalAgentCount())
	table.agentCounts = make([]int, max(int(table.highest)-int(table.lowest)+1, 0))
	for index, clock := range table.clocks {
		if !table.slots[index].isVacant() {
			table.agentCounts[clock-table.lowest]++
		}
	}
	table.raiseLowest(layout)
}

// rewindLives is rewindClocks for a run with births.
func (table *clockTable) rewindLives(layout layout, step world.Step) {
	usedCount := 0
	for index, clock := range table.clocks {
		current := &table.slots[index]
		kept := current.findLife(step)
		keptCount := sort.Search(len(current.ended), func(index int) bool { return current.ended[index].last > step })
		*current = slot{ended: slices.Clip(current.ended[:keptCount]), livingSince: noStep}
		if kept.last > step {
			current.livingSince = kept.first
		}
		table.clocks[index] = max(min(clock, step, kept.last), layout.firstStep-1)
		if kept.first != noStep {
			usedCount = index + 1
		}
	}
	table.clocks, table.slots = table.clocks[:usedCount], table.slots[:usedCount]
	table.recountLives(layout)
}

// subtractLivesAbove lowers the counts of births and removals in progress, which describes clocks and slots, to
// keptStep. It returns the number of saved steps above that.
func (layout layout) subtractLivesAbove(
	keptStep world.Step, clocks []world.Step, slots []slot, progress *pb.Progress,
) (stepCount int64) {
	for index, clock := range clocks {
		stepCount += slots[index].countSteps(keptStep+1, clock)
	}
	kept := clockTable{clocks: slices.Clone(clocks), population: population{slots: slices.Clone(slots)}}
	kept.rewindLives(layout, keptStep)
	stepCount -= int64(progress.GetBirthCount() - kept.birthCount)
	progress.BirthCount, progress.RemovalCount = kept.birthCount, kept.removalCount
	return stepCount
}
