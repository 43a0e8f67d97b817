package coordinator

import (
	"context"
	"slices"
	"sync"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
)

// roster keeps the replicated list of workers a superset of those that may hold
// calls. Concurrent changes share one Raft entry.
type roster struct {
	wake chan struct{}

	mutex   sync.Mutex
	entries map[dispatch.WorkerID]*rosterEntry
	// nextSave is closed once a list that is taken later has been saved.
	nextSave chan struct{}
}

type rosterEntry struct {
	referenceCount int
	saved          <-chan struct{}
}

func newRoster() *roster {
	return &roster{wake: make(chan struct{}, 1), nextSave: make(chan struct{}), entries: map[dispatch.WorkerID]*rosterEntry{}}
}

// admitWorker lists the worker until ctx is canceled, and waits until that is saved.
func (roster *roster) admitWorker(ctx context.Context, id dispatch.WorkerID) error {
	return waitForSignal(ctx, roster.retainWorker(ctx, id))
}

func (roster *roster) retainWorker(ctx context.Context, id dispatch.WorkerID) (saved <-chan struct{}) {
	roster.mutex.Lock()
	defer roster.mutex.Unlock()
	entry := roster.entries[id]
	if entry == nil {
		entry = &rosterEntry{saved: roster.nextSave}
		roster.entries[id] = entry
		notify(roster.wake)
	}
	entry.referenceCount++
	context.AfterFunc(ctx, func() {
		roster.mutex.Lock()
		defer roster.mutex.Unlock()
		if entry.referenceCount--; entry.referenceCount == 0 {
			delete(roster.entries, id)
			notify(roster.wake)
		}
	})
	return entry.saved
}

// takeList returns the current list and the channel to close once it is saved.
func (roster *roster) takeList() (*pb.Roster, chan<- struct{}) {
	roster.mutex.Lock()
	defer roster.mutex.Unlock()
	list, saved := &pb.Roster{}, roster.nextSave
	roster.nextSave = make(chan struct{})
	for id := range roster.entries {
		list.WorkerIds = append(list.WorkerIds, uint64(id))
	}
	slices.Sort(list.WorkerIds)
	return list, saved
}

func (coordinator *coordinator) saveRosterChanges() {
	for coordinator.waitFor(coordinator.roster.wake) == nil {
		// Stopping ends every session and so empties the list, but propose then refuses it.
		list, saved := coordinator.roster.takeList()
		if coordinator.propose(&pb.Command{Kind: &pb.Command_PutRoster{PutRoster: list}}) != nil {
			return
		}
		close(saved)
	}
}

// restoreRoster gives the previous coordinator's workers sessionTimeout to announce their calls.
func (coordinator *coordinator) restoreRoster(previous *pb.Roster) {
	coordinator.roster = newRoster()
	ctx, cancel := context.WithTimeout(coordinator.ctx, sessionTimeout)
	for _, id := range previous.GetWorkerIds() {
		coordinator.unannouncedWorkers[dispatch.WorkerID(id)] = struct{}{}
		coordinator.roster.retainWorker(ctx, dispatch.WorkerID(id))
	}
	_, saved := coordinator.roster.takeList()
	close(saved)
	if len(coordinator.unannouncedWorkers) == 0 {
		close(coordinator.workersAnnounced)
	}
	coordinator.tasks.Go(coordinator.saveRosterChanges)
	coordinator.tasks.Go(func() {
		defer cancel()
		<-ctx.Done()
		coordinator.postEvent(func() {
			for id := range coordinator.unannouncedWorkers {
				coordinator.markAnnounced(id)
			}
		})
	})
}

func (coordinator *coordinator) markAnnounced(id dispatch.WorkerID) {
	if _, ok := coordinator.unannouncedWorkers[id]; ok {
		if delete(coordinator.unannouncedWorkers, id); len(coordinator.unannouncedWorkers) == 0 {
			close(coordinator.workersAnnounced)
		}
	}
}
