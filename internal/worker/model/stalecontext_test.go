package model

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/openaitest"
)

func TestCompletion_AcceptsNoPromptCutToAUsualContextAfterItIsLowered(t *testing.T) {
	for _, name := range []string{"Clamps", "ReservesMaxTokens", "KeepsHalf"} {
		for seed := range uint64(12) {
			random := rand.New(rand.NewPCG(seed, 2))
			server := &contextServer{policy: cutPolicies[name], contextTokens: 1 << 20}
			caller, phrases := newTestCaller(t, server.start(t), nil), testPhrases[seed%3]
			requireWholeReply(t, newTextAttempt(phrases, 500), caller) // No later prompt needs a search probe.
			requireWholeReply(t, newTextAttempt(phrases, 110), caller)
			server.contextTokens = 2048
			for phraseCount := 110; ; phraseCount += 1 + random.IntN(5) {
				result, failure := runStep(t, newTextAttempt(phrases, phraseCount), caller)
				if failure != nil {
					require.Contains(t, failure.Message, "truncated the prompt")
					break
				}
				require.Equal(t, `{"says":"whole"}`, string(result.Public), "%s, seed %d", name, seed)
			}
		}
	}
}

func TestCompletion_AProbeAtALongerContextOfTheSameURLConfirmsNoCut(t *testing.T) {
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 1 << 20, replyTokens: 200}
	caller, phrases := newTestCaller(t, server.start(t), nil), testPhrases[0][:1]
	requireWholeReply(t, newTextAttempt(phrases, 200), caller)
	shortTokens := server.originalTokens * 19 / 20
	server.onRequest = func(isPadded bool) {
		if server.contextTokens = shortTokens; isPadded {
			server.contextTokens = 1 << 20
		}
	}
	_, failure := runStep(t, newTextAttempt(phrases, 200), caller)
	require.NotNil(t, failure, "the reply was accepted")
	require.Contains(t, failure.Message, "truncated the prompt")
}

func TestCompletion_AnotherModelsProbeProvesNothing(t *testing.T) {
	for _, test := range []struct{ phraseCount, replyTokens int }{{200, 10}, {180, 250}} {
		server := &contextServer{policy: cutPolicies["Clamps"], replyTokens: test.replyTokens}
		server.onRequest = func(isPadded bool) {
			if server.model, server.contextTokens = "primary", 1950; isPadded {
				server.model, server.contextTokens = "fallback", 1<<20
			}
		}
		attempt := newTextAttempt(testPhrases[0][:1], test.phraseCount)
		_, failure := runStep(t, attempt, newTestCaller(t, server.start(t), nil))
		require.NotNil(t, failure, "%+v", test)
		require.Contains(t, failure.Message, `another model, "fallback"`)
	}
}

func TestCompletion_MeasuresEachServedModel(t *testing.T) {
	server := &contextServer{policy: cutPolicies["Clamps"], model: "primary", contextTokens: 1 << 20, replyTokens: 100}
	caller, attempt := newTestCaller(t, server.start(t), nil), newTextAttempt(testPhrases[0], 150)
	requireWholeReply(t, attempt, caller)
	server.model, server.contextTokens = "fallback", server.originalTokens+50 // Only the reply does not fit.
	requireTruncationError(t, attempt, caller)

	server.model, server.contextTokens = "primary", 1<<20
	requireWholeReply(t, attempt, caller)
	server.callCount = 0
	requireWholeReply(t, attempt, caller)
	require.Equal(t, 1, server.callCount)
}

func TestCompletion_AcceptsModelsThatAlternateBehindOneURL(t *testing.T) {
	for _, period := range []int{2, 3, 20} {
		server := &contextServer{policy: cutPolicies["RefusesPrompt"], contextTokens: 1 << 20, replyTokens: 100}
		server.onRequest = func(bool) {
			if server.model = "primary"; server.callCount%period == period-1 {
				server.model = "fallback"
			}
		}
		caller := newTestCaller(t, server.start(t), nil)
		const stepCount = 100
		for step := range stepCount {
			requireWholeReply(t, newTextAttempt(testPhrases[0], 100+step/4), caller)
		}
		require.LessOrEqual(t, server.callCount, stepCount+20, "period %d", period)
	}
}

