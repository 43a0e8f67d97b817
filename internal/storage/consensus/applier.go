package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// applier issues the tasks and flushes of the state machine.
type applier struct {
	self *localReplica

	// flushedIndex <= appliedIndex <= issuedIndex <= self.commit.
	flushedIndex, appliedIndex, issuedIndex uint64
	isFlushing                              bool
	tasks                                   []pendingTask
}

type pendingTask struct {
	issuedAt  time.Duration
	lastIndex uint64
	kind      TaskKind
	readsLog  bool
	responses []*raftpb.Message
}

func newApplier(self *localReplica, index uint64) *applier {
	return &applier{self: self, flushedIndex: index, appliedIndex: index, issuedIndex: index}
}

func (a *applier) isIdle() bool {
	return len(a.tasks) == 0
}

func (a *applier) isReadingLog() bool {
	return slices.ContainsFunc(a.tasks, func(task pendingTask) bool { return task.readsLog })
}

// getDelay returns the age of the oldest unfinished task.
func (a *applier) getDelay() time.Duration {
	if a.isIdle() {
		return 0
	}
	return a.self.now - a.tasks[0].issuedAt
}

// getUnappliedBytes returns the size of the unapplied entries up to and including index.
func (a *applier) getUnappliedBytes(index uint64) uint64 {
	return a.self.log.getSize(a.appliedIndex, index)
}

func (a *applier) issueTask(task Task, lastIndex uint64, responses []*raftpb.Message) {
	a.issuedIndex = lastIndex
	a.self.output.Tasks = append(a.self.output.Tasks, task)
	a.tasks = append(a.tasks, pendingTask{
		issuedAt: a.self.now, lastIndex: lastIndex, kind: task.Kind,
		readsLog: countPlaceholders(task.Entries) > 0, responses: responses,
	})
}

func (a *applier) dropResponses() {
	for i := range a.tasks {
		a.tasks[i].responses = nil
	}
}

func (a *applier) completeTasks(taskCount int, durableIndex uint64) {
	for _, task := range a.tasks[:taskCount] {
		a.appliedIndex = task.lastIndex
		if task.kind == InstallCheckpoint {
			a.self.isStateLost = false
		}
		for _, response := range task.responses {
			a.self.step(response)
		}
	}
	a.tasks = dropFront(a.tasks, taskCount)
	a.observeDurableIndex(durableIndex)
}

func (a *applier) flushIfDue() {
	if a.self.log.getSize(a.flushedIndex, a.appliedIndex) > a.self.limits.UnflushedBytes {
		a.requestFlush()
	}
}

func (a *applier) requestFlush() {
	if !a.isFlushing && !a.self.isStateLost {
		a.isFlushing, a.self.output.Flush = true, true
	}
}

func (a *applier) completeFlush(durableIndex uint64) {
	a.isFlushing = false
	a.observeDurableIndex(durableIndex)
}

func (a *applier) observeDurableIndex(durableIndex uint64) {
	if !a.self.isStateLost {
		a.flushedIndex = max(a.flushedIndex, min(durableIndex, a.appliedIndex))
	}
}
