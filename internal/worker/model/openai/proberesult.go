package openai

import (
	"cmp"
	"fmt"
)

// checkProbe takes the usage of a probe. It never returns nil, because the reply to a padded prompt must not be saved.
func (pending *PendingStep) checkProbe(tokens tokenCounts) error {
	window, state, plan := pending.selectServedWindow(), pending.probe, pending.plan
	isMisrouted := window != pending.window
	if plan.isAudit && isMisrouted {
		return state.buildError(stageNone, 0, 0)
	} else if plan.search == nil && !plan.isAudit {
		isMisrouted = state.modelDigest != computeModelDigest(pending.ServedModel)
	}
	shouldRepeat := pending.recordProbeRoute(isMisrouted)
	if intended := pending.window; plan.search != nil && isMisrouted {
		intended.mutex.Lock()
		if !shouldRepeat || intended.excessiveSize > 0 {
			intended.recordExcessiveProbe(*plan.search)
		}
		intended.mutex.Unlock()
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	count := window.getPromptCount(tokens)
	switch {
	case plan.isAudit:
		return cmp.Or(window.checkAudit(plan.paddingCount, count), state.buildError(stageNone, 0, 0))
	case plan.search != nil && !isMisrouted:
		window.recordSearchProbe(*plan.search, count, pending.promptBounds)
	case plan.search != nil || shouldRepeat:
		window.recordCount(count)
	case isMisrouted:
		return fmt.Errorf("the server may have truncated the prompt of %d tokens, and another model, %.64q, "+
			"answered the probe for that; %s", state.prompt, pending.ServedModel, contextAdvice)
	case !plan.hasShortPrompt:
		return pending.checkStepProbe(window, count)
	case count == state.prompt:
		window.isUncounted, window.fixedCount = true, count
		state.stage = stageFixed
	default:
		window.contextBounds, window.callHistory = contextBounds{}, callHistory{} // The user will change the context.
		return state.buildCutError()
	}
	return state.buildError(state.stage, state.prompt, state.reply)
}

// checkStepProbe requires that the caller holds the window's mutex.
func (pending *PendingStep) checkStepProbe(window *contextWindow, count int64) error {
	state, plan := pending.probe, pending.plan
	switch growth := count - state.prompt; {
	case count == 0 || count < minCutTokens && growth <= 0 && isEqualCount(count, state.prompt):
		window.isUncounted = true
		return state.buildError(stageNone, 0, 0)
	case growth == 0 && window.mayBeFixedCount(count, pending.promptBounds):
		return state.buildError(stageCutOrFixed, state.prompt, state.reply)
	case growth < plan.paddingCount-growthTolerance:
		window.contextBounds, window.callHistory = contextBounds{}, callHistory{} // The user will change the context.
		return fmt.Errorf("%w: it truncated the prompt, before or during a reply of %d tokens: "+
			"usage.prompt_tokens is %d, and %d with %d more words; %s",
			ErrServerSettings, state.reply, state.prompt, count, plan.paddingCount, truncationAdvice)
	case growth > window.getMaxGrowth(plan.paddingCount): // This server has a longer context.
		window.recordCount(count)
		return fmt.Errorf("an earlier attempt's server truncated the prompt from about %d tokens to %d; %s",
			count-plan.paddingCount, state.prompt, truncationAdvice)
	default:
		window.recordCount(count)
		window.recordConfirmed(pending.promptBounds.newSample(state.prompt, state.reply))
		return state.buildError(stageConfirmed, state.prompt, max(state.reply, plan.paddingCount-growthTolerance))
	}
}

// buildCutError ends stageCutOrFixed.
func (state probeState) buildCutError() error {
	return fmt.Errorf("%w: it truncated the prompt: usage.prompt_tokens stops growing at %d; %s",
		ErrServerSettings, state.prompt, truncationAdvice)
}

// ProbeFailure says how a request has failed.
type ProbeFailure int

const (
	// ProbeFailed is a failure that a long prompt may cause, such as a timeout.
	ProbeFailed ProbeFailure = iota
	// ProbeRefused is a refusal of the request's body.
	ProbeRefused
	// ProbeTooLarge is a refusal that names the request's size.
	ProbeTooLarge
)

// RecordFailure returns the error that replaces that of the attempt, or nil. It is nil unless the attempt is a probe.
func (pending *PendingStep) RecordFailure(failure ProbeFailure) error {
	state, plan := pending.probe, pending.plan
	if plan.search != nil {
		window := pending.window
		window.mutex.Lock()
		defer window.mutex.Unlock()
		window.recordExcessiveProbe(*plan.search)
		if failure == ProbeFailed {
			window.failedSize = window.excessiveSize
		} else {
			window.hasRefused = true
		}
	}
	switch {
	case plan.isAudit && failure != ProbeFailed:
		pending.window.resetBounds()
		return state.buildError(stageNone, 0, 0)
	case plan.search != nil && failure != ProbeFailed:
		return state.buildError(state.stage, state.prompt, state.reply)
	case plan.hasShortPrompt && failure != ProbeFailed:
		return state.buildCutError()
	case plan.paddingCount == 0 || failure != ProbeTooLarge:
		return nil
	case !plan.hasShortReply:
		return state.buildError(stageRefused, state.prompt, state.reply)
	default:
		return fmt.Errorf("%w: it truncated the prompt during the reply: it refuses a request as long as the "+
			"%d prompt and %d reply tokens together; %s", ErrServerSettings, state.prompt, state.reply, contextAdvice)
	}
}
