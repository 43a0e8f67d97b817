package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// A group's spending has three parts: the ledgers of its active runs, the entries of its ended ones, and
// pb.Group.DeletedUsage. One roster moves a deleting entry to the third part and lists its UID, so that a
// successor counts it once.

// maxGroupCount bounds the groups that have settings, since each roster has all of them.
const maxGroupCount = 10_000

// GroupRequested changes the settings of a group. The request must be valid.
type GroupRequested struct {
	Request RequestID
	Change  *pb.SetGroupRequest
}

// RerunRequested saves the reservation that Reserve adds to a copy of the entry, unless it fails. The reservation
// must fit in groupRemainders, which has what is left of each budget of the run's group.
type RerunRequested struct {
	Request RequestID
	Run     world.RunUID
	Reserve func(entry *pb.Run, groupRemainders map[string]float64) error
}

func (event RerunRequested) applyTo(core *Core) {
	UpdateRequested{Request: event.Request, Run: event.Run, Edit: func(entry *pb.Run) error {
		name := entry.GetSpec().GetGroupName()
		if len(core.groups[name].GetBudget()) > 0 && core.lacksTotals() {
			return errTotalsUnknown
		}
		err := event.Reserve(entry, core.dispatcher.ListGroupRemainders(name))
		if run := core.runs[event.Run]; err == nil && run != nil {
			run.schedule.SetReruns(entry.GetReruns()) // No later ledger of the group may reserve the same calls.
		}
		return err
	}}.applyTo(core)
}

var errTotalsUnknown = catalog.NewRefusal(catalog.Unavailable, "the coordinator is reading the runs' totals")

func (core *Core) lacksTotals() bool {
	for run := range core.loadingRuns {
		if run.load.phase < phaseLoaded && !run.hasTotals && core.catalog.Get(run.uid).CountCalls(nil) > 0 {
			return true
		}
	}
	return false
}

// restoreGroups precedes the activation of runs.
func (core *Core) restoreGroups(previous *pb.Roster) {
	core.groups = map[string]*pb.Group{}
	for _, group := range previous.GetGroups() {
		core.groups[group.GetName()] = group
		core.dispatcher.SetGroup(group)
		core.dispatcher.AddEndedUsage(group.GetName(), group.GetDeletedUsage(), 1)
	}
	for _, uid := range core.catalog.ListUIDs() {
		core.addEndedUsage(core.catalog.Get(uid), 1)
	}
}

// addEndedUsage does nothing for an entry that is nil, staging, active or part of DeletedUsage.
func (core *Core) addEndedUsage(entry *pb.Run, factor float64) {
	name := entry.GetSpec().GetGroupName()
	if entry.GetState() != pb.RunState_RUN_STATE_STAGING && !entry.IsActive() &&
		!slices.Contains(core.groups[name].GetDeletingUids(), entry.GetUid()) {
		core.dispatcher.AddEndedUsage(name, entry.ComputeGroupUsage(nil), factor)
	}
}

func (core *Core) copyGroup(name string) *pb.Group {
	return proto.CloneOf(cmp.Or(core.groups[name], &pb.Group{Name: name}))
}

// keepGroupUsage reports whether it has changed the roster, which must then be proposed before the entry's removal.
func (core *Core) keepGroupUsage(entry *pb.Run) (isChanged bool) {
	group := core.copyGroup(entry.GetSpec().GetGroupName())
	if entry.GetState() != pb.RunState_RUN_STATE_DELETING || slices.Contains(group.GetDeletingUids(), entry.GetUid()) {
		return false
	}
	isRemoved := func(uid uint64) bool { return core.catalog.Get(world.RunUID(uid)) == nil }
	group.DeletingUids = append(slices.DeleteFunc(group.DeletingUids, isRemoved), entry.GetUid())
	usage := entry.ComputeGroupUsage(nil)
	for name, amount := range group.GetDeletedUsage() {
		usage[name] += amount
	}
	group.DeletedUsage, core.groups[group.GetName()] = usage, group
	return true
}

func (event GroupRequested) applyTo(core *Core) {
	group := core.copyGroup(event.Change.GetName())
	proto.Merge(group, &pb.Group{Weight: event.Change.GetWeight(), Budget: event.Change.GetBudget()})
	maps.DeleteFunc(group.Budget, func(_ string, amount float64) bool { return amount == 0 })
	err := settings.ValidateGroupBudget(group.GetBudget())
	if err != nil {
		err = catalog.NewRefusal(catalog.WrongState, "%s", err)
	} else if core.groups[group.GetName()] == nil && len(core.groups) >= maxGroupCount {
		err = catalog.NewRefusal(catalog.WrongState, "the cluster is at its limit of %d groups", maxGroupCount)
	} else {
		core.raiseDeletedUsage(group, event.Change.GetDeletedUsage())
		core.groups[group.GetName()] = group
		core.proposeRoster()
		core.afterCommands(func() { core.dispatcher.SetGroup(group) }) // No call uses a budget before it is saved.
	}
	core.sendReply(Reply{Request: event.Request, Err: err})
}

func (core *Core) raiseDeletedUsage(group *pb.Group, usage map[string]float64) {
	raised := maps.Clone(usage)
	maps.DeleteFunc(raised, func(name string, amount float64) bool { return amount <= group.GetDeletedUsage()[name] })
	for _, name := range slices.Sorted(maps.Keys(raised)) {
		added := map[string]float64{name: raised[name] - group.GetDeletedUsage()[name]}
		core.dispatcher.AddEndedUsage(group.GetName(), added, 1)
	}
	proto.Merge(group, &pb.Group{DeletedUsage: raised})
}

func (core *Core) listSavedGroups() (groups []*pb.Group) {
	for _, name := range slices.Sorted(maps.Keys(core.groups)) {
		groups = append(groups, core.groups[name])
	}
	return groups
}

// ListGroups returns the settings and the spending of every group that a run or a request has named.
func (core *Core) ListGroups() (*pb.GroupList, error) {
	if core.lacksTotals() {
		return nil, errTotalsUnknown
	}
	groups := core.dispatcher.ListGroups()
	for _, group := range groups {
		group.Budget = core.groups[group.GetName()].GetBudget()
	}
	return &pb.GroupList{Groups: groups}, nil
}
