package submission

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// The settings that a resubmission may change: operational ones freely, and
// those that can change answers on request. A setting in neither list is fixed.
var (
	operationalSettings = []string{
		"model.urls", "model.timeout", "model.retry_timeout", "model.max_calls_per_second",
		"model.max_concurrent_calls", "model.budget", "model.hedge_budget", "model.prediction_budget",
	}
	answerSettingPrefixes = []string{"model.version", "model.openai", "model.stub"}
)

// updateRun applies a repeated submission to the existing run.
func (submission *submission) updateRun(ctx context.Context, existing *pb.Run, agentsDigest []byte) (*pb.SubmitResponse, error) {
	progress, err := submission.catalog.GetProgress(ctx, existing)
	if err != nil {
		return nil, err
	}
	change := &pb.ModelChange{MinStep: progress.GetMinStep(), MaxStep: progress.GetMaxStep()}
	updated, err := submission.catalog.UpdateRun(ctx, world.RunUID(existing.GetUid()), func(entry *pb.Run) (err error) {
		if change.Description, err = checkResubmission(entry, submission.header, agentsDigest); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		// The settings of an ended run remain those that produced its records, apart
		// from the operational ones, which verification with model calls still uses.
		if change.Description != "" {
			if !entry.IsActive() {
				return status.Errorf(codes.InvalidArgument, "run %q has ended, so its model cannot change: %s", entry.GetName(), change.Description)
			}
			change.PreviousDigest = entry.GetSpec().GetModel().ComputeAnswerDigest()
			entry.ModelChanges = append(entry.ModelChanges, change)
		}
		entry.Spec = submission.header.GetSpec()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &pb.SubmitResponse{Run: updated}, nil
}

// checkResubmission returns the permitted changes that can affect answers, or an
// error that names each difference that is not permitted.
func checkResubmission(existing *pb.Run, request *pb.SubmitRequest, agentsDigest []byte) (string, error) {
	var fixed, answerChanges []string
	for _, difference := range listDifferences("", existing.GetSpec().ProtoReflect(), request.GetSpec().ProtoReflect()) {
		if slices.ContainsFunc(answerSettingPrefixes, func(prefix string) bool { return strings.HasPrefix(difference, prefix) }) {
			answerChanges = append(answerChanges, difference)
		} else {
			fixed = append(fixed, difference)
		}
	}
	if !bytes.Equal(existing.GetAgentsDigest(), agentsDigest) {
		fixed = append(fixed, "the agents differ in their ids or initial states")
	}
	if len(fixed) > 0 {
		return "", fmt.Errorf("run %q exists with a different scenario: %s; use another run id, or delete the run",
			existing.GetName(), strings.Join(fixed, "; "))
	}
	description := strings.Join(answerChanges, "; ")
	if description != "" && !request.GetAllowModelChange() {
		return "", fmt.Errorf("run %q exists with different model settings: %s; pass --allow-model-change to continue with the new ones",
			existing.GetName(), description)
	}
	return description, nil
}

// listDifferences describes each differing setting that is not operational, beginning with its path.
func listDifferences(prefix string, saved, submitted protoreflect.Message) (differences []string) {
	fields := saved.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		path, before, after := prefix+string(field.Name()), saved.Get(field), submitted.Get(field)
		switch {
		case before.Equal(after) || slices.Contains(operationalSettings, path):
		case field.IsList() || field.IsMap():
			differences = append(differences, path+" changed")
		case field.Message() != nil:
			differences = append(differences, listDifferences(path+".", before.Message(), after.Message())...)
		default:
			differences = append(differences, fmt.Sprintf("%s changed from %s to %s", path, formatSetting(field, before), formatSetting(field, after)))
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
