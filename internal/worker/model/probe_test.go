package model

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/test/fixtures/knownbug"
	"outstep/test/openaitest"
)

// A cutPolicy returns the tokens that a server keeps of a prompt, or 0 if it refuses the request.
type cutPolicy func(promptTokens, maxTokens, contextTokens int) int

var cutPolicies = map[string]cutPolicy{
	"Clamps":            func(prompt, _, context int) int { return min(prompt, context-1) },
	"ReservesMaxTokens": func(prompt, maxTokens, context int) int { return min(prompt, context-maxTokens) },
	"KeepsHalf": func(prompt, _, context int) int {
		if prompt >= context {
			return context/2 + 2
		}
		return prompt
	},
	"HalvesRepeatedly": func(prompt, _, context int) int {
		for prompt >= context {
			prompt /= 2
		}
		return prompt
	},
	"RefusesPrompt": func(prompt, _, context int) int {
		if prompt >= context {
			return 0
		}
		return prompt
	},
	"RefusesPromptAndMaxTokens": func(prompt, maxTokens, context int) int {
		if prompt+maxTokens > context {
			return 0
		}
		return prompt
	},
}

const testMaxTokens = 256

// countTestTokens joins up to 6 letters and a space before them, 3 digits, or 2 other punctuation marks.
func countTestTokens(text string) (count int) {
	previous, previousLimit, length := rune(0), 0, 0
	for _, character := range text {
		limit := 2
		switch {
		case character == ' ' || character == '\n' || character >= '一':
			limit = 1
		case 'a' <= character|0x20 && character|0x20 <= 'z':
			limit = 6
		case '0' <= character && character <= '9':
			limit = 3
		}
		if limit != previousLimit || length == limit {
			if length = 0; previous != ' ' || limit != 6 {
				count++
			}
		}
		previous, previousLimit, length = character, limit, length+1
	}
	return count
}

// contextServer says "whole" unless it has cut the prompt, or the reply has outgrown the context.
type contextServer struct {
	policy                                   cutPolicy
	contextTokens, replyTokens, cachedTokens int
	model                                    string
	// onRequest, unless nil, is called first.
	onRequest func(isPadded bool)

	mutex                  sync.Mutex
	originalPrompts        []string
	callCount, billedCount int
	// originalTokens is the true count of the latest prompt without padding.
	originalTokens, maxTotalTokens int
}

