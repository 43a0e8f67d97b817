package provenance

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/world/settings"
)

// A pending change is saved together with the pause whose reason names it, so a user accepts only what they can have
// seen. It ends with the next resume or resubmission.

// PauseForVersion pauses entry for a responder whose service version is new.
func PauseForVersion(entry *pb.Run, responder *pb.Responder) {
	remedy := "to continue with it, resume the run"
	if findUnconfirmedURL(entry, responder.GetUrlDigest()) != nil {
		remedy = newURLRemedy
	}
	state := getOrCreate(entry)
	entry.State, state.PendingVersion = pb.RunState_RUN_STATE_PAUSED, responder
	entry.Reason = fmt.Sprintf("the code has changed: %.200s answered with %s, but the run has used %s; %s",
		findURL(entry, responder.GetUrlDigest()), formatVersions(responder.GetServiceVersion()),
		formatVersions(state.ServiceVersions...), remedy)
}

const newURLRemedy = "that URL is new to the run, so to continue with its code, pass --allow-model-change, " +
	"and otherwise submit the scenario with the URL of the run's own service"

// HasPendingChange reports whether a resume of entry needs ApplyResume.
func HasPendingChange(entry *pb.Run) bool {
	return entry.GetProvenance().GetPendingVersion() != nil || entry.GetProvenance().GetHasPendingReuse()
}

// ApplyResume accepts what has paused entry, or returns why that needs allowsModelChange.
func ApplyResume(entry *pb.Run, allowsModelChange bool, progress *pb.Progress) error {
	state := getOrCreate(entry)
	if pending := state.PendingVersion; pending != nil {
		if !allowsModelChange && findUnconfirmedURL(entry, pending.GetUrlDigest()) != nil {
			return errors.New(entry.GetReason())
		}
		addVersion(entry, pending, progress)
	}
	if state.HasPendingReuse {
		state.MayCopyOtherVersions, state.RecomputesOtherVersions = allowsModelChange, !allowsModelChange
	}
	state.PendingVersion, state.HasPendingReuse = nil, false
	return nil
}

// ApplySubmission gives entry what the permission of request means for a new run too.
func ApplySubmission(entry *pb.Run, request *pb.SubmitRequest) {
	if !request.GetAllowModelChange() {
		return
	}
	if entry.GetSpec().GetReusedRun() != "" {
		getOrCreate(entry).MayCopyOtherVersions = true
	}
	for _, served := range entry.GetProvenance().GetServedModels() {
		served.MayChange = !served.IsAlternative
	}
}

// ApplyResubmission follows the replacement of the settings of entry, whose model was previous.
func ApplyResubmission(entry *pb.Run, previous *pb.Model, request *pb.SubmitRequest, progress *pb.Progress) {
	ApplySubmission(entry, request)
	model := entry.GetSpec().GetModel()
	previousURLs, urls := ListURLDigests(previous), ListURLDigests(model)
	hasSameURLs := slices.Equal(slices.Sorted(slices.Values(previousURLs)), slices.Sorted(slices.Values(urls)))
	if !hasSameURLs && !request.GetHasGeneratedUrls() {
		addChange(entry, pb.ModelChangeKind_MODEL_CHANGE_KIND_URLS, progress,
			fmt.Sprintf("model.urls changed from %s to %s", FormatURLs(previous), FormatURLs(model)))
	}
	state, isAllowed := entry.GetProvenance(), request.GetAllowModelChange()
	if state == nil {
		return
	}
	// The names of the URLs that this change removes stay, for comparison with those of the new ones.
	state.ServedModels = slices.DeleteFunc(state.ServedModels, func(served *pb.ServedModel) bool {
		digest := served.GetUrlDigest()
		return digest != anyURL && !slices.Contains(urls, digest) && !slices.Contains(previousURLs, digest)
	})
	state.UnconfirmedUrls = listUnconfirmedURLs(entry, previousURLs, isAllowed)
	state.HasStaleVersion = entry.GetSpec().GetReusedRun() != "" && len(state.ServiceVersions) > 0 &&
		entry.IsActive() && !state.MayCopyOtherVersions && !state.HasPendingReuse && state.PendingVersion == nil
	state.HasPendingReuse = state.HasPendingReuse && !isAllowed

	pending := state.PendingVersion
	state.PendingVersion = nil
	if pending != nil && entry.GetState() == pb.RunState_RUN_STATE_PAUSED &&
		slices.Contains(urls, pending.GetUrlDigest()) &&
		(isAllowed || hasSameURLs && findUnconfirmedURL(entry, pending.GetUrlDigest()) == nil) {
		addVersion(entry, pending, progress)
		entry.Reason = "a resubmission has accepted " + formatVersions(pending.GetServiceVersion()) +
			"; resume the run to continue"
	}
}

// listUnconfirmedURLs returns Provenance.UnconfirmedUrls after a resubmission.
func listUnconfirmedURLs(entry *pb.Run, previousURLs []uint64, mayChange bool) (list []*pb.UnconfirmedURL) {
	if len(entry.GetProvenance().GetServiceVersions()) == 0 || hasVersionLabel(entry) {
		return nil
	}
	for _, digest := range ListURLDigests(entry.GetSpec().GetModel()) {
		if unconfirmed := findUnconfirmedURL(entry, digest); unconfirmed != nil && !mayChange {
			list = append(list, unconfirmed)
		} else if mayChange || !slices.Contains(previousURLs, digest) {
			list = append(list, &pb.UnconfirmedURL{UrlDigest: digest, MayChange: mayChange})
		}
	}
	return list
}

// FormatURLs returns the beginning of the list of the URLs of model, without credentials.
func FormatURLs(model *pb.Model) string {
	const maxBytes = 1000
	var urls []string
	for _, address := range model.GetUrls() {
		urls = append(urls, settings.RedactURL(address))
	}
	text := strings.Join(urls, ", ")
	if len(text) > maxBytes {
		text = strings.ToValidUTF8(text[:maxBytes], "") + "..."
	}
	return "[" + text + "]"
}
