package submission

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// The settings that a resubmission may change: operational ones freely, and
// those that can change answers on request. A setting in neither list is fixed.
var (
	operationalSettings = []string{
		"model.urls", "model.timeout", "model.retry_timeout", "model.max_calls_per_second",
		"model.max_concurrent_calls", "model.budget", "model.hedge_budget", "model.prediction_budget",
		"model.dispatch_order", "model.max_usage_per_second", "model.max_usage_per_call", "model.calls_per_endpoint",
		"model.openai.prompt_cache_key", "model.openai.served_models", "model.openai.context_tokens",
		"model.openai.stream", "model.openai.allow_prose",
		"labels",
		"param_changes", // The coordinator checks their steps.
		"origin",        // The digest of the agents decides.
	}
	answerSettingPrefixes = []string{"model.version", "model.openai", "model.stub"}
)

// updateRun applies a repeated submission to the existing run.
func (submission *submission) updateRun(
	ctx context.Context, existing *pb.Run, agentsDigest []byte,
) (*pb.SubmitResponse, error) {
	progress, err := submission.catalog.GetProgress(ctx, existing)
	if err != nil {
		return nil, err
	}
	var relaxedLimits []string
	uid := world.RunUID(existing.GetUid())
	updated, err := submission.catalog.UpdateRun(ctx, uid, submission.condition, func(entry *pb.Run) (err error) {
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
	return &pb.SubmitResponse{Run: updated, RelaxedLimits: relaxedLimits}, nil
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
		}
		// At the pause step, no call of the previous model may be saved, even if a lost worker returns with one.
		if step := entry.GetPauseStep(); step == 0 || progress.GetMinStep() < step {
			change.PreviousDigest = entry.GetSpec().GetModel().ComputeAnswerDigest()
		}
		entry.ModelChanges = append(entry.ModelChanges, change)
	}
	spec := proto.CloneOf(request.GetSpec())
	if spec.GetOrigin() == nil {
		spec.Origin = entry.GetSpec().GetOrigin()
	}
	relaxedLimits, err = reconcileLimits(entry, spec.GetModel(), request.GetExplicitKeys())
	entry.Spec = spec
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
		"replace agents with `from: {run: %s, step: %d}`", entry.GetName(), progress.GetMinStep())
}

// classifyDifferences describes the changes of fixed settings, and of those that can change answers.
func classifyDifferences(saved, submitted *pb.RunSpec) (fixedChanges, answerChanges []string) {
	for _, difference := range listDifferences("", saved.ProtoReflect(), submitted.ProtoReflect()) {
		isPrefix := func(prefix string) bool { return strings.HasPrefix(difference, prefix) }
		if slices.ContainsFunc(answerSettingPrefixes, isPrefix) {
			answerChanges = append(answerChanges, difference)
		} else {
			fixedChanges = append(fixedChanges, difference)
		}
	}
	return fixedChanges, answerChanges
}

// listDifferences describes each differing setting that is not operational, beginning with its path.
func listDifferences(prefix string, saved, submitted protoreflect.Message) (differences []string) {
	fields := saved.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		path, before, after := prefix+string(field.Name()), saved.Get(field), submitted.Get(field)
		if path == "reused_run" {
			path = "the origin for from.reuse"
		}
		switch {
		case before.Equal(after) || slices.Contains(operationalSettings, path):
		case field.IsList() || field.IsMap():
			differences = append(differences, path+" changed")
		case field.Message() != nil:
			differences = append(differences, listDifferences(path+".", before.Message(), after.Message())...)
		default:
			differences = append(differences, fmt.Sprintf("%s changed from %s to %s",
				path, formatSetting(field, before), formatSetting(field, after)))
		}
	}
	return differences
}

func formatSetting(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch field.Kind() {
	case protoreflect.StringKind, protoreflect.BytesKind:
		return fmt.Sprintf("%.200q", value.Interface())
	case protoreflect.EnumKind:
		name := string(field.Enum().Values().ByNumber(value.Enum()).Name())
		return strings.ToLower(name[strings.LastIndexByte(name, '_')+1:])
	default:
		return value.String()
	}
}
