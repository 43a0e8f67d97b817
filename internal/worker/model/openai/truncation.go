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
	err := pending.adapter.checkDeclaredContext(cmp.Or(call.prompt, bounds.min), call.reply)
	if err != nil || pending.window == nil { // The window is nil with skip_truncation_check.
		return err
	}
	window, state := pending.selectServedWindow(), &pending.probe
	if digest := computeModelDigest(pending.ServedModel); digest != state.modelDigest {
		state.stage, state.modelDigest = stageNone, digest
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if call.prompt == 0 && pending.needsStreamedCount(call) {
		return window.buildMissingCountError()
	}
	count := window.getPromptCount(tokens)
	if count == window.fixedCount || state.stage == stageFixed && count == state.prompt {
		window.isUncounted, window.fixedCount = true, count
		return pending.adapter.checkDeclaredContext(bounds.min, call.reply)
	}
	window.fixedCount = 0
	if call.prompt >= minPromptTokens && int64(tokens.maxPrompt)+promptCountTolerance < bounds.min {
		if window.mayBeFixedCount(count, bounds) {
			return state.buildError(stageCutOrFixed, count, call.reply)
		}
		return fmt.Errorf("%w: it truncated the prompt from at least %d tokens to %d (usage.prompt_tokens); %s",
			ErrServerSettings, bounds.min, call.prompt, truncationAdvice)
	}
	// No text has more tokens than bytes. A real reply can, if the server hides its reasoning.
	isPlaceholder := call.prompt == 0 || call.prompt > bounds.byteCount ||
		call.prompt < minPromptTokens && call.reply > int64(len(reply.Content)+len(reply.Reasoning))
	window.isUncounted = isPlaceholder || window.isUncounted && call.prompt < minCutTokens
	if window.isUncounted {
		return pending.adapter.checkDeclaredContext(bounds.min, call.reply)
	}
	call.prompt = count
	return pending.checkCounts(window, call)
}

func (adapter *Adapter) checkDeclaredContext(promptTokens, replyTokens int64) error {
	declaredTokens := adapter.getDeclaredTokens()
	if declaredTokens == 0 || promptTokens+replyTokens <= declaredTokens {
		return nil
	}
	return fmt.Errorf("%w: it truncated the prompt: %d prompt and %d reply tokens exceed "+
		"model.openai.context_tokens (%d); %s",
		ErrServerSettings, promptTokens, replyTokens, declaredTokens, contextAdvice)
}

// needsStreamedCount reports whether the reply is streamed, and only its count could prove it whole. Many servers omit
// the usage only from streams, and model.openai.stream must not disable a check that a plain reply would get.
func (pending *PendingStep) needsStreamedCount(call sample) bool {
	call.prompt = call.byteCount / bytesPerToken
	return pending.adapter.settings.GetStream() && pending.adapter.getDeclaredTokens() == 0 &&
		call.getNeededTokens() > minContextTokens
}

// buildMissingCountError is fatal unless the server has reported a count before.
func (window *contextWindow) buildMissingCountError() error {
	const message = "the stream has no usage.prompt_tokens, which would show a truncated prompt; " +
		"set model.openai.stream=false, or declare model.openai.context_tokens"
	if window.keptTokens > 0 || window.latest.prompt > 0 {
		return &APIError{Message: message, Status: 500}
	}
	return fmt.Errorf("%w: %s", ErrServerSettings, message)
}

// checkCounts requires that the caller holds the window's mutex.
func (pending *PendingStep) checkCounts(window *contextWindow, call sample) error {
	state, adapter := pending.probe, pending.adapter
	window.latest, window.longestReply = call, max(window.longestReply, call.reply)
	window.recordCount(call.prompt)
	isPlateau := window.trend.addToPlateau(call)
	// The first calls only establish the trend.
	isSuspected := isPlateau || (pending.hasTrend || window != pending.window) && window.trend.isDensityLow(call) ||
		window.mayBeCut(call, adapter.getDeclaredTokens(), adapter.getMaxReplyTokens())
	switch {
	case state.stage == stageConfirmed && isEqualCount(call.prompt, state.prompt) && call.reply <= state.reply:
	case isSuspected && !window.resemblesConfirmed(call), window.mayBeNewLimit(call, adapter.getMaxReplyTokens()):
		window.suspected = call
		return state.buildError(stageSuspected, call.prompt, call.reply)
	case !window.isMeasured(call, adapter.getDeclaredTokens()):
		return state.buildError(stageUnmeasured, call.prompt, call.reply)
	}
	window.trend.addAccepted(call)
	window.recordReliance(call)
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
