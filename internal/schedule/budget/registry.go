package budget

import (
	"encoding/binary"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Registry mirrors each worker's count of the calls of each run, and keeps the ledgers' accounts equal to their sums.
type Registry struct {
	workers map[uint64]*WorkerCounts
	// ledgers is indexed by the UID of the run.
	ledgers map[uint64]*Ledger
	// inheritedLists has those that still wait for a worker.
	inheritedLists []*inheritedList
	// openList, unless nil, lists the open workers.
	openList *pb.WorkerList
}

// WorkerCounts outlasts the sessions of its worker, which is open while its counts may change.
type WorkerCounts struct {
	id, sessionNumber uint64
	isOpen            bool
	// byRun is pb.Announcement.CallCounts. endedRuns lists keys of it, oldest first.
	byRun     map[uint64]int64
	endedRuns []uint64
}

// NewRegistry returns a registry without workers or ledgers.
func NewRegistry() *Registry {
	return &Registry{workers: map[uint64]*WorkerCounts{}, ledgers: map[uint64]*Ledger{}}
}

// CountWorkerCalls accompanies each ObserveStart, and each refund by ObserveReport.
func (ledger *Ledger) CountWorkerCalls(counts *WorkerCounts, count int64) {
	if isFirst := counts.addCalls(ledger.uid, count); isFirst {
		ledger.addUser(counts)
	}
}

func (counts *WorkerCounts) addCalls(uid uint64, count int64) (isFirst bool) {
	runCount := len(counts.byRun)
	counts.byRun[uid] += count
	return len(counts.byRun) > runCount
}

func (counts *WorkerCounts) hasRun(uid uint64) bool {
	_, hasCount := counts.byRun[uid]
	return hasCount
}

func (ledger *Ledger) addUser(counts *WorkerCounts) {
	if users := ledger.users; len(users) == cap(users) && len(users) > len(ledger.registry.workers) {
		users = slices.DeleteFunc(users, func(user *WorkerCounts) bool { return user.byRun == nil })
		ledger.users = slices.Grow(users, len(users))
	}
	ledger.users = append(ledger.users, counts)
}

// ListWorkerIDs returns, in any order, every worker that may have received a task of the run.
func (ledger *Ledger) ListWorkerIDs() (ids []uint64) {
	for _, user := range ledger.users {
		ids = append(ids, user.id)
	}
	return ids
}

// AddLedger continues the ledger of a catalog entry. It calls onCorrection whenever an announcement changes its totals.
func (registry *Registry) AddLedger(entry *pb.Run, onCorrection func()) *Ledger {
	ledger, stored := NewLedger(entry), entry.GetLedger()
	ledger.uid, ledger.registry, ledger.onCorrection = entry.GetUid(), registry, onCorrection
	registry.ledgers[ledger.uid] = ledger
	if stored == nil { // No call starts without a saved version.
		return ledger
	}
	if list := stored.GetWorkerList(); list != nil && len(stored.GetAccountSums()) == accountCount {
		ledger.inherited = registry.inheritList(list)
		ledger.inherited.ledgers = append(ledger.inherited.ledgers, ledger)
		for index, sum := range stored.GetAccountSums() {
			ledger.accounts[index].inheritedSum = sum
		}
	}
	for id, counts := range registry.workers {
		if callCount, hasCount := counts.byRun[ledger.uid]; hasCount {
			ledger.addUser(counts)
			ledger.addWorkerCount(id, callCount)
			if !counts.isOpen {
				ledger.accounts[getAccountIndex(id)].openSum -= callCount
			}
		}
	}
	if ledger.inherited != nil {
		for _, id := range slices.Sorted(maps.Keys(registry.workers)) {
			ledger.inherited.removeWorker(id)
		}
	}
	return ledger
}

// inheritList shares a list among the ledgers that precede the first announcement, as all do at a failover.
func (registry *Registry) inheritList(stored *pb.WorkerList) *inheritedList {
	for _, list := range registry.inheritedLists {
		if list.id == stored.GetId() && len(registry.workers) == 0 {
			return list
		}
	}
	list := newInheritedList(stored)
	registry.inheritedLists = append(registry.inheritedLists, list)
	return list
}

// RemoveLedger follows the end of a run. Like the workers, the registry keeps the counts of the latest such runs.
func (registry *Registry) RemoveLedger(uid world.RunUID) {
	removed := registry.ledgers[uint64(uid)]
	delete(registry.ledgers, uint64(uid))
	if list := removed.inherited; list != nil {
		list.ledgers = slices.DeleteFunc(list.ledgers, func(other *Ledger) bool { return other == removed })
	}
	for _, counts := range removed.users {
		if !counts.hasRun(uint64(uid)) || slices.Contains(counts.endedRuns, uint64(uid)) {
			continue
		}
		if counts.endedRuns = append(counts.endedRuns, uint64(uid)); len(counts.endedRuns) > pb.MaxEndedRunCount {
			if oldest := counts.endedRuns[0]; registry.ledgers[oldest] == nil {
				delete(counts.byRun, oldest)
			}
			counts.endedRuns = counts.endedRuns[1:]
		}
	}
}

// HasLaterSession reports whether the announcement was overtaken, so that its counts may be too low.
func (registry *Registry) HasLaterSession(announcement *pb.Announcement) bool {
	id, number := announcement.GetWorkerId(), announcement.GetSessionNumber()
	if counts := registry.workers[id]; counts != nil {
		return counts.sessionNumber > number
	}
	isLater := func(list *inheritedList) bool { return list.sessionNumbers[id] > number }
	return slices.ContainsFunc(registry.inheritedLists, isLater)
}

// OpenWorker replaces what the ledgers have counted for a worker with the counts that it announces.
func (registry *Registry) OpenWorker(announcement *pb.Announcement) *WorkerCounts {
	id, byRun := announcement.GetWorkerId(), maps.Clone(announcement.GetCallCounts())
	if byRun == nil {
		byRun = map[uint64]int64{}
	}
	counts := registry.workers[id]
	if counts == nil {
		counts = &WorkerCounts{id: id, byRun: byRun, isOpen: true}
		registry.workers[id] = counts
		registry.addFirstCounts(counts, announcement)
	} else {
		registry.setOpen(counts, true)
		registry.replaceCounts(counts, byRun)
	}
	counts.sessionNumber = announcement.GetSessionNumber()
	registry.discardLists()
	return counts
}

func (registry *Registry) addFirstCounts(counts *WorkerCounts, announcement *pb.Announcement) {
	id := announcement.GetWorkerId()
	for uid, callCount := range announcement.GetCallCounts() {
		if ledger := registry.ledgers[uid]; ledger != nil {
			ledger.addUser(counts)
			ledger.addWorkerCount(id, callCount)
		}
	}
	for _, announced := range announcement.GetCalls() {
		if ledger := registry.ledgers[announced.GetRunUid()]; ledger != nil && !announced.GetFinished() {
			ledger.addAnnouncedCall(id)
			ledger.onCorrection()
		}
	}
	registry.inheritedLists = slices.DeleteFunc(registry.inheritedLists, func(list *inheritedList) bool {
		list.removeWorker(id)
		return len(list.sessionNumbers) == 0
	})
}

func (registry *Registry) replaceCounts(counts *WorkerCounts, byRun map[uint64]int64) {
	for uid, previousCount := range counts.byRun {
		if ledger := registry.ledgers[uid]; ledger != nil && byRun[uid] != previousCount {
			ledger.addCalls(counts.id, byRun[uid]-previousCount)
			ledger.onCorrection()
		}
	}
	for uid, callCount := range byRun {
		if ledger := registry.ledgers[uid]; ledger != nil && !counts.hasRun(uid) {
			ledger.addUser(counts)
			ledger.addCalls(counts.id, callCount)
			ledger.onCorrection()
		}
	}
	counts.byRun = byRun
}

// CloseWorker follows the last change of a worker's counts. No later version waits for its announcement.
func (registry *Registry) CloseWorker(counts *WorkerCounts) { registry.setOpen(counts, false) }

// RemoveWorker forgets a closed worker, which can then no longer correct the ledgers.
func (registry *Registry) RemoveWorker(counts *WorkerCounts) {
	delete(registry.workers, counts.id)
	counts.byRun, counts.endedRuns = nil, nil
}

func (registry *Registry) setOpen(counts *WorkerCounts, isOpen bool) {
	if counts.isOpen == isOpen {
		return
	}
	counts.isOpen = isOpen
	for uid, callCount := range counts.byRun {
		if !isOpen {
			callCount = -callCount
		}
		if ledger := registry.ledgers[uid]; ledger != nil {
			ledger.accounts[getAccountIndex(counts.id)].openSum += callCount
		}
	}
	registry.discardLists()
}

func (registry *Registry) discardLists() {
	registry.openList = nil
	for _, list := range registry.inheritedLists {
		list.merged = nil
	}
}

// getList returns *cached, which it first sets to a list of the open workers and of others if it is nil.
func (registry *Registry) getList(cached **pb.WorkerList, others map[uint64]uint64) *pb.WorkerList {
	if *cached != nil {
		return *cached
	}
	sessionNumbers := make(map[uint64]uint64, len(registry.workers)+len(others))
	maps.Copy(sessionNumbers, others)
	for id, counts := range registry.workers {
		if counts.isOpen {
			sessionNumbers[id] = counts.sessionNumber
		}
	}
	list := &pb.WorkerList{WorkerIds: slices.Sorted(maps.Keys(sessionNumbers))}
	var content []byte
	for _, id := range list.WorkerIds {
		list.SessionNumbers = append(list.SessionNumbers, sessionNumbers[id])
		content = binary.AppendUvarint(binary.LittleEndian.AppendUint64(content, id), sessionNumbers[id])
	}
	list.Id, *cached = world.ComputeDigest(content), list
	return list
}
