package budget

import (
	"slices"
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
// and a version has an account with that count for every session that it permits to get
// tasks. When the worker of an account announces a later session, the listed one has ended,
// and a deposed coordinator cannot use the later one, since that takes a saved version. So
// the difference between the two counts is final. Once every account has been reconciled in
// this way, the rest of the reservation is released. If a worker is lost together with the
// coordinator, the rest stays counted. journal/budgets.md compares the alternatives.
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
	// earlyLatencies has, by name, the fast responses in UnreportedCount that preceded the first paid one.
	earlyLatencies map[string][]time.Duration
	// These are the latencies of the slowest success and of the slowest canceled call.
	maxSuccessLatency, maxCanceledLatency time.Duration

	// accounts is in order of creation, so that equal events give equal versions.
	accounts         []*account
	accountsByWorker map[uint64]*account
	// inheritedCount is the number of accounts without a session.
	inheritedCount int

	saved    reservation
	prepared []reservation // oldest first
	// requiredVersion must be saved even if no reservation is needed.
	requiredVersion uint64
	renewal         renewal
}

// account mirrors one worker's count of the run's calls.
type account struct {
	workerID      uint64
	sessionNumber uint64
	callCount     int64
	// pendingDeductionCount is the number of announced calls that reduce the inherited reservation if they are billed.
	pendingDeductionCount int64
	// session is the worker's latest, or nil if it has had none with this dispatcher.
	session Session
}

// accountRetention is how long after its last session a returning worker can still correct the count.
const accountRetention = 10 * time.Minute

// Session is one session of a worker. Its status is read whenever a version is prepared.
type Session interface{ GetAccountStatus() AccountStatus }

// AccountStatus says whether a session can still change its worker's count of calls.
type AccountStatus struct {
	AcceptsTasks, HasUnreportedCalls, HasEnded bool
	// EndTime is valid if HasEnded is set.
	EndTime time.Duration
}

