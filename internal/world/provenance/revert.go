package provenance

import (
	"time"

	"outstep/internal/pb"
)

// RevertDuration is the time after which an earlier service version counts as new, if every URL answers with it.
const RevertDuration = 60 * time.Second

// RevertDetector tells a deployment that was reverted from a stale endpoint. It is soft state, so a failover starts
// the RevertDuration again. The zero value is ready.
type RevertDetector struct {
	version        string
	savedStepCount int64
	// firstTimes has, by URL digest, the first answer with version since the run has had savedStepCount steps.
	firstTimes map[uint64]time.Duration
}

// ObserveEarlierVersion takes a response with the decision EarlierVersion, and reports whether its version now counts
// as new. A rise of savedStepCount shows that some endpoint has the current version. A pause does not restart the time.
func (detector *RevertDetector) ObserveEarlierVersion(
	now time.Duration, savedStepCount int64, model *pb.Model, responder *pb.Responder,
) (isNew bool) {
	version := responder.GetServiceVersion()
	if detector.firstTimes == nil || detector.version != version || detector.savedStepCount != savedStepCount {
		*detector = RevertDetector{version, savedStepCount, map[uint64]time.Duration{}}
	}
	if _, exists := detector.firstTimes[responder.GetUrlDigest()]; !exists {
		detector.firstTimes[responder.GetUrlDigest()] = now
	}
	if now-detector.firstTimes[responder.GetUrlDigest()] < RevertDuration {
		return false
	}
	for _, digest := range ListURLDigests(model) {
		if firstTime, exists := detector.firstTimes[digest]; !exists || now-firstTime < RevertDuration {
			return false
		}
	}
	return true
}
