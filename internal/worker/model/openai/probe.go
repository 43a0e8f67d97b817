package openai

import (
	"math"

	"outstep/internal/pb"
)

// A probe is an attempt whose prompt is padded and whose reply is discarded. It is an attempt of its own so that
// budgets and limits count it. The step is then repeated with its original request, so that no record depends on it.
//
// Any attempt becomes a search probe if its worker lacks a measurement; see window.go. A reply that the measurements do
// not prove whole is followed by a step probe, which adds one word for each token of that reply. The count grows by as
// much only if prompt and reply fit. Any worker may make the next attempt, so the step's state is in the error.
//
// Before a count that does not grow pauses the run, a short probe replaces the prompt. A count that does not fall
// either is no measurement.
const (
	// paddingWord is one token in every usual tokenizer.
	paddingWord     = " the"
	minPaddingCount = 16
	// shortPrompt names JSON, because some servers refuse a response_format otherwise.
	shortPrompt = "Reply in JSON."
	// The padding may add growthTolerance fewer tokens than it has words.
	growthTolerance = 4
	// shortReplyTokens is the lowest limit on a reply that all servers accept.
	shortReplyTokens = 16
	// bytesPerToken estimates the count of a prompt before the server has reported any.
	bytesPerToken = 4
	// maxExpectedReplyTokens bounds the reply that the first search probe allows for.
	maxExpectedReplyTokens = 4096
	// maxCauseBytes bounds the part of a reply's error that a prompt quotes.
	// That part survives within the 1 KiB of a probe's error.
	maxCauseBytes = 800
)

// probePlan is zero for an attempt that sends the original request.
type probePlan struct {
	paddingCount                           int64
	hasShortPrompt, hasShortReply, isAudit bool
	// search is nil for a step probe, a short probe and an audit.
	search *searchProbe
}

