package budget

import (
	"time"

	"outstep/internal/pb"
)

// A reservation is renewed when half of it is used, so calls wait only for a save that outlasts the
// other half. A larger one absorbs slower saves and needs fewer, but is overcounted if the coordinator
// and a worker crash together. journal/budgets.md has the measurements behind these constants.
const (
	// A reservation covers the starts of a period, which is savesPerPeriod times the latency of a save.
	minPeriod      = 200 * time.Millisecond
	maxPeriod      = 2 * time.Second
	savesPerPeriod = 4
	// For bursts, it also covers one call for each slotsPerReservedCall usable slots, or minBurstSize slots.
	slotsPerReservedCall = 4
	minBurstSize         = 16

	// changeSaveInterval delays refunds and usage totals while a run is reserving.
	changeSaveInterval = time.Second
)

// reservation is the permission that one version of the ledger gives.
type reservation struct {
	version uint64
	// startLimit is the inclusive limit of Ledger.startCount.
	startLimit int64
	// isUnsettled is set if the version has reserved calls or accounts.
	isUnsettled bool
}

// Demand bounds the calls that a run can make. Its counts are 0 for a run that may start none.
type Demand struct {
	// SlotCount is the number of calls that the run can have in flight.
	SlotCount, RemainingStepCount int64
	HasUnreportedCalls            bool
}

// renewal decides when a run's ledger is saved, and how many calls it reserves.
type renewal struct {
	// size is the number of starts expected in a period.
	size float64
	// saveLatency is a decaying maximum.
	saveLatency time.Duration

	// These describe the latest request. requestedVersion is 0 once it has been saved.
	requestedVersion  uint64
	requestTime       time.Duration
	requestStartCount int64
}

// CountReservedCalls returns the number of calls that may start without another save.
func (ledger *Ledger) CountReservedCalls() int64 {
	startLimit := ledger.saved.startLimit
	for _, prepared := range ledger.prepared {
		startLimit = min(startLimit, prepared.startLimit)
	}
	return startLimit - ledger.startCount
}

// getReservationSize returns the number of calls that a version would reserve if it were prepared now.
func (ledger *Ledger) getReservationSize(demand Demand) int64 {
	slotCount := demand.SlotCount
	if slotCount == 0 {
		return 0
	}
	size := max(int64(ledger.renewal.size), slotCount/slotsPerReservedCall, min(slotCount, minBurstSize))
	size = ledger.limitByGroup(min(size, demand.RemainingStepCount))
	if len(ledger.names) == 0 { // This runs twice for each decision.
		return size
	}
	if spending := ledger.entry.ComputeSpending(pb.CallsUsage, ledger.progress); spending.Limit > 0 {
		return int64(min(float64(size), max(0, spending.Limit-spending.EstimateTotal())))
	}
	return size
}

// IsSaving reports whether a version has been requested or prepared, and is not known to be saved.
func (ledger *Ledger) IsSaving() bool {
	return ledger.renewal.requestedVersion > 0 || len(ledger.prepared) > 0
}

// GetSaveDeadline returns the time of the next request for a save, given no further event.
func (ledger *Ledger) GetSaveDeadline(demand Demand) (deadline time.Duration, ok bool) {
	if ledger.IsSaving() {
		return 0, false
	}
	size, reservedCount := ledger.getReservationSize(demand), ledger.CountReservedCalls()
	hasChanges := ledger.hasChanges && ledger.isStarted
	needsSettling := size == 0 && (reservedCount > 0 || hasChanges)
	if ledger.requiredVersion > ledger.saved.version || 2*reservedCount < size || needsSettling {
		return 0, true
	}
	return ledger.renewal.requestTime + changeSaveInterval, hasChanges
}

// RequestSaveIfDue returns true once for each version that the caller must prepare and save.
func (ledger *Ledger) RequestSaveIfDue(now time.Duration, demand Demand) (isRequested bool) {
	renewal := &ledger.renewal
	elapsed := now - renewal.requestTime
	if renewal.requestedVersion > 0 && ledger.saved.version >= renewal.requestedVersion {
		renewal.requestedVersion = 0
		renewal.saveLatency = min(max(elapsed, renewal.saveLatency*15/16), maxPeriod/savesPerPeriod)
	}
	if deadline, ok := ledger.GetSaveDeadline(demand); !ok || deadline > now {
		return false
	}
	startCount := float64(ledger.startCount - renewal.requestStartCount)
	period := max(minPeriod, savesPerPeriod*renewal.saveLatency)
	// The rate within a burst says little about a whole period, so the size at most doubles.
	expectedCount := startCount * float64(period) / float64(max(elapsed, 1))
	renewal.size = max(renewal.size/2, min(expectedCount, 2*max(renewal.size, startCount)))

	renewal.requestedVersion, renewal.requestTime = ledger.totals.Version+1, now
	renewal.requestStartCount = ledger.startCount
	return true
}
