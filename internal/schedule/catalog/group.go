package catalog

import "outstep/internal/pb"

// CheckGroup refuses a new entry that a caller who is limited to group may not put. An empty group permits any.
// The names of runs are shared by all groups, so a refusal reveals that one is taken.
func (catalog *Catalog) CheckGroup(entry *pb.Run, group string) error {
	isForeign := func(run *pb.Run) bool { return run != nil && !run.IsVisibleToGroup(group) }
	switch originName := entry.GetSpec().GetReusedRun(); {
	case isForeign(entry):
		return NewRefusal(Forbidden, "this token covers only the group %q, not %q",
			group, entry.GetSpec().GetGroupName())
	case isForeign(catalog.FindVisible(entry.GetName())):
		return NewRefusal(Forbidden, "the id %q belongs to a run of another group; use another id", entry.GetName())
	case isForeign(catalog.FindVisible(originName)):
		return NewRefusal(NotFound, "from.run: run %q does not exist", originName)
	default:
		return nil
	}
}
