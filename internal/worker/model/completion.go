package model

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

const completionsPath = "chat/completions"

// bodyRefusalStatuses are those of an error that the request's body has caused. A stream reports one under status 200.
var bodyRefusalStatuses = []int{http.StatusOK, http.StatusBadRequest, http.StatusUnprocessableEntity}

// gatewayStatuses are those with which a gateway reports that it cannot reach its server.
var gatewayStatuses = []int{http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable}

func getCompletionURL(base *url.URL) *url.URL {
	rooted := *base
	if rooted.Path == "" {
		rooted.Path = "/" // JoinPath keeps an empty path relative
	}
	return rooted.JoinPath(completionsPath)
}

// callCompletions computes the step with a chat completion.
// After a failure, the result may still have RequestedModel.
func (caller *Caller) callCompletions(
	ctx context.Context, target *endpoint, attempt *Attempt,
) (result Result, _ *Error) {
	var (
		pending *openai.PendingStep
		err     error
	)
	attempt.runOnProcessor(func() {
		if ctx.Err() == nil {
			pending, err = caller.adapter.PrepareStep(attempt.Request, attempt.PreviousError)
		}
	})
	var body []byte
	contexts := target.getContexts(attempt.ModelAddress)
	if pending != nil {
		contexts.BeginCall(time.Now())
		defer func() { contexts.EndCall(time.Now()) }()
		defer pending.EndProbe()
		defer func() { result.RequestedModel = pending.RequestedModel }()
		attempt.waitForProbes(ctx, func(mayWait bool) <-chan struct{} {
			return pending.PlanProbe(contexts, mayWait)
		})
		attempt.runOnProcessor(func() { body, err = pending.EncodeRequest() })
	}
	if ctx.Err() != nil {
		return Result{}, caller.classifyTransportError(ctx, target, context.Cause(ctx), false)
	}
	if err != nil {
		message := "cannot build the prompt: " + err.Error()
		return Result{}, &Error{Outcome: pb.Outcome_OUTCOME_FATAL, Message: message, Unbilled: true}
	}
	received, failure := caller.postRequest(ctx, target, attempt, body, world.ComputeDigest(body))
	if failure != nil {
		if failure.Outcome == pb.Outcome_OUTCOME_UNREACHABLE {
			contexts.ResetBounds()
		} else if failure.Status == 0 && ctx.Err() == nil { // The connection was lost.
			target.resetLimiter.Do(contexts.ResetBounds)
		} else if slices.Contains(gatewayStatuses, failure.Status) {
			contexts.MayHaveRestarted.Store(true)
		}
		explainErrorResponse(target, pending, failure)
		failure.Usage = openai.ParseUsage(failure.Response)
		return Result{}, failure
	}
	if contexts.MayHaveRestarted.Load() { // During the outage, each failed probe would have counted as too long.
		target.resetLimiter.Do(contexts.ResetBounds)
	}
	attempt.waitForProbes(ctx, func(bool) <-chan struct{} { return pending.FindDecidingProbe(received.body) })
	var usage []world.Usage
	var response []byte
	attempt.runOnProcessor(func() {
		response, usage, err = pending.BuildResponse(received.body)
		if err == nil {
			result, err = ParseResponse(response, caller.rules, attempt.Request, caller.counterNames...)
		}
	})
	if err == nil {
		err = caller.resolveIDs(attempt, &result)
	}
	if err != nil {
		failure = classifyCompletionError(target, received, usage, err)
		if _, isAPIError := errors.AsType[*openai.APIError](err); isAPIError {
			explainErrorResponse(target, pending, failure)
		} else if failure.Outcome == pb.Outcome_OUTCOME_INVALID {
			failure.Message = pending.NumberError(failure.Message, response != nil)
			failure.isReadByRetry = failure.IsTruncationProbe || openai.IsQuotedByRetry(failure.Message)
		}
		return Result{}, failure
	}
	result.Usage, result.ServedModel = usage, pending.ServedModel
	if name := target.readFallback(received.header); name != "" && name != pending.RequestedModel {
		result.IsFallback = true
		if result.ServedModel == "" || result.ServedModel == pending.RequestedModel {
			result.ServedModel = name
		}
	}
	result.ServiceVersion = target.readServiceVersion(received.header)
	return result, nil
}

// waitForProbes waits for each channel that findProbe returns, for at most half of the call's remaining time in all.
// The last call of findProbe returns nil, or has mayWait false.
func (attempt *Attempt) waitForProbes(ctx context.Context, findProbe func(mayWait bool) <-chan struct{}) {
	done := findProbe(true)
	if done == nil {
		return
	}
	startTime := time.Now()
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, deadline.Sub(startTime)/2)
	defer cancel()
	for done != nil && ctx.Err() == nil {
		select {
		case <-done:
		case <-ctx.Done():
		}
		done = findProbe(ctx.Err() == nil)
	}
	attempt.localTime += time.Since(startTime)
}

// explainErrorResponse completes the failure of an attempt that got no completion.
func explainErrorResponse(target *endpoint, pending *openai.PendingStep, failure *Error) {
	if err := recordProbeFailure(pending, failure); err != nil {
		failure.Message, failure.isReadByRetry = err.Error(), true
		if failure.IsTruncationProbe = errors.Is(err, openai.ErrTruncationProbe); !failure.IsTruncationProbe {
			failure.Outcome = pb.Outcome_OUTCOME_FATAL
		}
	} else if failure.Outcome == pb.Outcome_OUTCOME_INVALID {
		failure.Message = pending.NumberError(explainCompletionRefusal(target, failure)+failure.Message, false)
	} else if failure.Status == http.StatusInternalServerError || failure.Status == http.StatusNotImplemented {
		failure.Message = openai.SuggestSetting(failure.Response) + failure.Message
	}
}

// recordProbeFailure returns the error that replaces the message of failure, or nil.
func recordProbeFailure(pending *openai.PendingStep, failure *Error) error {
	isInvalid := failure.Outcome == pb.Outcome_OUTCOME_INVALID
	switch {
	case isInvalid && strings.HasPrefix(failure.Message, largeRequestAdvice):
		return pending.RecordFailure(openai.ProbeTooLarge)
	case isInvalid && slices.Contains(bodyRefusalStatuses, failure.Status):
		return pending.RecordFailure(openai.ProbeRefused)
	case failure.Outcome == pb.Outcome_OUTCOME_FAILED:
		return pending.RecordFailure(openai.ProbeFailed)
	default:
		return nil
	}
}

func classifyCompletionError(target *endpoint, received response, usage []world.Usage, err error) *Error {
	failure := classifyBodyError(target, received, usage, err)
	failure.IsTruncationProbe = errors.Is(err, openai.ErrTruncationProbe)
	if errors.Is(err, openai.ErrServerSettings) {
		failure.Outcome = pb.Outcome_OUTCOME_FATAL
	}
	if apiError, ok := errors.AsType[*openai.APIError](err); ok {
		received.status = max(received.status, apiError.Status)
		failure = classifyErrorResponse(target, received, apiError)
		failure.Usage = usage
		if len(usage) > 0 {
			failure.Unbilled = false
			if failure.Outcome == pb.Outcome_OUTCOME_REJECTED {
				failure.Outcome = pb.Outcome_OUTCOME_FAILED
			}
		}
	}
	return failure
}

func explainCompletionRefusal(target *endpoint, failure *Error) string {
	if failure.Status == http.StatusNotFound && !strings.HasSuffix(target.url.Path, "/v1/"+completionsPath) {
		return "model.url must be the base URL, which usually ends in /v1: "
	}
	return openai.ExplainRefusal(failure.Response)
}
