package submission

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
	"outstep/internal/world/provenance"
	"outstep/internal/world/settings"
)

// The settings that a resubmission may change: operational ones freely, and
// those that can change answers on request. A setting in neither list is fixed.
var (
	operationalSettings = []string{
		"model.urls", "model.timeout", "model.retry_timeout", "model.max_calls_per_second",
		"model.max_concurrent_calls", "model.budget", "model.hedge_budget", "model.prediction_budget",
		"model.has_no_side_effects",
		"model.dispatch_order", "model.max_usage_per_second", "model.max_usage_per_call", "model.calls_per_endpoint",
		"model.max_skipped_steps",
		"model.openai.prompt_cache_key", "model.openai.served_models", "model.openai.context_tokens",
		"model.openai.stream", "model.openai.allow_prose",
		"labels", "priority", "max_skew", "min_step_duration",
		"param_changes", // The coordinator checks their steps.
	}
	answerSettingPrefixes = []string{"model.version", "model.openai", "model.stub"}
)

// updateRun applies a repeated submission to the existing run.
func (submission *submission) updateRun(
	ctx context.Context, existing *pb.Run, agentsDigest []byte,
) (*pb.SubmitResponse, error) {
	if submission.header.GetMustBeNew() {
		return submission.refuseExistingRun(existing)
	}
	progress, err := submission.catalog.GetProgress(ctx, existing)
	if err != nil {
		return nil, err
	}
	var relaxedLimits []string
	previous := existing.GetSpec()
	uid := world.RunUID(existing.GetUid())
	updated, err := submission.catalog.UpdateRun(ctx, uid, submission.condition, func(entry *pb.Run) (err error) {
		previous = proto.CloneOf(entry.GetSpec())
		relaxedLimits, err = applyResubmission(entry, progress, submission.header, agentsDigest)
		if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		return nil
	})
	if status.Code(err) == codes.FailedPrecondition { // The coordinator has refused param_changes.
		err = status.Error(codes.InvalidArgument, status.Convert(err).Message())
	}
	if err != nil {
		return nil, err
	}
	response := describeResubmission(previous, updated, submission.header)
	response.RelaxedLimits = relaxedLimits
	return response, nil
}

// refuseExistingRun accepts a run that an earlier attempt of the same request has created.
func (submission *submission) refuseExistingRun(existing *pb.Run) (*pb.SubmitResponse, error) {
	if slices.Contains(existing.GetControlRequestIds(), submission.condition.GetRequestId()) {
		return &pb.SubmitResponse{Run: existing, Created: true}, nil
	}
	return nil, status.Errorf(codes.InvalidArgument,
		"run %q already exists, and --new forbids changing it; use another run id", existing.GetName())
}

// applyResubmission gives entry the settings of request, or returns an error that names each refused difference.
func applyResubmission(
	entry *pb.Run, progress *pb.Progress, request *pb.SubmitRequest, agentsDigest []byte,
) (relaxedLimits []string, err error) {
	if request.GetIsBudgetOnly() {
		return applyBudget(entry, request.GetSpec().GetModel().GetBudget(), request.GetExplicitKeys())
	}
	if steps := request.GetSpec().GetSteps(); steps > entry.GetSpec().GetSteps() {
		if entry.GetState() == pb.RunState_RUN_STATE_CANCELED {
			return nil, fmt.Errorf("run %q is canceled, so steps cannot be raised; %s",
				entry.GetName(), formatForkAdvice(entry, progress))
		}
		catalog.ExtendRun(entry, steps) // The rules for an active run then apply to a completed one too.
	}
	fixedChanges, answerChanges := classifyDifferences(entry.GetSpec(), request.GetSpec())
	if !bytes.Equal(entry.GetAgentsDigest(), agentsDigest) {
		fixedChanges = append(fixedChanges, "the agents differ in their ids or initial states")
	}
	name, description := entry.GetName(), strings.Join(answerChanges, "; ")
	advice := formatForkAdvice(entry, progress)
	switch {
	case len(fixedChanges) > 0:
		return nil, fmt.Errorf("run %q exists with a different scenario: %s; %s",
			name, strings.Join(fixedChanges, "; "), advice)
	case description == "":
	case !entry.IsActive():
		// Its settings remain those that produced its records, apart from the operational ones, which a rerun uses.
		return nil, fmt.Errorf("run %q has ended, so its model cannot change: %s; %s", name, description, advice)
	case !request.GetAllowModelChange():
		return nil, fmt.Errorf("run %q exists with different model settings: %s; "+
			"pass --allow-model-change to continue with the new ones", name, description)
	default:
		change := &pb.ModelChange{
			MinStep: progress.GetMinStep(), MaxStep: progress.GetMaxStep(), Description: description,
			ReplacedSettingsDigest: entry.GetSpec().GetModel().ComputeAnswerDigest(),
		}
		// At the pause step, no call of the previous model may be saved, even if a lost worker returns with one.
		if step := entry.GetPauseStep(); step == 0 || progress.GetMinStep() < step {
			change.PreviousDigest = change.GetReplacedSettingsDigest()
		}
		entry.ModelChanges = append(entry.ModelChanges, change)
	}
	spec := proto.CloneOf(request.GetSpec())
	if spec.GetOrigin() == nil {
		spec.Origin = entry.GetSpec().GetOrigin()
	}
	previous := entry.GetSpec()
	spec.KeepHighestMaxSkew(previous)
	if err := keepParamChanges(previous, spec, request.GetExplicitKeys()); err != nil {
		return nil, err
	}
	relaxedLimits, err = reconcileLimits(entry, spec.GetModel(), request.GetExplicitKeys())
	entry.Spec = spec
	provenance.ApplyResubmission(entry, previous.GetModel(), request, progress)
	return relaxedLimits, err
}

