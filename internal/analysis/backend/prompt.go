package backend

import (
	"fmt"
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
	meanGPUTokenCount      = 2550
)

// PromptSize describes a prompt whose first StableTokenCount tokens are equal in all calls of its agent.
type PromptSize struct{ TokenCount, StableTokenCount int }

// CountPrefixTokens returns the length of an agent's stable prefix.
// Over all agents, its probability density rises linearly, with a mean of 2,211.
func CountPrefixTokens(prefixKey uint64) int {
	fraction := float64(rand.NewPCG(prefixKey, prefixKey).Uint64()>>11) / (1 << 53)
	return minPrefixTokenCount + int((maxPrefixTokenCount-minPrefixTokenCount+1)*math.Sqrt(fraction))
}

// CountPrefixTokens returns the length of the stable prefix, without the shared tokens.
func (call *Call) CountPrefixTokens() int {
	if call.Prompt.TokenCount > 0 {
		return max(0, call.Prompt.StableTokenCount-sharedTokenCount)
	}
	return CountPrefixTokens(call.PrefixKey)
}

func (call *Call) countPromptTokens() int {
	if call.Prompt.TokenCount > 0 {
		// A server computes at least the last token.
		return max(call.Prompt.TokenCount, sharedTokenCount+call.CountPrefixTokens()+1)
	}
	return sharedTokenCount + CountPrefixTokens(call.PrefixKey) + changingTokenCount +
		neighborTokenCount*min(call.NeighborCount, MaxPromptNeighborCount)
}

func (call *Call) countOutputTokens() int {
	return max(1, call.OutputTokenCount)
}

// CheckCallSize fails if the call does not fit in an empty pool.
func (settings GPU) CheckCallSize(call Call) error {
	tokenCount := call.countPromptTokens() + call.countOutputTokens()
	if tokenCount > sharedTokenCount+countPoolBlocks(settings.PoolTokenCount)*blockTokenCount {
		return fmt.Errorf("a call has %d tokens, but model.stub.backend.gpu.pool_tokens is %d",
			tokenCount, settings.PoolTokenCount)
	}
	return nil
}
