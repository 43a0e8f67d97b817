package backend

import (
	"cmp"
	"container/heap"
	"sort"
	"time"
)

// GPUNotice must accompany every figure that comes from Settings.GPU.
const GPUNotice = "The GPU model is a roofline estimate for an 8B model on an H200. It was not measured on a GPU."

// The terms of an iteration's duration. They are a roofline estimate, and were not measured on a GPU.
const (
	// weightReadTime is the time to read the weights, during which freeTokenCount tokens are computed.
	weightReadTime = 5 * time.Millisecond
	freeTokenCount = 128
	tokenTime      = 23 * time.Microsecond
	sequenceTime   = 2 * time.Microsecond
	kvReadTime     = 33 * time.Nanosecond
	// tenPairsTime is the time for 10 query-key pairs of a prefill.
	tenPairsTime = 13 * time.Nanosecond

	defaultMaxBatchTokenCount = 2048
	defaultMaxSequenceCount   = 256
)

// batch is the work of one iteration.
type batch struct {
	tokenCount, decodingCount, kvTokenCount, pairCount int
}

// addPrefill adds tokenCount prompt tokens of a sequence whose first computedCount tokens are in the pool.
func (batch *batch) addPrefill(computedCount, tokenCount int) {
	batch.tokenCount += tokenCount
	batch.kvTokenCount += computedCount + tokenCount
	batch.pairCount += tokenCount*computedCount + tokenCount*(tokenCount+1)/2
}

// getAttentionTime returns the terms of the duration that batching does not reduce, apart from tokenTime.
func (batch *batch) getAttentionTime() time.Duration {
	return sequenceTime*time.Duration(batch.decodingCount) + kvReadTime*time.Duration(batch.kvTokenCount) +
		tenPairsTime*time.Duration(batch.pairCount)/10
}

// getDuration returns the time for iterationCount iterations, each of which adds a KV token to every decoding sequence.
func (batch *batch) getDuration(iterationCount int) time.Duration {
	first := weightReadTime + tokenTime*time.Duration(max(0, batch.tokenCount-freeTokenCount)) +
		batch.getAttentionTime()
	addedKVTokenCount := batch.decodingCount * iterationCount * (iterationCount - 1) / 2
	return first*time.Duration(iterationCount) + kvReadTime*time.Duration(addedKVTokenCount)
}

// gpuEngine schedules by continuous batching with chunked prefill, as vLLM and SGLang do.
//
// An iteration computes one token of each decoding sequence, and fills the rest of its token limit with prompts in
// order of arrival. The iteration that completes a prompt yields its first output token.
//
// The engine advances by spans. A span is one iteration that has prefill, or else all iterations until a sequence
// ends, whose durations form an arithmetic series. An arrival truncates the span. A call thus costs a few events
// of O(log n), whatever the length of its output.
type gpuEngine struct {
	maxBatchTokenCount, maxSequenceCount int
	timeScale                            float64
	pool                                 blockPool
	arrivalCount                         int

	// iterationCount counts the iterations before the span.
	iterationCount int
	// decoding holds the sequences whose prompts are complete after the span's first iteration. A sequence ends
	// when iterationCount reaches its finalProgress. kvOffsetSum is the sum of their Call.getKVOffset.
	decoding    callHeap
	kvOffsetSum int
	// prefilling is the only sequence that has started but is not in decoding, or nil.
	prefilling *Call
	// aborted holds the sequences to remove at the end of the span.
	aborted []*Call

	// The span repeats batch spanLength times from spanStart, a value of Endpoint.progress. At length 0 it is idle.
	batch      batch
	spanLength int
	spanStart  float64
}

func newGPUEngine(settings GPU, timeScale float64) *gpuEngine {
	return &gpuEngine{
		maxBatchTokenCount: cmp.Or(settings.MaxBatchTokenCount, defaultMaxBatchTokenCount), timeScale: timeScale,
		maxSequenceCount: settings.GetMaxSequenceCount(), pool: newBlockPool(settings.PoolTokenCount),
	}
}

// getKVOffset returns the KV tokens that a decoding sequence reads in an iteration, minus the preceding iterations.
func (call *Call) getKVOffset() int {
	return call.promptTokenCount + call.OutputTokenCount - int(call.finalProgress)
}

func (engine *gpuEngine) initializeCall(call *Call) {
	call.promptTokenCount = call.countPromptTokens()
	call.OutputTokenCount = call.countOutputTokens()
	call.arrivalIndex = engine.arrivalCount
	engine.arrivalCount++
}

func (engine *gpuEngine) countSequences() int {
	if engine.prefilling != nil {
		return len(engine.decoding) + 1
	}
	return len(engine.decoding)
}

