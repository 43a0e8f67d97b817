package coordinator

import (
	"maps"
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// A call is paid for, so a new coordinator must not start a step that a live worker is
// still computing. It learns of such calls only from the workers' announcements, so it
// has to know which workers to expect:
//
//  1. A session is admitted only once the saved roster lists its worker, and the worker
//     stays listed until it is drained or counts as crashed.
//  2. So the roster that a new coordinator reads lists every worker that had a session.
//  3. The new coordinator starts no call until each of them has announced its calls, or
//     counts as crashed: it has closed its connections to all servers, or is still
//     absent SessionTimeout after the latest announcement of the others. Thousands of
//     announcements can take a busy cluster longer than that in total.
//
// A result that is in no announcement was acknowledged, and so is saved. load.go covers those.

// SessionTimeout is the time without a message after which either side ends a session.
const SessionTimeout = 2 * time.Second

type rosterState struct {
	// listedWorkers maps each worker to whether the saved roster is known to list it.
	listedWorkers map[dispatch.WorkerID]bool
	// absentWorkers has the time at which each listed worker without a session is removed.
	absentWorkers map[dispatch.WorkerID]time.Duration
	// nextExpiry is at most every time in absentWorkers.
	nextExpiry time.Duration
	// awaitedWorkers are the absent workers of the previous coordinator.
	awaitedWorkers map[dispatch.WorkerID]struct{}
	// awaitedExpiry is the time at which those of awaitedWorkers that are in absentWorkers are removed at the earliest.
	awaitedExpiry time.Duration
	standbyRuns   map[world.RunUID]*pb.Run
	// One list is saved at a time, so that many changes share an entry.
	isRosterChanged, isSavingRoster bool
}

func newRosterState(previous *pb.Roster) rosterState {
	state := rosterState{
		listedWorkers: map[dispatch.WorkerID]bool{}, absentWorkers: map[dispatch.WorkerID]time.Duration{},
		awaitedWorkers: map[dispatch.WorkerID]struct{}{}, nextExpiry: SessionTimeout, awaitedExpiry: SessionTimeout,
		standbyRuns: map[world.RunUID]*pb.Run{},
	}
	for _, run := range previous.GetStandbyRuns() {
		state.standbyRuns[world.RunUID(run.GetUid())] = run
	}
	for _, number := range previous.GetWorkerIds() {
		id := dispatch.WorkerID(number)
		state.listedWorkers[id], state.absentWorkers[id], state.awaitedWorkers[id] = true, SessionTimeout, struct{}{}
	}
	return state
}

func (state *rosterState) haveWorkersAnnounced() bool { return len(state.awaitedWorkers) == 0 }

// listWorker reports whether the saved roster already lists the worker.
func (state *rosterState) listWorker(id dispatch.WorkerID) (isSaved bool) {
	delete(state.absentWorkers, id)
	isSaved, isListed := state.listedWorkers[id]
	if !isListed {
		state.listedWorkers[id], state.isRosterChanged = false, true
	}
	return isSaved
}

func (state *rosterState) markAbsent(id dispatch.WorkerID, expiry time.Duration) {
	state.absentWorkers[id], state.nextExpiry = expiry, min(state.nextExpiry, expiry)
}

// CountListedWorkers returns the number of workers that have a session or are expected to open one.
func (core *Core) CountListedWorkers() int { return len(core.listedWorkers) }

// ListAwaitedWorkers returns the workers of the previous coordinator that still delay all calls, in ascending order.
func (core *Core) ListAwaitedWorkers() (ids []uint64) {
	for id := range core.awaitedWorkers {
		ids = append(ids, uint64(id))
	}
	slices.Sort(ids)
	return ids
}

// WorkersCrashed names workers that have had no connection to any server for dispatch.MaxReconnectTimeout.
type WorkersCrashed struct{ IDs []uint64 }

func (event WorkersCrashed) applyTo(core *Core) {
	for _, number := range event.IDs {
		id := dispatch.WorkerID(number)
		_, isAwaited := core.awaitedWorkers[id] // It may have returned since the servers were asked.
		if _, isAbsent := core.absentWorkers[id]; isAbsent && isAwaited {
			core.stopAwaitingWorker(id) // It stays listed for barriers, in case only the servers saw the close.
		}
	}
}

func (core *Core) expireAbsentWorkers() {
	if core.now < core.nextExpiry {
		return
	}
	core.nextExpiry = math.MaxInt64
	for _, id := range slices.Sorted(maps.Keys(core.absentWorkers)) {
		expiry := core.absentWorkers[id]
		if _, isAwaited := core.awaitedWorkers[id]; isAwaited {
			expiry = max(expiry, core.awaitedExpiry)
		}
		if expiry > core.now {
			core.nextExpiry = min(core.nextExpiry, expiry)
		} else {
			core.removeAbsentWorker(id)
		}
	}
}

func (core *Core) removeAbsentWorker(id dispatch.WorkerID) {
	delete(core.absentWorkers, id)
	delete(core.listedWorkers, id)
	core.isRosterChanged = true
	core.stopAwaitingWorker(id)
	core.acknowledgeBarriers(id, core.lastBarrierNumber)
}

// recordAnnouncement follows the admission of the worker's session.
func (core *Core) recordAnnouncement(id dispatch.WorkerID) {
	if _, isAwaited := core.awaitedWorkers[id]; isAwaited {
		core.awaitedExpiry = core.now + SessionTimeout
		core.stopAwaitingWorker(id)
	}
}

func (core *Core) stopAwaitingWorker(id dispatch.WorkerID) {
	if _, isAwaited := core.awaitedWorkers[id]; !isAwaited {
		return
	}
	delete(core.awaitedWorkers, id)
	if core.haveWorkersAnnounced() {
		core.logger.Info("no earlier worker is awaited", "workers", len(core.sessions), "coordinator_age", core.now)
		for _, uid := range core.listActiveUIDs() {
			core.startRunIfReady(core.runs[uid])
		}
	}
}

// proposeRoster returns the workers that it has listed.
func (core *Core) proposeRoster() []dispatch.WorkerID {
	ids := slices.Sorted(maps.Keys(core.listedWorkers))
	list := &pb.Roster{
		StandbyRuns: core.listStandbyRuns(), DeletedRequestKeys: core.deletedRequestKeys,
		WorkerLists: core.listWorkerLists(), Groups: core.listSavedGroups(),
	}
	for _, id := range ids {
		list.WorkerIds = append(list.WorkerIds, uint64(id))
	}
	core.proposeCommand(&pb.Command{Kind: &pb.Command_PutRoster{PutRoster: list}})
	return ids
}

func (core *Core) saveRoster() {
	if !core.isRosterChanged || core.isSavingRoster {
		return
	}
	core.isRosterChanged, core.isSavingRoster = false, true
	ids := core.proposeRoster()
	core.afterCommands(func() {
		core.isSavingRoster = false
		for _, id := range ids {
			if wasSaved, isListed := core.listedWorkers[id]; isListed && !wasSaved {
				core.listedWorkers[id] = true
				if session := core.workerSessions[id]; session != nil {
					core.admitSession(session)
				}
			}
		}
	})
}
