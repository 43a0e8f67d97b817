package town

import (
	"math"
	"time"

	"outstep/internal/world"
)

// A call takes min(maxSeconds, baseSeconds + lognormal(logMean, logDeviation)), about 1 s on average.
const (
	baseSeconds  = 0.3
	maxSeconds   = 8
	logMean      = -0.95
	logDeviation = 1.1
)

// With a Routine, persistentShare of the log-latency variance is common to an agent's calls within
// slownessHours. The distribution of a single call is unchanged.
const (
	persistentShare = 0.5
	slownessHours   = 4
)

// maxOutputTokenCount lets the longest call fit in the smallest pool. It truncates one output in two million.
const meanOutputTokenCount, maxOutputTokenCount = 50, 4096

// IdleLatency is the duration, at time scale 1, of the calls that Settings.IdleShare selects.
const IdleLatency = time.Millisecond

// GetLatency returns the duration, at time scale 1, of one attempt at a step.
//
// Attempt 0 is the ordinary first attempt; its latency does not depend on
// redrawShare. Any two attempts have the same marginal distribution, and their
// normal deviates have correlation 1 - redrawShare.
func (town *Town) GetLatency(resident Resident, step world.Step, attempt uint64, redrawShare float64) time.Duration {
	if town.isIdle(resident, step) {
		return IdleLatency
	}
	deviate := town.drawDeviate(resident, step, attempt, redrawShare)
	seconds := min(maxSeconds, baseSeconds+math.Exp(logMean+logDeviation*deviate))
	return time.Duration(seconds*1e6) * time.Microsecond
}

// CountOutputTokens returns the length of a response on a GPU backend, which is
// lognormal with sigma 1 and mean meanOutputTokenCount. It has the deviate of GetLatency.
func (town *Town) CountOutputTokens(resident Resident, step world.Step, attempt uint64, redrawShare float64) int {
	if town.isIdle(resident, step) {
		return 1
	}
	deviate := town.drawDeviate(resident, step, attempt, redrawShare)
	return min(max(1, int(math.Round(meanOutputTokenCount*math.Exp(deviate-0.5)))), maxOutputTokenCount)
}

// drawDeviate returns the standard normal deviate that determines the duration of an attempt.
func (town *Town) drawDeviate(resident Resident, step world.Step, attempt uint64, redrawShare float64) float64 {
	key := resident.key.derive(labelLatency).derive(int64(step))
	deviate := key.drawNormal()
	if town.HasRoutine() {
		deviate = math.Sqrt(1-persistentShare)*deviate + math.Sqrt(persistentShare)*town.drawSlowness(resident, step)
	}
	if attempt != 0 && redrawShare > 0 {
		// The component that all attempts share is sampled conditionally on the first attempt.
		shared := (1-redrawShare)*deviate + math.Sqrt(redrawShare*(1-redrawShare))*key.derive(0).drawNormal()
		deviate = shared + math.Sqrt(redrawShare)*key.derive(int64(attempt)).drawNormal()
	}
	return deviate
}

func (town *Town) drawSlowness(resident Resident, step world.Step) float64 {
	key, stepCount := resident.key.derive(labelSlowness), town.convertHours(slownessHours)
	return key.derive((int64(step) + key.drawInteger(stepCount)) / stepCount).drawNormal()
}

func (town *Town) isIdle(resident Resident, step world.Step) bool {
	return resident.key.derive(labelIdle).derive(int64(step)).drawFraction() < town.settings.IdleShare
}
