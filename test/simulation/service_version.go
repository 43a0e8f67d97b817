package simulation

import (
	"fmt"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/provenance"
)

// This file deploys new code while runs continue, and checks which code computed each saved record.

const (
	serviceURL         = "http://service/step"
	heldResultEvent    = "held result"
	versionChangeEvent = "record of a later service version"
)

// deployments is nil unless responses have a service version.
type deployments struct {
	// The versions are numbered from 1 to latestVersion. staleRate is the share of responses with any of them.
	latestVersion int
	staleRate     float64
	// label is the runs' model.version.
	label string
	// versions is keyed by the output of each response, which is unique.
	versions map[string]string
}

// deployVersions must precede the first submission. With a maxVersion of 1, no call has a reason to be repeated.
func (s *Simulation) deployVersions(maxVersion int) {
	s.deployments = &deployments{
		latestVersion: 1, staleRate: drawElement(s, []float64{0, 0.1}), label: drawElement(s, []string{"", "", "1"}),
		versions: map[string]string{},
	}
	s.repeat(s.drawLogDuration(200*time.Millisecond, 8*time.Second), func() bool {
		if !s.haveFaultsEnded {
			s.deployments.latestVersion = min(maxVersion, s.deployments.latestVersion+1)
		}
		return !s.haveFaultsEnded
	})
}

func (d *deployments) hasChanged() bool { return d != nil && d.latestVersion > 1 }

// drawResponder returns nil if responses have no version.
func (s *Simulation) drawResponder(record *world.Record) *pb.Responder {
	d := s.deployments
	if d == nil {
		return nil
	}
	version := d.latestVersion
	if !s.haveFaultsEnded && s.drawBool(d.staleRate) {
		version = 1 + s.random.IntN(version)
	}
	d.versions[string(record.Output)] = fmt.Sprint(version)
	return &pb.Responder{UrlDigest: provenance.ComputeURLDigest(serviceURL), ServiceVersion: fmt.Sprint(version)}
}

// checkServiceVersion requires the saved entry to say that the record's version may have computed its step.
func (s *Simulation) checkServiceVersion(t *town, record *world.Record) {
	if s.deployments == nil || record.IsSpan() || record.Step == s.firstStep {
		return
	}
	entry, version := s.history[0].catalog[t.uid], s.deployments.versions[string(record.Output)]
	step, changes := int32(record.Step), entry.GetModelChanges()
	// Walking back through the changes, isCurrent says whether the run saved version after the change at hand.
	isCurrent, isBelowEnd := slices.Contains(entry.GetProvenance().GetServiceVersions(), version), true
	for _, change := range slices.Backward(changes) {
		if isCurrent && change.GetServiceVersion() == version {
			if isBelowEnd && step > change.GetMinStep() {
				s.counts[versionChangeEvent]++
				return
			}
			isCurrent = false
		} else if slices.Contains(change.GetReplacedVersions(), version) {
			isCurrent, isBelowEnd = true, step <= change.GetMaxStep()+1
		}
	}
	if !isCurrent || !isBelowEnd {
		fail("unlisted version: step %d of agent %d of run %d has version %s, but the entry has %v and the changes %v",
			record.Step, record.Agent, t.uid, version, entry.GetProvenance(), changes)
	}
}

// checkVersionChange requires a pause that names the version before a run without a label accepts it.
func (s *Simulation) checkVersionChange(before, after *pb.Run) {
	if s.deployments == nil || s.deployments.label != "" {
		return
	}
	for _, change := range after.GetModelChanges()[len(before.GetModelChanges()):] {
		if before.GetProvenance().GetPendingVersion().GetServiceVersion() != change.GetServiceVersion() {
			fail("change without consent: run %d has accepted version %s", after.GetUid(), change.GetServiceVersion())
		}
	}
}