// NewLedger continues the ledger of a catalog entry.
func NewLedger(entry *pb.Run) *Ledger {
	stored := entry.GetLedger()
	ledger := &Ledger{
		totals: copyTotals(stored), accountsByWorker: map[uint64]*account{},
		pendingUsage: map[world.AgentStep][]Result{}, recordLatencies: map[world.AgentStep]time.Duration{},
		surcharges: map[surchargeKey]float64{}, earlyLatencies: map[string][]time.Duration{},
		inheritedCount: len(stored.GetWorkerIds()),
		saved:          reservation{version: stored.GetVersion(), size: stored.GetReservedCalls()},
	}
	ledger.entry = &pb.Run{
		Spec: &pb.RunSpec{}, UnsavedUsage: entry.GetUnsavedUsage(), Ledger: ledger.totals, Reruns: entry.GetReruns(),
	}
	ledger.SetModel(entry.GetSpec().GetModel())
	ids, sessionNumbers, callCounts := stored.GetWorkerIds(), stored.GetWorkerSessionNumbers(), stored.GetWorkerCalls()
	for index := range min(len(ids), len(sessionNumbers), len(callCounts)) {
		added := ledger.addAccount(ids[index], callCounts[index])
		added.sessionNumber = sessionNumbers[index]
	}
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

func copyTotals(source *pb.Ledger) *pb.Ledger {
	totals := &pb.Ledger{UnsavedUsage: map[string]float64{}}
	proto.Merge(totals, source)
	totals.WorkerIds, totals.WorkerSessionNumbers, totals.WorkerCalls = nil, nil, nil
	totals.EndpointLimits, totals.KeyVariants, totals.ServedUrls, totals.KeptInput = nil, nil, nil, nil
	return totals
}

func (ledger *Ledger) addAccount(id uint64, callCount int64) *account {
	added := &account{workerID: id, callCount: callCount}
	ledger.accounts, ledger.accountsByWorker[id] = append(ledger.accounts, added), added
	return added
}

// HasLaterSession reports whether the announcement was overtaken, so that its counts may be too low.
func (ledger *Ledger) HasLaterSession(announcement *pb.Announcement) bool {
	account := ledger.accountsByWorker[announcement.GetWorkerId()]
	return account != nil && account.sessionNumber > announcement.GetSessionNumber()
}

// ReconcileAccount replaces the ledger's count of a worker's calls with callCount, the worker's own. That includes
// unreportedCount announced calls. Without an account, the earlier calls of the worker are already part of the total.
func (ledger *Ledger) ReconcileAccount(
	workerID, sessionNumber uint64, session Session, callCount, unreportedCount int64,
) {
	account, totals := ledger.accountsByWorker[workerID], ledger.totals
	if account == nil {
		account = ledger.addAccount(workerID, callCount)
		// The reports may refund these calls, and a ledger that was rolled back never counted them.
		totals.Calls += unreportedCount
		ledger.hasChanges = ledger.hasChanges || unreportedCount > 0
	} else if account.session == nil {
		addedCount := max(0, callCount-account.callCount)
		account.pendingDeductionCount = min(addedCount, unreportedCount)
		totals.ReservedCalls -= min(totals.ReservedCalls, addedCount-account.pendingDeductionCount)
		ledger.inheritedCount--
		if ledger.inheritedCount == 0 && totals.ReservedCalls > 0 {
			totals.ReservedCalls, ledger.hasChanges = 0, true
		}
	}
	account.session, account.sessionNumber = session, sessionNumber
	ledger.addCalls(workerID, callCount-account.callCount)
}

// DeductBilledCall precedes ObserveReport for an announced call that may be billed.
func (ledger *Ledger) DeductBilledCall(workerID uint64) {
	account := ledger.accountsByWorker[workerID]
	if account.pendingDeductionCount > 0 && ledger.totals.ReservedCalls > 0 {
		account.pendingDeductionCount--
		ledger.totals.ReservedCalls--
		ledger.hasChanges = true
	}
}

// FindAccountCallCount returns the count of a worker, if it has an account.
func (ledger *Ledger) FindAccountCallCount(workerID uint64) (count int64, ok bool) {
	if account := ledger.accountsByWorker[workerID]; account != nil {
		return account.callCount, true
	}
	return 0, false
}

// ObserveStart counts a call that has been assigned to a worker. It uses one of CountReservedCalls.
func (ledger *Ledger) ObserveStart(workerID uint64) {
	ledger.startCount++
	ledger.addCalls(workerID, 1)
}

func (ledger *Ledger) addCalls(workerID uint64, count int64) {
	ledger.accountsByWorker[workerID].callCount += count
	ledger.totals.Calls += count
	ledger.hasChanges = ledger.hasChanges || count < 0
}

func (ledger *Ledger) deleteExpiredAccounts(now time.Duration) {
	ledger.accounts = slices.DeleteFunc(ledger.accounts, func(account *account) bool {
		if account.session == nil {
			return false
		}
		status := account.session.GetAccountStatus()
		isExpired := status.HasEnded && now-status.EndTime > accountRetention
		if isExpired {
			delete(ledger.accountsByWorker, account.workerID)
		}
		return isExpired
	})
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
	for _, account := range ledger.accounts {
		if ledger.isAccountOpen(account, reservedCount) {
			next.WorkerIds = append(next.WorkerIds, account.workerID)
			next.WorkerSessionNumbers = append(next.WorkerSessionNumbers, account.sessionNumber)
			next.WorkerCalls = append(next.WorkerCalls, account.callCount)
		}
	}
	startLimit := ledger.startCount + reservedCount
	ledger.prepared = append(ledger.prepared, reservation{next.Version, startLimit, next.ReservedCalls})
	return next
}

// isAccountOpen reports whether the worker's count may change under the next version.
func (ledger *Ledger) isAccountOpen(account *account, reservedCount int64) bool {
	if account.session == nil {
		return !ledger.isStarted
	}
	status := account.session.GetAccountStatus()
	return status.HasUnreportedCalls || status.AcceptsTasks && reservedCount > 0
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
// version is current and reserves nothing, so that its accounts are irrelevant.
func (ledger *Ledger) RequireSave() (version uint64) {
	if !ledger.hasChanges && len(ledger.prepared) == 0 && ledger.saved.size == 0 {
		return 0
	}
	ledger.requiredVersion = ledger.totals.Version + 1
	return ledger.requiredVersion
}
