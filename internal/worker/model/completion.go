package model

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
)

const (
	apiKeyVariable  = "OPENAI_API_KEY"
	baseURLVariable = "OPENAI_BASE_URL"
	completionsPath = "chat/completions"
	// A shorter key is a placeholder such as EMPTY, whose redaction would alter ordinary replies.
	minRedactedKeyBytes = 8
)

// configureCompletionEndpoints turns base URLs into completion URLs. Anyone who
// can submit a run chooses its URLs, so the API key goes only to those that this
// process's operator has listed.
func configureCompletionEndpoints(endpoints []*endpoint, getEnvironment func(string) string) {
	apiKey := strings.TrimSpace(getEnvironment(apiKeyVariable))
	trustedURLs := strings.Split(getEnvironment(baseURLVariable), ",")
	for _, target := range endpoints {
		target.url = getCompletionURL(target.url)
		isTrusted := slices.ContainsFunc(trustedURLs, func(address string) bool {
			trusted, err := url.Parse(strings.TrimSpace(address))
			return err == nil && getCompletionURL(trusted).String() == target.url.String()
		})
		if apiKey != "" && isTrusted {
			target.apiKey, target.authorization = apiKey, "Bearer "+apiKey
			target.addSecrets(apiKey)
		}
	}
}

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
	if apiKey := client.target.apiKey; len(apiKey) >= minRedactedKeyBytes {
		client.responseBody = bytes.ReplaceAll(received.body, []byte(apiKey), []byte(redactionMarker))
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
	if failure.Status == http.StatusUnauthorized && target.apiKey == "" {
		failure.Message = "no API key was sent (the worker needs " + apiKeyVariable + ", and model.url in " + baseURLVariable + "): " + failure.Message
	}
	return failure
}
