package dispatch

import (
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// After an invalid reply, the OpenAI adapter derives the next prompt and seed from Start.PreviousError. The saved reply
// therefore depends on the whole chain of replies before it, and equals that of a run without faults only if one
// working model has generated them all. So a chain stays at its endpoint, and begins again with the
// plain request if the step must leave it, or if an operator may have changed the model.

const (
	statusOK, minErrorStatus, minServerErrorStatus            = 200, 400, 500
	statusTooLarge, statusUnprocessable, statusGatewayTimeout = 413, 422, 504
)

// replyChain describes the replies behind a step's previousError. It is zero if that changes no request.
type replyChain struct {
	endpoint *routing.Endpoint
	length   int
}

// recordResponse sets what the step's next attempt learns of a failed one.
func (run *Run) recordResponse(retry *retryState, failed *call, report *pb.CallReport) {
	outcome, status := report.GetOutcome(), report.GetHttpStatus()
	isRefusedReply := outcome == pb.Outcome_OUTCOME_FATAL && report.MayBeBilled() && status < minErrorStatus
	if isRefusedReply || outcome == pb.Outcome_OUTCOME_INVALID {
		retry.keyVariant++
	}
	retry.hasReply = outcome == pb.Outcome_OUTCOME_INVALID && (status <= statusOK || status == minErrorStatus ||
		status == statusTooLarge || status == statusUnprocessable)
	isReply := run.model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI && (status == statusOK ||
		status >= minServerErrorStatus || report.GetIsTruncationProbe() ||
		strings.HasPrefix(report.GetError(), "reply"))
	switch {
	case outcome != pb.Outcome_OUTCOME_INVALID || report.GetIsEndpointFault():
	case !isReply:
		retry.previousError, retry.chain = report.GetError(), replyChain{}
	case !failed.precedesRestart:
		retry.previousError, retry.chain.endpoint = report.GetError(), failed.endpoint
		if !report.GetIsTruncationProbe() {
			retry.chain.length++
		}
	}
}

func (retry *retryState) restartChain() {
	if retry.chain != (replyChain{}) {
		retry.previousError, retry.chain = "", replyChain{}
	}
}

// restartChains follows a resume or a change of the model.
func (run *Run) restartChains() {
	for retry := range run.retries.states {
		if retry.chain.length >= minOwnFailureCount {
			retry.repeatedChainLength = retry.chain.length
		}
		retry.restartChain()
	}
	for _, agent := range run.listAgentsWithCalls() {
		for call := range run.listCalls(agent) {
			call.precedesRestart = true
		}
	}
}

func (retry *retryState) getMaxChainLength() int {
	return minOwnFailureCount + retry.repeatedChainLength
}

// findChainRoute returns the route at which a step must continue its chain. A
// complete chain stays only where the step has own failures, since that endpoint serves other steps.
func (run *Run) findChainRoute(retry *retryState) (routing.Route, bool) {
	route, ok := run.routes.FindRoute(retry.chain.endpoint)
	return route, ok && !route.IsAvoided() && (retry.chain.length < retry.getMaxChainLength() || retry.own.count > 0)
}

// hasUntriedRequest reports whether the step's chain is incomplete, or another URL may serve it.
func (run *Run) hasUntriedRequest(now time.Duration, retry *retryState) bool {
	if retry.chain.length > 0 && (retry.chain.length < retry.getMaxChainLength() || retry.own.count > 0) {
		return retry.chain.length < retry.getMaxChainLength()
	}
	return len(run.listUntriedRoutes(now, retry)) > 0
}
