package model

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"outstep/internal/pb"
)

const (
	// maxResponseBytes leaves room for the largest values with generous indentation.
	maxResponseBytes      = 32 << 20
	maxErrorResponseBytes = 64 << 10
	maxRetryAfter         = 24 * time.Hour
	connectTimeout        = 5 * time.Second
)

// httpTransport is shared by all callers, so that connections outlive sessions
// and changes of settings. It speaks HTTP/1.1, where a canceled call closes its
// connection and a lost connection costs one call.
var httpTransport = &http.Transport{
	Proxy:                  http.ProxyFromEnvironment,
	DialContext:            (&net.Dialer{Timeout: connectTimeout}).DialContext,
	TLSHandshakeTimeout:    connectTimeout,
	MaxIdleConnsPerHost:    1 << 20, // the slot count is the effective limit
	IdleConnTimeout:        time.Minute,
	MaxResponseHeaderBytes: 256 << 10,
	DisableCompression:     true,
}

// response is a response with status 200.
type response struct {
	body []byte
	// endsAtClose is true if the body has no framing, so that a lost connection looks like its end.
	endsAtClose bool
}

// postRequest adds the attempt's headers to header, sends one request and
// classifies every result other than a complete response with status 200.
func (caller *Caller) postRequest(ctx context.Context, target *endpoint, attempt *Attempt, header http.Header, body []byte) (response, *Error) {
	addHeaders(header, target, attempt)
	var mayBeBilled atomic.Bool
	trace := &httptrace.ClientTrace{
		WroteHeaders: func() {
			mayBeBilled.Store(true)
			if attempt.OnStarted != nil {
				attempt.OnStarted()
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { attempt.OnSent() }, // the transport has finished reading body
	}
	// GetBody stays nil: with it, the transport would resend a request that has
	// an Idempotency-Key after a lost connection. RoundTrip follows no redirect.
	request := http.Request{
		Method: http.MethodPost, URL: target.url, Header: header,
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
	}
	received, err := httpTransport.RoundTrip(request.WithContext(httptrace.WithClientTrace(ctx, trace)))
	if err != nil {
		return response{}, caller.classifyTransportError(ctx, target, err, mayBeBilled.Load())
	}
	defer received.Body.Close()

	if received.StatusCode != http.StatusOK {
		// The status decides the outcome even if the body is incomplete.
		text, _ := io.ReadAll(io.LimitReader(received.Body, maxErrorResponseBytes))
		return response{}, &Error{
			Outcome:    classifyStatus(received.StatusCode),
			Message:    describeStatus(target, received.StatusCode, string(text)),
			Status:     received.StatusCode,
			RetryAfter: parseRetryAfter(received.Header, time.Now()),
			Response:   text,
		}
	}
	text, err := io.ReadAll(io.LimitReader(received.Body, maxResponseBytes+1))
	if err != nil {
		return response{}, caller.classifyTransportError(ctx, target, err, true)
	}
	if len(text) > maxResponseBytes {
		return response{}, newInvalidError(fmt.Errorf("response exceeds %d bytes", maxResponseBytes), text[:maxErrorResponseBytes], nil)
	}
	return response{body: text, endsAtClose: received.ContentLength < 0 && len(received.TransferEncoding) == 0}, nil
}

func addHeaders(header http.Header, target *endpoint, attempt *Attempt) {
	header.Set("Content-Type", "application/json")
	header.Set("User-Agent", "outstep")
	header.Set("Idempotency-Key", attempt.IdempotencyKey)
	header.Set("Outstep-Attempt", attempt.Token)
	if attempt.PreviousError != "" {
		header.Set("Outstep-Previous-Error", escapeHeaderValue(attempt.PreviousError))
	}
	maps.Copy(header, target.header)
}

// escapeHeaderValue returns at most maxMessageBytes of printable ASCII, with
// other characters as escapes such as \n and \u00e9.
func escapeHeaderValue(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		piece := string(character)
		if character < ' ' || character > '~' {
			piece = strings.Trim(strconv.QuoteRuneToASCII(character), "'")
		}
		if escaped.Len()+len(piece) > maxMessageBytes {
			break
		}
		escaped.WriteString(piece)
	}
	return escaped.String()
}

func (caller *Caller) classifyTransportError(ctx context.Context, target *endpoint, err error, mayBeBilled bool) *Error {
	switch {
	case errors.Is(ctx.Err(), context.Canceled):
		return &Error{Outcome: pb.Outcome_OUTCOME_CANCELED, Message: "call canceled"}
	case !mayBeBilled:
		return &Error{Outcome: pb.Outcome_OUTCOME_UNREACHABLE, Message: fmt.Sprintf("cannot connect to %s: %v", target.name, err)}
	case ctx.Err() != nil:
		return &Error{Outcome: pb.Outcome_OUTCOME_FAILED, Message: fmt.Sprintf("no complete response from %s within model.timeout (%v)", target.name, caller.timeout)}
	default:
		return &Error{Outcome: pb.Outcome_OUTCOME_FAILED, Message: fmt.Sprintf("connection to %s lost during the call: %v", target.name, err)}
	}
}

func classifyStatus(status int) pb.Outcome {
	switch status {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable:
		return pb.Outcome_OUTCOME_REJECTED
	}
	if status/100 == 5 {
		return pb.Outcome_OUTCOME_FAILED
	}
	return pb.Outcome_OUTCOME_INVALID
}

func describeStatus(target *endpoint, status int, serviceMessage string) string {
	return strings.TrimSuffix(fmt.Sprintf("HTTP %d from %s: %s", status, target.name, serviceMessage), ": ")
}

// parseRetryAfter returns the delay of a Retry-After header in seconds or as a
// date, or 0. A date is relative to the Date header, so clock offsets cancel.
func parseRetryAfter(header http.Header, now time.Time) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseFloat(value, 64); err == nil && seconds > 0 {
		return time.Duration(min(seconds, maxRetryAfter.Seconds()) * float64(time.Second))
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	if serviceTime, err := http.ParseTime(header.Get("Date")); err == nil {
		now = serviceTime
	}
	return min(max(retryTime.Sub(now), 0), maxRetryAfter)
}