// getProgressAfter returns the progress at which iterationCount iterations of the span have ended.
func (engine *gpuEngine) getProgressAfter(iterationCount int) float64 {
	return engine.spanStart + float64(engine.batch.getDuration(iterationCount))*engine.timeScale
}

// truncateSpan ends the span with the iteration that is running at progress.
func (engine *gpuEngine) truncateSpan(progress float64) {
	engine.spanLength = 1 + sort.Search(engine.spanLength-1, func(index int) bool {
		return engine.getProgressAfter(index+1) > progress
	})
}

// startSpan takes calls from queue, and counts them in counters. A call that does not fit in the pool beside the
// running ones waits, and so do all later calls.
func (engine *gpuEngine) startSpan(progress float64, queue *callQueue, counters *Counters) {
	decodingCount := len(engine.decoding)
	engine.batch = batch{
		tokenCount: decodingCount, decodingCount: decodingCount,
		kvTokenCount: engine.kvOffsetSum + decodingCount*engine.iterationCount,
	}
	for engine.batch.tokenCount < engine.maxBatchTokenCount {
		if engine.prefilling == nil {
			call := queue.getFirst()
			if call == nil || len(engine.decoding) >= engine.maxSequenceCount || !engine.pool.canAllocate(call) {
				break
			}
			queue.startCall(call)
			engine.pool.allocateBlocks(call)
			counters.countStartedCall(call)
			engine.prefilling = call
		}
		engine.addPrefillChunk()
	}
	engine.spanStart = progress
	if engine.batch.tokenCount > decodingCount {
		engine.spanLength = 1
	} else if decodingCount > 0 {
		engine.spanLength = int(engine.decoding[0].finalProgress) - engine.iterationCount
	}
}

func (engine *gpuEngine) addPrefillChunk() {
	call := engine.prefilling
	tokenCount := min(call.promptTokenCount-call.computedTokenCount, engine.maxBatchTokenCount-engine.batch.tokenCount)
	engine.batch.addPrefill(call.computedTokenCount, tokenCount)
	call.computedTokenCount += tokenCount
	call.prefix.markComputed(call.computedTokenCount)
	if call.computedTokenCount == call.promptTokenCount {
		call.finalProgress = float64(engine.iterationCount + call.OutputTokenCount)
		heap.Push(&engine.decoding, call)
		engine.kvOffsetSum += call.getKVOffset()
		engine.prefilling = nil
	}
}

// finishSpan passes each completed call to respond, unless it was abandoned.
func (engine *gpuEngine) finishSpan(respond func(*Call)) {
	engine.iterationCount += engine.spanLength
	engine.spanLength = 0
	for _, call := range engine.aborted {
		engine.removeSequence(call)
	}
	engine.aborted = nil
	for len(engine.decoding) > 0 && int(engine.decoding[0].finalProgress) == engine.iterationCount {
		call := engine.decoding[0]
		engine.removeSequence(call)
		if !call.isAbandoned {
			respond(call)
		}
	}
}

func (engine *gpuEngine) removeSequence(call *Call) {
	if call == engine.prefilling {
		engine.prefilling = nil
	} else {
		heap.Remove(&engine.decoding, call.heapIndex)
		engine.kvOffsetSum -= call.getKVOffset()
	}
	engine.pool.releaseBlocks(call)
	call.state = callEnded
}

// ComputeMinTimes returns two lower bounds for a call at time scale 1: its latency, which is that on an idle
// endpoint, and its share of the endpoint's time, which is that in the largest batches.
func (settings GPU) ComputeMinTimes(call *Call, isHit bool) (latency, gpuTime time.Duration) {
	promptCount, computedCount := call.countPromptTokens(), sharedTokenCount
	if isHit {
		computedCount += call.CountPrefixTokens() / blockTokenCount * blockTokenCount
	}
	decodeCount := call.countOutputTokens() - 1
	total := batch{
		tokenCount: decodeCount, decodingCount: decodeCount,
		kvTokenCount: decodeCount*promptCount + decodeCount*(decodeCount+1)/2,
	}
	total.addPrefill(computedCount, promptCount-computedCount)
	latency = weightReadTime*time.Duration(decodeCount+1) + total.getAttentionTime() +
		tokenTime*time.Duration(max(0, promptCount-computedCount-freeTokenCount))
	// An iteration takes at least fixedTime more than its tokens, and its sequences share that.
	const fixedTime = weightReadTime - freeTokenCount*tokenTime
	gpuTime = fixedTime*time.Duration(decodeCount+1)/time.Duration(settings.GetMaxSequenceCount()) +
		total.getAttentionTime() + tokenTime*time.Duration(total.tokenCount)
	return latency, gpuTime
}
