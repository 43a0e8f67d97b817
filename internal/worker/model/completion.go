package model

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
)

const completionsPath = "chat/completions"

func getCompletionURL(base *url.URL) *url.URL {
	rooted := *base
	if rooted.Path == "" {
		rooted.Path = "/" // JoinPath keeps an empty path relative
	}
	return rooted.JoinPath(completionsPath)
}

// completionClient is the OpenAI library's connection for one attempt. It gives
// chat completions the same limits and outcome classes as the model protocol.
type completionClient struct {
	ctx     context.Context
	caller  *Caller
	target  *endpoint
	attempt *Attempt

	responseBody []byte
	failure      *Error
}

func (client *completionClient) Do(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	received, failure := client.caller.postRequest(client.ctx, client.target, client.attempt, http.Header{}, body)
	if failure != nil {
		client.failure = failure
		return nil, failure
	}
	client.responseBody = received.body
	for _, key := range client.target.keys {
		client.responseBody = bytes.ReplaceAll(client.responseBody, []byte(key), []byte(redactionMarker))
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/json"}},
		Body: io.NopCloser(bytes.NewReader(client.responseBody)), Request: request,
	}, nil
}

// callCompletions computes the step with a chat completion.
func (caller *Caller) callCompletions(ctx context.Context, target *endpoint, attempt *Attempt) (Result, *Error) {
	client := &completionClient{ctx: ctx, caller: caller, target: target, attempt: attempt}
	// The library would discard a complete, paid response if it saw that ctx had just ended.
	body, usage, err := caller.adapter.ComputeStep(context.WithoutCancel(ctx), client, attempt.Request, attempt.PreviousError)
	if client.failure != nil {
		return Result{}, refineCompletionError(client.failure, target)
	}
	if errors.Is(err, openai.ErrUnusableInput) {
		return Result{}, &Error{Outcome: pb.Outcome_OUTCOME_FATAL, Message: err.Error()}
	}
	var result Result
	if err == nil {
		result, err = ParseResponse(body, caller.rules, &attempt.Request.Agent)
	}
	if err != nil {
		return Result{}, newInvalidError(err, client.responseBody, usage)
	}
	result.Usage = usage
	return result, nil
}

func refineCompletionError(failure *Error, target *endpoint) *Error {
	apiError := openai.ParseError(failure.Response)
	if apiError.Message != "" {
		failure.Message = describeStatus(target, failure.Status, apiError.Message)
	}
	if apiError.IsQuotaExhausted || failure.Status == http.StatusPaymentRequired {
		failure.Outcome = pb.Outcome_OUTCOME_FATAL
	}
	if failure.Status == http.StatusUnauthorized && !target.hasSecret() {
		failure.Message = "no API key was sent (the worker needs " + apiKeyVariable + ", and model.url in " + baseURLVariable + "): " + failure.Message
	}
	return failure
}
