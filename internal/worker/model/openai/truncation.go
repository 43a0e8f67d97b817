package openai

import (
	"cmp"
	"fmt"
)

const (
	// A prompt count below minPromptTokens may be a placeholder.
	minPromptTokens = 128
	// A count may be this far below the lower bound of its prompt. journal/openai-adapter.md has the error rates.
	promptCountTolerance = 128
)

const (
	contextAdvice    = "raise its context length (Ollama: OLLAMA_CONTEXT_LENGTH), or shorten the prompt"
	truncationAdvice = contextAdvice + "; if that count only omits cached tokens, submit again with " +
		"--set model.openai.skip_truncation_check=true --allow-model-change"
)

// checkTruncation returns nil if the server has kept the whole prompt until the end of reply.
func (pending *PendingStep) checkTruncation(reply *output) error {
	tokens, bounds := reply.Usage, pending.promptBounds
	call := bounds.newSample(int64(tokens.Prompt), int64(tokens.Completion))
	if reply.FinishReason == "length" { // The reply is rejected anyway, and a shorter one may fit.
		call.reply = 0
	} else if call.reply == 0 {
		call.reply = computeTokenBounds(reply.Content, reply.Reasoning).min
	}
	declaredTokens := pending.adapter.getDeclaredTokens()
	if count := cmp.Or(call.prompt, bounds.min); declaredTokens > 0 && count+call.reply > declaredTokens {
		return fmt.Errorf("%w: it truncated the prompt: %d prompt and %d reply tokens exceed "+
			"model.openai.context_tokens (%d); %s", ErrServerSettings, count, call.reply, declaredTokens, contextAdvice)
	}
	if pending.window == nil { // skip_truncation_check is set
		return nil
	}
	if call.prompt >= minPromptTokens && int64(tokens.maxPrompt)+promptCountTolerance < bounds.min {
		return fmt.Errorf("%w: it truncated the prompt from at least %d tokens to %d (usage.prompt_tokens); %s",
			ErrServerSettings, bounds.min, call.prompt, truncationAdvice)
	}
	// No text has more tokens than bytes. A real reply can, if the server hides its reasoning.
	isPlaceholder := call.prompt == 0 || call.prompt > bounds.byteCount ||
		call.prompt < minPromptTokens && call.reply > int64(len(reply.Content)+len(reply.Reasoning))
	window := pending.window
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.isUncounted = isPlaceholder || window.isUncounted && call.prompt < minCutTokens
	if window.isUncounted {
		return nil
	}
	call.prompt = window.getPromptCount(tokens)
	return pending.checkCounts(call)
}

// checkCounts requires that the caller holds the window's mutex.
func (pending *PendingStep) checkCounts(call sample) error {
	window, state, adapter := pending.window, pending.probe, pending.adapter
	window.latest, window.longestReply = call, max(window.longestReply, call.reply)
	window.recordCount(call.prompt)
	isPlateau := window.trend.addToPlateau(call)
	// The first calls only establish the trend.
	isSuspected := isPlateau || pending.hasTrend && window.trend.isDensityLow(call) ||
		window.mayBeCut(call, adapter.getDeclaredTokens(), adapter.getMaxReplyTokens())
	switch {
	case state.stage == stageConfirmed && isEqualCount(call.prompt, state.prompt) && call.reply <= state.reply:
	case isSuspected && !window.resemblesConfirmed(call):
		window.suspected = call
		return state.buildError(stageSuspected, call.prompt, call.reply)
	case !window.isMeasured(call, adapter.getDeclaredTokens()):
		return state.buildError(stageUnmeasured, call.prompt, call.reply)
	}
	window.trend.addAccepted(call)
	return nil
}

// getPromptCount includes the cached tokens. No field says whether prompt_tokens does, but some responses show it.
func (window *contextWindow) getPromptCount(tokens tokenCounts) int64 {
	window.omitsCache = window.omitsCache || tokens.omitsCache
	if window.omitsCache {
		return int64(tokens.maxPrompt)
	}
	return int64(tokens.Prompt)
}
