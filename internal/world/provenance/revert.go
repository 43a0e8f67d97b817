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
	version   string
	startTime time.Duration
	// firstTimes has, by URL digest, the first answer with version since startTime.
	firstTimes map[uint64]time.Duration
}

// ObserveEarlierVersion takes a response with the decision EarlierVersion, and reports whether its version now counts
// as new. lastSaveTime is that of the run's latest saved step, which shows that some endpoint has the current version.
func (detector *RevertDetector) ObserveEarlierVersion(
	now, lastSaveTime time.Duration, model *pb.Model, responder *pb.Responder,
) (isNew bool) {
	version := responder.GetServiceVersion()
	if detector.firstTimes == nil || detector.version != version || lastSaveTime > detector.startTime {
		*detector = RevertDetector{version, now, map[uint64]time.Duration{}}
	}
	if _, exists := detector.firstTimes[responder.GetUrlDigest()]; !exists {
		detector.firstTimes[responder.GetUrlDigest()] = now
	}
	if now-detector.startTime < RevertDuration {
		return false
	}
	for _, digest := range ListURLDigests(model) {
		if firstTime, exists := detector.firstTimes[digest]; !exists || now-firstTime < RevertDuration {
			return false
		}
	}
	return true
}
