package dispatch

import "outstep/internal/cpucache"

// allocateCall prefers the call that was freed last, which is likeliest to be in the CPU caches.
func (dispatcher *Dispatcher) allocateCall() *call {
	count := len(dispatcher.freeCalls)
	if count == 0 {
		return &call{}
	}
	if count%cpucache.BlockLength == 0 {
		for _, next := range dispatcher.freeCalls[count-cpucache.BlockLength:] {
			cpucache.Load(next)
		}
	}
	allocated := dispatcher.freeCalls[count-1]
	dispatcher.freeCalls[count-1], dispatcher.freeCalls = nil, dispatcher.freeCalls[:count-1]
	return allocated
}

// freeCall takes a call that has just ended, having been both reported and saved while its session held it.
//
// The lists that are validated lazily could mistake a reused call for the earlier one, but none has this one:
// they take only calls that are announced, speculative, unsaved at a scan, or no longer held by their session.
func (dispatcher *Dispatcher) freeCall(ended *call) {
	if ended.isReusable && !ended.wasUnsavedAtScan {
		*ended = call{}
		dispatcher.freeCalls = append(dispatcher.freeCalls, ended)
	}
}