// A reply that outgrows the context has the usual counts, so only an audit can find these servers.
func TestCompletion_AnAuditFindsAShorterContextThatOnlyRepliesOutgrow(t *testing.T) {
	for _, name := range []string{"Clamps", "ReservesMaxTokens", "KeepsHalf", "HalvesRepeatedly"} {
		for _, shortShare := range []float64{1, 0.5} {
			server := &contextServer{policy: cutPolicies[name], contextTokens: 1 << 20, replyTokens: 200}
			caller, attempt := newTestCaller(t, server.start(t), nil), newTextAttempt(testPhrases[0], 100)
			requireWholeReply(t, attempt, caller)
			random, shortTokens := rand.New(rand.NewPCG(1, 3)), server.originalTokens+testMaxTokens
			server.replyTokens = testMaxTokens
			server.onRequest = func(bool) {
				if server.contextTokens = 1 << 20; random.Float64() < shortShare {
					server.contextTokens = shortTokens
				}
			}
			var failure *Error
			for step := 0; failure == nil; step++ {
				require.LessOrEqual(t, step, int(100/shortShare/shortShare), "%s, share %v", name, shortShare)
				_, failure = runStep(t, attempt, caller)
			}
			require.Equal(t, pb.Outcome_OUTCOME_FATAL, failure.Outcome)
			require.Contains(t, failure.Message, "recently saved replies may be cut")
		}
	}
}

func TestCompletion_AuditsOfAConstantContextCostOneCallInAHundred(t *testing.T) {
	for name, policy := range cutPolicies {
		for _, contextTokens := range []int{2048, 1 << 20} {
			server := &contextServer{policy: policy, contextTokens: contextTokens, replyTokens: 100}
			caller, attempt := newTestCaller(t, server.start(t), nil), newTextAttempt(testPhrases[0], 130)
			requireWholeReply(t, attempt, caller)
			server.callCount = 0
			for range 200 {
				requireWholeReply(t, attempt, caller)
			}
			require.Equal(t, 202, server.callCount, "%s, context %d", name, contextTokens)
		}
	}
}

func TestCompletion_MeasuresTheContextAgainAfterARestartBehindAGateway(t *testing.T) {
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 1 << 20, replyTokens: 200}
	var failureCount atomic.Int32
	gateway := openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		if failureCount.Add(-1) >= 0 {
			writer.WriteHeader(http.StatusBadGateway)
		} else {
			server.respond(writer, request)
		}
	})
	spec, attempt := server.start(t), newTextAttempt(testPhrases[0], 200)
	spec.Model.Urls[0] = startService(t, gateway.ServeHTTP).URL + "/v1"
	caller := newTestCaller(t, spec, nil)
	requireWholeReply(t, attempt, caller)
	causeOutage := func() {
		for failureCount.Store(4); failureCount.Load() > 0; {
			_, failure := runStep(t, attempt, caller)
			require.Equal(t, http.StatusBadGateway, failure.Status)
		}
	}
	causeOutage()
	server.contextTokens = server.originalTokens + 100
	requireTruncationError(t, attempt, caller)

	server.contextTokens, caller = 1<<20, newTestCaller(t, spec, nil)
	requireWholeReply(t, attempt, caller)
	causeOutage()
	server.callCount = 0
	for index := range 20 {
		requireWholeReply(t, newTextAttempt(testPhrases[0], 200+3*index), caller)
	}
	require.Equal(t, 22, server.callCount, "one discarded reply and one probe")
}

func TestCompletion_MeasuresTheContextAgainAfterAPause(t *testing.T) {
	server := &contextServer{policy: cutPolicies["Clamps"], contextTokens: 1 << 20, replyTokens: 200}
	caller, attempt := newTestCaller(t, server.start(t), nil), newTextAttempt(testPhrases[0], 200)
	for range 50 {
		requireWholeReply(t, attempt, caller)
	}
	contexts := caller.endpoints.states[0].getContexts("")
	contexts.BeginCall(time.Now())
	contexts.EndCall(time.Now().Add(-time.Minute))
	server.contextTokens = server.originalTokens + 100
	requireTruncationError(t, attempt, caller)
}
