package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
)

// resubmit applies request, with the spec of a run as modified by change, to that run.
func resubmit(
	state pb.RunState, request *pb.SubmitRequest, change func(*pb.RunSpec),
) (entry *pb.Run, relaxedLimits []string, err error) {
	entry = &pb.Run{Name: "demo", State: state, Spec: &pb.RunSpec{Seed: 1, Model: &pb.Model{
		Urls: []string{"http://a"}, Openai: &pb.OpenAI{Prompt: "old"},
		Budget: map[string]float64{"calls": 5, "tokens": 2e7}, MaxCallsPerSecond: 0.5, MaxConcurrentCalls: 4,
	}}}
	request.Spec = proto.CloneOf(entry.GetSpec())
	change(request.Spec)
	relaxedLimits, err = applyResubmission(entry, &pb.Progress{MinStep: 7}, request, nil)
	return entry, relaxedLimits, err
}

const paused, completed = pb.RunState_RUN_STATE_PAUSED, pb.RunState_RUN_STATE_COMPLETED

func TestAResubmissionChangesOnlyPermittedSettings(t *testing.T) {
	entry, relaxedLimits, err := resubmit(paused, &pb.SubmitRequest{}, func(spec *pb.RunSpec) {
		spec.Model.Urls, spec.Model.Budget["calls"], spec.Model.HedgeBudget = []string{"http://b"}, 1, 0.1
	})
	require.NoError(t, err)
	require.Empty(t, relaxedLimits)
	require.Empty(t, entry.ListAnswerChanges())
	require.Equal(t, "model.urls changed from [http://a] to [http://b]", entry.GetModelChanges()[0].GetDescription())
	require.Equal(t, []string{"http://b"}, entry.GetSpec().GetModel().GetUrls())

	changePrompt := func(spec *pb.RunSpec) { spec.Model.Openai.Prompt = "new" }
	_, _, err = resubmit(paused, &pb.SubmitRequest{}, changePrompt)
	require.ErrorContains(t, err, "--allow-model-change")
	request := &pb.SubmitRequest{AllowModelChange: true}
	_, _, err = resubmit(completed, request, changePrompt)
	require.ErrorContains(t, err, "has ended")
	entry, _, err = resubmit(paused, request, changePrompt)
	require.NoError(t, err)
	require.Equal(t, `model.openai.prompt changed from "old" to "new"`, entry.GetModelChanges()[0].GetDescription())

	request.Spec.Seed, request.Spec.Metric = 2, pb.Metric_METRIC_CHEBYSHEV
	_, err = applyResubmission(entry, &pb.Progress{MinStep: 7}, request, []byte{2})
	require.ErrorContains(t, err, "seed changed from 1 to 2; metric changed from euclidean to chebyshev; the agents")
	require.ErrorContains(t, err, "from: {run: demo, step: 7}")
	require.NotContains(t, err.Error(), "delete")
}

func TestABudgetOnlyResubmissionKeepsAllOtherSettings(t *testing.T) {
	entry := &pb.Run{State: paused, Spec: newTestSpec(1, 5)}
	entry.Spec.Model.Budget = map[string]float64{"calls": 5, "tokens": 7}
	expected := proto.CloneOf(entry)
	expected.Spec.Model.Budget["calls"] = 9
	request := &pb.SubmitRequest{IsBudgetOnly: true, Spec: newTestSpec(1, 100)}
	request.Spec.Model = &pb.Model{Version: "other", Budget: map[string]float64{"calls": 9}}
	_, err := applyResubmission(entry, &pb.Progress{}, request, nil)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, entry), entry.String())
}

func TestABudgetOnlyResubmissionRemovesABudgetByName(t *testing.T) {
	for key, expected := range map[string]map[string]float64{
		"model.budget.calls": {"tokens": 7, "usd": 2},
		"model.budget":       {"usd": 2},
		"model.budget.usd":   {"calls": 5, "tokens": 7, "usd": 2},
		rateKey:              {"calls": 5, "tokens": 7, "usd": 2},
	} {
		entry := &pb.Run{State: paused, Spec: newTestSpec(1, 5)}
		entry.Spec.Model.Budget = map[string]float64{"calls": 5, "tokens": 7, "usd": 3}
		request := &pb.SubmitRequest{IsBudgetOnly: true, Spec: newTestSpec(1, 5), ExplicitKeys: []string{key}}
		request.Spec.Model.Budget = map[string]float64{"usd": 2}
		relaxedLimits, err := applyResubmission(entry, &pb.Progress{}, request, nil)
		require.NoError(t, err, key)
		require.Equal(t, expected, entry.GetSpec().GetModel().GetBudget(), key)
		require.Len(t, relaxedLimits, 3-len(expected), key)
	}
}

func TestARefusedChangeOfReuseNamesTheScenarioKey(t *testing.T) {
	_, _, err := resubmit(paused, &pb.SubmitRequest{}, func(spec *pb.RunSpec) { spec.ReusedRun = "base" })
	require.ErrorContains(t, err, `the origin for from.reuse changed from "" to "base"`)
}

