package backend

import (
	"container/heap"
	"time"
)

// A call has promptTokenCount tokens and completionTokensPerSecond for each second of its latency, which at the
// stub town's mean latency of 1 s makes meanTokenCount. A cache hit reuses prefixTokenCount of the prompt.
const (
	promptTokenCount          = 640
	prefixTokenCount          = 600
	completionTokensPerSecond = 360
	meanTokenCount            = promptTokenCount + completionTokensPerSecond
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
	// Latency is the duration of a cache miss on an idle endpoint at time scale 1.
	Latency time.Duration
	// Owner is opaque to the endpoint.
	Owner any

	state              callState
	isHit, isAbandoned bool
	// A running call is at heapIndex in Endpoint.running, and ends when Endpoint.progress reaches finalProgress.
	heapIndex     int
	finalProgress float64
}

func countTokens(latency time.Duration) float64 {
	return promptTokenCount + completionTokensPerSecond*latency.Seconds()
}

// callHeap is a min-heap ordered by finalProgress.
type callHeap []*Call

var _ heap.Interface = (*callHeap)(nil)

func (calls callHeap) Len() int           { return len(calls) }
func (calls callHeap) Less(i, j int) bool { return calls[i].finalProgress < calls[j].finalProgress }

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
