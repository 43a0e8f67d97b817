package coordinator

import (
	"sync/atomic" //nolint:depguard // Only the Core writes the table, so its outputs stay deterministic.

	"outstep/internal/cpucache"
	"outstep/internal/world"
)

// publicTable is indexed by agent. It lets other goroutines complete the inputs that regions have found.
type publicTable []publicVersions

// publicVersions holds an agent's last two public values. Those suffice for any unsaved step that sees the agent,
// because the agent's call after next waits for that step. With MaxNeighbors it may not wait, and it never waits
// for a follower.
type publicVersions struct{ latest, previous atomic.Pointer[world.Value] }

// addVersion keeps the previous value only if it has at most publicByteBudget / len(table) bytes,
// because the table retains it after the value budget has released it.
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
		if task, offset := &tasks[index], len(buffer); task.NeedsCompletion() {
			buffer = task.list.AppendNeighbors(buffer, task.publics.findValue)
			task.Neighbors = buffer[offset:]
		}
	}
	return buffer
}

// NeedsCompletion reports whether the task has no Neighbors before CompleteTasks.
func (task *Task) NeedsCompletion() bool { return task.list != nil }

func (task *Task) visitVersions(visit func(*publicVersions)) {
	for index := range task.list.CountNeighbors() {
		visit(&task.publics[task.list.GetAgent(index)])
	}
}
