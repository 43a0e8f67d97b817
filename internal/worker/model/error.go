package model

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	maxMessageBytes        = 1 << 10
	maxResponseSampleBytes = 4 << 10
	redactionMarker        = "[redacted]"
)

// Error describes an attempt that produced no valid response.
type Error struct {
	Outcome pb.Outcome
	// Message is one line of printable UTF-8, of at most 1 KiB, without credentials.
	Message string
	// Status is the HTTP status code, or 0 if no complete response arrived.
	Status int
	// RetryAfter is the delay that the service asked for, or 0.
	RetryAfter time.Duration
	// Response is at most the first 4 KiB of the response body, without credentials.
	Response []byte
	// Usage is what the response reported.
	Usage []world.Usage
	// Unbilled marks a canceled, fatal or invalid attempt that the service certainly did not execute.
	Unbilled bool
	// IsPathLost is set if the service's machine stopped acknowledging packets.
	IsPathLost bool
	// These two are those of pb.CallReport.
	MayBeQuotaExhausted, IsTruncationProbe bool
	// isReadByRetry is set if Message quotes at most a reply's content, and shapes the next attempt's request.
	isReadByRetry bool
}

func (failure *Error) Error() string { return failure.Message }

func newError(outcome pb.Outcome, format string, arguments ...any) *Error {
	return &Error{Outcome: outcome, Message: fmt.Sprintf(format, arguments...)}
}

func newCanceledError(mayBeBilled bool) *Error {
	return &Error{Outcome: pb.Outcome_OUTCOME_CANCELED, Message: "call canceled", Unbilled: !mayBeBilled}
}

// MayBeBilled is false if the service is known not to have executed the attempt.
func (failure *Error) MayBeBilled() bool {
	return (&pb.CallReport{Outcome: failure.Outcome, Unbilled: failure.Unbilled}).MayBeBilled() ||
		slices.ContainsFunc(failure.Usage, func(usage world.Usage) bool { return usage.Amount != 0 })
}

// sanitize establishes the invariants of Message and Response. Redaction precedes
// truncation, which could otherwise leave a prefix of a secret.
func (failure *Error) sanitize(messageSecrets, secrets []*regexp.Regexp) {
	// Searching all of a response of 32 MiB would occupy the worker for seconds.
	message := failure.Message[:min(len(failure.Message), maxErrorResponseBytes)]
	message = string(redactSecrets([]byte(message), messageSecrets))
	response := string(redactSecrets(failure.Response[:min(len(failure.Response), maxErrorResponseBytes)], secrets))
	message = strings.ToValidUTF8(message[:min(len(message), maxMessageBytes)], "")
	failure.Message = strings.Join(strings.FieldsFunc(message, func(character rune) bool {
		return character == ' ' || !unicode.IsPrint(character)
	}), " ")
	failure.Response = []byte(response[:min(len(response), maxResponseSampleBytes)])
}
