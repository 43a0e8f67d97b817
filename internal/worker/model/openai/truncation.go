package openai

import (
	"fmt"
	"math/bits"
	"sync"
)

// A server such as Ollama shortens a prompt that exceeds its context, and only usage.prompt_tokens shows it.
// journal/openai-adapter.md has the error rates of both tests: a lower bound, and a plateau.
const (
	// minContextTokens is less than any server truncates a prompt to. A lower count is a placeholder.
	minContextTokens = 128
	// A count may be this far below the lower bound, or only contextSizeTolerance if it is a usual context size.
	promptCountTolerance = 128
	contextSizeTolerance = 4
	// minPlateauTokens is just below the smallest usual context. A lower count that never changes is a placeholder.
	minPlateauTokens = 500
)

const truncationAdvice = "raise its context length (Ollama: OLLAMA_CONTEXT_LENGTH), or shorten the prompt; " +
	"if that count only omits cached tokens, submit again with " +
	"--set model.openai.skip_truncation_check=true --allow-model-change"

// checkPromptLength detects a server that silently shortened the prompt to fit its context.
func (pending *PendingStep) checkPromptLength(tokens tokenCounts, history *PromptHistory) error {
	if pending.adapter.settings.GetSkipTruncationCheck() || tokens.Prompt < minContextTokens {
		return nil
	}
	return history.checkCount(tokens, pending.promptBounds)
}

// isContextSize reports whether count is within contextSizeTolerance of a power of two from 1,024.
func isContextSize(count int64) bool {
	highest := uint64(count + contextSizeTolerance)
	return highest >= 1024 && bits.Len64(uint64(count-contextSizeTolerance-1)) != bits.Len64(highest)
}

// PromptHistory holds what one server's token counts have shown. The zero value is ready, and safe for concurrent use.
type PromptHistory struct {
	mutex sync.Mutex
	// No field says whether prompt_tokens includes the cached tokens. Each of these is set by a
	// response that only that convention explains. Until then, a count must be too low under both.
	hasIncludedCache, hasOmittedCache bool
	plateau                           plateauDetector
	// highestCount is a lower bound of the context length.
	highestCount int64
}

func (history *PromptHistory) checkCount(tokens tokenCounts, bounds tokenBounds) error {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	count, tolerance := history.inferFullCount(tokens, bounds), int64(promptCountTolerance)
	if isContextSize(count) {
		tolerance = contextSizeTolerance
	}
	if count+tolerance < bounds.min {
		return fmt.Errorf("it truncated the prompt from at least %d tokens to %d (usage.prompt_tokens); %s",
			bounds.min, tokens.Prompt, truncationAdvice)
	}
	if isContextSize(int64(tokens.Prompt)) { // the uncached part of a prompt has that length only now and then
		count = int64(tokens.Prompt)
	}
	if count < minPlateauTokens || !bounds.mayBeCounted(int64(tokens.Prompt)) {
		return nil
	}
	isPlateau := history.plateau.addPrompt(bounds.length, count)
	if isPlateau {
		return fmt.Errorf("it truncated the prompt: usage.prompt_tokens is %d for all of the longest prompts, "+
			"although their lengths differ (a fork can leave out the saved steps with that count in their output); %s",
			tokens.Prompt, truncationAdvice)
	}
	return nil
}

// inferFullCount returns the most tokens that the server can have read of a prompt.
func (history *PromptHistory) inferFullCount(tokens tokenCounts, bounds tokenBounds) int64 {
	count, countWithCache := int64(tokens.Prompt), int64(tokens.maxPrompt)
	history.hasOmittedCache = history.hasOmittedCache || tokens.omitsCache
	if count >= bounds.min && countWithCache > max(bounds.max, count+minPlateauTokens) {
		history.hasIncludedCache = true
	}
	if history.hasIncludedCache && !history.hasOmittedCache {
		return count
	}
	return countWithCache
}
