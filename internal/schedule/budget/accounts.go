package budget

import "outstep/internal/pb"

// A ledger with a count for each worker would grow with runs times workers. But a successor needs only the sum of
// those counts, and the list of the workers, which is the same for all runs. So the workers are divided among
// accountCount accounts by their ids. A version of a ledger has one sum for each account, and refers to a shared list.
// An account is reconciled once all of its workers have announced their counts, so a lost worker hides only the
// refunds of its own account. journal/shared-accounts.md compares the alternatives.
const accountCount = 64

func getAccountIndex(workerID uint64) int { return int(workerID % accountCount) }

// account covers the calls of one run on some workers.
type account struct {
	// openSum is the sum of the counts of the open workers.
	openSum int64
	// inheritedSum is the inherited sum, less the counts that its workers have announced. It is 0 once all have.
	inheritedSum int64
	// announcedCount is the number of announced calls without a report. Once the account is
	// reconciled, it covers only those that reduce the inherited reservation if they are billed.
	announcedCount int64
}

// inheritedList is what remains of the worker list of an earlier dispatcher.
type inheritedList struct {
	id uint64
	// sessionNumbers has the workers that have not announced, and pendingCounts their number in each account.
	sessionNumbers map[uint64]uint64
	pendingCounts  [accountCount]int
	ledgers        []*Ledger
	// merged, unless nil, lists those workers and the open ones.
	merged *pb.WorkerList
}

func newInheritedList(stored *pb.WorkerList) *inheritedList {
	list := &inheritedList{id: stored.GetId(), sessionNumbers: map[uint64]uint64{}}
	for index, id := range stored.GetWorkerIds()[:min(len(stored.GetWorkerIds()), len(stored.GetSessionNumbers()))] {
		list.sessionNumbers[id] = stored.GetSessionNumbers()[index]
		list.pendingCounts[getAccountIndex(id)]++
	}
	return list
}

// hasWorker is false for nil.
func (list *inheritedList) hasWorker(id uint64) (isPending bool) {
	if list != nil {
		_, isPending = list.sessionNumbers[id]
	}
	return isPending
}

// removeWorker follows the calls of addWorkerCount for the worker's announcement.
func (list *inheritedList) removeWorker(id uint64) {
	if !list.hasWorker(id) {
		return
	}
	index := getAccountIndex(id)
	delete(list.sessionNumbers, id)
	if list.pendingCounts[index]--; list.pendingCounts[index] == 0 {
		for _, ledger := range list.ledgers {
			ledger.reconcileAccount(index)
			ledger.onCorrection()
		}
	}
}

// addWorkerCount takes the count of a worker that the ledger sees for the first time. Unless the inherited list has
// the worker, those calls are already part of the total.
func (ledger *Ledger) addWorkerCount(workerID uint64, callCount int64) {
	account := &ledger.accounts[getAccountIndex(workerID)]
	account.openSum += callCount
	if ledger.inherited.hasWorker(workerID) {
		account.inheritedSum -= callCount
	}
}

// addAnnouncedCall takes an unreported call that the argument of addWorkerCount includes.
func (ledger *Ledger) addAnnouncedCall(workerID uint64) {
	if ledger.inherited.hasWorker(workerID) {
		ledger.accounts[getAccountIndex(workerID)].announcedCount++
	} else { // Its report may refund it, and a ledger that was rolled back never counted it.
		ledger.totals.Calls++
		ledger.hasChanges = true
	}
}

// reconcileAccount replaces the inherited sum with that of the announced counts.
func (ledger *Ledger) reconcileAccount(index int) {
	account, totals := &ledger.accounts[index], ledger.totals
	addedCount := max(0, -account.inheritedSum)
	account.announcedCount = min(account.announcedCount, addedCount)
	totals.Calls -= account.inheritedSum
	totals.ReservedCalls -= min(totals.ReservedCalls, addedCount-account.announcedCount)
	ledger.hasChanges, account.inheritedSum = ledger.hasChanges || account.inheritedSum > 0, 0
	if len(ledger.inherited.sessionNumbers) == 0 && totals.ReservedCalls > 0 {
		totals.ReservedCalls, ledger.hasChanges = 0, true
	}
}

// ObserveAnnouncedReport precedes ObserveReport for an announced call.
func (ledger *Ledger) ObserveAnnouncedReport(workerID uint64, mayBeBilled bool) {
	index := getAccountIndex(workerID)
	account := &ledger.accounts[index]
	switch isReconciled := ledger.inherited == nil || ledger.inherited.pendingCounts[index] == 0; {
	case account.announcedCount == 0:
	case !isReconciled:
		account.announcedCount--
		if !mayBeBilled { // The total may lack the call, so its refund waits for reconcileAccount.
			account.inheritedSum++
			ledger.totals.Calls++
		}
	case mayBeBilled && ledger.totals.ReservedCalls > 0:
		account.announcedCount--
		ledger.totals.ReservedCalls--
		ledger.hasChanges = true
	}
}

// addCalls requires an open worker.
func (ledger *Ledger) addCalls(workerID uint64, count int64) {
	ledger.accounts[getAccountIndex(workerID)].openSum += count
	ledger.totals.Calls += count
	ledger.hasChanges = ledger.hasChanges || count < 0
}

// exportAccounts gives next its accounts if a worker's count may change under that version.
func (ledger *Ledger) exportAccounts(next *pb.Ledger, hasCalls bool) {
	// Before the start, the inherited reservation remains, and so do the workers that may have used it.
	keepsInherited := !ledger.isStarted && ledger.inherited != nil && len(ledger.inherited.sessionNumbers) > 0
	switch {
	case keepsInherited:
		next.WorkerList = ledger.registry.getList(&ledger.inherited.merged, ledger.inherited.sessionNumbers)
	case hasCalls:
		next.WorkerList = ledger.registry.getList(&ledger.registry.openList, nil)
	default:
		return
	}
	next.WorkerListId, next.AccountSums = next.WorkerList.GetId(), make([]int64, accountCount)
	for index := range ledger.accounts {
		next.AccountSums[index] = ledger.accounts[index].openSum
		if keepsInherited {
			next.AccountSums[index] += ledger.accounts[index].inheritedSum
		}
	}
}
