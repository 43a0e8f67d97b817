package model

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

const (
	maxRetryAfter = 24 * time.Hour
	// statusOverloaded is what Anthropic, and gateways to it, send in place of 503.
	statusOverloaded = 529
)

// classifyTransportError classifies an attempt that got no complete response.
func (caller *Caller) classifyTransportError(
	ctx context.Context, target *endpoint, err error, mayBeBilled bool,
) (failure *Error) {
	switch {
	case isCanceled(ctx):
		return newCanceledError(mayBeBilled)
	case !mayBeBilled || isHandshakeRefused(err):
		failure = caller.classifyConnectionError(target, err)
	case ctx.Err() != nil:
		return newError(pb.Outcome_OUTCOME_FAILED,
			"no complete response from %s within model.timeout (%v)", target.name, caller.timeout)
	default:
		failure = newError(pb.Outcome_OUTCOME_FAILED, "connection to %s lost during the call: %v", target.name, err)
	}
	networkError, isNetworkError := errors.AsType[net.Error](err)
	failure.IsPathLost = ctx.Err() == nil && isNetworkError && networkError.Timeout()
	return failure
}

// isHandshakeRefused reports an alert about the client's certificate, which in TLS 1.3 arrives only after the request
// is written. Package tls exports no type for a received alert.
func isHandshakeRefused(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate")
}

