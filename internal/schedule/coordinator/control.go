package coordinator

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
)

// A control request can be delayed on its way, repeated, or kept waiting by a load or a barrier. Four rules keep it
// from overriding a request that was acknowledged later:
//
//  1. Each admitted request changes the control version of its run's name, and one with another version is refused.
//     So nothing was admitted between the time at which the client read the version and the request's own admission.
//  2. The entry lists the ids of the requests that took effect, so a repetition changes nothing.
//  3. A request that takes effect refuses the earlier ones that are still waiting. Those of another kind get a version
//     conflict, so they are repeated if their client is still there.
//  4. A waiting request is discarded when its client goes away.
//
// Versions are not saved. Each Core begins at a random one, so no version outlives a failover or a rollback.

// controlKind is the part of a run that a request sets.
type controlKind uint8

const (
	pauseControl controlKind = iota // a pause or a resume
	endControl
	pauseStepControl
	settingsControl
	rewindControl
)

// maxDeletedRequestCount bounds the requests of deleted runs whose repetitions are recognized, to 32 KiB of the roster.
const maxDeletedRequestCount = 4096

type controlRequest struct {
	id        RequestID
	uid       world.RunUID
	kind      controlKind
	condition *pb.ControlCondition
}

type controlState struct {
	initialVersion uint64
	// admittedCounts is indexed by name, so that it also orders the creation of a run after a deletion.
	admittedCounts map[string]uint64
	// deletedRequestKeys is Roster.DeletedRequestKeys. It is replaced, never modified.
	deletedRequestKeys []uint64
	// pendingControls are admitted and have no reply yet, oldest first.
	pendingControls []*controlRequest
}

// GetControlVersion returns the version that the next control request for name must have, if it has one.
func (core *Core) GetControlVersion(name string) uint64 {
	return core.initialVersion + core.admittedCounts[name]
}

// advanceVersion changes the control version of name, or returns a refusal if condition has another one.
func (core *Core) advanceVersion(name string, condition *pb.ControlCondition) error {
	if condition != nil && condition.Version != nil && condition.GetVersion() != core.GetControlVersion(name) {
		return catalog.NewRefusal(catalog.VersionConflict,
			"control_version %d of run %q is no longer current", condition.GetVersion(), name)
	}
	core.admittedCounts[name]++
	return nil
}

// admitControl reports whether request may proceed. If so, it must end with finishControl.
func (core *Core) admitControl(request *controlRequest) bool {
	core.pendingControls = append(core.pendingControls, request)
	if !core.continueControl(request) {
		return false
	}
	if entry := core.catalog.Get(request.uid); entry.IsVisible() {
		if err := core.advanceVersion(entry.GetName(), request.condition); err != nil {
			core.finishControl(request, Reply{Err: err})
			return false
		}
	}
	return true
}

// continueControl reports whether request may still take effect, and answers it if it is a repetition. It must follow
// every wait.
func (core *Core) continueControl(request *controlRequest) bool {
	entry := core.catalog.Get(request.uid)
	if id := request.condition.GetRequestId(); entry.IsVisible() &&
		(slices.Contains(entry.GetControlRequestIds(), id) || core.isRequestOfDeletedRun(entry.GetName(), id)) {
		core.endControl(request, Reply{Run: entry, Rewind: &pb.RewindResponse{}})
	}
	return slices.Contains(core.pendingControls, request)
}

func computeRequestKey(name string, id uint64) uint64 { return xxhash.Sum64String(name) ^ id }

func (core *Core) isRequestOfDeletedRun(name string, id uint64) bool {
	return slices.Contains(core.deletedRequestKeys, computeRequestKey(name, id))
}

// keepRequestIDs adds the request ids of a deleting entry to the roster, which must be proposed before its removal.
func (core *Core) keepRequestIDs(entry *pb.Run) (isChanged bool) {
	keys := slices.Clip(core.deletedRequestKeys)
	for _, id := range entry.GetControlRequestIds() {
		if !core.isRequestOfDeletedRun(entry.GetName(), id) {
			keys = append(keys, computeRequestKey(entry.GetName(), id))
		}
	}
	isChanged = len(keys) > len(core.deletedRequestKeys)
	core.deletedRequestKeys = keys[max(0, len(keys)-maxDeletedRequestCount):]
	return isChanged
}

// finishControl answers a request that is still pending. Unless reply has an error, the request has taken effect.
func (core *Core) finishControl(request *controlRequest, reply Reply) {
	index, entry := slices.Index(core.pendingControls, request), core.catalog.Get(request.uid)
	if index >= 0 && reply.Err == nil && entry.IsVisible() {
		// A request that changed nothing is listed too, since its repetition could find another state.
		if id := request.condition.GetRequestId(); id != 0 && !slices.Contains(entry.GetControlRequestIds(), id) {
			core.editEntry(request.uid, func(entry *pb.Run) { catalog.AddRequestID(entry, request.condition) })
		}
		for _, earlier := range slices.Clone(core.pendingControls[:index]) {
			refusalKind := catalog.VersionConflict
			if earlier.kind == request.kind {
				refusalKind = catalog.WrongState
			} else if earlier.kind == rewindControl { // It waits after it has taken effect, too.
				continue
			}
			if earlier.uid == request.uid && core.continueControl(earlier) {
				core.endControl(earlier, Reply{Err: catalog.NewRefusal(refusalKind,
					"a later request for run %q took effect while this one was waiting", entry.GetName())})
			}
		}
	}
	core.endControl(request, reply)
}

func (core *Core) endControl(request *controlRequest, reply Reply) {
	if index := slices.Index(core.pendingControls, request); index >= 0 {
		core.pendingControls, reply.Request = slices.Delete(core.pendingControls, index, index+1), request.id
		core.sendReply(reply)
	}
}

func (event RequestAbandoned) applyTo(core *Core) {
	core.abandonInputRequest(event.Request)
	hasID := func(request *controlRequest) bool { return request.id == event.Request }
	if index := slices.IndexFunc(core.pendingControls, hasID); index >= 0 {
		refusal := catalog.NewRefusal(catalog.Unavailable, "the client has abandoned the request")
		core.endControl(core.pendingControls[index], Reply{Err: refusal})
	}
}
