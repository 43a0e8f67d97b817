package openai

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// A count that equals a usual context size may be the prompt's length or the server's limit. Unless the server has
// already counted more, two further attempts decide it. The probe sends the same prompt with padding, which raises
// the count unless that is the limit. The last attempt sends the original request again, so that the saved reply
// does not depend on the probe. Any worker may make either, so their state is in the previous attempt's error.
const (
	probeWord      = " the"
	probeWordCount = 16
	// Two counts that differ by at most probeTolerance can result from one limit.
	probeTolerance = 2 * contextSizeTolerance
	// maxCauseBytes bounds the part of a reply's error that a prompt quotes.
	// That part survives within the 1 KiB of a probe's error.
	maxCauseBytes = 800

	suspectedVerdict = "may be the context length; repeating the call with padding"
	confirmedVerdict = "is not the context length; repeating the call without padding"
)

// ErrTruncationProbe marks an attempt whose reply is discarded only to test for truncation. Nothing has failed.
var ErrTruncationProbe = errors.New("truncation probe")

var probeErrorPattern = regexp.MustCompile(fmt.Sprintf(`(?s)^%s: usage\.prompt_tokens (\d+) (%s|%s)(?:; after (.*))?$`,
	ErrTruncationProbe, suspectedVerdict, confirmedVerdict))

// truncationProbe is what the previous attempt has found. At most one count is positive.
type truncationProbe struct {
	suspectedCount, confirmedCount int64
	// previousError is that of the attempt whose count was suspected.
	previousError string
}

func parseProbeError(message string) truncationProbe {
	match := probeErrorPattern.FindStringSubmatch(message)
	if match == nil {
		return truncationProbe{previousError: message}
	}
	count, _ := strconv.ParseInt(match[1], 10, 64)
	if match[2] == suspectedVerdict {
		return truncationProbe{suspectedCount: count, previousError: match[3]}
	}
	return truncationProbe{confirmedCount: count, previousError: match[3]}
}

func (probe truncationProbe) buildError(count int64, verdict string) error {
	if probe.previousError != "" {
		verdict += "; after " + probe.previousError
	}
	return fmt.Errorf("%w: usage.prompt_tokens %d %s", ErrTruncationProbe, count, verdict)
}

func (probe truncationProbe) getPadding() string {
	if probe.suspectedCount == 0 {
		return ""
	}
	return strings.Repeat(probeWord, probeWordCount)
}

// checkPaddedCount never returns nil, because the reply to a padded prompt must not be saved. count is 0 if unknown.
func (probe truncationProbe) checkPaddedCount(count int64) error {
	switch growth := count - probe.suspectedCount; {
	case isEqualCount(count, probe.suspectedCount):
		return fmt.Errorf("%w: it truncated the prompt: usage.prompt_tokens is %d, and %d with %d more words; %s",
			ErrServerSettings, probe.suspectedCount, count, probeWordCount, truncationAdvice)
	case growth > int64(len(probe.getPadding())): // This server has a longer context than the previous attempt's.
		return fmt.Errorf("an earlier attempt's server truncated the prompt from about %d tokens to %d; %s",
			count, probe.suspectedCount, truncationAdvice)
	default:
		return probe.buildError(probe.suspectedCount, confirmedVerdict)
	}
}

// GetOverflowVerdict returns the error of a padded request that the server has refused as too large, or nil for one
// without padding. A server that refuses such a prompt has not truncated the original.
func (pending *PendingStep) GetOverflowVerdict() error {
	if pending.probe.suspectedCount == 0 {
		return nil
	}
	return pending.probe.buildError(pending.probe.suspectedCount, confirmedVerdict)
}

// checkContextLimit returns nil if the attempt needs no probe and is none.
func (pending *PendingStep) checkContextLimit(count int64, history *PromptHistory) error {
	settings, probe := pending.adapter.settings, pending.probe
	if settings.GetRevision() < 2 || settings.GetSkipTruncationCheck() {
		count = 0
	}
	highestCount := history.updateHighestCount(count)
	switch {
	case probe.suspectedCount > 0:
		return probe.checkPaddedCount(count)
	case mayBeContextLimit(count) && pending.promptBounds.mayBeCounted(count) && isEqualCount(count, highestCount) &&
		!isEqualCount(count, probe.confirmedCount):
		return probe.buildError(count, suspectedVerdict)
	default:
		return nil
	}
}

func isEqualCount(first, second int64) bool { return max(first-second, second-first) <= probeTolerance }

// mayBeContextLimit extends isContextSize to the multiples of 1,024 and of 1,000, from 2,000.
func mayBeContextLimit(count int64) bool {
	highest := count + contextSizeTolerance
	return isContextSize(count) || highest >= 2000 && min(highest%1000, highest%1024) <= 2*contextSizeTolerance
}

func (history *PromptHistory) updateHighestCount(count int64) int64 {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.highestCount = max(history.highestCount, count)
	return history.highestCount
}
