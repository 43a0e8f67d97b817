package backend

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// scriptedCall is abandoned at abandonTime, which is after arrivalTime and may be Never.
type scriptedCall struct {
	Call
	arrivalTime, abandonTime time.Duration
}

type callResult struct {
	responseTime     time.Duration
	cachedTokenCount int
}

type blockContent struct {
	prefixKey uint64
	index     int
}

type referenceBlock struct {
	content        blockContent
	referenceCount int
}

type referenceSequence struct {
	scriptedCall
	index, cachedCount, computedCount, generatedCount int
	blocks                                            []*referenceBlock
}

// referenceGPU represents every block, and visits every sequence in every iteration.
type referenceGPU struct {
	freeBlocks   []*referenceBlock
	cachedBlocks map[blockContent]*referenceBlock
	running      []*referenceSequence
}

func (gpu *referenceGPU) admitSequence(sequence *referenceSequence) bool {
	var blocks []*referenceBlock
	freeCount := len(gpu.freeBlocks)
	for gpu.cachedBlocks[blockContent{sequence.PrefixKey, len(blocks)}] != nil {
		block := gpu.cachedBlocks[blockContent{sequence.PrefixKey, len(blocks)}]
		blocks = append(blocks, block)
		if block.referenceCount == 0 {
			freeCount--
		}
	}
	newCount := (sequence.countPromptTokens()+sequence.OutputTokenCount-128+15)/16 - len(blocks)
	if newCount > freeCount {
		return false
	}
	sequence.cachedCount, sequence.computedCount = 128+16*len(blocks), 128+16*len(blocks)
	for _, block := range blocks {
		block.referenceCount++
	}
	gpu.freeBlocks = slices.DeleteFunc(gpu.freeBlocks, func(block *referenceBlock) bool {
		return block.referenceCount > 0
	})
	for _, block := range gpu.freeBlocks[:newCount] {
		if gpu.cachedBlocks[block.content] == block {
			delete(gpu.cachedBlocks, block.content)
		}
		block.referenceCount++
	}
	sequence.blocks, gpu.freeBlocks = append(blocks, gpu.freeBlocks[:newCount]...), gpu.freeBlocks[newCount:]
	gpu.running = append(gpu.running, sequence)
	return true
}

func (gpu *referenceGPU) removeSequence(sequence *referenceSequence) {
	gpu.running = slices.DeleteFunc(gpu.running, func(other *referenceSequence) bool { return other == sequence })
	for _, block := range slices.Backward(sequence.blocks) {
		block.referenceCount--
		if block.referenceCount == 0 {
			gpu.freeBlocks = append(gpu.freeBlocks, block)
		}
	}
}

// executeIteration returns the duration. It calls admitNext when it could compute a further sequence.
func (gpu *referenceGPU) executeIteration(settings GPU, admitNext func() bool) time.Duration {
	var tokenCount, decodingCount, kvCount, pairCount int
	for index := 0; index < settings.MaxSequenceCount && tokenCount < settings.MaxBatchTokenCount; index++ {
		if index == len(gpu.running) && !admitNext() {
			break
		}
		sequence := gpu.running[index]
		promptCount, prefixCount := sequence.countPromptTokens(), sequence.CountPrefixTokens()
		if sequence.generatedCount > 0 {
			sequence.computedCount++
			tokenCount++
			decodingCount++
		}
		for ; sequence.computedCount < promptCount && tokenCount < settings.MaxBatchTokenCount; tokenCount++ {
			sequence.computedCount++
			pairCount += sequence.computedCount
			if ownCount := sequence.computedCount - 128; ownCount%16 == 0 && ownCount <= prefixCount {
				block := sequence.blocks[ownCount/16-1]
				block.content = blockContent{sequence.PrefixKey, ownCount/16 - 1}
				gpu.cachedBlocks[block.content] = block
			}
		}
		kvCount += sequence.computedCount
		if sequence.computedCount >= promptCount {
			sequence.generatedCount++
		}
	}
	return time.Duration(5_000_000 + 23_000*max(0, tokenCount-128) + 2000*decodingCount + 33*kvCount + 13*pairCount/10)
}

