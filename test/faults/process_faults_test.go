//go:build linux

package faults

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

// outageDuration exceeds every election and heartbeat timeout.
const outageDuration = 3 * time.Second

var processFaults = slices.Concat(
	buildServerFaults("kill", killServer, options{}),
	buildServerFaults("restart", restartProcess, options{}),
	buildServerFaults("pause", pauseServer, options{}),
	[]fault{
		{"none", waitForCompletion, options{stepCount: 80, latency: 10 * time.Millisecond}},
		{"kill_all_servers", func(h *harness) { crashAllServers(h, cluster.Kill) }, options{}},
		{"pause_all_servers", pauseAllServers, options{}},
		{"kill_majority", killMajority, options{}},
		{"kill_everything", func(h *harness) { crashEverything(h, cluster.Kill) }, options{}},
		{"kill_worker", func(h *harness) { killWorkers(h, h.Workers[:1]) }, options{workerCount: 2}},
		{"kill_half_of_workers", func(h *harness) { killWorkers(h, h.Workers[:4]) },
			options{workerCount: 8, slotCount: 5}},
		{"pause_worker", func(h *harness) { pauseWorkers(h, h.Workers[:1]) }, options{workerCount: 2}},
		{"pause_half_of_workers", func(h *harness) { pauseWorkers(h, h.Workers[:4]) },
			options{workerCount: 8, slotCount: 5}},
		{"rolling_restart", func(h *harness) { restartGracefully(h, h.GetOthers()) }, options{}},
		{"new_address", moveServer, options{}},
		{"clock_jumps", failOverDuringClockJumps, options{binary: clockJumpBinary}},
	},
)

func sleepThroughTimeouts() { time.Sleep(outageDuration) }

func waitForCompletion(h *harness) {
	require.NoError(h.t, h.observer.WaitForStep(h.stepCount))
}

func killServer(h *harness, server *cluster.Process) {
	cluster.Kill(server)
	h.requireProgress()
	server.Start()
}

// restartProcess brings the process back before the others have replaced it.
func restartProcess(_ *harness, process *cluster.Process) {
	cluster.Kill(process)
	process.Start()
}

func pauseServer(h *harness, server *cluster.Process) {
	h.allowOneDuplicatePerAgent()
	pauseDuring(h.requireProgress, server)
}

// failOverDuringClockJumps outlasts the keepalive timeouts, which must not depend on the wall clock.
func failOverDuringClockJumps(h *harness) {
	sleepThroughTimeouts()
	killServer(h, h.findLeader())
	time.Sleep(15 * time.Second)
}

func crashAllServers(h *harness, crash func(...*cluster.Process)) {
	h.recorder.RecordOutage(func() {
		crash(h.Servers...)
		startProcesses(h.Servers...)
	})
}

func pauseAllServers(h *harness) {
	h.allowOneDuplicatePerAgent()
	h.recorder.RecordOutage(func() { pauseDuring(sleepThroughTimeouts, h.Servers...) })
}

// killMajority requires progress as soon as one of the two crashed replicas is back.
func killMajority(h *harness) {
	leader, followers := h.FindReplicas(0)
	h.recorder.RecordOutage(func() {
		cluster.Kill(leader, followers[0])
		sleepThroughTimeouts()
		followers[0].Start()
	})
	h.requireProgress()
	leader.Start()
}

func crashEverything(h *harness, crashServers func(...*cluster.Process)) {
	h.allowOneDuplicatePerAgent()
	crashServers(h.Servers...)
	cluster.Kill(h.Workers...)
	startProcesses(h.GetOthers()...)
}

// getRunningCalls returns the calls of workers that the model has not ended, from firstIndex on.
func (h *harness) getRunningCalls(firstIndex int, workers ...*cluster.Process) []history.Call {
	return slices.DeleteFunc(h.recorder.GetCalls(firstIndex), func(call history.Call) bool {
		return call.Outcome != history.Running ||
			!slices.ContainsFunc(workers, func(worker *cluster.Process) bool { return worker.Name == call.Worker })
	})
}

