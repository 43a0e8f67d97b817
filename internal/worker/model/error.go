package model

import (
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
}

func (failure *Error) Error() string { return failure.Message }

func newInvalidError(cause error, response []byte, usage []world.Usage) *Error {
	return &Error{Outcome: pb.Outcome_OUTCOME_INVALID, Message: cause.Error(), Status: 200, Response: response, Usage: usage}
}

// sanitize establishes the invariants of Message and Response. Redaction precedes
// truncation, which could otherwise leave a prefix of a secret.
func (failure *Error) sanitize(secrets []string) {
	message, response := failure.Message, string(failure.Response)
	for _, secret := range secrets {
		message = strings.ReplaceAll(message, secret, redactionMarker)
		response = strings.ReplaceAll(response, secret, redactionMarker)
	}
	message = strings.ToValidUTF8(message[:min(len(message), maxMessageBytes)], "")
	failure.Message = strings.Join(strings.FieldsFunc(message, func(character rune) bool {
		return character == ' ' || !unicode.IsPrint(character)
	}), " ")
	failure.Response = []byte(response[:min(len(response), maxResponseSampleBytes)])
}