func simulateReference(settings GPU, script []scriptedCall) []callResult {
	gpu, results := referenceGPU{cachedBlocks: map[blockContent]*referenceBlock{}}, make([]callResult, len(script))
	for range (settings.PoolTokenCount - 128) / 16 {
		gpu.freeBlocks = append(gpu.freeBlocks, &referenceBlock{})
	}
	now, nextIndex := time.Duration(0), 0
	admitNext := func() bool {
		for nextIndex < len(script) && script[nextIndex].abandonTime < now {
			nextIndex++
		}
		if nextIndex == len(script) || script[nextIndex].arrivalTime >= now && len(gpu.running) > 0 {
			return false
		}
		now = max(now, script[nextIndex].arrivalTime)
		isAdmitted := gpu.admitSequence(&referenceSequence{scriptedCall: script[nextIndex], index: nextIndex})
		if isAdmitted {
			nextIndex++
		}
		return isAdmitted
	}
	for nextIndex < len(script) || len(gpu.running) > 0 {
		duration := gpu.executeIteration(settings, admitNext)
		now += duration
		// Abandoned sequences release their blocks first, in the order of their abandonment.
		for _, sequence := range slices.SortedStableFunc(slices.Values(gpu.running), func(a, b *referenceSequence) int {
			return int(min(a.abandonTime, now) - min(b.abandonTime, now))
		}) {
			if sequence.abandonTime < now {
				gpu.removeSequence(sequence)
			} else if sequence.generatedCount == sequence.OutputTokenCount {
				gpu.removeSequence(sequence)
				results[sequence.index] = callResult{now, sequence.cachedCount}
			}
		}
	}
	return results
}

func simulateScript(settings Settings, timeScale float64, script []scriptedCall) []callResult {
	endpoint, results := New(settings, timeScale)[0], make([]callResult, len(script))
	type event struct {
		time    time.Duration
		execute func()
	}
	var events []event
	for index, scripted := range script {
		call := &scripted.Call
		call.Owner = index
		events = append(events, event{scripted.arrivalTime, func() { endpoint.SubmitCall(call) }},
			event{min(scripted.abandonTime, Never-1), func() { endpoint.AbandonCall(call) }})
	}
	slices.SortStableFunc(events, func(a, b event) int { return int(a.time - b.time) })
	for _, event := range events {
		endpoint.AdvanceTime(event.time, func(call *Call) {
			results[call.Owner.(int)] = callResult{endpoint.now, int(endpoint.GetUsage(call)["cached_tokens"])}
		})
		event.execute()
	}
	return results
}

func generateScript(seed uint64) (GPU, []scriptedCall) {
	random := rand.New(rand.NewPCG(seed, 0))
	settings := GPU{
		PoolTokenCount: minPoolTokenCount + random.IntN(30_000), MaxBatchTokenCount: 128 << random.IntN(7),
		MaxSequenceCount: 1 + random.IntN(20),
	}
	agentCount, maxInterval := 1+random.Uint64N(30), int64(time.Millisecond)<<random.IntN(11)
	script, now := make([]scriptedCall, 100), time.Duration(0)
	for index := range script {
		now += time.Duration(1 + random.Int64N(maxInterval))
		script[index] = scriptedCall{arrivalTime: now, abandonTime: Never, Call: Call{
			PrefixKey: random.Uint64N(agentCount), NeighborCount: random.IntN(14),
			OutputTokenCount: 1 + random.IntN(1<<random.IntN(9)),
		}}
		if key := int(script[index].PrefixKey); key%4 == 1 {
			script[index].Prompt = PromptSize{TokenCount: 100 * key, StableTokenCount: 100 * key * (key % 3) / 2}
		}
		if random.IntN(5) == 0 {
			script[index].abandonTime = now + time.Duration(1+random.Int64N(int64(time.Millisecond)<<random.IntN(12)))
		}
	}
	return settings, script
}

func TestGPUMatchesPerIterationReference(t *testing.T) {
	partialHitCount := 0
	for seed := range uint64(300) {
		settings, script := generateScript(seed)
		results := simulateScript(Settings{GPU: settings}, 1, script)
		require.Equal(t, simulateReference(settings, script), results, "seed %d", seed)
		for index, result := range results {
			count := result.cachedTokenCount - sharedTokenCount
			if count > 0 && count+blockTokenCount <= script[index].CountPrefixTokens() {
				partialHitCount++
			}
		}
	}
	require.Greater(t, partialHitCount, 100)
}
