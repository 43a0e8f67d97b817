package budget

import (
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Ledger counts a run's possibly billed calls so that no crash loses one.
//
// Invariant: the latest saved pb.Ledger has calls + reserved_calls >= the calls billed.
//
// A call is counted when it is assigned and refunded when it proves unbilled, so the live
// count is an upper bound. A prepared version holds that count and permits reserved_calls
// further starts. Any prepared version may be the last one to be saved, so a start must be
// permitted by the saved version and by each prepared one. A refund permits no start until
// it is saved, because a deposed coordinator and its successor could both spend it.
//
// A successor therefore inherits calls + reserved_calls. To get the exact count, it needs to
// know how much of the reservation was used. Each worker counts the tasks that it received,
// and a version has the sum of those counts, and lists every session that it permits to get
// tasks. When a listed worker announces a later session, the listed one has ended, and a deposed
// coordinator cannot use the later one, since that takes a saved version. So the difference between
// the two counts is final. Once every account (accounts.go) has been reconciled in this way, the rest
// of the reservation is released. If a worker is lost together with the coordinator, the rest stays
// counted. journal/budgets.md compares the alternatives.
//
// After a rollback of the ledger, an announced call may come from a later reservation, while a lost worker has used
// all of the inherited one. So a call is deducted from the inherited reservation only once it cannot be refunded.
type Ledger struct {
	// entry is the live equivalent of the catalog entry. It refers to totals.
	entry    *pb.Run
	progress *pb.Progress
	// names lists the budgets in sorted order.
	names    []string
	baseline baseline
	// isStarted is set once the workers have had the time to announce their counts.
	isStarted bool
	// startCount counts the calls of ObserveStart.
	startCount int64
	// consecutiveTimeoutCount counts the calls that have timed out since the latest response.
	consecutiveTimeoutCount int64

	// totals has the live counts and no accounts. Its Version is the latest prepared
	// one, and its ReservedCalls is what remains of the inherited reservation.
	totals *pb.Ledger
	// hasChanges is set by a change of totals that no prepared version covers.
	hasChanges bool
	// pendingUsage has, for unsaved steps, the results of the abandoned calls that may yet become their record.
	pendingUsage map[world.AgentStep][]Result
	waiting      waitingResults
	// recordLatencies has the saved steps whose record came from an abandoned call that has not been reported.
	recordLatencies map[world.AgentStep]time.Duration
	// surcharges has each running call's part of pb.ReportedCosts.Surcharge.
	surcharges map[surchargeKey]float64
	// These are the latencies of the slowest success and of the slowest canceled call.
	maxSuccessLatency, maxCanceledLatency time.Duration

	groupPart groupPart
	registry  *Registry
	uid       uint64
	// users has each worker with a count of the run, and may have others or repetitions.
	users        []*WorkerCounts
	onCorrection func()
	accounts     [accountCount]account
	// inherited is nil if the stored version had no accounts.
	inherited *inheritedList

	saved    reservation
	prepared []reservation // oldest first
	// requiredVersion must be saved even if no reservation is needed.
	requiredVersion uint64
	renewal         renewal
}

// NewLedger continues the ledger of a catalog entry. Unless a Registry creates it, it can reserve no call.
func NewLedger(entry *pb.Run) *Ledger {
	stored := entry.GetLedger()
	ledger := &Ledger{
		totals:       copyTotals(stored),
		pendingUsage: map[world.AgentStep][]Result{}, recordLatencies: map[world.AgentStep]time.Duration{},
		surcharges: map[surchargeKey]float64{},
		saved:      reservation{stored.GetVersion(), 0, stored.GetReservedCalls() > 0 || stored.GetWorkerListId() != 0},
	}
	ledger.entry = &pb.Run{
		Spec: &pb.RunSpec{}, UnsavedUsage: entry.GetUnsavedUsage(), Ledger: ledger.totals, Reruns: entry.GetReruns(),
	}
	ledger.SetModel(entry.GetSpec().GetModel())
	return ledger
}

// Start precedes the first call. The workers that have not announced their counts by now are presumed lost.
func (ledger *Ledger) Start() {
	ledger.isStarted = true
	// This adds the calls of records that are older than the ledger.
	ledger.totals.Calls = ledger.CountCalls() - ledger.totals.ReservedCalls
	ledger.updateReportedCosts(nil)
	ledger.Resume()
}

// IsStarted reports whether Start has been called.
func (ledger *Ledger) IsStarted() bool { return ledger.isStarted }

func copyTotals(source *pb.Ledger) *pb.Ledger {
	totals := &pb.Ledger{UnsavedUsage: map[string]float64{}}
	proto.Merge(totals, source)
	totals.WorkerIds, totals.WorkerSessionNumbers, totals.WorkerCalls = nil, nil, nil
	totals.WorkerListId, totals.WorkerList, totals.AccountSums = 0, nil, nil
	totals.EndpointLimits, totals.KeyVariants, totals.ServedUrls, totals.KeptInput = nil, nil, nil, nil
	return totals
}

// ObserveStart counts a call that has been assigned to a worker. It uses one of CountReservedCalls.
func (ledger *Ledger) ObserveStart(workerID uint64) {
	ledger.startCount++
	ledger.addCalls(workerID, 1)
}

// PrepareVersion returns the next version. The caller saves every version, in order, and then calls HandleSaved.
func (ledger *Ledger) PrepareVersion(demand Demand) *pb.Ledger {
	reservedCount := ledger.getReservationSize(demand)
	ledger.totals.Version++
	ledger.hasChanges = false
	next := copyTotals(ledger.totals)
	if ledger.isStarted {
		// The workers that have not announced may have used the rest of the inherited reservation.
		next.Calls, next.ReservedCalls = next.Calls+next.ReservedCalls, reservedCount
	}
	ledger.exportAccounts(next, reservedCount > 0 || demand.HasUnreportedCalls)
	ledger.commitCalls(next)
	isUnsettled := next.ReservedCalls > 0 || next.WorkerList != nil
	ledger.prepared = append(ledger.prepared, reservation{next.Version, ledger.startCount + reservedCount, isUnsettled})
	return next
}

// HandleSaved reports that a result of PrepareVersion is durable. It ignores old versions.
func (ledger *Ledger) HandleSaved(version uint64) {
	for len(ledger.prepared) > 0 && ledger.prepared[0].version <= version {
		ledger.saved, ledger.prepared = ledger.prepared[0], ledger.prepared[1:]
	}
}

// GetSavedVersion returns the latest version that is known to be durable.
func (ledger *Ledger) GetSavedVersion() uint64 { return ledger.saved.version }

// RequireSave makes a new version due, and returns its number. It returns 0 instead if the saved
// version is current, reserves nothing and has no accounts.
func (ledger *Ledger) RequireSave() (version uint64) {
	if !ledger.hasChanges && len(ledger.prepared) == 0 && !ledger.saved.isUnsettled {
		return 0
	}
	ledger.requiredVersion = ledger.totals.Version + 1
	return ledger.requiredVersion
}
