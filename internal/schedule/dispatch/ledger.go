package dispatch

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// ledger counts a run's possibly billed calls so that no crash loses one.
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
type ledger struct {
	// totals has the live counts and no accounts. Its Version is the latest prepared
	// one, and its ReservedCalls is what remains of the inherited reservation.
	totals *pb.Ledger
	// hasChanges is set by a change of totals that no prepared version covers.
	hasChanges bool
	// pendingUsage has, for unsaved steps, the usage of an abandoned result that may yet become their record.
	pendingUsage map[world.AgentStep]map[string]float64

	// accounts is in order of creation, so that equal events give equal versions.
	accounts         []*account
	accountsByWorker map[WorkerID]*account
	// inheritedCount is the number of accounts without a session.
	inheritedCount int

	saved    reservation
	prepared []reservation // oldest first
	// requiredVersion must be saved even if no reservation is needed.
	requiredVersion uint64
	waiters         []ledgerWaiter
}

// account mirrors one worker's count of the run's calls.
type account struct {
	workerID      WorkerID
	sessionNumber uint64
	callCount     int64
	// pendingDeductionCount is the number of announced calls that reduce the inherited reservation if they are billed.
	pendingDeductionCount int64
	// session is the worker's latest, or nil if it has had none with this dispatcher.
	session *worker
}

// ledgerWaiter is a session that may neither get tasks nor end before version is saved.
type ledgerWaiter struct {
	session *worker
	version uint64
}

// accountRetention is how long after its last session a returning worker can still correct the count.
const accountRetention = 10 * time.Minute

func newLedger(stored *pb.Ledger) ledger {
	ledger := ledger{
		totals: copyTotals(stored), accountsByWorker: map[WorkerID]*account{},
		pendingUsage:   map[world.AgentStep]map[string]float64{},
		inheritedCount: len(stored.GetWorkerIds()),
		saved:          reservation{version: stored.GetVersion(), size: stored.GetReservedCalls()},
	}
	ids, sessionNumbers, callCounts := stored.GetWorkerIds(), stored.GetWorkerSessionNumbers(), stored.GetWorkerCalls()
	for index := range min(len(ids), len(sessionNumbers), len(callCounts)) {
		added := ledger.addAccount(WorkerID(ids[index]), callCounts[index])
		added.sessionNumber = sessionNumbers[index]
	}
	return ledger
}

func copyTotals(source *pb.Ledger) *pb.Ledger {
	totals := &pb.Ledger{UnsavedUsage: map[string]float64{}}
	proto.Merge(totals, source)
	totals.WorkerIds, totals.WorkerSessionNumbers, totals.WorkerCalls = nil, nil, nil
	totals.EndpointLimits = nil
	return totals
}

func (ledger *ledger) addAccount(id WorkerID, callCount int64) *account {
	added := &account{workerID: id, callCount: callCount}
	ledger.accounts, ledger.accountsByWorker[id] = append(ledger.accounts, added), added
	return added
}

// hasLaterSession reports whether the announcement was overtaken, so that its counts may be too low.
func (ledger *ledger) hasLaterSession(announcement *pb.Announcement) bool {
	account := ledger.accountsByWorker[WorkerID(announcement.GetWorkerId())]
	return account != nil && account.sessionNumber > announcement.GetSessionNumber()
}

// reconcileAnnouncement updates the account of a new session.
func (run *Run) reconcileAnnouncement(session *worker, announcement *pb.Announcement) {
	var unreportedCount int64
	for _, announced := range announcement.GetCalls() {
		if announced.GetRunUid() == uint64(run.uid) && !announced.GetFinished() {
			unreportedCount++
		}
	}
	ledger := &run.ledger
	if ledger.accountsByWorker[session.id] == nil && unreportedCount > 0 {
		// The reports may refund these calls, and a ledger that was rolled back never counted them.
		ledger.totals.Calls += unreportedCount
		ledger.hasChanges = true
	}
	ledger.reconcileAccount(session, session.callCounts[run.uid], unreportedCount)
}

// reconcileAccount replaces the ledger's count of a worker's calls with the worker's own.
// Without an account, the earlier calls of the worker are already part of the total.
func (ledger *ledger) reconcileAccount(session *worker, callCount, unreportedCount int64) {
	account, totals := ledger.accountsByWorker[session.id], ledger.totals
	if account == nil {
		account = ledger.addAccount(session.id, callCount)
	} else if account.session == nil {
		addedCount := max(0, callCount-account.callCount)
		account.pendingDeductionCount = min(addedCount, unreportedCount)
		totals.ReservedCalls -= min(totals.ReservedCalls, addedCount-account.pendingDeductionCount)
		if ledger.inheritedCount--; ledger.inheritedCount == 0 && totals.ReservedCalls > 0 {
			totals.ReservedCalls, ledger.hasChanges = 0, true
		}
	}
	account.session, account.sessionNumber = session, session.sessionNumber
	ledger.addCalls(session, callCount-account.callCount)
}

