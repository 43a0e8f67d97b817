package backend

import (
	"container/heap"
	"time"
)

// A call has promptTokenCount tokens and completionTokensPerSecond for each second of its latency, which at the
// stub town's mean latency of 1 s makes 1,000. A cache hit reuses prefixTokenCount of the prompt.
const (
	promptTokenCount          = 640
	prefixTokenCount          = 600
	completionTokensPerSecond = 360
)

type callState uint8

const (
	callEnded callState = iota // or not yet accepted
	callQueued
	callRunning
)

// Call is one request. The caller sets the exported fields and submits it once.
type Call struct {
	// PrefixKey identifies the agent.
	PrefixKey uint64
	// Latency is the duration of a cache miss on an idle endpoint at time scale 1. Settings.GPU ignores it.
	Latency time.Duration
	// These apply only with Settings.GPU. If Prompt is zero, PrefixKey and NeighborCount determine the prompt's size.
	Prompt                          PromptSize
	NeighborCount, OutputTokenCount int
	// Owner is opaque to the endpoint.
	Owner any

	state              callState
	isHit, isAbandoned bool
	// A running call is at heapIndex in Endpoint.running, and ends when Endpoint.progress reaches finalProgress.
	heapIndex     int
	finalProgress float64

	// These are zero without Settings.GPU. arrivalIndex orders the calls that end in the same iteration.
	arrivalIndex                                           int
	promptTokenCount, cachedTokenCount, computedTokenCount int
	prefix                                                 *cachedPrefix
}

// callQueue holds the waiting calls in order of arrival.
type callQueue struct {
	// calls also holds calls that no longer wait, which waitingCount excludes.
	calls        []*Call
	waitingCount int
}

func (queue *callQueue) addCall(call *Call) {
	call.state, queue.calls = callQueued, append(queue.calls, call)
	queue.waitingCount++
}

// getFirst returns nil if no call waits.
func (queue *callQueue) getFirst() *Call {
	for ; len(queue.calls) > 0; queue.calls = queue.calls[1:] {
		if queue.calls[0].state == callQueued {
			return queue.calls[0]
		}
	}
	return nil
}

func (queue *callQueue) startCall(call *Call) {
	call.state = callRunning
	queue.waitingCount--
}

func countTokens(latency time.Duration) float64 {
	return promptTokenCount + completionTokensPerSecond*latency.Seconds()
}

// callHeap is a min-heap ordered by finalProgress and then arrivalIndex.
type callHeap []*Call

var _ heap.Interface = (*callHeap)(nil)

func (calls callHeap) Len() int { return len(calls) }

func (calls callHeap) Less(i, j int) bool {
	first, second := calls[i], calls[j]
	return first.finalProgress < second.finalProgress ||
		first.finalProgress == second.finalProgress && first.arrivalIndex < second.arrivalIndex
}

func (calls callHeap) Swap(i, j int) {
	calls[i], calls[j] = calls[j], calls[i]
	calls[i].heapIndex, calls[j].heapIndex = i, j
}

func (calls *callHeap) Push(value any) {
	call := value.(*Call)
	call.heapIndex, *calls = len(*calls), append(*calls, call)
}

func (calls *callHeap) Pop() any {
	last := (*calls)[len(*calls)-1]
	*calls = (*calls)[:len(*calls)-1]
	return last
}
