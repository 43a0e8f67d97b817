package provenance

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// maxServedModelCount bounds Provenance.ServedModels, since every agent may request another model. Once it is full, a
// further model must be answered under its own name, or under one of model.openai.served_models.
const maxServedModelCount = 1024

// anyURL is the ServedModel.UrlDigest of a name that a fork has inherited.
const anyURL = 0

// findServedModels returns the first answer of the responder's URL to its requested model, or nil, and whether that
// URL has used the responder's name as an alternative.
func findServedModels(run *pb.Run, responder *pb.Responder) (first *pb.ServedModel, hasAlternative bool) {
	for _, served := range run.GetProvenance().GetServedModels() {
		switch {
		case served.GetUrlDigest() != responder.GetUrlDigest(),
			served.GetRequestedModel() != responder.GetRequestedModel():
		case !served.GetIsAlternative():
			first = served
		case served.GetServedModel() == responder.GetServedModel():
			hasAlternative = true
		}
	}
	return first, hasAlternative
}

// InheritServedModels gives a new fork with reuse the names of the steps that it may copy. Otherwise a fork that began
// during a gateway's fallback would keep the fallback as its first name.
func InheritServedModels(fork, origin *pb.Run) {
	for _, served := range origin.GetProvenance().GetServedModels() {
		inherited := &pb.ServedModel{
			UrlDigest: anyURL, RequestedModel: served.GetRequestedModel(), ServedModel: served.GetServedModel(),
		}
		state := getOrCreate(fork)
		if !slices.ContainsFunc(state.ServedModels, func(other *pb.ServedModel) bool {
			return proto.Equal(other, inherited)
		}) {
			state.ServedModels = append(state.ServedModels, inherited)
		}
	}
}

// findInheritedModel returns an inherited name for the requested model, the responder's if possible, or nil.
func findInheritedModel(run *pb.Run, responder *pb.Responder) (found *pb.ServedModel) {
	for _, served := range run.GetProvenance().GetServedModels() {
		if served.GetUrlDigest() == anyURL && served.GetRequestedModel() == responder.GetRequestedModel() &&
			(found == nil || served.GetServedModel() == responder.GetServedModel()) {
			found = served
		}
	}
	return found
}

// isAllowedAlternative reports whether the user has declared the responder's name equivalent to first, which may be
// nil. A listed name is equivalent to the requested one.
func isAllowedAlternative(run *pb.Run, first *pb.ServedModel, responder *pb.Responder) bool {
	listed, name := run.GetSpec().GetModel().GetOpenai().GetServedModels(), responder.GetServedModel()
	return slices.Contains(listed, name) ||
		name == responder.GetRequestedModel() && (first == nil || slices.Contains(listed, first.GetServedModel()))
}

func classifyModel(run *pb.Run, responder *pb.Responder) Decision {
	if responder.GetServedModel() == "" {
		return Save
	}
	if responder.GetIsFallback() &&
		!slices.Contains(run.GetSpec().GetModel().GetOpenai().GetServedModels(), responder.GetServedModel()) {
		return OtherModel
	}
	first, hasAlternative := findServedModels(run, responder)
	isFull := len(run.GetProvenance().GetServedModels()) >= maxServedModelCount
	if first == nil {
		inherited := findInheritedModel(run, responder)
		isExpected := inherited.GetServedModel() == responder.GetServedModel()
		if isExpected && isFull {
			return Save
		} else if inherited != nil && !isExpected && !inherited.GetMayChange() &&
			!isAllowedAlternative(run, inherited, responder) {
			return OtherModel
		}
	}
	switch {
	case first == nil && !isFull, first.GetMayChange():
		return Add
	case first.GetServedModel() == responder.GetServedModel():
		return Save
	case !isAllowedAlternative(run, first, responder):
		return OtherModel
	case hasAlternative || isFull:
		return Save
	default:
		return Add
	}
}

// addModel records a change unless the name is the first for the requested model, or another URL has used it.
func addModel(entry *pb.Run, responder *pb.Responder, progress *pb.Progress) {
	state, requested, name := getOrCreate(entry), responder.GetRequestedModel(), responder.GetServedModel()
	var earlierNames []string
	for _, served := range state.ServedModels {
		if served.GetRequestedModel() == requested {
			earlierNames = append(earlierNames, served.GetServedModel())
		}
	}
	if len(earlierNames) > 0 && !slices.Contains(earlierNames, name) {
		addChange(entry, pb.ModelChangeKind_MODEL_CHANGE_KIND_SERVED_MODEL, progress, fmt.Sprintf(
			"%s answers model %q as %q, which was first answered as %q",
			findURL(entry, responder.GetUrlDigest()), requested, name, earlierNames[0]))
	}
	if first, _ := findServedModels(entry, responder); first.GetMayChange() {
		first.ServedModel, first.MayChange = name, false
	} else {
		state.ServedModels = append(state.ServedModels, &pb.ServedModel{
			UrlDigest: responder.GetUrlDigest(), RequestedModel: requested, ServedModel: name,
			IsAlternative: first != nil,
		})
	}
}

func describeOtherModel(entry *pb.Run, address string, responder *pb.Responder) string {
	first, _ := findServedModels(entry, responder)
	expected := cmp.Or(cmp.Or(first, findInheritedModel(entry, responder)).GetServedModel(),
		responder.GetRequestedModel())
	return fmt.Sprintf("%.200s answered model %q as %q instead of %q; to accept that, list it in "+
		"model.openai.served_models", address, responder.GetRequestedModel(), responder.GetServedModel(), expected)
}