// classifyConnectionError classifies an attempt whose request did not reach the service.
// A permanent error pauses the run only if no other endpoint may still work.
func (caller *Caller) classifyConnectionError(target *endpoint, err error) *Error {
	failure := newError(pb.Outcome_OUTCOME_UNREACHABLE, "cannot connect to %s: %v", target.name, err)
	_, isPlaintextPort := errors.AsType[tls.RecordHeaderError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if isPlaintextPort {
		failure.Message += "; the URL may need http:// in place of https://"
	}
	target.hasPermanentError.Store(isPlaintextPort || isUntrusted || isHandshakeRefused(err))
	mayWork := func(candidate *endpointState) bool { return !candidate.hasPermanentError.Load() }
	if !slices.ContainsFunc(caller.endpoints.states, mayWork) {
		failure.Outcome, failure.Unbilled = pb.Outcome_OUTCOME_FATAL, true
	}
	return failure
}

// classifyErrorResponse classifies a response by its status, unless its body names a permanent cause.
// apiError is nil unless the body holds one.
func classifyErrorResponse(target *endpoint, received response, apiError *openai.APIError) *Error {
	failure := &Error{
		Outcome: classifyStatus(received.status), Status: received.status,
		RetryAfter: parseRetryAfter(received.header, time.Now()), Response: received.body,
	}
	serviceMessage := string(received.body)
	isQuotaExhausted := target.servesCompletions && received.status == http.StatusPaymentRequired
	// The text of a step's own exception can be about the simulated world, and follow paid work.
	mayBeStepError := !target.servesCompletions && apiError != nil && !apiError.HasCode &&
		(received.status == http.StatusUnprocessableEntity || received.status == http.StatusInternalServerError)
	// A service of kind http may pass on its provider's error.
	if apiError != nil {
		failure.MayBeQuotaExhausted = apiError.MayBeQuotaExhausted
		isQuotaExhausted = isQuotaExhausted || apiError.IsQuotaExhausted && !mayBeStepError ||
			apiError.MayBeQuotaExhausted && failure.Outcome != pb.Outcome_OUTCOME_REJECTED
		if target.servesCompletions {
			serviceMessage = apiError.Message
			if apiError.IsRepeatable && failure.Outcome == pb.Outcome_OUTCOME_FAILED {
				failure.Outcome = pb.Outcome_OUTCOME_INVALID
			}
		}
	}
	if isQuotaExhausted {
		failure.Unbilled = failure.Outcome != pb.Outcome_OUTCOME_FAILED && !mayBeStepError
		failure.Outcome = pb.Outcome_OUTCOME_FATAL
	} else if received.status == http.StatusTooManyRequests && strings.Contains(serviceMessage, "Request too large") {
		// The request alone exceeds a limit on tokens per minute, so no delay helps.
		failure.Outcome, failure.Unbilled, failure.RetryAfter = pb.Outcome_OUTCOME_INVALID, true, 0
	}
	failure.Message = fmt.Sprintf("HTTP %d from %s: %s", received.status, target.name, serviceMessage)
	failure.Message = strings.TrimSuffix(failure.Message, ": ")
	if received.status == http.StatusUnauthorized && !target.hasSecret() {
		failure.Message = explainMissingCredentials(target) + failure.Message
	}
	if failure.Outcome == pb.Outcome_OUTCOME_INVALID &&
		(received.status == http.StatusRequestEntityTooLarge || contextOverflowPattern.MatchString(serviceMessage)) {
		failure.Message = largeRequestAdvice + failure.Message
	}
	return failure
}

// The size of a request grows with the crowd around the agent, so a run can first exceed a limit after many steps.
const largeRequestAdvice = "the request is too large for the service; raise its limit and resume, or keep the " +
	"saved steps in a fork with a lower max_neighbors and `from: {run: ID, step: MIN_STEP}`: "

var contextOverflowPattern = regexp.MustCompile(
	`(?i)context[ _](length|size|window)|prompt is too long|request too large`)

func classifyStatus(status int) pb.Outcome {
	switch status {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests, http.StatusServiceUnavailable,
		statusOverloaded:
		return pb.Outcome_OUTCOME_REJECTED
	}
	if status/100 == 5 { // a proxy answers 502 and 504 also after its upstream has done the work
		return pb.Outcome_OUTCOME_FAILED
	}
	return pb.Outcome_OUTCOME_INVALID
}

func explainMissingCredentials(target *endpoint) string {
	if target.servesCompletions {
		return "no API key was sent (the worker needs " + apiKeyVariable +
			", and model.url in " + baseURLVariable + "): "
	}
	return "no credentials were sent (the worker needs them in " + urlVariable + " or " + headersVariable + "): "
}

// classifyBodyError classifies a response with status 200 whose body was refused with err.
func classifyBodyError(target *endpoint, received response, usage []world.Usage, err error) *Error {
	failure := &Error{
		Outcome: pb.Outcome_OUTCOME_INVALID, Message: err.Error(), Status: received.status, Response: received.body,
	}
	if received.endsAtClose && errors.Is(err, io.ErrUnexpectedEOF) {
		failure = newError(pb.Outcome_OUTCOME_FAILED,
			"%s closed the connection before the response was complete", target.name)
	}
	if errors.Is(err, errLookupFailed) {
		failure = newError(pb.Outcome_OUTCOME_FAILED, "%v", err)
	}
	failure.Usage = usage
	return failure
}

// parseRetryAfter returns the delay of a Retry-After-Ms header, or of a Retry-After header in
// seconds or as a date, or 0. A date is relative to the Date header, so clock offsets cancel.
func parseRetryAfter(header http.Header, now time.Time) time.Duration {
	if delay := parseDelay(header.Get("Retry-After-Ms"), time.Millisecond); delay > 0 {
		return delay
	}
	value := header.Get("Retry-After")
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return parseDelay(value, time.Second)
	}
	if serviceTime, err := http.ParseTime(header.Get("Date")); err == nil {
		now = serviceTime
	}
	return min(max(retryTime.Sub(now), 0), maxRetryAfter)
}

// parseDelay returns a positive number of units, at most maxRetryAfter, or 0.
func parseDelay(text string, unit time.Duration) time.Duration {
	if count, err := strconv.ParseFloat(text, 64); err == nil && count > 0 {
		return time.Duration(min(count*float64(unit), float64(maxRetryAfter)))
	}
	return 0
}
