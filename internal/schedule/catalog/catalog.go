// Package catalog holds the runs of a cluster, and the rules for changing their
// states. It is pure: shard 0 stores the entries, and the coordinator writes them.
//
//	staging ──▶ running ◀──▶ paused
//	   │           └──┬────────┘
//	   │     completed or canceled   (ExtendRun makes a completed run running)
//	   ▼              ▼
//	removed ◀──── deleting   (from any visible state)
package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Catalog indexes entries by UID and by name. Entries are replaced, never modified.
type Catalog struct {
	entries map[world.RunUID]*pb.Run
	// visibleUIDs has the name of every visible entry.
	visibleUIDs map[string]world.RunUID
	changeCount int
}

// New returns a catalog that holds entries.
func New(entries []*pb.Run) *Catalog {
	catalog := &Catalog{entries: map[world.RunUID]*pb.Run{}, visibleUIDs: map[string]world.RunUID{}}
	for _, entry := range entries {
		catalog.Put(entry)
	}
	return catalog
}

// Put inserts or replaces an entry.
func (catalog *Catalog) Put(entry *pb.Run) {
	uid := world.RunUID(entry.GetUid())
	catalog.Remove(uid)
	catalog.entries[uid] = entry
	if entry.IsVisible() {
		catalog.visibleUIDs[entry.GetName()] = uid
	}
}

// PutLedger replaces an entry with one that differs only in its ledger.
func (catalog *Catalog) PutLedger(entry *pb.Run) {
	catalog.entries[world.RunUID(entry.GetUid())] = entry
}

// CountChanges returns a number that each Put and Remove increases.
func (catalog *Catalog) CountChanges() int { return catalog.changeCount }

// Remove deletes an entry, if it exists.
func (catalog *Catalog) Remove(uid world.RunUID) {
	catalog.changeCount++
	if entry := catalog.entries[uid]; entry.IsVisible() {
		delete(catalog.visibleUIDs, entry.GetName())
	}
	delete(catalog.entries, uid)
}

// Get returns the entry in any state, or nil.
func (catalog *Catalog) Get(uid world.RunUID) *pb.Run { return catalog.entries[uid] }

// FindVisible returns the visible entry with this name, or nil.
func (catalog *Catalog) FindVisible(name string) *pb.Run {
	return catalog.entries[catalog.visibleUIDs[name]] // No UID is 0.
}

// ListUIDs returns the UID of every entry, ascending.
func (catalog *Catalog) ListUIDs() []world.RunUID { return slices.Sorted(maps.Keys(catalog.entries)) }

// RefusalKind tells a client what it can do about a Refusal.
type RefusalKind int

// The kinds of refusal.
const (
	NotFound RefusalKind = iota
	// WrongState lasts until the run's state changes.
	WrongState
	// Unavailable ends by itself, so the request should be repeated.
	Unavailable
	// VersionConflict means that the request's control version is no longer current.
	VersionConflict
	// Forbidden means that the request concerns another group than its caller's.
	Forbidden
	// InvalidArgument means that the request contradicts an earlier one.
	InvalidArgument
)

// Refusal is the error of a request that was not carried out.
type Refusal struct {
	Kind    RefusalKind
	Message string
}

func (refusal *Refusal) Error() string { return refusal.Message }

// NewRefusal formats a Refusal.
func NewRefusal(kind RefusalKind, format string, arguments ...any) error {
	return &Refusal{kind, fmt.Sprintf(format, arguments...)}
}

// ErrNotFound refuses a request for a run that is not visible.
var ErrNotFound = NewRefusal(NotFound, "the run does not exist")

// CheckTransition reports whether a request for the state target changes entry, which
// may be nil. A request that changes nothing is no error, so clients can repeat it.
func CheckTransition(entry *pb.Run, target pb.RunState) (isChange bool, err error) {
	switch state := entry.GetState(); {
	case target == pb.RunState_RUN_STATE_DELETING:
		return entry.IsVisible(), nil
	case !entry.IsVisible():
		return false, ErrNotFound
	case state == target:
		return false, nil
	case state == pb.RunState_RUN_STATE_CANCELED:
		return false, NewRefusal(WrongState, "run %q is canceled", entry.GetName())
	case state == pb.RunState_RUN_STATE_COMPLETED && target == pb.RunState_RUN_STATE_CANCELED:
		return false, NewRefusal(WrongState, "run %q is already completed", entry.GetName())
	}
	return entry.IsActive(), nil
}

// maxRequestIDCount is the number of latest control requests of a run whose repetitions are recognized.
const maxRequestIDCount = 128

// AddRequestID records, in a copy of an entry, that the request with condition has taken effect.
func AddRequestID(entry *pb.Run, condition *pb.ControlCondition) {
	if id := condition.GetRequestId(); id != 0 {
		excess := max(0, len(entry.ControlRequestIds)+1-maxRequestIDCount)
		entry.ControlRequestIds = append(entry.ControlRequestIds[excess:], id)
	}
}

// ExtendRun raises the last step of a copy of an entry that is not canceled.
func ExtendRun(entry *pb.Run, lastStep int32) {
	if entry.GetState() == pb.RunState_RUN_STATE_COMPLETED {
		entry.State, entry.PauseStep, entry.ClosedStep = pb.RunState_RUN_STATE_RUNNING, 0, entry.Spec.Steps
	}
	entry.Spec.Steps = lastStep
}

// CloseSteps records, in a copy of an entry, the requests that may have been sent at a lowest clock up to lowestClock.
func CloseSteps(entry *pb.Run, lowestClock int32) {
	spec := entry.GetSpec()
	bound := min(lowestClock+int32(spec.GetRules().GetCallLimit()), cmp.Or(entry.GetPauseStep(), spec.GetSteps()))
	entry.ClosedStep = max(entry.GetClosedStep(), bound)
}