func (server *contextServer) respond(writer http.ResponseWriter, request *openaitest.Request) {
	prompt := request.Messages[0].Content + "\n" + request.Messages[1].Content
	original, padding, isPadded := strings.Cut(prompt, " the the the")
	if server.onRequest != nil {
		server.onRequest(isPadded)
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	count := countTestTokens(original)
	if server.callCount++; isPadded {
		count += 3 + len(padding)/len(" the")
	} else {
		server.originalTokens, server.originalPrompts = count, append(server.originalPrompts, prompt)
	}
	keptCount := server.policy(count, request.MaxCompletionTokens, server.contextTokens)
	if keptCount == 0 {
		openaitest.WriteError(writer, http.StatusBadRequest, "invalid_request_error", "exceeds the context size")
		return
	}
	replyCount, say := min(server.replyTokens, request.MaxCompletionTokens), "whole"
	if keptCount < count || count+replyCount > server.contextTokens {
		say = "cut"
	}
	server.billedCount += keptCount
	server.maxTotalTokens = max(server.maxTotalTokens, keptCount+replyCount)
	fmt.Fprint(writer, formatCompletion(`{"say":"`+say+`"}`, fmt.Sprintf(
		`"model":%q,"usage":{"prompt_tokens":%d,"completion_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}}`,
		server.model, keptCount, replyCount, min(server.cachedTokens, keptCount))))
}

func (server *contextServer) start(t *testing.T) *pb.RunSpec {
	spec := newCompletionSpec(startService(t, openaitest.NewHandler(server.respond).ServeHTTP).URL + "/v1")
	options := spec.Model.Openai
	options.Revision, options.MaxTokens = openai.LatestRevision, testMaxTokens
	options.Prompt = "{{.Agent.Private.text}}"
	return spec
}

// testPhrases have about 10 tokens each.
var testPhrases = [][]string{
	{"I bought bread at noon, and some milk. ", "Tomorrow everybody celebrates. "},
	{"我在集市上买了面包。", "老王说暴风雨要来了。"},
	{`{"at":[4312,977]} `, `{"price":12.75,"n":3} `},
}

func newTextAttempt(phrases []string, phraseCount int) Attempt {
	var text strings.Builder
	random := rand.New(rand.NewPCG(uint64(phraseCount), 0))
	for range phraseCount {
		text.WriteString(phrases[random.IntN(len(phrases))])
	}
	attempt := newTestAttempt()
	attempt.Request.Agent.Private, _ = json.Marshal(map[string]string{"text": text.String()})
	return attempt
}

// runStep repeats attempt after each probe, on one worker after another, as the coordinator may.
func runStep(t *testing.T, attempt Attempt, workers ...*Caller) (Result, *Error) {
	for index := range 20 * len(workers) {
		result, err := workers[index%len(workers)].Call(t.Context(), attempt)
		if err == nil {
			return result, nil
		}
		var failure *Error
		if require.ErrorAs(t, err, &failure); !failure.IsTruncationProbe {
			return result, failure
		}
		require.Equal(t, pb.Outcome_OUTCOME_INVALID, failure.Outcome)
		attempt.PreviousError = failure.Message
	}
	require.FailNow(t, "the probes do not end", attempt.PreviousError)
	return Result{}, nil
}

func requireWholeReply(t *testing.T, attempt Attempt, workers ...*Caller) {
	t.Helper()
	result, failure := runStep(t, attempt, workers...)
	require.Nil(t, failure)
	require.Equal(t, `{"says":"whole"}`, string(result.Public))
}

func requireTruncationError(t *testing.T, attempt Attempt, workers ...*Caller) {
	t.Helper()
	_, failure := runStep(t, attempt, workers...)
	require.NotNil(t, failure, "the reply was accepted")
	require.Equal(t, pb.Outcome_OUTCOME_FATAL, failure.Outcome, failure.Message)
	require.Contains(t, failure.Message, "truncated the prompt")
}

func TestCompletion_AcceptsExactlyTheRepliesThatFitInTheContext(t *testing.T) {
	for name, policy := range cutPolicies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(12) {
				checkGrowingPrompts(t, policy, seed)
			}
		})
	}
}

// checkGrowingPrompts runs steps until a prompt is too long, and then that step again with a longer context.
func checkGrowingPrompts(t *testing.T, policy cutPolicy, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	server := &contextServer{policy: policy, contextTokens: 1300 + random.IntN(3000)}
	server.cachedTokens = random.IntN(2) * 1024
	spec, phrases := server.start(t), testPhrases[random.IntN(len(testPhrases))]
	spec.Model.Openai.Revision = random.Int32N(openai.LatestRevision + 1)
	if seed%3 == 0 && policy(1e6, testMaxTokens, 4096) == policy(1e6+1e5, testMaxTokens, 4096) {
		spec.Model.Openai.ContextTokens = int32(server.contextTokens)
	}
	workers := []*Caller{newTestCaller(t, spec, nil), newTestCaller(t, spec, nil)}
	for phraseCount := random.IntN(server.contextTokens / 8); ; phraseCount += random.IntN(30) {
		server.replyTokens = 10 + random.IntN(testMaxTokens-10)
		workers[0], workers[1] = workers[1], workers[0]
		attempt := newTextAttempt(phrases, phraseCount)
		result, failure := runStep(t, attempt, workers...)
		if failure == nil {
			require.Equal(t, `{"says":"whole"}`, string(result.Public), "seed %d", seed)
			continue
		}
		require.Regexp(t, "truncated the prompt|too large for the service", failure.Message, "seed %d", seed)
		const margin = 20 // A probe has a little more padding than the reply has tokens, and may reserve a short reply.
		neededTokens := server.originalTokens + max(server.replyTokens, 12) + margin
		if policy(server.contextTokens-1, testMaxTokens, server.contextTokens) == server.contextTokens-testMaxTokens {
			neededTokens += testMaxTokens
		} else if failure.Outcome == pb.Outcome_OUTCOME_INVALID {
			neededTokens = server.originalTokens + testMaxTokens
		}
		require.GreaterOrEqual(t, neededTokens, server.contextTokens, "seed %d: %s", seed, failure.Message)
		if spec.Model.Openai.ContextTokens == 0 {
			server.contextTokens *= 4
			requireWholeReply(t, attempt, workers...)
		}
		return
	}
}

