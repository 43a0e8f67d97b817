package provenance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

const urlA, urlB = "http://a/step", "http://b/step"

func newRun(urls ...string) *pb.Run {
	return &pb.Run{Name: "town", State: pb.RunState_RUN_STATE_RUNNING, Spec: &pb.RunSpec{
		Steps: 100, Model: &pb.Model{Urls: urls, Openai: &pb.OpenAI{}},
	}}
}

func withVersion(url, version string) *pb.Responder {
	return &pb.Responder{UrlDigest: ComputeURLDigest(url), ServiceVersion: version}
}

func withModel(url, requested, served string) *pb.Responder {
	return &pb.Responder{UrlDigest: ComputeURLDigest(url), RequestedModel: requested, ServedModel: served}
}

func atClocks(minStep, maxStep int32) *pb.Progress {
	return &pb.Progress{MinStep: minStep, MaxStep: maxStep}
}

func requireAdded(t *testing.T, run *pb.Run, responder *pb.Responder, progress *pb.Progress) {
	t.Helper()
	require.False(t, IsListed(run, responder))
	require.Equal(t, Add, Classify(run, responder))
	AddResponder(run, responder, progress)
	require.True(t, IsListed(run, responder))
}

func acceptByResume(t *testing.T, run *pb.Run, responder *pb.Responder, progress *pb.Progress) {
	t.Helper()
	PauseForVersion(run, responder)
	require.NoError(t, ApplyResume(run, false, progress))
	require.True(t, IsListed(run, responder))
}

func resubmit(run *pb.Run, allowsModelChange bool, urls ...string) {
	previous := proto.CloneOf(run.GetSpec().GetModel())
	run.Spec.Model.Urls = urls
	ApplyResubmission(run, previous, &pb.SubmitRequest{AllowModelChange: allowsModelChange}, nil)
}

func TestTheFirstVersionWinsAndAReplacedOneIsAnOutage(t *testing.T) {
	run := newRun(urlA, urlB)
	require.True(t, IsListed(run, withVersion(urlA, "")))
	requireAdded(t, run, withVersion(urlA, "1"), nil)
	require.True(t, IsListed(run, withVersion(urlB, "1")))
	require.Equal(t, Pause, Classify(run, withVersion(urlB, "2")))
	require.Equal(t, Discard, Classify(run, withVersion("http://removed", "2")))
	require.Empty(t, run.GetModelChanges())

	acceptByResume(t, run, withVersion(urlB, "2"), atClocks(3, 5))
	require.Equal(t, EarlierVersion, Classify(run, withVersion(urlA, "1")))
	require.Equal(t, `service version "2" replaced service version "1"`, run.GetModelChanges()[0].GetDescription())
}

func TestAResubmissionAcceptsAPendingVersionOnlyWithTheSameURLsOrPermission(t *testing.T) {
	for _, testCase := range []struct {
		urls                  []string
		isAllowed, isAccepted bool
	}{
		{[]string{urlA}, false, true}, {[]string{urlA, urlB}, false, false}, {[]string{urlA, urlB}, true, true},
		{[]string{urlB}, false, false},
	} {
		run := newRun(urlA)
		requireAdded(t, run, withVersion(urlA, "1"), nil)
		PauseForVersion(run, withVersion(urlA, "2"))
		resubmit(run, testCase.isAllowed, testCase.urls...)
		require.NoError(t, ApplyResume(run, false, nil))
		require.Equal(t, testCase.isAccepted, IsListed(run, withVersion(urlA, "2")), testCase)
	}
}

func TestANewURLNeedsPermissionUntilItHasAnsweredWithTheCurrentVersion(t *testing.T) {
	run := newRun(urlA)
	requireAdded(t, run, withVersion(urlA, "1"), nil)
	resubmit(run, false, urlB)
	PauseForVersion(run, withVersion(urlB, "2"))
	require.ErrorContains(t, ApplyResume(run, false, nil), "--allow-model-change")
	requireAdded(t, run, withVersion(urlB, "1"), nil)
	acceptByResume(t, run, withVersion(urlB, "2"), nil)
}

