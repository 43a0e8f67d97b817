package openai

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// probeStage says what the counts in a probeState are.
type probeStage string

const (
	// stageNone has no counts.
	stageNone probeStage = "repeating the call"
	// stageUnmeasured has counts for which a measurement was missing. They need a step probe unless it exists now.
	stageUnmeasured probeStage = "measuring the context"
	stageSuspected  probeStage = "testing for a cut"
	// stageRefused follows a refused step probe. The server may reserve max_tokens, so the next has a short reply.
	stageRefused   probeStage = "testing with a short reply"
	stageConfirmed probeStage = "no cut"
	// stageCutOrFixed has a count that means a cut, unless a short probe has it too. stageFixed follows if so.
	stageCutOrFixed probeStage = "testing for a fixed count"
	stageFixed      probeStage = "fixed count"
)

// ErrTruncationProbe marks an attempt whose reply is discarded only to test for truncation. Nothing has failed.
var ErrTruncationProbe = errors.New("context probe")

var probeErrorPattern = regexp.MustCompile(`(?s)^context probe at URL (\d+): ([a-z ]+)` +
	`(?: for (\d+) prompt and (\d+) reply tokens of model (\w+))?(?:; after (.*))?$`)

// probeState is what the earlier attempts of a step have found at one URL.
type probeState struct {
	stage         probeStage
	urlIndex      int
	prompt, reply int64
	// modelDigest identifies the served model that reported the counts.
	modelDigest string
	// previousError is the last error of the step that was no probe.
	previousError string
}

func parseProbeError(message string) probeState {
	match := probeErrorPattern.FindStringSubmatch(message)
	if match == nil {
		return probeState{stage: stageNone, previousError: message}
	}
	urlNumber, _ := strconv.Atoi(match[1])
	prompt, _ := strconv.ParseInt(match[3], 10, 64)
	reply, _ := strconv.ParseInt(match[4], 10, 64)
	return probeState{probeStage(match[2]), urlNumber - 1, prompt, reply, match[5], match[6]}
}

// computeModelDigest keeps a name of any length and characters out of the error.
func computeModelDigest(servedModel string) string {
	return fmt.Sprintf("%016x", xxhash.Sum64String(servedModel))
}

func (state probeState) buildError(stage probeStage, prompt, reply int64) error {
	text := string(stage)
	if stage != stageNone {
		text += fmt.Sprintf(" for %d prompt and %d reply tokens of model %s", prompt, reply, state.modelDigest)
	}
	if state.previousError != "" {
		text += "; after " + state.previousError
	}
	return fmt.Errorf("%w at URL %d: %s", ErrTruncationProbe, state.urlIndex+1, text)
}