// deductBilledCall follows the report of an announced call that may be billed.
func (ledger *ledger) deductBilledCall(session *worker) {
	account := ledger.accountsByWorker[session.id]
	if account.pendingDeductionCount > 0 && ledger.totals.ReservedCalls > 0 {
		account.pendingDeductionCount--
		ledger.totals.ReservedCalls--
		ledger.hasChanges = true
	}
}

func (ledger *ledger) addCalls(session *worker, count int64) {
	ledger.accountsByWorker[session.id].callCount += count
	ledger.totals.Calls += count
	ledger.hasChanges = ledger.hasChanges || count < 0
}

func (ledger *ledger) deleteExpiredAccounts(now time.Duration) {
	ledger.accounts = slices.DeleteFunc(ledger.accounts, func(account *account) bool {
		session := account.session
		isExpired := session != nil && session.state == sessionEnded && now-session.endTime > accountRetention
		if isExpired {
			delete(ledger.accountsByWorker, account.workerID)
		}
		return isExpired
	})
}

// PrepareLedger returns the next version of the ledger. The caller writes every version to the
// run's catalog entry, in order, and then calls HandleLedgerSaved. A paused run reserves nothing.
func (run *Run) PrepareLedger() *pb.Ledger {
	run.activate()
	ledger, reservedCount := &run.ledger, run.getReservationSize()
	ledger.totals.Version++
	ledger.hasChanges = false
	next := copyTotals(ledger.totals)
	next.EndpointLimits = run.inheritedLimits
	if run.started {
		next.EndpointLimits = run.exportLimits()
		// The workers that have not announced by now are presumed lost.
		next.Calls, next.ReservedCalls = next.Calls+next.ReservedCalls, reservedCount
	}
	for _, account := range ledger.accounts {
		if run.isAccountOpen(account, reservedCount) {
			next.WorkerIds = append(next.WorkerIds, uint64(account.workerID))
			next.WorkerSessionNumbers = append(next.WorkerSessionNumbers, account.sessionNumber)
			next.WorkerCalls = append(next.WorkerCalls, account.callCount)
		}
	}
	startLimit := run.statistics.StartedCallCount + reservedCount
	ledger.prepared = append(ledger.prepared, reservation{next.Version, startLimit, next.ReservedCalls})
	return next
}

// isAccountOpen reports whether the worker's count may change under the next version.
func (run *Run) isAccountOpen(account *account, reservedCount int64) bool {
	session := account.session
	if session == nil {
		return !run.started
	}
	return session.busySlotCount > 0 || session.state == sessionDisconnected ||
		session.state == sessionActive && reservedCount > 0
}

// HandleLedgerSaved reports that a version from PrepareLedger is durable. It ignores nil and old versions.
func (run *Run) HandleLedgerSaved(saved *pb.Ledger) {
	ledger := &run.ledger
	for len(ledger.prepared) > 0 && ledger.prepared[0].version <= saved.GetVersion() {
		ledger.saved, ledger.prepared = ledger.prepared[0], ledger.prepared[1:]
	}
	run.releaseWaiters(ledger.saved.version)
}

// requireLedgerSaves holds back a session whose accounts have opened or closed until that is saved.
func (dispatcher *Dispatcher) requireLedgerSaves(session *worker) {
	for _, run := range dispatcher.runs {
		if ledger := &run.ledger; run.requireLedgerSave() {
			ledger.waiters = append(ledger.waiters, ledgerWaiter{session, ledger.requiredVersion})
			session.unsavedLedgerCount++
		}
	}
}

// requireLedgerSave returns false if the saved version is current and reserves nothing, so that its accounts
// are irrelevant. Otherwise it demands a new version.
func (run *Run) requireLedgerSave() bool {
	ledger := &run.ledger
	if !ledger.hasChanges && len(ledger.prepared) == 0 && ledger.saved.size == 0 {
		return false
	}
	run.activate()
	ledger.requiredVersion = ledger.totals.Version + 1
	return true
}

func (run *Run) releaseWaiters(savedVersion uint64) {
	run.ledger.waiters = slices.DeleteFunc(run.ledger.waiters, func(waiter ledgerWaiter) bool {
		if waiter.version > savedVersion {
			return false
		}
		waiter.session.unsavedLedgerCount--
		run.dispatcher.offerWorker(waiter.session)
		return true
	})
}
