package model

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

const completionsPath = "chat/completions"

func getCompletionURL(base *url.URL) *url.URL {
	rooted := *base
	if rooted.Path == "" {
		rooted.Path = "/" // JoinPath keeps an empty path relative
	}
	return rooted.JoinPath(completionsPath)
}

// callCompletions computes the step with a chat completion.
func (caller *Caller) callCompletions(ctx context.Context, target *endpoint, attempt *Attempt) (Result, *Error) {
	var (
		body    []byte
		pending *openai.PendingStep
		err     error
	)
	attempt.runOnProcessor(func() {
		if ctx.Err() == nil {
			body, pending, err = caller.adapter.BuildRequest(attempt.Request, attempt.PreviousError)
		}
	})
	if ctx.Err() != nil {
		return Result{}, caller.classifyTransportError(ctx, target, ctx.Err(), false)
	}
	if err != nil {
		message := "cannot build the prompt: " + err.Error()
		return Result{}, &Error{Outcome: pb.Outcome_OUTCOME_FATAL, Message: message, Unbilled: true}
	}
	received, failure := caller.postRequest(ctx, target, attempt, body, world.ComputeDigest(body))
	if failure != nil {
		verdict := pending.GetOverflowVerdict()
		if verdict != nil && strings.HasPrefix(failure.Message, largeRequestAdvice) {
			failure.Message, failure.IsTruncationProbe, failure.isReadByRetry = verdict.Error(), true, true
		} else if failure.Outcome == pb.Outcome_OUTCOME_INVALID {
			failure.Message = pending.NumberError(explainCompletionRefusal(target, failure)+failure.Message, false)
		} else if failure.Status == http.StatusInternalServerError || failure.Status == http.StatusNotImplemented {
			failure.Message = openai.SuggestSetting(failure.Response) + failure.Message
		}
		if failure.MayBeBilled() {
			failure.Usage = openai.ParseUsage(failure.Response)
		}
		return Result{}, failure
	}
	var result Result
	var usage []world.Usage
	var response []byte
	attempt.runOnProcessor(func() {
		response, usage, err = pending.BuildResponse(received.body, &target.prompts)
		if err == nil {
			result, err = ParseResponse(response, caller.rules, attempt.Request, caller.counterNames...)
		}
	})
	if err == nil {
		err = caller.resolveIDs(attempt, &result)
	}
	if err != nil {
		failure = classifyCompletionError(target, received, usage, err)
		if failure.Outcome == pb.Outcome_OUTCOME_INVALID {
			failure.Message = pending.NumberError(failure.Message, response != nil)
			failure.isReadByRetry = failure.IsTruncationProbe || openai.IsQuotedByRetry(failure.Message)
		}
		return Result{}, failure
	}
	result.Usage, result.RequestedModel, result.ServedModel = usage, pending.RequestedModel, pending.ServedModel
	return result, nil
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
