package openai

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"
)

// A server such as Ollama shortens a prompt that exceeds its context, and only usage.prompt_tokens shows it.
// journal/openai-adapter.md has the error rates of the two tests in this file.
const (
	// minContextTokens is less than any server truncates a prompt to. A lower count is a placeholder.
	minContextTokens = 128
	// A count may be this far below the lower bound, or only contextSizeTolerance if it is a usual context size.
	promptCountTolerance = 128
	contextSizeTolerance = 4
	// Equal counts are no coincidence once they have at least minPlateauLengthCount different prompt
	// lengths, and that number times the range of the lengths reaches minPlateauScore.
	minPlateauLengthCount = 5
	minPlateauScore       = 200
)

const truncationAdvice = "raise its context length (Ollama: OLLAMA_CONTEXT_LENGTH), or shorten the prompt; " +
	"if that count only omits cached tokens, submit again with " +
	"--set model.openai.skip_truncation_check=true --allow-model-change"

// checkPromptLength detects a server that silently shortened the prompt to fit its context.
func (pending *PendingStep) checkPromptLength(tokens tokenCounts, history *PromptHistory) error {
	if pending.adapter.settings.GetSkipTruncationCheck() || tokens.Prompt < minContextTokens {
		return nil
	}
	count, bounds := int64(tokens.Prompt), pending.promptBounds
	if tokens.hasAnthropicFields {
		count = int64(tokens.maxPrompt)
	}
	highestCount := int64(tokens.maxPrompt) + promptCountTolerance
	if isContextSize(count) {
		highestCount = count + contextSizeTolerance
	}
	if highestCount < bounds.min {
		return fmt.Errorf("it truncated the prompt from at least %d tokens to %d (usage.prompt_tokens); %s",
			bounds.min, tokens.Prompt, truncationAdvice)
	}
	// A count above the upper bound is a fixed charge or a placeholder, which may well be equal for all prompts.
	if count > bounds.max {
		return nil
	}
	isPlateau := history.addPrompt(bounds.min, count)
	if isPlateau {
		return fmt.Errorf("it truncated the prompt: usage.prompt_tokens is %d for all of the longest prompts, "+
			"although their lengths differ (a fork can leave out the saved steps with that count in their output); %s",
			tokens.Prompt, truncationAdvice)
	}
	return nil
}

// isContextSize reports whether count is within contextSizeTolerance of a power of two.
func isContextSize(count int64) bool {
	return bits.Len64(uint64(count-contextSizeTolerance-1)) != bits.Len64(uint64(count+contextSizeTolerance))
}

// PromptHistory detects a plateau in one server's token counts: from some prompt length on, all counts are equal.
// The zero value is ready, and safe for concurrent use.
type PromptHistory struct {
	mutex sync.Mutex
	// Every prompt longer than maxOtherLength had tokenCount. lengths has their distinct lengths, in ascending order.
	tokenCount, maxOtherLength int64
	lengths                    []int64
}

// addPrompt reports whether tokenCount is that of a plateau. length is a tokenBounds.min.
func (history *PromptHistory) addPrompt(length, tokenCount int64) bool {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	index, isKnown := slices.BinarySearch(history.lengths, length)
	switch {
	case length <= history.maxOtherLength:
	case tokenCount == history.tokenCount:
		if !isKnown {
			history.lengths = slices.Insert(history.lengths, index, length)
		}
	case index < len(history.lengths):
		history.maxOtherLength = length
		history.lengths = slices.DeleteFunc(history.lengths, func(other int64) bool { return other <= length })
	default: // a new longest prompt
		if index > 0 {
			history.maxOtherLength = history.lengths[index-1]
		}
		history.tokenCount, history.lengths = tokenCount, []int64{length}
	}
	lengthCount := len(history.lengths)
	return tokenCount == history.tokenCount && lengthCount >= minPlateauLengthCount &&
		int64(lengthCount)*(history.lengths[lengthCount-1]-history.lengths[0]) >= minPlateauScore
}
