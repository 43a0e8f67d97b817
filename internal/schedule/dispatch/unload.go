package dispatch

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/order"
	"outstep/internal/world"
)

// Unload returns the run to its state before Load, as if a new dispatcher had adopted its calls. The ledger, the limits
// and what is known about the endpoints stay. The caller has executed the latest decision, and then revokes the
// run's generation on every worker, so that each call needs the recheck that the next Load brings.
func (run *Run) Unload(spec *pb.RunSpec) {
	dispatcher := run.dispatcher
	run.activate()
	run.speculation.cancelCalls()
	var attached []*call
	for _, agent := range run.listAgentsWithCalls() {
		attached = slices.AppendSeq(attached, run.listCalls(agent))
	}
	for _, call := range attached {
		run.detachCall(call)
	}
	for retry := range run.retries.states {
		run.inheritedVariants[retry.step] += retry.keyVariant
	}
	dispatcher.burst = startBurst{}

	run.board, run.agents, run.started, run.savedStepCount = nil, nil, false, 0
	run.agentCount, run.retries, run.undecided = spec.GetAgentCount(), newRetryTable(), undecidedResults{}
	run.bypass, run.reuse, run.idleSaves, run.failures = windowBypass{}, reuseQueue{}, idleSaves{}, failureLog{}
	run.guesses, run.abortCause = guessTable{}, nil
	run.createQueues()
	run.ready.SetDispatchOrder(run.model.GetDispatchOrder())
	run.ready.SetRunningCount(run.callCounts.running)
	isOwn := func(call *call) bool { return call.run == run }
	dispatcher.recheckQueue = slices.DeleteFunc(dispatcher.recheckQueue, isOwn)
	for _, worker := range dispatcher.workers {
		worker.deferredRechecks = slices.DeleteFunc(worker.deferredRechecks, isOwn)
	}
	for _, call := range run.calls {
		run.acceptAnnouncedAgent(call.Agent)
		call.measurement, call.hasWitness, call.wasUnsavedAtScan = order.Measurement{}, false, false
	}
	for _, call := range slices.Backward(attached) {
		run.acceptAnnouncedAgent(call.Agent)
		dispatcher.countCall(call, -1)
		call.kind, call.isUndecided = kindAnnounced, false
		dispatcher.countCall(call, 1)
		run.attachCall(call)
	}
	dispatcher.pending.LostCalls = slices.DeleteFunc(dispatcher.pending.LostCalls, func(lost LostCall) bool {
		if lost.Run == run.uid {
			dispatcher.RequeueCall(lost) // Load brings every saved step.
		}
		return lost.Run == run.uid
	})
}

// SetFinalStep gives a run that is not loaded the last step of its spec.
func (run *Run) SetFinalStep(step world.Step) { run.finalStep, run.lastStep = step, step }

func (run *Run) createQueues() {
	run.ready = order.NewQueue(order.Config{
		AgentCount: int(run.agentCount), Routes: run.routes, EstimateLastStep: run.estimateLastAffordableStep,
		GetAgent: func(agent world.AgentIndex) *order.Agent { return &run.agents[agent].Agent },
	})
	run.speculation = newSpeculation(run)
}
