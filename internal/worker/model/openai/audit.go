package openai

import "fmt"

// The measurements hold for one server with one context, and no response says that its context was lowered, or that
// another server with a shorter one has answered. A reply that outgrows such a context has the usual counts. So an
// audit, which is a probe of nothing but padding, regularly tests the context on which the accepted replies relied.
const (
	// auditPeriod is the number of such replies for each audit.
	auditPeriod = 100
	// auditMargin leaves room for the chat template.
	auditMargin = 128
)

// auditState describes the replies that were accepted since the last audit, and relied on a measurement.
type auditState struct {
	replyCount int
	// paddingCount is the context that they relied on, less at most auditMargin.
	paddingCount int64
}

func (window *contextWindow) recordReliance(call sample) {
	if count := min(call.getNeededTokens(), window.keptTokens-auditMargin); count > minContextTokens {
		window.audit = auditState{window.audit.replyCount + 1, max(window.audit.paddingCount, count)}
	}
}

func (window *contextWindow) planAudit() probePlan {
	plan := probePlan{paddingCount: window.audit.paddingCount, hasShortPrompt: true, isAudit: true}
	window.audit = auditState{}
	return plan
}

// checkAudit takes the count of an audit. It returns nil unless accepted replies may have been cut.
func (window *contextWindow) checkAudit(paddingCount, count int64) error {
	if count >= paddingCount {
		return nil
	}
	isCut, keptTokens := count >= minCutTokens && window.isPaddingWordOneToken(), window.keptTokens
	window.contextBounds = contextBounds{}
	if !isCut {
		return nil
	}
	return fmt.Errorf("%w: it truncated the prompt of a probe from %d tokens to %d, although it kept %d earlier, so "+
		"its context was lowered or differs among its servers, and recently saved replies may be cut; restore the "+
		"context, or set model.openai.context_tokens to the shortest",
		ErrServerSettings, paddingCount, count, keptTokens)
}