// PlanProbe decides whether the attempt is a probe. If that depends on a probe in flight and mayWait is set, it instead
// returns a channel that is closed when it should be called again. EndProbe must follow the attempt.
func (pending *PendingStep) PlanProbe(windows *ContextWindows, mayWait bool) <-chan struct{} {
	if pending.adapter.settings.GetSkipTruncationCheck() {
		return nil
	}
	window, state := windows.getWindow(pending.RequestedModel), &pending.probe
	if state.urlIndex != windows.URLIndex {
		*state = probeState{stage: stageNone, urlIndex: windows.URLIndex, previousError: state.previousError}
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	pending.windows, pending.window, pending.hasTrend = windows, window, window.trend.byLength.sampleCount > 0
	call, promptSize := pending.predictCounts()
	isMeasured := window.isUncounted || window.isMeasured(call, pending.adapter.getDeclaredTokens())
	switch {
	case state.stage == stageCutOrFixed:
		pending.plan = probePlan{paddingCount: minPaddingCount, hasShortPrompt: true, hasShortReply: true}
	case state.stage != stageNone && state.stage != stageUnmeasured:
	case state.stage == stageNone && window.audit.replyCount >= auditPeriod:
		pending.plan = window.planAudit()
	case isMeasured || window.limitTokens > 0:
	case window.searchProbeDone == nil:
		if probe, ok := window.planSearchProbe(call, promptSize, pending.getMaxProbeSize(promptSize)); ok {
			window.searchProbeDone = make(chan struct{})
			pending.plan = probePlan{paddingCount: probe.paddingCount, search: &probe}
			return nil
		}
		isMeasured = window.isMeasured(call, pending.adapter.getDeclaredTokens())
	case mayWait && (window.excessiveSize > 0 || state.stage == stageUnmeasured):
		// One probe usually suffices, so other calls run beside the first. Beside later ones they could be wasted.
		return window.searchProbeDone
	}
	if state.stage == stageSuspected || state.stage == stageRefused || state.stage == stageUnmeasured && !isMeasured {
		pending.planStepProbe()
	}
	return nil
}

// predictCounts returns the counts that the measurements should cover, and an estimate of the prompt's count.
func (pending *PendingStep) predictCounts() (call sample, promptSize int64) {
	window, bounds := pending.window, pending.promptBounds
	if pending.probe.stage != stageNone {
		return bounds.newSample(pending.probe.prompt, pending.probe.reply), pending.probe.prompt
	}
	promptSize = bounds.byteCount / bytesPerToken
	call = bounds.newSample(promptSize, min(pending.adapter.getMaxReplyTokens()/4, maxExpectedReplyTokens))
	if window.latest.prompt > 0 {
		promptSize = int64(window.latest.getLengthDensity() * float64(bounds.length))
		call.prompt = promptSize * 5 / 4 // Growing prompts are measured before a reply has to be discarded.
	}
	call.reply = max(call.reply, window.longestReply)
	return call, promptSize
}

// getMaxProbeSize keeps a search probe within context_tokens and model.max_usage_per_call.
func (pending *PendingStep) getMaxProbeSize(promptSize int64) int64 {
	adapter := pending.adapter
	size := adapter.getMaxPromptTokens(adapter.getMaxReplyTokens()) - max(pending.promptBounds.max-promptSize, 0)
	if declaredTokens := adapter.getDeclaredTokens(); declaredTokens > 0 {
		size = min(size, declaredTokens)
	}
	return min(size, promptSize+maxMessageBytes/int64(len(paddingWord)))
}

// getMaxPromptTokens returns the longest prompt that model.max_usage_per_call allows beside replyTokens.
func (adapter *Adapter) getMaxPromptTokens(replyTokens int64) int64 {
	count, maxima := float64(math.MaxInt32), adapter.spec.GetModel().GetMaxUsagePerCall()
	if maximum := maxima[pb.TokensUsage]; maximum > 0 {
		count = min(count, maximum-float64(replyTokens))
	}
	if maximum := maxima[pb.PromptTokensUsage]; maximum > 0 {
		count = min(count, maximum)
	}
	return int64(count)
}

func (adapter *Adapter) getDeclaredTokens() int64 { return int64(adapter.settings.GetContextTokens()) }
func (adapter *Adapter) getMaxReplyTokens() int64 { return int64(adapter.settings.GetMaxTokens()) }

// planStepProbe keeps max_tokens if it can, because some servers cut a prompt to what that leaves of the context.
func (pending *PendingStep) planStepProbe() {
	adapter, state := pending.adapter, pending.probe
	count := max(min(state.reply, adapter.getMaxReplyTokens()+maxTokensTolerance)+growthTolerance, minPaddingCount)
	pending.plan.hasShortReply = state.stage == stageRefused ||
		state.prompt+count > adapter.getMaxPromptTokens(adapter.getMaxReplyTokens())
	count = min(count, adapter.getMaxPromptTokens(shortReplyTokens)-state.prompt)
	pending.plan.paddingCount = max(count, minPaddingCount)
}

// EndProbe lets the attempts continue that wait for this one.
func (pending *PendingStep) EndProbe() {
	if window := pending.window; pending.plan.search != nil {
		window.mutex.Lock()
		defer window.mutex.Unlock()
		close(window.searchProbeDone)
		window.searchProbeDone = nil
	}
}

// FindDecidingProbe returns nil unless a probe is in flight that may prove the completion in body whole. The channel is
// closed when that probe ends.
func (pending *PendingStep) FindDecidingProbe(body []byte) <-chan struct{} {
	window := pending.window
	if window == nil || pending.plan.paddingCount > 0 {
		return nil
	}
	window.mutex.Lock()
	done := window.searchProbeDone
	window.mutex.Unlock()
	if done == nil {
		return nil
	}
	tokens := parseBodyUsage(body)
	window.mutex.Lock()
	defer window.mutex.Unlock()
	call := sample{prompt: window.getPromptCount(tokens), reply: int64(tokens.Completion)}
	if window.isMeasured(call, pending.adapter.getDeclaredTokens()) {
		return nil
	}
	return done
}
