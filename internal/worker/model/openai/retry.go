package openai

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"outstep/internal/world"
)

// The attempts of a step form a series that depends only on its replies: the error of each rejected reply has its
// number, from which the next attempt derives its seed. Any other error, or the loss of the previous one, starts the
// same series again. So a server that is deterministic for a seed gives the same record whatever else fails.

var replyErrorPattern = regexp.MustCompile(`(?s)^reply(?: (\d+))?: (.*)`)

// parseReplyError returns the number of the rejected reply that message describes, or 0, and the cause.
func parseReplyError(message string) (replyNumber int, cause string) {
	match := replyErrorPattern.FindStringSubmatch(message)
	if match == nil {
		return 0, message
	}
	replyNumber, _ = strconv.Atoi(match[1]) // The first reply has no number.
	return max(replyNumber, 1), match[2]
}

// IsQuotedByRetry reports whether the next attempt's prompt quotes all of message, a result of NumberError.
func IsQuotedByRetry(message string) bool {
	replyNumber, cause := parseReplyError(message)
	return replyNumber > 0 && !strings.HasPrefix(cause, unparsedReplyCause)
}

// NumberError returns the message of an invalid response as the next attempt needs it. isCausedByReply marks the error
// of a reply that this package has accepted.
func (pending *PendingStep) NumberError(message string, isCausedByReply bool) string {
	switch replyNumber, cause := parseReplyError(message); {
	case replyNumber == 0 && !isCausedByReply:
		return message
	case pending.rejectedCount == 0:
		return replyErrorPrefix + cause
	default:
		return fmt.Sprintf("reply %d: %s", pending.rejectedCount+1, cause)
	}
}

// formatCause returns the part of a rejected reply's error that the next prompt quotes.
func (adapter *Adapter) formatCause(cause string) string {
	cause, _, _ = strings.Cut(cause, hintPrefix)
	switch {
	case adapter.settings.GetRevision() < 2:
		return cause
	case strings.HasPrefix(cause, unparsedReplyCause): // The rest names the URL.
		return unparsedReplyCause
	default:
		return strings.ToValidUTF8(cause[:min(len(cause), maxCauseBytes)], "")
	}
}

// deriveSeed returns nil for a request without a seed. An unchanged seed could reproduce a rejected reply.
func (adapter *Adapter) deriveSeed(request *world.Request, rejectedCount int) *uint64 {
	if slices.Contains(adapter.settings.GetOmitFields(), "seed") ||
		rejectedCount > 0 && adapter.settings.GetRevision() < 2 {
		return nil
	}
	const seedBitCount = 31 // suits every server's seed type
	hash := xxhash.Sum64(fmt.Appendf(nil, "%d %d %s", request.Seed, request.Step, request.Agent.ID))
	return new((hash>>(64-seedBitCount) + uint64(rejectedCount)) % (1 << seedBitCount))
}
