package openai

import "fmt"

// checkProbe takes the usage of a probe. It never returns nil, because the reply to a padded prompt must not be saved.
func (pending *PendingStep) checkProbe(tokens tokenCounts) error {
	window, state, plan := pending.window, pending.probe, pending.plan
	window.mutex.Lock()
	defer window.mutex.Unlock()
	count := window.getPromptCount(tokens)
	if plan.search != nil {
		window.recordSearchProbe(*plan.search, count)
		return state.buildError(state.stage, state.prompt, state.reply)
	}
	switch growth := count - state.prompt; {
	case count == 0 || count < minCutTokens && growth <= 0 && isEqualCount(count, state.prompt):
		window.isUncounted = true
		return state.buildError(stageNone, 0, 0)
	case growth < plan.paddingCount-growthTolerance:
		window.contextBounds, window.callHistory = contextBounds{}, callHistory{} // The user will change the context.
		return fmt.Errorf("%w: it truncated the prompt, before or during a reply of %d tokens: "+
			"usage.prompt_tokens is %d, and %d with %d more words; %s",
			ErrServerSettings, state.reply, state.prompt, count, plan.paddingCount, truncationAdvice)
	case growth > plan.paddingCount*int64(len(paddingWord))+countTolerance: // This server has a longer context.
		window.recordCount(count)
		return fmt.Errorf("an earlier attempt's server truncated the prompt from about %d tokens to %d; %s",
			count-plan.paddingCount, state.prompt, truncationAdvice)
	default:
		window.recordCount(count)
		window.recordConfirmed(pending.promptBounds.newSample(state.prompt, state.reply))
		return state.buildError(stageConfirmed, state.prompt, max(state.reply, plan.paddingCount-growthTolerance))
	}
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
	case plan.search != nil && failure != ProbeFailed:
		return state.buildError(state.stage, state.prompt, state.reply)
	case plan.paddingCount == 0 || failure != ProbeTooLarge:
		return nil
	case !plan.hasShortReply:
		return state.buildError(stageRefused, state.prompt, state.reply)
	default:
		return fmt.Errorf("%w: it truncated the prompt during the reply: it refuses a request as long as the "+
			"%d prompt and %d reply tokens together; %s", ErrServerSettings, state.prompt, state.reply, contextAdvice)
	}
}