func TestALimitIsRemovedOnlyByName(t *testing.T) {
	for key, testCase := range map[string]struct {
		limit, noLimit string
		remove         func(*pb.RunSpec)
	}{
		"model.budget.calls":  {"5", "null", func(spec *pb.RunSpec) { delete(spec.Model.Budget, "calls") }},
		"model.budget.tokens": {"20000000", "null", func(spec *pb.RunSpec) { delete(spec.Model.Budget, "tokens") }},
		rateKey:               {"0.5", "0", func(spec *pb.RunSpec) { spec.Model.MaxCallsPerSecond = 0 }},
		concurrencyKey:        {"4", "0", func(spec *pb.RunSpec) { spec.Model.MaxConcurrentCalls = 0 }},
	} {
		otherKeys := &pb.SubmitRequest{ExplicitKeys: []string{"model.url", "model.budget.call", "model.max"}}
		_, _, err := resubmit(paused, otherKeys, testCase.remove)
		require.ErrorContains(t, err, "to keep it, pass --set "+key+"="+testCase.limit+";")
		require.ErrorContains(t, err, "to remove it, pass --set "+key+"="+testCase.noLimit)

		entry, relaxedLimits, err := resubmit(completed, otherKeys, testCase.remove)
		require.NoError(t, err)
		require.Empty(t, relaxedLimits)
		require.Equal(t, testCase.limit, formatAmount(listLimits(entry.GetSpec().GetModel())[key]))

		entry, relaxedLimits, err = resubmit(paused, &pb.SubmitRequest{ExplicitKeys: []string{key}}, testCase.remove)
		require.NoError(t, err)
		require.Equal(t, []string{key + " is removed; it was " + testCase.limit}, relaxedLimits)
		require.NotContains(t, listLimits(entry.GetSpec().GetModel()), key)
	}
}

func TestNamingOneBudgetDoesNotRemoveAnotherWithThatPrefix(t *testing.T) {
	run := &pb.Run{State: paused, Spec: &pb.RunSpec{Model: &pb.Model{Budget: map[string]float64{"tokens.input": 5}}}}
	_, err := reconcileLimits(run, &pb.Model{}, []string{"model.budget.tokens"})
	require.ErrorContains(t, err, "--set model.budget.tokens.input=5")
	_, err = reconcileLimits(run, &pb.Model{}, []string{"model.budget"})
	require.NoError(t, err)
}

func TestAnEntryOfParamChangesIsRemovedOnlyByName(t *testing.T) {
	event, otherEvent := &pb.ParamChange{Step: 35, Params: `{"fire":true}`}, &pb.ParamChange{Step: 20, Params: "1"}
	keptStepsByKey := map[string][]int32{"model.budget.calls": {35}, "params": {35}, "param_changes": nil}
	for key, expectedSteps := range keptStepsByKey {
		entry := &pb.Run{State: paused, Spec: newTestSpec(1, 50)}
		entry.Spec.ParamChanges = []*pb.ParamChange{event}
		previous := proto.CloneOf(entry.GetSpec())
		request := &pb.SubmitRequest{Spec: newTestSpec(1, 50), ExplicitKeys: []string{key}}
		request.Spec.ParamChanges = []*pb.ParamChange{otherEvent}
		_, err := applyResubmission(entry, &pb.Progress{}, request, nil)
		require.NoError(t, err, key)
		require.Len(t, entry.GetSpec().GetParamChanges(), 1+len(expectedSteps), key)
		require.EqualValues(t, 20, entry.GetSpec().GetParamChanges()[0].GetStep(), key)
		require.Equal(t, expectedSteps, describeResubmission(previous, entry, request).GetKeptParamSteps(), key)
	}
}

func TestAResubmissionDescribesEverySettingThatItChanges(t *testing.T) {
	previous := &pb.RunSpec{Steps: 5, ParamChanges: []*pb.ParamChange{{Step: 3, Params: "1"}}, Model: &pb.Model{
		Urls: []string{"http://user:secret@a"}, Timeout: durationpb.New(time.Minute), HedgeBudget: 0.1,
		Budget: map[string]float64{"tokens": 2e7, "calls": 1}, Openai: &pb.OpenAI{ServedModels: []string{"small"}},
	}}
	updated := &pb.RunSpec{Steps: 6, ParamChanges: []*pb.ParamChange{{Step: 4}}, Model: &pb.Model{
		Urls: []string{"http://b"}, Timeout: durationpb.New(time.Second), Openai: &pb.OpenAI{},
		Budget:        map[string]float64{"tokens": 1e7, "calls": 1},
		DispatchOrder: pb.DispatchOrder_DISPATCH_ORDER_LOWEST_STEP,
	}}
	require.Equal(t, []string{
		"steps changed from 5 to 6",
		`model.openai.served_models changed from ["small"] to []`,
		"model.timeout changed from 1m0s to 1s",
		"model.budget.tokens changed from 20000000 to 10000000",
		"model.hedging.budget changed from 0.1 to 0",
		"model.dispatch_order changed from auto to lowest_step",
		"param_changes at step 3 changed from 1 to none",
		"param_changes at step 4 changed from none to null",
		"model.urls changed from [http://REDACTED@a] to [http://b]",
	}, describeResubmission(previous, &pb.Run{Spec: updated}, &pb.SubmitRequest{Spec: updated}).GetChangedSettings())
}
