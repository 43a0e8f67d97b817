package dispatch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func buildOpenAIModelAt(hosts ...string) *pb.Model {
	model := buildModelAt(hosts...)
	model.Kind, model.Openai = pb.ModelKind_MODEL_KIND_OPENAI, &pb.OpenAI{Model: "mock"}
	return model
}

// rejectReply appends one character for this reply to the error, which so lists the whole chain.
func rejectReply(start Start, character string) (time.Duration, *pb.CallReport) {
	return 100 * time.Millisecond,
		&pb.CallReport{Outcome: pb.Outcome_OUTCOME_INVALID, HttpStatus: 200, Error: start.PreviousError + character}
}

// buildDeterministicModel gives agent 0 invalidCount invalid replies at each step. No request may quote a fault.
func buildDeterministicModel(t *testing.T, invalidCount int) responder {
	return func(start Start) (time.Duration, *pb.CallReport) {
		require.NotContains(t, start.PreviousError, "F")
		if start.Agent == 0 && len(start.PreviousError) < invalidCount {
			return rejectReply(start, "r")
		}
		return respondInASecond(start)
	}
}

func TestNoRequestQuotesAReplyFromBeforeAResumeOrAnotherModel(t *testing.T) {
	changed := buildOpenAIModelAt("a")
	changed.Version = "2"
	for _, model := range []*pb.Model{nil, buildOpenAIModelAt("b"), changed} {
		service := newServiceWithoutRuns(t, 2, 8)
		run := service.addColdRun(20, 1, buildOpenAIModelAt("a"))
		service.respond = func(start Start) (time.Duration, *pb.CallReport) { return rejectReply(start, "F") }
		if model == nil {
			service.serveCalls(time.Minute)
			require.Len(t, service.Pauses, 1)
			run.Resume()
		} else {
			service.serveCalls(350 * time.Millisecond)
			run.SetModel(model)
		}
		service.respond = buildDeterministicModel(t, 0)
		require.Greater(t, service.serveCalls(time.Minute), 200)
	}
}

func TestNoRequestQuotesTheReplyOfAFaultyURL(t *testing.T) {
	for _, shape := range townShapes {
		for faultyCount := range int32(4) {
			t.Run(fmt.Sprint(shape, faultyCount), func(t *testing.T) {
				service, model := newServiceWithoutRuns(t, 4, 8), buildOpenAIModelAt(strings.Split("abcd", "")...)
				model.CallsPerEndpoint = 4
				run := service.addColdRun(shape.agentCount, shape.spacing, model)
				respond := buildDeterministicModel(t, minOwnFailureCount-1)
				service.respond = func(start Start) (time.Duration, *pb.CallReport) {
					if start.URLIndex < faultyCount {
						return rejectReply(start, "F")
					}
					return respond(start)
				}
				service.serveCalls(5 * time.Minute)
				require.Empty(t, service.Pauses)
				require.Greater(t, int(run.GetLowestClock()), 3)
			})
		}
	}
}

func TestAResumeGetsPastTheInvalidRepliesOfADeterministicModel(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 8)
	run := service.addColdRun(1, 1, buildOpenAIModelAt("a"))
	service.respond = buildDeterministicModel(t, 2*minOwnFailureCount-1)
	service.serveCalls(time.Minute)
	require.Equal(t, minOwnFailureCount, service.counts[pb.Outcome_OUTCOME_INVALID])
	run.SetLastStep(1)
	run.Resume()
	require.Equal(t, 1, service.serveCalls(time.Minute))
}

func TestInvalidRepliesAtEveryURLPauseTheRun(t *testing.T) {
	for _, shape := range townShapes {
		service := newServiceWithoutRuns(t, 4, 8)
		service.addColdRun(shape.agentCount, shape.spacing, buildOpenAIModelAt("a", "b", "c"))
		service.respond = buildDeterministicModel(t, 1000)
		service.serveCalls(time.Minute)
		require.Len(t, service.Pauses, 1, shape)
		require.LessOrEqual(t, service.counts[pb.Outcome_OUTCOME_INVALID], 3*minOwnFailureCount, shape)
	}
}

func TestAURLWhoseRepliesBecomeInvalidWithinAStepPausesNoCrowd(t *testing.T) {
	service := newServiceWithoutRuns(t, 4, 8)
	run, faultTime := service.addColdRun(20, 1, buildOpenAIModelAt("a", "b")), service.now+2*time.Second
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		latency, report := respondInASecond(start)
		if start.Agent < 2 {
			latency = 3 * time.Second
		}
		if start.URLIndex == 0 && service.now+latency > faultTime {
			_, report = rejectReply(start, "F")
		}
		return latency, report
	}
	service.serveCalls(2 * time.Minute)
	require.Empty(t, service.Pauses)
	require.Greater(t, int(run.GetLowestClock()), 5)
}

func TestOccasionalInvalidRepliesAtEqualURLsRepeatNoRequest(t *testing.T) {
	service, isSent := newServiceWithoutRuns(t, 2, 32), map[string]bool{}
	service.addColdRun(100, 1000, buildOpenAIModelAt("a", "b", "c", "d"))
	random := rand.New(rand.NewPCG(1, 1))
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		request := fmt.Sprint(start.AgentStep, start.PreviousError)
		require.False(t, isSent[request], "request %s was repeated", request)
		isSent[request] = true
		latency, report := respondInASecond(start)
		if len(start.PreviousError) < minOwnFailureCount-1 && random.IntN(4) == 0 {
			_, report = rejectReply(start, "r")
		}
		return latency, report
	}
	require.Greater(t, service.serveCalls(time.Minute), 1000)
}
