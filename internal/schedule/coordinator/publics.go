package coordinator

import (
	"sync/atomic" //nolint:depguard // Only the Core writes the table, so its outputs stay deterministic.

	"outstep/internal/cpucache"
	"outstep/internal/world"
)

// publicTable is indexed by agent. It lets other goroutines complete the inputs that regions have found.
type publicTable []publicVersions

// publicVersions has nearly every value that an unsaved step needs, because a neighbor's second call waits for
// that step. The exception is MaxNeighbors.
type publicVersions struct{ latest, previous atomic.Pointer[world.Value] }

// addVersion keeps previous, which no budget covers for long, only if it fits in an equal share of publicByteBudget.
func (table publicTable) addVersion(agent world.AgentIndex, latest *world.Value, previousBytes int) {
	versions := &table[agent]
	previous := versions.latest.Load()
	if previousBytes*len(table) > publicByteBudget {
		previous = nil
	}
	versions.previous.Store(previous)
	versions.latest.Store(latest)
}

// findValue returns a reference, which the worker fetches, if the table lacks the version.
func (table publicTable) findValue(version world.AgentStep) *world.Value {
	versions := &table[version.Agent]
	if value := versions.latest.Load(); value.Step == version.Step {
		return value
	}
	if value := versions.previous.Load(); value != nil && value.Step == version.Step {
		return value
	}
	return &world.Value{Step: version.Step}
}

// CompleteTasks sets the Neighbors of the tasks that a region has released, and returns the buffer that backs them.
// It may run on any goroutine, at any later time.
func CompleteTasks(tasks []Task, buffer []world.Neighbor) []world.Neighbor {
	for index := range tasks {
		cpucache.RunAhead(tasks, index, cpucache.Load,
			func(task *Task) { cpucache.LoadSlice(task.list) },
			func(task *Task) { task.visitVersions(cpucache.Load) },
			func(task *Task) {
				task.visitVersions(func(versions *publicVersions) { cpucache.Load(versions.latest.Load()) })
			})
		if task, offset := &tasks[index], len(buffer); task.IsListed() {
			buffer = task.list.AppendNeighbors(buffer, task.publics.findValue)
			task.Neighbors = buffer[offset:]
		}
	}
	return buffer
}

// IsListed reports whether the task has no Neighbors before CompleteTasks.
func (task *Task) IsListed() bool { return task.list != nil }

func (task *Task) visitVersions(visit func(*publicVersions)) {
	for index := range task.list.CountNeighbors() {
		visit(&task.publics[task.list.GetAgent(index)])
	}
}
