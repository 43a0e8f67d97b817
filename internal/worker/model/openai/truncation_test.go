package openai

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// instructionWordCount is about the length of the system message.
const instructionWordCount = 60

// completePrompt returns the error of a step whose messages have wordCount words, and whose usage has tokenCount.
func completePrompt(t *testing.T, adapter *Adapter, history *PromptHistory, wordCount, tokenCount int) error {
	private := fmt.Appendf(nil, `{"diary":%q}`, strings.Repeat("market, ", wordCount-instructionWordCount))
	_, pending, err := adapter.BuildRequest(&world.Request{Step: 1, Agent: world.Agent{Private: private}}, "")
	require.NoError(t, err)
	_, _, err = pending.BuildResponse(fmt.Appendf(nil, `{"usage":{"prompt_tokens":%d},
		"choices":[{"finish_reason":"stop","message":{"content":"{\"say\":\"\"}"}}]}`, tokenCount), history)
	return err
}

func TestBuildResponse_RefusesATokenCountThatStopsGrowingWithThePrompt(t *testing.T) {
	adapter := newTestAdapter(t, "{{.Agent.Private.diary}}")
	for _, test := range []struct{ contextTokens, keptTokens, expectedCount int }{
		{2048, 2048, 4}, {3000, 2744, 5}, {4096, 2500, 5},
	} {
		history := PromptHistory{highestCount: 8192} // After the context was lowered, no probe reveals it.
		var err error
		wordCount, truncatedCount := 500, 0
		for ; err == nil && truncatedCount < 20; wordCount += 10 {
			tokenCount := 2 * wordCount
			if tokenCount >= test.contextTokens {
				tokenCount = test.keptTokens
				truncatedCount++
			}
			err = completePrompt(t, adapter, &history, wordCount, tokenCount)
		}
		require.ErrorIs(t, err, ErrServerSettings, "%+v", test)
		require.ErrorContains(t, err, "all of the longest prompts")
		require.Equal(t, test.expectedCount, truncatedCount)

		wordCount -= 10
		require.Error(t, completePrompt(t, adapter, &history, wordCount, test.keptTokens), "a resume without a fix")
		require.NoError(t, completePrompt(t, adapter, &history, 300, 600), "a prompt that fits")
		require.NoError(t, completePrompt(t, adapter, &history, wordCount, 2*wordCount), "a longer context")
		require.NoError(t, completePrompt(t, adapter, &history, test.keptTokens/2, test.keptTokens))
	}
}

func TestBuildResponse_AcceptsEqualTokenCountsThatNoTruncationExplains(t *testing.T) {
	adapter := newTestAdapter(t, "{{.Agent.Private.diary}}")
	var equalLengths, fixedCharge PromptHistory
	equalLengths.updateHighestCount(2048 + probeWordCount) // the result of a probe
	for index := range 20 {
		require.NoError(t, completePrompt(t, adapter, &equalLengths, 1020+index%3, 2048))
		require.NoError(t, completePrompt(t, adapter, &fixedCharge, 100+10*index, 1000))
	}
}

func TestPlateauDetector_RaisesNoAlarmForATokenizerWithNoise(t *testing.T) {
	const workerCount, callCount = 100, 1000
	random := rand.New(rand.NewPCG(1, 2))
	for _, lengthDeviation := range []float64{3, 30, 300} {
		for _, noiseDeviation := range []float64{1, 5, 15, 60} {
			for range workerCount {
				var history plateauDetector
				for call := range callCount {
					length := int64(1500 + float64(call)/10 + lengthDeviation*random.NormFloat64())
					count := int64(1.3*float64(length) + noiseDeviation*random.NormFloat64())
					if history.addPrompt(length, count) {
						t.Fatalf("false alarm with the lengths %v", history.lengths)
					}
				}
			}
		}
	}
}

// checkUsage returns the error for a prompt of wordCount words whose usage has these counts.
func checkUsage(history *PromptHistory, wordCount, promptCount, cachedCount int64) error {
	usage := fmt.Appendf(nil, `{"prompt_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}}`,
		promptCount, cachedCount)
	return history.checkCount(parseUsage(usage, nil), tokenBounds{wordCount, 2 * wordCount, wordCount, 0})
}

func TestPromptHistory_AcceptsAServerThatOmitsCachedTokens(t *testing.T) {
	var constantSuffix, constantPrefix PromptHistory
	for wordCount := int64(1000); wordCount < 4000; wordCount++ {
		tokenCount := wordCount * 13 / 10
		require.NoError(t, checkUsage(&constantSuffix, wordCount, 1200, tokenCount-1200))
		require.NoError(t, checkUsage(&constantPrefix, wordCount, tokenCount-640, 640))
		require.NoError(t, checkUsage(new(PromptHistory), wordCount, tokenCount-1024, 1024))
	}
}

func TestPromptHistory_RefusesATruncationDespiteCachedTokens(t *testing.T) {
	var history PromptHistory
	require.NoError(t, checkUsage(&history, 1500, 1950, 1792))
	require.ErrorContains(t, checkUsage(&history, 2614, 2048, 1024), "from at least 2614 tokens")

	var unknownConvention PromptHistory
	var err error
	for index := range int64(minPlateauLengthCount) {
		err = checkUsage(&unknownConvention, 2614+10*index, 2048, 1024+16*index)
	}
	require.ErrorContains(t, err, "is 2048 for all of the longest prompts")
}

func TestPromptHistory_RefusesOneCountForPromptsOfNearlyEqualLength(t *testing.T) {
	var history, placeholder PromptHistory
	var err error
	for index := range int64(minStreakChangeCount + 1) {
		err = checkUsage(&history, 1800+index%4, 2048, 0)
		require.NoError(t, checkUsage(&placeholder, 100+10*index, 200, 0))
	}
	require.ErrorContains(t, err, "is 2048 for all of the longest prompts")
}

func TestPromptHistory_AcceptsOneCountForNumbersOfDifferentWidths(t *testing.T) {
	var history PromptHistory
	for longCount := range 300 {
		bounds := computeTokenBounds(strings.Repeat("120 ", longCount) + strings.Repeat("45 ", 400-longCount))
		require.NoError(t, history.checkCount(parseUsage([]byte(`{"prompt_tokens":800}`), nil), bounds))
	}
}
