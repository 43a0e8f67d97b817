package backend

import (
	"math"
	"math/rand/v2"
)

// With Settings.GPU, a prompt consists of tokens that all agents share, the agent's stable prefix,
// and tokens that change at every step. That makes 1,000 to 3,400 tokens, and about 2,500 on average.
const (
	sharedTokenCount    = 128
	minPrefixTokenCount = 824
	maxPrefixTokenCount = 2904
	changingTokenCount  = 48
	neighborTokenCount  = 32
	// MaxPromptNeighborCount is the most neighbors that a prompt describes.
	MaxPromptNeighborCount = 10
	// MaxOutputTokenCount is the max_tokens of every call. It truncates 0.2% of the stub town's outputs,
	// about as many as reach the town's maximum latency.
	MaxOutputTokenCount = 512
	meanGPUTokenCount   = 2550
)

// CountPrefixTokens returns the length of an agent's stable prefix.
// Over all agents, its probability density rises linearly, with a mean of 2,211.
func CountPrefixTokens(prefixKey uint64) int {
	fraction := float64(rand.NewPCG(prefixKey, prefixKey).Uint64()>>11) / (1 << 53)
	return minPrefixTokenCount + int((maxPrefixTokenCount-minPrefixTokenCount+1)*math.Sqrt(fraction))
}

func (call *Call) countPromptTokens() int {
	return sharedTokenCount + CountPrefixTokens(call.PrefixKey) + changingTokenCount +
		neighborTokenCount*min(call.NeighborCount, MaxPromptNeighborCount)
}

func (call *Call) countOutputTokens() int {
	return min(max(1, call.OutputTokenCount), MaxOutputTokenCount)
}