func TestCompletion_RefusesAMildTruncationAfterTheContextIsLowered(t *testing.T) {
	for _, name := range []string{"Clamps", "KeepsHalf", "HalvesRepeatedly"} {
		for _, phrases := range testPhrases {
			server := &contextServer{policy: cutPolicies[name], contextTokens: 1 << 20, replyTokens: 10}
			caller := newTestCaller(t, server.start(t), nil)
			for phraseCount := range 10 {
				requireWholeReply(t, newTextAttempt(phrases, 200+phraseCount), caller)
			}
			server.contextTokens = server.originalTokens * 9 / 10
			requireTruncationError(t, newTextAttempt(phrases, 209), caller)
		}
	}
}

func TestCompletion_MeasuresTheContextAgainAfterALostConnection(t *testing.T) {
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 1 << 20, replyTokens: 10}
	var isDown atomic.Bool
	server.onRequest = func(bool) {
		if isDown.Swap(false) {
			panic(http.ErrAbortHandler)
		}
	}
	caller, attempt := newTestCaller(t, server.start(t), nil), newTextAttempt(testPhrases[0], 200)
	requireWholeReply(t, attempt, caller)
	isDown.Store(true)
	_, failure := runStep(t, attempt, caller)
	require.Equal(t, pb.Outcome_OUTCOME_FAILED, failure.Outcome)
	server.contextTokens = server.originalTokens - 1
	requireTruncationError(t, attempt, caller)
}

func TestCompletion_ShortensAProbeThatCrashesTheServer(t *testing.T) {
	var crashCount atomic.Int32
	server := &contextServer{contextTokens: 1 << 20, replyTokens: 10, policy: func(prompt, _, _ int) int {
		if prompt > 3000 {
			crashCount.Add(1)
			panic(http.ErrAbortHandler)
		}
		return prompt
	}}
	caller := newTestCaller(t, server.start(t), nil)
	for range 20 {
		_, _ = runStep(t, newTextAttempt(testPhrases[0], 200), caller)
	}
	requireWholeReply(t, newTextAttempt(testPhrases[0], 200), caller)
	require.LessOrEqual(t, crashCount.Load(), int32(7))
}

// countCutsAfterLowering returns the cut replies that are accepted while prompts grow past a lowered context.
func countCutsAfterLowering(t *testing.T) (cutCount int) {
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 1 << 20, replyTokens: 10}
	caller, phrases := newTestCaller(t, server.start(t), nil), testPhrases[0][:1]
	requireWholeReply(t, newTextAttempt(phrases, 180), caller)
	server.contextTokens = server.originalTokens + 50
	for phraseCount := 180; ; phraseCount++ {
		result, failure := runStep(t, newTextAttempt(phrases, phraseCount), caller)
		if failure != nil {
			require.Contains(t, failure.Message, "truncated the prompt")
			return cutCount
		}
		cutCount += strings.Count(string(result.Public), "cut")
	}
}

func TestCompletion_NoticesPromptsThatGrowPastALoweredContext(t *testing.T) {
	require.LessOrEqual(t, countCutsAfterLowering(t), 1)
}

func TestCompletion_AcceptsNoCutAtALoweredContext(t *testing.T) {
	cutCount := countCutsAfterLowering(t)
	require.Zero(knownbug.ExpectFailure(t), cutCount)
}