func TestOnePermissionCoversOneChange(t *testing.T) {
	run := newRun(urlA, urlB)
	requireAdded(t, run, withVersion(urlA, "1"), nil)
	resubmit(run, true, urlA, urlB)
	requireAdded(t, run, withVersion(urlA, "2"), nil)
	require.Equal(t, EarlierVersion, Classify(run, withVersion(urlB, "1")))
	require.Equal(t, Pause, Classify(run, withVersion(urlB, "3")))
}

func TestAVersionLabelAcceptsEveryVersionInBoundedSpace(t *testing.T) {
	run := newRun(urlA)
	run.Spec.Model.Version = "label"
	for _, version := range []string{"1", "2", "1"} {
		requireAdded(t, run, withVersion(urlA, version), nil)
	}
	require.True(t, IsListed(run, withVersion(urlA, "2")), "two deployed versions would alternate")
	for index := range 2 * maxVersionChangeCount {
		responder := withVersion(urlA, fmt.Sprint("process ", index))
		AddResponder(run, responder, nil)
		require.True(t, IsListed(run, responder))
	}
	require.Len(t, run.GetModelChanges(), maxVersionChangeCount+1)
}

func TestAnEarlierVersionIsNewOnceEveryURLHasAnsweredOnlyWithItForAMinute(t *testing.T) {
	var detector RevertDetector
	model, savedStepCount := newRun(urlA, urlB).GetSpec().GetModel(), int64(0)
	observe := func(seconds int, url, version string) bool {
		now := time.Duration(seconds) * time.Second
		return detector.ObserveEarlierVersion(now, savedStepCount, model, withVersion(url, version))
	}
	require.False(t, observe(1, urlA, "1") || observe(100, urlA, "1"), "one URL is silent")
	require.False(t, observe(101, urlB, "1") || observe(160, urlA, "1"))
	require.True(t, observe(161, urlA, "1"))
	savedStepCount++
	require.False(t, observe(163, urlA, "1") || observe(163, urlB, "1") || observe(222, urlB, "1"), "a step was saved")
	require.False(t, observe(222, urlA, "0") || observe(230, urlB, "1"), "the versions differ")
}

func TestEachURLKeepsItsNameForEachRequestedModel(t *testing.T) {
	run := newRun(urlA, urlB)
	requireAdded(t, run, withModel(urlA, "large", "large-1"), nil)
	requireAdded(t, run, withModel(urlA, "small", "small"), nil)
	requireAdded(t, run, withModel(urlB, "large", "large-1"), nil)
	require.Empty(t, run.GetModelChanges())
	fallback := withModel(urlA, "large", "small")
	require.Equal(t, OtherModel, Classify(run, fallback))

	run.Spec.Model.Openai.ServedModels = []string{"small"}
	requireAdded(t, run, fallback, nil)
	require.True(t, IsListed(run, withModel(urlA, "large", "large-1")))
	require.Empty(t, run.ListAnswerChanges())
	run.Spec.Model.Openai.ServedModels = nil
	require.Equal(t, OtherModel, Classify(run, fallback))

	resubmit(run, true, urlA, urlB)
	requireAdded(t, run, withModel(urlA, "large", "large-2"), nil)
	require.Equal(t, OtherModel, Classify(run, withModel(urlA, "large", "large-1")))
	require.Len(t, run.GetModelChanges(), 2)
}

func TestAFullTableOfModelsAcceptsOnlyTheRequestedName(t *testing.T) {
	run := newRun(urlA)
	for index := range maxServedModelCount {
		AddResponder(run, withModel(urlA, fmt.Sprint(index), "base"), nil)
	}
	require.True(t, IsListed(run, withModel(urlA, "further", "further")))
	require.Equal(t, OtherModel, Classify(run, withModel(urlA, "further", "base")))
}

