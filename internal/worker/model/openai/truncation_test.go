package openai

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// checkUsage returns the error for a prompt and the members of its usage, in a worker that needs no measurement.
func checkUsage(t *testing.T, windows *ContextWindows, prompt, usage string) error {
	windows.getWindow("mock").contextBounds = contextBounds{keptTokens: 1 << 20}
	adapter := newTestAdapter(t, "{{.Agent.Private.diary}}")
	private := fmt.Appendf(nil, `{"diary":%q}`, prompt)
	pending, err := adapter.PrepareStep(&world.Request{Step: 1, Agent: world.Agent{Private: private}}, "")
	require.NoError(t, err)
	pending.RequestedModel = "mock"
	pending.PlanProbe(windows, false)
	_, _, err = pending.BuildResponse(fmt.Appendf(nil, `{"usage":{"completion_tokens":5,%s},
		"choices":[{"finish_reason":"stop","message":{"content":"{\"say\":\"\"}"}}]}`, usage))
	return err
}

func buildWords(count int) string { return strings.Repeat("word ", count) }

func TestBuildResponse_RefusesACountFarBelowTheWordCount(t *testing.T) {
	english := strings.Repeat("The baker walks to the market. ", 2000) // 12,000 words
	chinese := strings.Repeat("面包师今天早上去市场购买新鲜的面粉和鸡蛋。", 600)            // 12,000 ideographs
	for _, test := range []struct {
		prompt, usage string
		isTruncated   bool
	}{
		{english, `"prompt_tokens":2048`, true},
		{english, `"prompt_tokens":2048,"prompt_tokens_details":{"cached_tokens":2047}`, true},
		{english, `"prompt_tokens":8191`, true},
		{english[:len(english)/4], `"prompt_tokens":1026`, true},
		{chinese, `"prompt_tokens":2048`, true},
		{strings.Repeat("flour,eggs,salt,", 2000), `"prompt_tokens":4096`, true},
		{buildWords(2614), `"prompt_tokens":2048`, true},
		{buildWords(2614), `"prompt_tokens":2400`, true},

		{buildWords(2614), `"prompt_tokens":2048,"prompt_tokens_details":{"cached_tokens":1024}`, false},
		{buildWords(1980), `"prompt_tokens":2048`, false},
		{buildWords(2614), `"prompt_tokens":2048,"cache_read_input_tokens":1024`, false},
		{strings.Repeat("0 1 ", 2000), `"prompt_tokens":2080`, false}, // an estimate of 4 characters a token
		{english, `"prompt_tokens":12000`, false},
		{english, `"prompt_tokens":0`, false},
		{english, `"prompt_tokens":200,"prompt_tokens_details":{"cached_tokens":13800}`, false},
		{english, `"prompt_tokens":200,"cache_creation_input_tokens":13800`, false},
		{chinese, `"prompt_tokens":5400`, false},
		{strings.Repeat("สวัสดีครับวันนี้อากาศดีมาก", 600), `"prompt_tokens":3000`, false},
		{strings.Repeat("哈", 16000), `"prompt_tokens":2000`, false},
		{"a" + strings.Repeat(" ", 30000) + strings.Repeat("=", 30000), `"prompt_tokens":700`, false},
	} {
		err := checkUsage(t, &ContextWindows{}, test.prompt, test.usage)
		if test.isTruncated {
			require.ErrorIs(t, err, ErrServerSettings, "%.40s: %s", test.prompt, test.usage)
			require.ErrorContains(t, err, "truncated the prompt")
		} else {
			require.NoError(t, err, "%.40s: %s", test.prompt, test.usage)
		}
	}
}

func TestBuildResponse_AcceptsAServerThatOmitsCachedTokens(t *testing.T) {
	const usageFormat = `"prompt_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}`
	var constantSuffix, constantPrefix ContextWindows
	stride := 1
	if testing.Short() {
		stride = 10
	}
	for wordCount := 4000; wordCount > 1000; wordCount -= stride {
		prompt, count := buildWords(wordCount), wordCount*13/10+80
		require.NoError(t, checkUsage(t, &constantSuffix, prompt, fmt.Sprintf(usageFormat, 1200, count-1200)))
		require.NoError(t, checkUsage(t, &ContextWindows{}, prompt, fmt.Sprintf(usageFormat, count-1024, 1024)))
		prompt, count = buildWords(5000-wordCount), (5000-wordCount)*13/10+80
		require.NoError(t, checkUsage(t, &constantPrefix, prompt, fmt.Sprintf(usageFormat, count-640, 640)))
	}
}

func TestTrend_RarelySuspectsATokenizerWithNoise(t *testing.T) {
	const workerCount, callCount = 100, 1000
	random := rand.New(rand.NewPCG(1, 2))
	for _, lengthDeviation := range []float64{3, 30, 300} {
		for _, noiseDeviation := range []float64{1, 5, 15, 60} {
			lowCount := 0
			for range workerCount {
				var trend countTrend
				for index := range callCount {
					length := int64(1500 + float64(index)/10 + lengthDeviation*random.NormFloat64())
					count := int64(1.3*float64(length) + noiseDeviation*random.NormFloat64())
					call := sample{length: length, byteCount: 5 * length, prompt: count}
					if trend.addToPlateau(call) {
						t.Fatalf("false alarm with the lengths %v", trend.plateau.lengths)
					}
					if index > 0 && trend.isDensityLow(call) {
						lowCount++
						trend.addConfirmed(call)
					}
					trend.addAccepted(call)
				}
			}
			require.Less(t, lowCount, workerCount*callCount/500)
		}
	}
}

func TestTrend_SuspectsOneCountForPromptsOfNearlyEqualLength(t *testing.T) {
	var trend, placeholder countTrend
	var isPlateau bool
	for index := range int64(minStreakChangeCount + 1) {
		isPlateau = trend.addToPlateau(sample{length: 1800 + index%4, prompt: 2048})
		require.False(t, placeholder.addToPlateau(sample{length: 100 + 10*index, prompt: 200}))
	}
	require.True(t, isPlateau)
}

func TestBuildResponse_AcceptsOneCountForNumbersOfDifferentWidths(t *testing.T) {
	var windows ContextWindows
	for longCount := range 300 {
		prompt := strings.Repeat("120 ", longCount) + strings.Repeat("45 ", 400-longCount)
		require.NoError(t, checkUsage(t, &windows, prompt, `"prompt_tokens":800`))
	}
}

func TestProbeError_KeepsTheCauseThatARetryQuotes(t *testing.T) {
	state := probeState{
		stageCutOrFixed, 999, 1 << 30, 1 << 30, computeModelDigest("mock"),
		"reply 20: " + strings.Repeat("x", maxCauseBytes),
	}
	message := state.buildError(state.stage, state.prompt, state.reply).Error()
	require.Less(t, len(message), 1<<10)
	require.Equal(t, state, parseProbeError(message))
}
