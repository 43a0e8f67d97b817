package dispatch

import "outstep/internal/cpucache"

// The saved steps of different runs can be applied on different goroutines. Such a step ends calls, or cancels calls
// that keep their slots. So its only effects outside its run are those of sharedEffects, which are applied afterward.

// sharedEffects has what a run's saved steps have yet to do to the state that all runs share.
type sharedEffects struct {
	areDeferred bool
	// releasedCalls are still in Dispatcher.heldCalls. The workers of abortedCalls have not been told.
	releasedCalls, abortedCalls []*call
}

// DeferSharedEffects makes these methods write only to the run, until ApplySharedEffects: Advance, AdvanceWithLatency,
// AdvanceIdle, AddChild, RemoveAgent, ReserveAgents, WakeAt, SetAttributes, SetIdlePeriod and SetFetchesPrivate.
// Meanwhile no other method of the Dispatcher or its runs may write.
func (run *Run) DeferSharedEffects() {
	run.activate()
	run.effects.areDeferred = true
	run.dispatcher.speculativeCount -= run.callCounts.speculative
}

// ApplySharedEffects ends DeferSharedEffects for each of runs.
func (dispatcher *Dispatcher) ApplySharedEffects(runs []*Run) {
	var released []*call
	for _, run := range runs {
		effects := &run.effects
		dispatcher.speculativeCount += run.callCounts.speculative
		for _, aborted := range effects.abortedCalls {
			dispatcher.requestCancel(aborted)
		}
		released = append(released, effects.releasedCalls...)
		clear(effects.releasedCalls)
		clear(effects.abortedCalls)
		*effects = sharedEffects{false, effects.releasedCalls[:0], effects.abortedCalls[:0]}
	}
	for index, ended := range released {
		cpucache.RunAhead(released, index, func(ended **call) { cpucache.Load(*ended) },
			func(ended **call) { dispatcher.heldCalls.preloadRemoval(*ended) },
			func(ended **call) { (*ended).worker.preloadRemoval(*ended) })
		dispatcher.heldCalls.removeCall(ended)
	}
}

func (call *call) defersSharedEffects() bool { return call.run != nil && call.run.effects.areDeferred }