func TestAForkCopiesAStepOnlyIfItsOwnVersionComputedIt(t *testing.T) {
	origin := newRun(urlA)
	requireAdded(t, origin, withVersion(urlA, "1"), nil)
	acceptByResume(t, origin, withVersion(urlA, "2"), atClocks(10, 12))
	decideSteps := func(version string) (decisions []ReuseDecision) {
		fork := newRun(urlA)
		require.Equal(t, AwaitProbe, DecideReuse(fork, origin, 1))
		AddProbeResult(fork, withVersion(urlA, version))
		for _, step := range []int32{10, 11, 13, 14} {
			decisions = append(decisions, DecideReuse(fork, origin, step))
		}
		return decisions
	}
	require.Equal(t, []ReuseDecision{CopyStep, PauseFork, PauseFork, PauseFork}, decideSteps("1"))
	require.Equal(t, []ReuseDecision{PauseFork, CallModel, CallModel, CopyStep}, decideSteps("2"))
	require.Equal(t, []ReuseDecision{PauseFork, PauseFork, PauseFork, PauseFork}, decideSteps(""))

	require.True(t, HasChangeAbove(origin, 9))
	LowerChanges(origin, 9)
	require.Equal(t, PauseFork, decideSteps("1")[0], "version 2 computes step 10 again")
	require.Equal(t, CopyStep, DecideReuse(newRun(urlA), newRun(urlA), 1), "no version is known")
}

func TestAForkReusesTheStepsBeforeAChangeOfItsOriginsSettings(t *testing.T) {
	origin, fork := newRun(urlA), newRun(urlA).GetSpec()
	origin.ModelChanges = []*pb.ModelChange{
		{MinStep: 10, MaxStep: 12, ReplacedSettingsDigest: fork.GetModel().ComputeAnswerDigest()},
		{MinStep: 15, MaxStep: 15, Kind: pb.ModelChangeKind_MODEL_CHANGE_KIND_URLS},
		{MinStep: 20, MaxStep: 20},
	}
	require.Equal(t, []StepRange{{1, 10}, {22, 100}}, ListSameModelRanges(fork, origin))
	origin.Spec.Model.Version = "2"
	require.Equal(t, []StepRange{{1, 10}}, ListSameModelRanges(fork, origin))
}

func TestAForkExpectsTheServedModelsOfItsOriginAtAnyURL(t *testing.T) {
	origin := newRun(urlA)
	requireAdded(t, origin, withModel(urlA, "large", "large-1"), nil)
	for _, url := range []string{urlA, urlB} {
		fork, fallback := newRun(url), withModel(url, "large", "small")
		InheritServedModels(fork, origin)
		resubmit(fork, false, url)
		require.Equal(t, OtherModel, Classify(fork, fallback))
		require.Contains(t, DescribeOutage(fork, fallback), `instead of "large-1"`)
		allowed := proto.CloneOf(fork)
		requireAdded(t, fork, withModel(url, "large", "large-1"), nil)
		require.Empty(t, fork.GetModelChanges())

		resubmit(allowed, true, url)
		requireAdded(t, allowed, fallback, nil)
		require.Len(t, allowed.GetModelChanges(), 1)
	}
}

func TestADeclaredFallbackIsAnOutageEvenAsTheFirstReply(t *testing.T) {
	run, fallback := newRun(urlA), withModel(urlA, "large", "small")
	fallback.IsFallback = true
	require.Equal(t, OtherModel, Classify(run, fallback))
	require.Contains(t, DescribeOutage(run, fallback), `as "small" instead of "large"`)
	run.Spec.Model.Openai = &pb.OpenAI{ServedModels: []string{"small"}}
	requireAdded(t, run, fallback, nil)
	requireAdded(t, run, withModel(urlA, "large", "large"), atClocks(1, 2))
}