// fillSlots makes the model hold its responses, and returns once workers have
// slotCount calls each and, without speculation, every earlier response is saved.
func (h *harness) fillSlots(workers []*cluster.Process) {
	h.WaitUntil("every slot of the selected workers holds a call", func() bool {
		h.service.SetFault(modelservice.Hold, 1)
		time.Sleep(200 * time.Millisecond)
		if len(h.getRunningCalls(0, workers...)) >= len(workers)*h.slotCount {
			return true
		}
		h.service.ClearFault()
		return false
	})
	h.WaitUntil("every response is saved", func() bool {
		frontier := h.recorder.GetFrontier()
		return h.speculative || frontier.Status.CountSavedCalls() == frontier.AnsweredCount
	})
}

// withFreeSlots has two slots for each agent, so a repeated call never waits for a slot.
var withFreeSlots = options{slotCount: 80}

// holdCalls makes the model hold its responses, and returns once no further call arrives.
func (h *harness) holdCalls() (highestStep int) {
	h.service.SetFault(modelservice.Hold, 1)
	h.waitForHeldCalls()
	return h.recorder.GetFrontier().HighestCalledStep
}

func (h *harness) waitForHeldCalls() {
	h.WaitUntil("the model holds calls and receives no further one", func() bool {
		callCount := h.recorder.GetFrontier().CallCount
		time.Sleep(300 * time.Millisecond)
		frontier := h.recorder.GetFrontier()
		return frontier.RunningCount > 0 && frontier.CallCount == callCount
	})
}

// holdCallsDuring keeps the same calls running until the cluster has recovered from action.
func holdCallsDuring(h *harness, action func()) {
	h.recorder.RecordOutage(func() {
		h.holdCalls()
		action()
		h.WaitUntilReady()
		sleepThroughTimeouts()
		h.service.ClearFault()
	})
}

func (h *harness) findBusiestWorker() *cluster.Process {
	return slices.MaxFunc(h.Workers, func(a, b *cluster.Process) int {
		return len(h.getRunningCalls(0, a)) - len(h.getRunningCalls(0, b))
	})
}

// prepareWorkerLoss allows the repetition of one call for each slot of workers. With speculation, they may also hold
// the unsaved result of any agent.
func (h *harness) prepareWorkerLoss(workers []*cluster.Process) {
	h.fillSlots(workers)
	h.maxDuplicateCount = len(workers) * h.slotCount
	if h.speculative {
		h.maxDuplicateCount = h.agentCount
	}
	h.recordWorkerLoss(len(workers), h.slotCount, false)
}

func killWorkers(h *harness, workers []*cluster.Process) {
	h.prepareWorkerLoss(workers)
	cluster.Kill(workers...)
	h.service.ClearFault()
	h.requireProgress()
	startProcesses(workers...)
}

// pauseWorkers lets the model answer paused workers, which wake after others have saved the same steps.
func pauseWorkers(h *harness, workers []*cluster.Process) {
	h.prepareWorkerLoss(workers)
	pauseDuring(func() {
		h.service.ClearFault()
		sleepThroughTimeouts()
		h.requireProgress()
	}, workers...)
}

func restartGracefully(h *harness, processes []*cluster.Process) {
	for _, process := range processes {
		process.Terminate()
		process.Start()
		h.WaitUntilReady()
	}
}

func moveServer(h *harness) {
	server := h.findLeader()
	server.Terminate()
	h.AssignAddress(server)
	server.Start()
	h.requireProgress()
	for _, process := range h.GetOthers(server) {
		process.Terminate()
		process.Start()
		if slices.Contains(h.Servers, process) {
			h.WaitUntil(process.Name+" is ready", process.IsReady)
		} else {
			h.WaitUntilReady()
		}
	}
}
