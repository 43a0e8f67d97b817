// Package provenance decides which responses a run may save, by the service version and the model that they name.
//
// Invariant: a record is saved only if a durable version of the run's catalog entry lists its responder. A worker
// holds any other result. The coordinator then classifies the responder, and either adds it to the entry and rechecks
// the call once that is saved, or discards the result. So the first value wins however many calls race, and costs no
// call. journal/provenance.md has the alternatives.
//
// The functions that change an entry take a copy that the caller then saves.
package provenance

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"outstep/internal/pb"
	"outstep/internal/world/settings"
)

// Decision says what becomes of a valid response. Of two decisions, the higher one applies.
type Decision uint8

const (
	// Save means that the entry lists the responder.
	Save Decision = iota
	// Add means that the response is saved once the result of AddResponder is durable.
	Add
	// Pause means that the service version is new, and needs the user's consent.
	Pause
	// Discard means that the response is unacceptable, but that the run no longer uses its URL.
	Discard
	// EarlierVersion and OtherModel are outages of the endpoint.
	EarlierVersion
	OtherModel
)

// ComputeURLDigest identifies a model URL, with or without the redaction of a backup.
func ComputeURLDigest(address string) uint64 { return xxhash.Sum64String(settings.RedactURL(address)) }

// ListURLDigests returns the digest of each URL of model.
func ListURLDigests(model *pb.Model) (digests []uint64) {
	for _, address := range model.GetUrls() {
		digests = append(digests, ComputeURLDigest(address))
	}
	return digests
}

// findURL returns the redacted URL of run that has digest, or "".
func findURL(run *pb.Run, digest uint64) string {
	model := run.GetSpec().GetModel()
	if index := slices.Index(ListURLDigests(model), digest); index >= 0 {
		return settings.RedactURL(model.GetUrls()[index])
	}
	return ""
}

// IsListed reports whether a response may be saved under run, which is an entry or the description that workers get.
func IsListed(run *pb.Run, responder *pb.Responder) bool {
	return classifyVersion(run, responder) == Save && classifyModel(run, responder) == Save
}

// Classify decides on a response that a worker holds.
func Classify(entry *pb.Run, responder *pb.Responder) Decision {
	decision := max(classifyVersion(entry, responder), classifyModel(entry, responder))
	if decision > Add && findURL(entry, responder.GetUrlDigest()) == "" {
		return Discard
	}
	return decision
}

// AddResponder requires the decision Save or Add. progress is the run's.
func AddResponder(entry *pb.Run, responder *pb.Responder, progress *pb.Progress) {
	if classifyVersion(entry, responder) == Add {
		addVersion(entry, responder, progress)
	}
	if classifyModel(entry, responder) == Add {
		addModel(entry, responder, progress)
	}
}

// DescribeOutage explains the decision EarlierVersion or OtherModel.
func DescribeOutage(entry *pb.Run, responder *pb.Responder) string {
	address := findURL(entry, responder.GetUrlDigest())
	if classifyModel(entry, responder) == OtherModel {
		return describeOtherModel(entry, address, responder)
	}
	return fmt.Sprintf("%.200s answered with %s, which the run has replaced with %s",
		address, formatVersions(responder.GetServiceVersion()),
		formatVersions(entry.GetProvenance().GetServiceVersions()...))
}

// getOrCreate returns entry.Provenance, which is then not nil.
func getOrCreate(entry *pb.Run) *pb.Provenance {
	if entry.Provenance == nil {
		entry.Provenance = &pb.Provenance{}
	}
	return entry.Provenance
}

func addChange(entry *pb.Run, kind pb.ModelChangeKind, progress *pb.Progress, description string) *pb.ModelChange {
	change := &pb.ModelChange{
		Kind: kind, MinStep: progress.GetMinStep(), MaxStep: progress.GetMaxStep(), Description: description,
	}
	entry.ModelChanges = append(entry.ModelChanges, change)
	return change
}

// HasChangeAbove reports whether entry has a change that needs LowerChanges.
func HasChangeAbove(entry *pb.Run, lowestClock int32) bool {
	return slices.ContainsFunc(entry.GetModelChanges(), func(change *pb.ModelChange) bool {
		return change.GetMinStep() > lowestClock
	})
}

// LowerChanges follows a rewind, a restore or a rollback: the steps above lowestClock are computed again, after every
// recorded change.
func LowerChanges(entry *pb.Run, lowestClock int32) {
	for _, change := range entry.GetModelChanges() {
		change.MinStep = min(change.GetMinStep(), lowestClock)
	}
}