func TestCompletion_VerifiesADeclaredContextThatIsFarTooLong(t *testing.T) {
	for _, name := range []string{"Clamps", "KeepsHalf"} {
		server := &contextServer{policy: cutPolicies[name], contextTokens: 2200, replyTokens: 10}
		spec := server.start(t)
		spec.Model.Openai.ContextTokens = 8192
		requireTruncationError(t, newTextAttempt(testPhrases[1], 240), newTestCaller(t, spec, nil))
	}
}

func TestCompletion_AppliesADeclaredContextToAServerWithoutUsage(t *testing.T) {
	spec := newCompletionSpec(startFixedService(t, 200, formatCompletion(greeting, `"usage":null`)))
	spec.Model.Openai.Prompt, spec.Model.Openai.ContextTokens = strings.Repeat("word ", 3000), 2048
	requireTruncationError(t, newTestAttempt(), newTestCaller(t, spec, nil))
}

func TestCompletion_RefusesALongReplyThatDisplacesAShortPrompt(t *testing.T) {
	for _, name := range []string{"KeepsHalf", "RefusesPrompt"} {
		server := &contextServer{policy: cutPolicies[name], contextTokens: 4096, replyTokens: 3000}
		spec := server.start(t)
		spec.Model.Openai.MaxTokens = 8000
		caller := newTestCaller(t, spec, nil)
		requireWholeReply(t, newTextAttempt(testPhrases[0], 5), caller)
		server.replyTokens = 4000
		requireTruncationError(t, newTextAttempt(testPhrases[0], 5), caller)
	}
}

func TestCompletion_ALongContextCostsAProbeForEachDoublingOfThePrompts(t *testing.T) {
	server := &contextServer{policy: cutPolicies["RefusesPrompt"], contextTokens: 128_000, replyTokens: 100}
	caller, originalCount := newTestCaller(t, server.start(t), nil), 0
	const stepCount = 200
	for step := range stepCount {
		requireWholeReply(t, newTextAttempt(testPhrases[0], 2*step), caller)
		originalCount += server.originalTokens
	}
	t.Logf("%d calls, and %d prompt tokens for %d", server.callCount, server.billedCount, originalCount)
	require.Len(t, server.originalPrompts, stepCount, "no reply is discarded")
	require.LessOrEqual(t, server.callCount, stepCount+4)
}

func TestCompletion_AShortPromptNeedsNoProbe(t *testing.T) {
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 2048, replyTokens: 100}
	requireWholeReply(t, newTextAttempt(testPhrases[0], 20), newTestCaller(t, server.start(t), nil))
	require.Equal(t, 1, server.callCount)
}

func TestCompletion_ConcurrentCallsShareOneProbe(t *testing.T) {
	const callCount = 16
	var originals sync.WaitGroup
	originals.Add(callCount - 1)
	releaseOnce := make(chan struct{}, callCount-1)
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 128_000, replyTokens: 100}
	server.onRequest = func(isPadded bool) { // The probe is the last to be answered.
		if isPadded {
			originals.Wait()
			return
		}
		select {
		case releaseOnce <- struct{}{}:
			originals.Done()
		default:
		}
	}
	caller := newTestCaller(t, server.start(t), nil)
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { requireWholeReply(t, newTextAttempt(testPhrases[0], 100), caller) })
	}
	calls.Wait()
	require.Equal(t, callCount+1, server.callCount)
}

func TestCompletion_NoProbeExceedsMaxUsagePerCall(t *testing.T) {
	const maxTokens = 2500
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 128_000, replyTokens: testMaxTokens}
	spec := server.start(t)
	spec.Model.MaxUsagePerCall = map[string]float64{"tokens": maxTokens}
	caller := newTestCaller(t, spec, nil)
	for phraseCount := 50; server.originalTokens < maxTokens-testMaxTokens-100; phraseCount += 5 {
		requireWholeReply(t, newTextAttempt(testPhrases[0], phraseCount), caller)
	}
	require.LessOrEqual(t, server.maxTotalTokens, maxTokens)
}