// applyBudget sets the amounts that budget names, and removes the others that explicitKeys names. The result must be
// valid with the settings that the run keeps.
func applyBudget(entry *pb.Run, budget map[string]float64, explicitKeys []string) (relaxedLimits []string, err error) {
	const section = "model.budget"
	spec := proto.CloneOf(entry.GetSpec())
	maps.DeleteFunc(spec.GetModel().GetBudget(), func(name string, _ float64) bool {
		return slices.Contains(explicitKeys, section) || slices.Contains(explicitKeys, section+"."+name)
	})
	proto.Merge(spec, &pb.RunSpec{Model: &pb.Model{Budget: budget}})
	if err := settings.ValidateSpec(spec); err != nil {
		return nil, err
	}
	relaxedLimits, err = reconcileLimits(entry, spec.GetModel(), explicitKeys)
	entry.Spec = spec
	return relaxedLimits, err
}

func formatForkAdvice(entry *pb.Run, progress *pb.Progress) string {
	return fmt.Sprintf("use another run id, and to continue from the saved steps, "+
		"replace agents with `from: {run: %s, step: %d}`", entry.GetName(), entry.GetCompleteStep(progress))
}

// classifyDifferences describes the changes of fixed settings, and of those that can change answers.
func classifyDifferences(saved, submitted *pb.RunSpec) (fixedChanges, answerChanges []string) {
	for _, difference := range listDifferences(saved, submitted) {
		isPrefix := func(prefix string) bool { return strings.HasPrefix(difference.path, prefix) }
		switch {
		case slices.Contains(operationalSettings, difference.path):
		case difference.path == "max_agents" && canChangeMaxAgents(saved, submitted):
		case slices.ContainsFunc(answerSettingPrefixes, isPrefix):
			answerChanges = append(answerChanges, difference.text)
		default:
			fixedChanges = append(fixedChanges, difference.text)
		}
	}
	return fixedChanges, answerChanges
}

// keepParamChanges adds to submitted each entry of saved for a step that it lacks. A scenario file knows nothing of the
// entries that an override has added, so only another override removes one.
func keepParamChanges(saved, submitted *pb.RunSpec, explicitKeys []string) error {
	if slices.Contains(explicitKeys, "param_changes") {
		return nil
	}
	kept := listOmittedParamChanges(saved, submitted)
	if len(kept) == 0 {
		return nil
	}
	submitted.ParamChanges = append(submitted.ParamChanges, kept...)
	slices.SortFunc(submitted.ParamChanges, func(left, right *pb.ParamChange) int {
		return cmp.Compare(left.GetStep(), right.GetStep())
	})
	if err := settings.ValidateSpec(submitted); err != nil {
		return fmt.Errorf("with the run's earlier entries of param_changes, which only --set removes: %w", err)
	}
	return nil
}

func listOmittedParamChanges(saved, submitted *pb.RunSpec) []*pb.ParamChange {
	submittedParams := indexParams(submitted)
	return slices.DeleteFunc(slices.Clone(saved.GetParamChanges()), func(change *pb.ParamChange) bool {
		return submittedParams[change.GetStep()] != ""
	})
}

// describeResubmission tells the user what request has made of the settings previous.
func describeResubmission(previous *pb.RunSpec, updated *pb.Run, request *pb.SubmitRequest) *pb.SubmitResponse {
	response := &pb.SubmitResponse{Run: updated}
	for _, difference := range listDifferences(previous, updated.GetSpec()) {
		if difference.path != "model.urls" || !request.GetHasGeneratedUrls() {
			response.ChangedSettings = append(response.ChangedSettings, difference.text)
		}
	}
	if !request.GetIsBudgetOnly() {
		for _, kept := range listOmittedParamChanges(updated.GetSpec(), request.GetSpec()) {
			response.KeptParamSteps = append(response.KeptParamSteps, kept.GetStep())
		}
	}
	return response
}
