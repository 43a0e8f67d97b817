package provenance

import (
	"fmt"
	"slices"
	"strings"

	"outstep/internal/pb"
)

// Under a model.version, the user vouches for the code, so every service version is accepted. The run still records
// which steps each one may have computed, for its forks.
const (
	// maxVersionChangeCount bounds that record, since a service may send another value from each process.
	maxVersionChangeCount = 256
	// anyVersion then stands for all further values. No header can contain it.
	anyVersion = "\x00"
)

func hasVersionLabel(run *pb.Run) bool { return run.GetSpec().GetModel().GetVersion() != "" }

// ListServiceVersions returns the current values of the header, without those that stand for none or for any.
func ListServiceVersions(run *pb.Run) []string {
	return slices.DeleteFunc(slices.Clone(run.GetProvenance().GetServiceVersions()), func(version string) bool {
		return version == "" || version == anyVersion
	})
}

func findUnconfirmedURL(run *pb.Run, digest uint64) *pb.UnconfirmedURL {
	for _, unconfirmed := range run.GetProvenance().GetUnconfirmedUrls() {
		if unconfirmed.GetUrlDigest() == digest {
			return unconfirmed
		}
	}
	return nil
}

func isReplacedVersion(run *pb.Run, version string) bool {
	return slices.ContainsFunc(run.GetModelChanges(), func(change *pb.ModelChange) bool {
		return slices.Contains(change.GetReplacedVersions(), version)
	})
}

// classifyVersion accepts a response without the header, unless it is the first from a URL that a resubmission added.
func classifyVersion(run *pb.Run, responder *pb.Responder) Decision {
	version, current := responder.GetServiceVersion(), run.GetProvenance().GetServiceVersions()
	unconfirmed := findUnconfirmedURL(run, responder.GetUrlDigest())
	isCurrent := slices.Contains(current, version) || hasVersionLabel(run) && slices.Contains(current, anyVersion)
	switch {
	case run.GetProvenance().GetIsProbing():
		return Add
	case unconfirmed == nil && (isCurrent || version == ""):
		return Save
	case isCurrent || len(current) == 0 || hasVersionLabel(run) || unconfirmed.GetMayChange():
		return Add
	case isReplacedVersion(run, version):
		return EarlierVersion
	default:
		return Pause
	}
}

// addVersion makes the responder's version current, and confirms its URL.
func addVersion(entry *pb.Run, responder *pb.Responder, progress *pb.Progress) {
	state, version := getOrCreate(entry), responder.GetServiceVersion()
	isChange := len(state.ServiceVersions) > 0 && !slices.Contains(state.ServiceVersions, version)
	// One permission covers one change, or a URL that still runs the earlier code would undo it.
	state.UnconfirmedUrls = slices.DeleteFunc(state.UnconfirmedUrls, func(unconfirmed *pb.UnconfirmedURL) bool {
		return unconfirmed.GetUrlDigest() == responder.GetUrlDigest() || isChange && unconfirmed.GetMayChange()
	})
	if len(state.ServiceVersions) == 0 {
		state.ServiceVersions = []string{version}
	}
	if !isChange {
		return
	}
	if hasVersionLabel(entry) && len(listVersionChanges(entry)) >= maxVersionChangeCount {
		version = anyVersion
	}
	change := addChange(entry, pb.ModelChangeKind_MODEL_CHANGE_KIND_SERVICE_VERSION, progress, "")
	change.ServiceVersion = version
	if hasVersionLabel(entry) && isReplacedVersion(entry, version) { // Both are deployed, and would alternate.
		change.Description = formatVersions(version) + " answers again"
		state.ServiceVersions = append(state.ServiceVersions, version)
		return
	}
	change.Description = formatVersions(version) + " replaced " + formatVersions(state.ServiceVersions...)
	change.ReplacedVersions, state.ServiceVersions = state.ServiceVersions, []string{version}
}

func listVersionChanges(run *pb.Run) []*pb.ModelChange {
	return slices.DeleteFunc(slices.Clone(run.GetModelChanges()), func(change *pb.ModelChange) bool {
		return change.GetKind() != pb.ModelChangeKind_MODEL_CHANGE_KIND_SERVICE_VERSION
	})
}

func formatVersions(versions ...string) string {
	const maxCount = 4
	var parts []string
	for _, version := range versions[:min(len(versions), maxCount)] {
		switch version {
		case "":
			parts = append(parts, "no service version")
		case anyVersion:
			parts = append(parts, "any further service version")
		default:
			parts = append(parts, fmt.Sprintf("service version %q", version))
		}
	}
	if len(versions) > maxCount {
		parts = append(parts, fmt.Sprintf("%d others", len(versions)-maxCount))
	}
	return strings.Join(parts, " and ")
}