// startHalvingServer returns a server that cuts long prompts to the count that the returned attempt has uncut.
func startHalvingServer(t *testing.T, previousError string) (*contextServer, *pb.RunSpec, Attempt) {
	server := &contextServer{policy: cutPolicies["KeepsHalf"], contextTokens: 1 << 20, replyTokens: 10}
	spec, attempt := server.start(t), newTextAttempt(testPhrases[0], 200)
	attempt.PreviousError = previousError
	requireWholeReply(t, attempt, newTestCaller(t, spec, nil))
	server.contextTokens, server.originalPrompts = 2*server.originalTokens-4, nil
	return server, spec, attempt
}

func TestCompletion_ProbeOfAWholePromptEndsWithTheOriginalRequest(t *testing.T) {
	for _, message := range []string{"", "reply 2: x"} {
		server, spec, attempt := startHalvingServer(t, message)
		caller := newTestCaller(t, spec, nil)
		requireWholeReply(t, attempt, caller)
		require.Len(t, server.originalPrompts, 2)
		require.Equal(t, server.originalPrompts[0], server.originalPrompts[1])
		require.Equal(t, message != "", strings.HasSuffix(server.originalPrompts[1], "rejected: x"))

		callCount := server.callCount
		requireWholeReply(t, attempt, caller)
		require.Equal(t, callCount+1, server.callCount, "one probe covers the later calls of a worker")
	}
}

func TestCompletion_ALongerContextDoesNotConfirmACutCount(t *testing.T) {
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 2048, replyTokens: 10}
	caller, attempt := newTestCaller(t, server.start(t), nil), newTextAttempt(testPhrases[1], 230)
	for len(server.originalPrompts) == 0 {
		_, err := caller.Call(t.Context(), attempt)
		attempt.PreviousError = requireOutcome(t, err, pb.Outcome_OUTCOME_INVALID).Message
	}
	server.contextTokens = 8192
	_, failure := runStep(t, attempt, caller)
	require.Contains(t, failure.Message, "an earlier attempt's server truncated the prompt")
	attempt.PreviousError = failure.Message
	requireWholeReply(t, attempt, caller)
}

func TestCompletion_AProbeAtOneURLConfirmsNothingAtAnother(t *testing.T) {
	_, spec, attempt := startHalvingServer(t, "")
	other := &contextServer{policy: cutPolicies["KeepsHalf"], replyTokens: 10}
	spec.Model.Urls = append(spec.Model.Urls, other.start(t).Model.Urls[0])
	caller := newTestCaller(t, spec, nil)
	for !strings.Contains(attempt.PreviousError, "no cut") {
		_, err := caller.Call(t.Context(), attempt)
		attempt.PreviousError = requireOutcome(t, err, pb.Outcome_OUTCOME_INVALID).Message
	}
	_, err := fmt.Sscanf(attempt.PreviousError, "context probe at URL 1: no cut for %d", &other.contextTokens)
	require.NoError(t, err)
	attempt.URLIndex = 1 // There the reply outgrows the context.
	other.contextTokens++
	requireTruncationError(t, attempt, caller)
}

func TestCompletion_AnOrdinaryHeaderChangesNoErrorThatARetryReads(t *testing.T) {
	_, probedSpec, attempt := startHalvingServer(t, "")
	rejectedSpec, _ := startCompletionService(t, "no object")
	for spec, attempt := range map[*pb.RunSpec]Attempt{probedSpec: attempt, rejectedSpec: newTestAttempt()} {
		_, expected := newTestCaller(t, spec, nil).Call(t.Context(), attempt)
		for _, value := range []string{"probe", "reply", "JSON"} {
			variables := environment{urlVariable: spec.Model.Urls[0], headersVariable: "X-Type: " + value}
			_, err := newTestCaller(t, spec, variables).Call(t.Context(), attempt)
			require.EqualError(t, err, expected.Error())
		}
	}
}
