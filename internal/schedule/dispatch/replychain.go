package dispatch

import (
	"cmp"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

// After an invalid reply, the OpenAI adapter derives the next prompt and seed from Start.PreviousError. The saved reply
// therefore depends on the whole chain of replies before it, and equals that of a run without faults only if one
// working model has generated them all. So a chain stays at its endpoint, and begins again with the
// plain request if the step must leave it, or if an operator may have changed the model.

const statusOK, minServerErrorStatus = 200, 500

// replyChain describes the replies behind a step's previousError. It is zero if that changes no request.
type replyChain struct {
	endpoint *routing.Endpoint
	length   int
	// firstTime is when the first reply was reported.
	firstTime time.Duration
}

// recordInvalidResponse sets what the step's next attempt learns of it.
func (run *Run) recordInvalidResponse(now time.Duration, retry *retryState, failed *call, report *pb.CallReport) {
	retry.keyVariant++
	status := report.GetHttpStatus()
	isReply := run.model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI &&
		(status == statusOK || status >= minServerErrorStatus)
	switch {
	case !isReply:
		retry.previousError, retry.chain = report.GetError(), replyChain{}
	case !failed.precedesRestart:
		retry.previousError, retry.chain.endpoint = report.GetError(), failed.endpoint
		if isRefusal(report) {
			retry.chain.length++
			retry.chain.firstTime = cmp.Or(retry.chain.firstTime, now)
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
		if retry.chain.length >= maxInvalidCount {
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

func (retry *retryState) getMaxChainLength() int { return maxInvalidCount + retry.repeatedChainLength }

// continuesChain is true for an invalid reply between the first and the last of a chain. A working model may give
// those too, so they are no evidence against the route. retry may be nil.
func (retry *retryState) continuesChain(report *pb.CallReport) bool {
	return retry != nil && report.GetOutcome() == pb.Outcome_OUTCOME_INVALID &&
		retry.chain.length > 0 && retry.chain.length+1 < retry.getMaxChainLength()
}

// findChainRoute returns the route at which a step must continue its chain.
func (run *Run) findChainRoute(retry *retryState) (routing.Route, bool) {
	route, ok := run.routes.FindRoute(retry.chain.endpoint)
	return route, ok && (route.MayBeWorking() || !run.routes.HasHealthyRoute()) &&
		(retry.chain.length < retry.getMaxChainLength() || run.servesOtherSteps(retry))
}

// servesOtherSteps reports whether the chain's endpoint has answered a call that began after its first reply.
func (run *Run) servesOtherSteps(retry *retryState) bool {
	return retry.chain.length > 0 && retry.chain.endpoint.FirstAttempts.HaveSucceededSince(retry.chain.firstTime) &&
		!run.isRouteExcluded(retry.chain.endpoint)
}
